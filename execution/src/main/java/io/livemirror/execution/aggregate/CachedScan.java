package io.livemirror.execution.aggregate;

import io.livemirror.core.vector.Batch;
import io.livemirror.execution.aggregate.CachedPartial.Content;
import io.livemirror.execution.aggregate.ScanAggregate.Shape;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.scan.PinnedSource;
import io.livemirror.storage.TableHistory;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Outputs the partial states of each source, from the aggregate cache where it can. A morsel is one partial. */
final class CachedScan implements MorselSource {
    /** A partial with more groups is not much cheaper to merge than to scan. */
    private static final int MIN_ROWS_PER_GROUP = 16;

    private static final int MIN_GROUP_LIMIT = 1 << 14;
    private static final int MAX_GROUP_LIMIT = 1 << 17;

    /** A range that keeps being scanned again is split into this many, so that the next scan is shorter. */
    private static final int SPLIT_COUNT = 8;

    /** A split makes no partial smaller than a source's first ones divided by this. */
    private static final int MIN_SPLIT_SIZE_DIVISOR = 32;

    private static final long RETENTION_RENEWAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ScanAggregate aggregate;
    private final AggregateCache.Query query;
    private final OperatorContext context;
    private final PartialLayout layout;
    private final List<Morsel> morsels = new ArrayList<>();
    private volatile long lastRetentionNanos = System.nanoTime();
    private volatile boolean hasLackedDeletions;
    private volatile boolean hasLackedMemory;

    /** The partials of one source, of which {@code unreadCount} have yet to be read. */
    private record SourceRun(DeletedRowLog log, List<CachedPartial> partials, AtomicInteger unreadCount) {}

    private record Morsel(PinnedSource source, TableHistory history, SourceRun run, CachedPartial partial) {
        void requestRetention(CachedPartial owner) {
            owner.requestRetention(history, source.pin().getTimestamp());
        }
    }

    CachedScan(
            ScanAggregate aggregate, AggregateCache.Query query, List<PinnedSource> sources, OperatorContext context) {
        this.aggregate = aggregate;
        this.query = query;
        this.context = context;
        Shape shape = aggregate.shape();
        layout = new PartialLayout(shape);
        for (PinnedSource source : sources) {
            TableHistory history = source.pin().findHistory(shape.scan().table().id());
            if (history != null) {
                history.requestRowCopies(shape.scan().columnIds());
                addMorsels(source, history);
            }
        }
        // Corrections go first, so that a run which times out in its scans has still made them.
        List<Morsel> uncached = new ArrayList<>(0);
        morsels.removeIf(morsel -> morsel.partial.isUncached() && uncached.add(morsel));
        morsels.addAll(uncached);
    }

    private void addMorsels(PinnedSource source, TableHistory history) {
        List<CachedPartial> partials = query.listPartials(source.id(), history);
        if (query.registerIfLarge(source, history)
                && new PartialBalancer(query, layout, source.id(), history, context).tryRebalance(partials)) {
            partials = query.listPartials(source.id(), history);
        }
        SourceRun run =
                new SourceRun(query.getDeletedRows().getLog(history), partials, new AtomicInteger(partials.size()));
        for (CachedPartial partial : partials) {
            morsels.add(new Morsel(source, history, run, partial));
        }
        publishDemand(source, run);
    }

    /** Makes other queries read and keep the deleted rows that the partials need next. */
    private void publishDemand(PinnedSource source, SourceRun run) {
        long minRowId = Long.MAX_VALUE;
        long timestamp = source.pin().getTimestamp();
        for (CachedPartial partial : run.partials) {
            Content content = partial.content;
            minRowId = Math.min(minRowId, content == null ? partial.firstRowId : content.minRowId());
            timestamp = content == null ? timestamp : Math.min(timestamp, content.timestamp());
        }
        run.log.replaceDemand(query, run.log.listCopiers(aggregate.shape().scan()), minRowId, timestamp);
    }

    /** Returns the rows of the partials that have yet to be computed. */
    long countUncachedRows() {
        return morsels.stream()
                .filter(morsel -> morsel.partial.isUncached())
                .mapToLong(morsel -> morsel.partial.countStoredRows(morsel.history))
                .sum();
    }

    @Override
    public int getMorselCount() {
        return morsels.size();
    }

    @Override
    public Reader createReader() {
        PartialReader reader = new PartialReader();
        IdentityHashMap<BatchSink, BatchSink> selectingSinks = new IdentityHashMap<>(1);
        return (morselIndex, sink) -> reader.readMorsel(
                morsels.get(morselIndex),
                aggregate.isFamily()
                        ? selectingSinks.computeIfAbsent(
                                sink,
                                _ -> QueryParameters.createSelectingSink(
                                        aggregate, context.getEvaluationContext(), sink))
                        : sink);
    }

    /** Updates the partials on the calling thread without any output, until {@code mustStop} is true. */
    void updatePartials(BooleanSupplier mustStop) {
        PartialReader reader = new PartialReader();
        for (int index = 0; index < morsels.size() && !mustStop.getAsBoolean(); index++) {
            reader.readMorsel(morsels.get(index), null);
            context.yieldToScheduler();
        }
    }

    /** Like {@link #updatePartials}, for those that have been computed. */
    void correctPartials() {
        PartialReader reader = new PartialReader();
        morsels.stream()
                .filter(morsel -> !morsel.partial.isUncached())
                .forEach(morsel -> reader.readMorsel(morsel, null));
    }

    /** Like {@link #updatePartials}, for the others. It waits for the run that is scanning one, which may time out. */
    void scanUncachedPartials(BooleanSupplier mustStop) {
        PartialReader reader = new PartialReader();
        reader.refreshLockTimeoutMillis = Long.MAX_VALUE;
        for (Morsel morsel : morsels) {
            if (morsel.partial.isUncached()) {
                reader.readMorsel(morsel, null);
                if (mustStop.getAsBoolean()) {
                    return;
                }
            }
        }
    }

    /** Passes each partial, locked, with its content at the snapshot. That is null if it is uncached, stays locked or is far ahead. */
    void visitPartialsAtSnapshot(long lockTimeoutMillis, BiConsumer<CachedPartial, @Nullable Content> visitor) {
        PartialReader reader = new PartialReader();
        reader.refreshLockTimeoutMillis = lockTimeoutMillis;
        reader.visitor = visitor;
        reader.maxUndoneMicros = DeletedRowLog.MAX_GAP_MICROS / 2;
        for (Morsel morsel : morsels) {
            if (morsel.partial.isUncached()) {
                visitor.accept(morsel.partial, null);
            } else {
                reader.readMorsel(morsel, null);
            }
        }
    }

    /** Returns whether the cache had no room for a partial. */
    boolean hasLackedMemory() {
        return hasLackedMemory;
    }

    /** Returns whether a partial was scanned again because its deletions were too many, or no longer kept. */
    boolean hasLackedDeletions() {
        return hasLackedDeletions;
    }

    /** The state of one thread. */
    private final class PartialReader {
        private final PartialUpdater updater =
                new PartialUpdater(aggregate, layout, query, this::checkProgress, context);

        /** Null in a refresh. */
        private @Nullable BatchSink sink;

        private BiConsumer<CachedPartial, @Nullable Content> visitor = (_, _) -> {};
        private long refreshLockTimeoutMillis;
        private long maxUndoneMicros;
        private int maxGroupCount;
        /** Whether a partial lacks rows whose states have been output, so that it must not be cached. */
        private boolean hasOutputEarly;

        private Aggregator checkProgress(Aggregator aggregator) {
            // The sources that a long scan has finished need the changes since its snapshot too.
            if (System.nanoTime() - lastRetentionNanos > RETENTION_RENEWAL_NANOS) {
                lastRetentionNanos = System.nanoTime();
                morsels.forEach(morsel -> morsel.requestRetention(morsel.partial));
            }
            boolean isShared = query.reportSourcePartial(aggregator);
            if (aggregator.getGroupCount() <= maxGroupCount && aggregator.getRetainedBytes() <= query.getLimitBytes()) {
                return aggregator;
            }
            hasOutputEarly = true;
            if (!isShared) {
                query.suspendCaching();
            }
            if (sink != null) {
                layout.writeStates(aggregator, sink);
            }
            return layout.createAggregator();
        }

        void readMorsel(Morsel morsel, @Nullable BatchSink morselSink) {
            if (morsel.history.isScanExpensive()) {
                // A slow run would undo the refresh's corrections, and the next refresh would repeat them.
                if (morselSink == null
                        && !morsel.partial.isUncached()
                        && query.getActivity().hasAwaitedRun(morsel.source.pin().getTimestamp(), maxUndoneMicros)) {
                    visitor.accept(morsel.partial, null);
                    return;
                }
                new SharedCatchUp(query, morsel.source, morsel.history, morsel.run.log, context)
                        .runIfBehind(morsel.partial);
            }
            readPartial(morsel, morselSink);
            if (morsel.run.unreadCount.decrementAndGet() == 0) {
                publishDemand(morsel.source, morsel.run);
            }
        }

        private void readPartial(Morsel morsel, @Nullable BatchSink morselSink) {
            sink = morselSink;
            long idCount = morsel.partial.getEndRowId(morsel.history) - morsel.partial.firstRowId;
            maxGroupCount = Math.clamp(idCount / MIN_ROWS_PER_GROUP, MIN_GROUP_LIMIT, MAX_GROUP_LIMIT);
            List<Batch> states = new ArrayList<>(1);
            long timeoutMillis = morselSink == null
                    ? refreshLockTimeoutMillis
                    : morsel.partial.computeLockTimeoutMillis(morsel.history);
            List<CachedPartial> parts = new ArrayList<>(0);
            boolean wasLocked = morsel.partial.lock.tryRunLocked(timeoutMillis, context, () -> {
                try {
                    if (!parts.addAll(morsel.partial.parts)) {
                        morsel.requestRetention(morsel.partial);
                        if (morselSink != null || !isAheadOfRefresh(morsel)) {
                            updatePartial(morsel, states);
                        }
                        morsel.partial.parts.forEach(morsel::requestRetention);
                        morsel.requestRetention(morsel.partial);
                        visitPartial(morsel);
                    }
                } catch (RuntimeException | Error e) {
                    // It may be half corrected.
                    morsel.partial.content = null;
                    throw e;
                }
            });
            for (CachedPartial part : parts) {
                readPartial(new Morsel(morsel.source, morsel.history, morsel.run, part), morselSink);
            }
            if (!wasLocked) {
                visitor.accept(morsel.partial, null);
            }
            if (!wasLocked && morselSink != null) {
                layout.writeStates(scanRange(morsel, morsel.partial).aggregator(), morselSink);
            }
            if (morselSink != null) {
                states.forEach(morselSink::accept);
            }
        }

        /** A late refresh must not undo corrections, which the next run would have to repeat. */
        private boolean isAheadOfRefresh(Morsel morsel) {
            Content content = morsel.partial.content;
            return content != null
                    && content.timestamp() - maxUndoneMicros
                            > morsel.source.pin().getTimestamp();
        }

        private void visitPartial(Morsel morsel) {
            Content content = morsel.partial.content;
            visitor.accept(
                    morsel.partial,
                    content != null
                                    && content.timestamp()
                                            == morsel.source.pin().getTimestamp()
                            ? content
                            : null);
        }

        private void updatePartial(Morsel morsel, List<Batch> states) {
            CachedPartial partial = morsel.partial;
            if (partial.content == null) {
                scanParts(morsel, splitOffNewestRows(morsel), states);
                return;
            }
            PartialUpdater.Update update = updater.startUpdate(morsel.source, morsel.history, partial, partial.content);
            PartialUpdater.Failure failure = update.correctRows(morsel.run.log);
            if (failure == null) {

                countRowGroups("Row groups cached", morsel, partial);

                storeContent(partial, update.addNewRows(), states);
                return;
            }
            if (failure == PartialUpdater.Failure.OLD_SNAPSHOT) {
                if (sink != null) {
                    layout.writeStates(scanRange(morsel, partial).aggregator(), states::add);
                }
                return;
            }
            if (failure == PartialUpdater.Failure.UNAVAILABLE) {
                hasLackedDeletions = true;
            }
            partial.content = null;
            boolean splits = failure == PartialUpdater.Failure.INEXACT
                    || query.getLastRun().isInfrequent();
            List<CachedPartial> parts = partial.splitRange(
                    morsel.history,
                    Math.ceilDiv(query.getMinPartialRowCount(), MIN_SPLIT_SIZE_DIVISOR),
                    splits ? SPLIT_COUNT : 1);
            scanParts(morsel, parts.size() == 1 ? splitOffNewestRows(morsel) : parts, states);
        }

        /** A flush may drop some of the newest rows during a slow scan, and then only they are scanned again. */
        private List<CachedPartial> splitOffNewestRows(Morsel morsel) {
            CachedPartial partial = morsel.partial;
            long newestIdCount = query.getMinPartialRowCount() / SPLIT_COUNT;
            long rowId = morsel.history.getEndRowId() - newestIdCount;
            boolean splits = rowId > partial.firstRowId + newestIdCount
                    && rowId < partial.endRowId
                    && query.registerIfLarge(morsel.source, morsel.history);
            return splits
                    ? List.of(new CachedPartial(partial.firstRowId, rowId), new CachedPartial(rowId, partial.endRowId))
                    : List.of(partial);
        }

        private void scanParts(Morsel morsel, List<CachedPartial> parts, List<Batch> states) {
            CachedPartial partial = morsel.partial;
            if (parts.size() == 1) {
                storeContent(partial, scanRange(morsel, partial), states);
                return;
            }
            List<Content> contents =
                    parts.stream().map(part -> scanRange(morsel, part)).toList();
            for (int index = 0; index < parts.size(); index++) {

                storeContent(parts.get(index), contents.get(index), states);
            }
            partial.parts = parts;
            query.replacePartials(morsel.source.id(), List.of(partial), parts);
        }

        private Content scanRange(Morsel morsel, CachedPartial partial) {
            countRowGroups("Row groups scanned", morsel, partial);
            return updater.startUpdate(morsel.source, morsel.history, partial, null)
                    .addNewRows();
        }

        private void countRowGroups(String counterName, Morsel morsel, CachedPartial partial) {
            context.addCounter(
                    counterName,
                    morsel.history.countRowGroups(partial.firstRowId, partial.getEndRowId(morsel.history)));
        }

        private void storeContent(CachedPartial partial, Content content, List<Batch> states) {
            partial.content = !hasOutputEarly
                            && query.findSharedPartial() == null
                            && query.resizePartial(partial, content.getRetainedBytes())
                    ? content
                    : null;
            if (partial.content == null && query.findSharedPartial() == null && !query.isDropped(partial)) {
                hasLackedMemory = true;
            }
            if (sink != null) {
                layout.writeStates(content.aggregator(), states::add);
            }
        }
    }
}
