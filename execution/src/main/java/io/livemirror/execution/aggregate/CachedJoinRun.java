package io.livemirror.execution.aggregate;

import io.livemirror.core.Thresholds;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.io.IoClass;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.aggregate.CachedJoinQuery.Content;
import io.livemirror.execution.aggregate.JoinSnapshot.Position;
import io.livemirror.execution.exchange.ExchangePeers;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.RowBuffer;
import io.livemirror.execution.scan.ColumnRange;
import io.livemirror.execution.scan.PinnedSource;
import io.livemirror.execution.scan.TableScans;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One node's run of a {@link JoinAggregate} with the {@link JoinCache}. It corrects each source's partial, or else scans that source. */
public final class CachedJoinRun {
    /** A smaller join is not worth a state, or the messages of a {@link ShardKeyCheck}. */
    private static final long MIN_ROW_COUNT = Thresholds.chooseValue("CachedJoinRun.MIN_ROW_COUNT", 20_000, 10, 100);
    /** A dashboard over this many rows is cached from its first run. */
    private static final long MIN_LONG_JOIN_ROW_COUNT = Aggregations.MIN_LONG_SCAN_ROW_COUNT / 16;
    /** A changed row, with its matches, costs as much as this many scanned rows if a few queries share the log. */
    private static final int CHANGED_ROW_COST = (int) Thresholds.chooseValue("CachedJoinRun.CHANGED_ROW_COST", 8, 1, 2);

    private static final long LOCK_TIMEOUT_MILLIS = 2_000;
    private static final long SCAN_TIMEOUT_MILLIS = 20_000;

    private final JoinCache cache;
    private final JoinAggregate aggregate;
    private final PlanRunner runner;
    private final OperatorContext context;
    private final PartialLayout layout;
    private final AtomicInteger correctedCount = new AtomicInteger();
    private final AtomicInteger inexactCount = new AtomicInteger();
    private final AtomicInteger scannedCount = new AtomicInteger();

    /** Runs the plans of a {@link JoinAggregate} in its fragment. Thread-safe. */
    public interface PlanRunner {
        RowBuffer getBroadcast(int cteId);

        void runScanPlan(PinnedSource source, Supplier<BatchSink> sinkFactory);

        void runChangePlan(RowBuffer changes, Supplier<BatchSink> sinkFactory);

        /** Returns the rows that the fragment's scans have read so far. */
        long getScannedRowCount();
    }

    public CachedJoinRun(JoinCache cache, JoinAggregate aggregate, PlanRunner runner, OperatorContext context) {
        this.cache = cache;
        this.aggregate = aggregate;
        this.runner = runner;
        this.context = context;
        layout = new PartialLayout(AggregateLayout.of(
                aggregate.node(),
                EvaluationContext.ofTimeZone(context.getEvaluationContext().getTimeZone())));
    }

    /**
     * Returns the aggregate's output, or null if the caller must run its plan.
     *
     * @param peers those of the aggregate's exchange. They must all call this method, and all get null or none does.
     */
    public @Nullable MorselSource tryRunQuery(List<PinnedSource> sources, @Nullable ExchangePeers peers) {
        boolean isEnabled = context.isAggregateCacheEnabled()
                && sources.stream().allMatch(source -> source.stripes().hasAllRows())
                && !hasSelectiveScan(sources);
        List<JoinSnapshot> snapshots = new ArrayList<>();
        for (PinnedSource source : isEnabled ? sources : List.<PinnedSource>of()) {
            JoinSnapshot snapshot = JoinSnapshot.tryCreate(source, aggregate.inputs());
            if (snapshot != null) {
                snapshots.add(snapshot);
            } else {
                isEnabled &= aggregate.isCorrectable();
            }
        }
        long rowCount = snapshots.stream()
                .mapToLong(JoinSnapshot::estimateStoredRowCount)
                .sum();
        // A node with few rows must not keep its peers from their caches.
        CachedJoinQuery query = !isEnabled || (rowCount < MIN_ROW_COUNT && peers == null)
                ? null
                : cache.findQuery(aggregate, context.getEvaluationContext().getTimeZone(), isLongDashboard(rowCount));
        BroadcastRows broadcasts = query == null || !query.isUsable() ? null : tryCopyBroadcasts(query);
        if (aggregate.exchange() != null
                && (peers != null || sources.size() > 1)
                && !new ShardKeyCheck(cache, aggregate.shardKeys(), peers, context)
                        .areKeysDisjoint(sources, broadcasts != null)) {
            return null;
        }
        return query == null || broadcasts == null ? null : computeOutput(query, broadcasts, snapshots, rowCount);
    }

    private static boolean isLongDashboard(long rowCount) {
        return IoClass.getCurrent() == IoClass.FRESH_QUERY && rowCount >= MIN_LONG_JOIN_ROW_COUNT;
    }

    private boolean hasSelectiveScan(List<PinnedSource> sources) {
        return aggregate.inputs().stream().anyMatch(input -> TableScans.isSelective(input.scan(), sources.getFirst()));
    }

    private @Nullable BroadcastRows tryCopyBroadcasts(CachedJoinQuery query) {
        List<RowBuffer> inputs = aggregate.listBroadcasts().stream()
                .map(scan -> runner.getBroadcast(scan.cteId()))
                .toList();
        return inputs.stream().mapToLong(RowBuffer::getRowCount).sum() > BroadcastRows.MAX_ROW_COUNT
                        || inputs.stream().mapToLong(RowBuffer::getByteCount).sum() > BroadcastRows.MAX_BYTES
                ? null
                : query.internBroadcasts(BroadcastRows.copyRows(inputs));
    }

    private MorselSource computeOutput(
            CachedJoinQuery query, BroadcastRows broadcasts, List<JoinSnapshot> snapshots, long rowCount) {
        RowBuffer states = new RowBuffer(
                AggregateLayout.of(aggregate.node(), context.getEvaluationContext())
                        .getStateTypes(),
                context);
        long previousRowCount = runner.getScannedRowCount();
        // The log may have to be extended for every source.
        context.expectRows(rowCount);
        List<SourceRun> runs = snapshots.stream()
                .map(snapshot -> new SourceRun(query, broadcasts, snapshot, states))
                .toList();
        context.runInParallel(runs.size(), index -> runs.get(index).outputStates(false));
        List<SourceRun> scans = runs.stream().filter(run -> !run.isComplete).toList();
        Runnable scanner = () ->
                context.runInParallel(scans.size(), index -> scans.get(index).outputStates(true));
        if (2 * scans.size() <= runs.size()
                || !isLongDashboard(rowCount)
                || !cache.scanLock.tryRunExclusively(SCAN_TIMEOUT_MILLIS, context, scanner)) {
            scanner.run();
        }
        if (scannedCount.get() == snapshots.size() && rowCount > 0) {
            query.setScannedFraction(
                    Math.min(1, (double) (runner.getScannedRowCount() - previousRowCount) / (double) rowCount));
        }
        if (correctedCount.get() + inexactCount.get() > 0) {
            query.recordCorrection(correctedCount.get() >= inexactCount.get());
        }
        context.addCounter("Sources cached", snapshots.size() - scannedCount.get());
        context.addCounter("Sources scanned", scannedCount.get());
        return Aggregations.mergeStates(aggregate.node(), states.getMorsels(), context);
    }

    private final class SourceRun {
        private final CachedJoinQuery query;
        private final BroadcastRows broadcasts;
        private final JoinSnapshot snapshot;
        private final RowBuffer states;
        private final CachedJoinQuery.Partial partial;
        private Aggregator aggregator = layout.createAggregator();
        /** Whether the aggregator lacks rows whose states have been output, so that it must not be cached. */
        private boolean hasOutputEarly;

        private boolean isExact = true;
        private boolean isComplete;
        private boolean hasTooManyChanges;

        SourceRun(CachedJoinQuery query, BroadcastRows broadcasts, JoinSnapshot snapshot, RowBuffer states) {
            this.query = query;
            this.broadcasts = broadcasts;
            this.snapshot = snapshot;
            this.states = states;
            partial = query.getPartial(snapshot.source().id());
        }

        /** Unless it {@code mayScan}, it leaves a source that it cannot correct incomplete. */
        void outputStates(boolean mayScan) {
            if (!partial.lock.tryRunLocked(mayScan ? 0 : LOCK_TIMEOUT_MILLIS, context, () -> updatePartial(mayScan))
                    && mayScan) {
                scanSource();
                writeStates();
            }
        }

        @SuppressWarnings("ReferenceEquality")
        private void updatePartial(boolean mayScan) {
            Content previous = partial.content;
            Position position = snapshot.position();
            // It stays null if this run fails after a part of its corrections.
            partial.content = null;
            isComplete = previous != null
                    && previous.broadcasts() == broadcasts
                    && previous.position().isComparable(position)
                    && tryCorrect(previous);
            snapshot.requestRetention(partial, position.timestamp());
            recordDemand(position);
            partial.retainedSnapshot = mayCorrect() && !hasTooManyChanges && query.isInfrequent() ? snapshot : null;
            if (previous != null && isComplete) {
                correctedCount.incrementAndGet();
                storeContent(previous.boundIndexes());
                writeStates();
            } else if (mayScan) {
                scanSource();
                snapshot.requestRetention(partial, position.timestamp());
                storeContent(aggregate.inputs().stream()
                        .<List<BoundIndex>>map(_ -> new ArrayList<>(0))
                        .toList());
                writeStates();
            }
        }

        private boolean mayCorrect() {
            return aggregate.isCorrectable() && query.mayCorrect();
        }

        private void recordDemand(Position position) {
            if (mayCorrect()) {
                cache.getLog(aggregate.inputs(), snapshot)
                        .recordDemand(partial, aggregate.inputs(), position.timestamp(), query.getRetentionMicros());
            }
        }

        private void storeContent(List<List<BoundIndex>> boundIndexes) {
            Content content =
                    new Content(aggregator, snapshot.position(), aggregate.inputs(), broadcasts, boundIndexes);
            partial.content = !hasOutputEarly && query.tryResize(partial, content.getRetainedBytes()) ? content : null;
        }

        private void writeStates() {
            layout.writeStates(aggregator, batch -> states.addBatch(batch, batch.measureBytes()));
        }

        private void scanSource() {
            scannedCount.incrementAndGet();
            aggregator = layout.createAggregator();
            MemoryReservation reservation = context.createReservation();
            runner.runScanPlan(snapshot.source(), () -> batch -> {
                synchronized (this) {
                    aggregator.addRows(batch);
                    long byteCount = aggregator.getRetainedBytes();
                    if (byteCount > query.getLimitBytes()
                            || (byteCount > RowBuffer.UNRESERVED_BYTES && !reservation.tryResize(byteCount))) {
                        hasOutputEarly = true;
                        query.markTooLarge();
                        writeStates();
                        aggregator = layout.createAggregator();
                    }
                }
            });
            reservation.close();
        }

        private boolean tryCorrect(Content previous) {
            aggregator = previous.aggregator();
            isExact = true;
            Position position = snapshot.position();
            JoinLog log = cache.getLog(aggregate.inputs(), snapshot);
            Position logEnd = mayCorrect() ? log.findEndAfter(previous.position()) : null;
            // Reading the changes that the log already has costs little.
            Position known = logEnd == null ? previous.position() : logEnd.isAfter(position) ? position : logEnd;
            long deletedCount = snapshot.countDeletedRows(known);
            long changeCount = deletedCount + position.countInsertedRows(known);
            boolean isUnchanged = changeCount == 0 && logEnd == null;
            hasTooManyChanges = (double) (changeCount * CHANGED_ROW_COST)
                    > query.getScannedFraction() * (double) snapshot.estimateStoredRowCount();
            if (deletedCount < 0 || hasTooManyChanges) {
                return false;
            } else if (isUnchanged && previous.inputs().equals(aggregate.inputs())) {
                return true;
            } else if (!mayCorrect()) {
                return false;
            }
            JoinedRowReader reader = new JoinedRowReader(aggregate.inputs(), context.getEvaluationContext());
            List<@Nullable ColumnRange> timeRanges = new ArrayList<>();
            previous.inputs().forEach(input -> timeRanges.add(input.timeRange()));
            try {
                JoinLog.Difference difference = isUnchanged
                        ? new JoinLog.Difference(List.of(), List.of())
                        : log.findDifference(previous.position(), snapshot, context);
                return difference != null
                        && tryApplyRows(difference.added(), timeRanges, reader, false)
                        && tryApplyRows(difference.removed(), timeRanges, reader, true)
                        && IntStream.range(0, timeRanges.size())
                                .allMatch(table -> tryMoveTimeRange(
                                        table,
                                        timeRanges,
                                        previous.boundIndexes().get(table),
                                        log,
                                        reader));
            } catch (LivemirrorException e) {
                // The changes include rows that no scan at this snapshot reads, so only a scan decides whether a value
                // is an error.
                if (AggregateCache.isExternalError(e)) {
                    throw e;
                }
                inexactCount.incrementAndGet();
                return false;
            }
        }

        /** Adds and removes the rows between the bounds of a table in {@code timeRanges} and in this run, and updates that list. */
        private boolean tryMoveTimeRange(
                int table,
                List<@Nullable ColumnRange> timeRanges,
                List<BoundIndex> indexes,
                JoinLog log,
                JoinedRowReader reader) {
            ColumnRange previous = timeRanges.get(table);
            JoinInput input = aggregate.inputs().get(table);
            ColumnRange current = input.timeRange();
            if (previous == null || current == null) {
                return true;
            }
            for (boolean isRemoval : List.of(false, true)) {
                for (ColumnRange part : isRemoval ? previous.subtract(current) : current.subtract(previous)) {
                    long[] rowIds = new TimeRangeSearch(
                                    input.scan(),
                                    snapshot.source(),
                                    snapshot.histories().get(table),
                                    context)
                            .findVisibleRows(part, indexes);
                    JoinedRows rows = rowIds == null || rowIds.length == 0
                            ? null
                            : log.findMatches(table, rowIds, snapshot, context);
                    timeRanges.set(table, part);
                    if (rowIds == null
                            || (rowIds.length > 0
                                    && (rows == null || !tryApplyRows(List.of(rows), timeRanges, reader, isRemoval)))) {
                        return false;
                    }
                }
            }
            timeRanges.set(table, current);
            return true;
        }

        private boolean tryApplyRows(
                List<JoinedRows> parts,
                List<@Nullable ColumnRange> timeRanges,
                JoinedRowReader reader,
                boolean isRemoval) {
            try (RowBuffer changes = new RowBuffer(aggregate.getChangeTypes(), context)) {
                for (JoinedRows rows : parts) {
                    context.yieldToScheduler();
                    if (!reader.tryReadRows(
                            rows, timeRanges, snapshot, batch -> changes.addBatch(batch, estimateBytes(batch)))) {
                        inexactCount.incrementAndGet();
                        return false;
                    }
                }
                context.addCounter(
                        "Changed rows",
                        parts.stream().mapToLong(JoinedRows::getRowCount).sum());
                if (changes.getRowCount() > 0) {
                    runner.runChangePlan(changes, () -> batch -> applyBatch(batch, isRemoval));
                }
            }
            inexactCount.addAndGet(isExact ? 0 : 1);
            return isExact;
        }

        /** The bytes of strings stay in the log. */
        private static long estimateBytes(Batch batch) {
            return (long) Long.BYTES * batch.rowCount() * batch.columns().length;
        }

        private synchronized void applyBatch(Batch batch, boolean isRemoval) {
            if (isExact && isRemoval) {
                isExact = aggregator.removeRows(batch);
            } else if (isExact) {
                aggregator.addRows(batch);
                isExact = aggregator.getRetainedBytes() <= query.getLimitBytes();
            }
        }
    }
}
