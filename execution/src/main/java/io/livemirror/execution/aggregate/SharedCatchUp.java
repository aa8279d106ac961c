package io.livemirror.execution.aggregate;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.execution.aggregate.CachedPartial.Content;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.scan.PinnedSource;
import io.livemirror.storage.TableHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/**
 * Applies a long interval of one table's deletions to the partials of all queries that lack it, in steps. The values of such an interval do
 * not fit in memory, so after a restart or a slow scan each query would otherwise read them from the disk again. For one thread.
 */
record SharedCatchUp(
        AggregateCache.Query query,
        PinnedSource source,
        TableHistory history,
        DeletedRowLog log,
        OperatorContext context) {
    private static final long STEP_MICROS = TimeUnit.MILLISECONDS.toMicros(500);

    /** With fewer slots, a helper waits longer for one than its reads would take. */
    private static final int MIN_LOADING_THREAD_COUNT = 6;

    /** If {@code partial} is not within {@link DeletedRowLog#MAX_GAP_MICROS} of the snapshot, brings all of its query's there. */
    void runIfBehind(CachedPartial partial) {
        Content content = partial.content;
        if (content != null && isBehind(content.timestamp())) {
            log.getCatchUpLock().tryRunExclusively(Long.MAX_VALUE, context, () -> {
                Map<AggregateCache.Query, PartialUpdater> updaters = new HashMap<>();
                for (long timestamp = findOldestTimestamp(Long.MIN_VALUE);
                        isBehind(timestamp);
                        timestamp = findOldestTimestamp(timestamp)) {
                    runStep(timestamp, updaters);
                }
            });
        }
    }

    private boolean isBehind(long timestamp) {
        return timestamp < source.pin().getTimestamp() - DeletedRowLog.MAX_GAP_MICROS;
    }

    /** Returns the earliest timestamp above {@code afterTimestamp} of the query's partials, or {@link Long#MAX_VALUE}. */
    private long findOldestTimestamp(long afterTimestamp) {
        // Storage keeps nothing older, and an idle table's interval can be of any length.
        long minTimestamp = Math.max(afterTimestamp, source.pin().getTimestamp() - TimeUnit.MINUTES.toMicros(2));
        long timestamp = Long.MAX_VALUE;
        for (CachedPartial partial : listPartials(query)) {
            Content content = partial.content;
            if (content != null && content.timestamp() > minTimestamp) {
                timestamp = Math.min(timestamp, content.timestamp());
            }
        }
        return timestamp;
    }

    private List<CachedPartial> listPartials(AggregateCache.Query owner) {
        return Objects.requireNonNullElse(owner.findPartials(source.id(), history), List.of());
    }

    private void runStep(long afterTimestamp, Map<AggregateCache.Query, PartialUpdater> updaters) {
        long throughTimestamp = afterTimestamp + STEP_MICROS;
        DeletedRowLog stepLog = log.createStepLog();
        List<DeletedRowLog.Chunk> chunks = stepLog.findChunks(history, afterTimestamp, throughTimestamp, context);
        if (chunks == null) {
            return;
        }
        if (context.getParallelism() >= MIN_LOADING_THREAD_COUNT) {
            loadInParallel(stepLog, chunks, throughTimestamp);
        }
        for (AggregateCache.Query owner : log.listQueries()) {
            ScanAggregate aggregate = owner.getLastAggregate();
            if (!owner.equals(query)
                    && (owner.getActivity().hasRunBefore(throughTimestamp)
                            || !aggregate
                                    .shape()
                                    .timeZone()
                                    .equals(context.getEvaluationContext().getTimeZone()))) {
                continue;
            }
            for (CachedPartial partial : listPartials(owner)) {
                partial.lock.tryRunLocked(0, context, () -> {
                    Content content = partial.content;
                    if (content != null
                            && content.timestamp() >= afterTimestamp
                            && content.timestamp() < throughTimestamp) {
                        PartialUpdater updater = updaters.computeIfAbsent(
                                owner,
                                _ -> new PartialUpdater(
                                        aggregate,
                                        new PartialLayout(aggregate.shape()),
                                        owner,
                                        UnaryOperator.identity(),
                                        context));
                        advancePartial(
                                partial,
                                updater.startUpdate(source, history, partial, content),
                                stepLog,
                                throughTimestamp);
                    }
                });
            }
        }
    }

    /** One thread's reads do not fill a disk's queue. */
    private void loadInParallel(DeletedRowLog stepLog, List<DeletedRowLog.Chunk> chunks, long throughTimestamp) {
        List<DeletedRowBlock> blocks = new ArrayList<>();
        List<CachedPartial> partials = listPartials(query);
        chunks.forEach(chunk -> blocks.addAll(chunk.blocks()));
        blocks.removeIf(block -> partials.stream().noneMatch(partial -> {
            Content content = partial.content;
            return content != null
                    && content.timestamp() < throughTimestamp
                    && block.countRowsBefore(content.minRowId()) < block.countRowsBefore(content.endRowId());
        }));
        TableScan scan = query.getLastAggregate().shape().scan();
        List<ColumnCopier> columns = stepLog.listCopiers(scan);
        context.runInParallel(
                blocks.size(),
                index -> blocks.get(index).getValues(stepLog, history, scan.table(), columns, 0, context));
    }

    private void advancePartial(
            CachedPartial partial, PartialUpdater.Update update, DeletedRowLog stepLog, long throughTimestamp) {
        Content advanced = null;
        try {
            advanced = update.tryRemoveRowsThrough(throughTimestamp, stepLog);
        } catch (LivemirrorException _) {
            // The partial's own query scans it again, and reports the error if it persists.
        } finally {
            partial.content = advanced;
            partial.requestRetention(history, source.pin().getTimestamp());
        }
    }
}
