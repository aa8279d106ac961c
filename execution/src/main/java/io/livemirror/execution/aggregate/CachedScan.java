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
import java.util.List;
import java.util.concurrent.TimeUnit;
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

    private record Morsel(
            PinnedSource source,
            TableHistory history,
            long sourceMinRowId,
            DeletedRowIds deletedRowIds,
            CachedPartial partial) {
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
    }

    private void addMorsels(PinnedSource source, TableHistory history) {

        List<CachedPartial> partials = query.listPartials(source.id(), history);
        long minRowId = Long.MAX_VALUE;
        long endRowId = 0;
        for (CachedPartial partial : partials) {
            Content content = partial.content;
            if (content != null) {
                minRowId = Math.min(minRowId, content.minRowId());
                endRowId = Math.max(endRowId, content.endRowId());
            }
        }
        DeletedRowIds deletedRowIds = new DeletedRowIds(endRowId);
        for (CachedPartial partial : partials) {
            morsels.add(new Morsel(source, history, minRowId, deletedRowIds, partial));
        }
    }

    /** Returns the rows of the partials that have yet to be computed. */
    long countUncachedRows() {
        return morsels.stream()
                .filter(morsel -> morsel.partial.content == null)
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
        return (morselIndex, sink) -> reader.readMorsel(morsels.get(morselIndex), sink);
    }

    /** Updates the partials on the calling thread without any output, until {@code mustStop} is true. */
    void updatePartials(BooleanSupplier mustStop) {
        PartialReader reader = new PartialReader();
        for (int index = 0; index < morsels.size() && !mustStop.getAsBoolean(); index++) {
            reader.readMorsel(morsels.get(index), null);
            context.yieldToScheduler();
        }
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
            sink = morselSink;
            long idCount = morsel.partial.getEndRowId(morsel.history) - morsel.partial.firstRowId;
            maxGroupCount = Math.clamp(idCount / MIN_ROWS_PER_GROUP, MIN_GROUP_LIMIT, MAX_GROUP_LIMIT);
            List<Batch> states = new ArrayList<>(1);
            long timeoutMillis = morselSink == null ? 0 : morsel.partial.computeLockTimeoutMillis(morsel.history);
            List<CachedPartial> parts = new ArrayList<>(0);
            boolean wasLocked = morsel.partial.lock.tryRunLocked(timeoutMillis, context, () -> {
                try {
                    if (!parts.addAll(morsel.partial.parts)) {
                        morsel.requestRetention(morsel.partial);
                        updatePartial(morsel, states);
                        morsel.partial.parts.forEach(morsel::requestRetention);
                        morsel.requestRetention(morsel.partial);
                    }
                } catch (RuntimeException | Error e) {
                    // It may be half corrected.
                    morsel.partial.content = null;
                    throw e;
                }
            });
            for (CachedPartial part : parts) {
                readMorsel(
                        new Morsel(morsel.source, morsel.history, morsel.sourceMinRowId, morsel.deletedRowIds, part),
                        morselSink);
            }
            if (!wasLocked && morselSink != null) {
                layout.writeStates(scanRange(morsel, morsel.partial).aggregator(), morselSink);
            }
            if (morselSink != null) {
                states.forEach(morselSink::accept);
            }
        }

        private void updatePartial(Morsel morsel, List<Batch> states) {
            CachedPartial partial = morsel.partial;
            if (partial.content == null) {
                storeContent(partial, scanRange(morsel, partial), states);
                return;
            }
            PartialUpdater.Update update = updater.startUpdate(morsel.source, morsel.history, partial, partial.content);
            PartialUpdater.Failure failure = update.correctRows(morsel.sourceMinRowId, morsel.deletedRowIds);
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
            query.replacePartial(morsel.source.id(), partial, parts);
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
            if (sink != null) {
                layout.writeStates(content.aggregator(), states::add);
            }
        }
    }
}
