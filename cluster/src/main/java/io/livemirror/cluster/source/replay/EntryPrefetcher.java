package io.livemirror.cluster.source.replay;

import io.livemirror.cluster.source.entry.LargeBatchMemory;
import io.livemirror.cluster.source.entry.SourceEntry;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.cluster.source.ingest.LogTail;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.log.raft.EntryReader;
import io.livemirror.log.raft.GroupLog;
import io.livemirror.log.raft.RaftGroup;
import io.livemirror.log.wal.LogEntry;
import io.livemirror.protocol.change.ChangeBatch;
import io.livemirror.protocol.change.ChangeBatchCodec;
import io.livemirror.protocol.change.SchemaResolver;
import io.livemirror.protocol.change.TableSequence;
import io.livemirror.storage.Prefetch;
import io.livemirror.storage.SourceStore;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * While a store's key lookups wait for the disk or its {@link ReplayLoad} is high, prefetches each entry as soon as it is appended, so that the reads
 * overlap its replication and the replay of earlier entries. Each task takes all waiting entries, so the disk's queue deepens with the backlog. For the log thread.
 */
final class EntryPrefetcher {
    private static final Logger LOGGER = LoggerFactory.getLogger(EntryPrefetcher.class);
    /**
     * The least bound of the entries that are decoded but not applied, about 5,000 changes. Decoded, they are several times as
     * large. A task takes a quarter of this, and holds back the replay of its first entry until its last one is done.
     */
    private static final int WINDOW_BYTES = 256 << 10;

    /** Submitting a read takes tens of microseconds on a virtual machine, so one thread can be too slow for one source. */
    private static final int MAX_TASK_COUNT = 3;

    private final RaftGroup group;
    private final GroupLog log;
    private final ReplayEnvironment environment;
    private final EntryReader reader;
    private final Queue<Result> results = new ArrayDeque<>();
    private final Queue<Task> tasks = new ArrayDeque<>();
    private final ReplayLoad load = new ReplayLoad();
    private long requestedIndex;
    private long taskMicros;
    private boolean hasLowPriority = true;

    /** The decoded body of the entry with {@code index}, {@code term} and {@code digest}, and what was found for it. */
    record Result(long index, long term, long digest, ChangeBatch batch, Prefetch prefetch) {}

    private record Request(
            long index,
            long digest,
            LogEntry entry,
            @Nullable ChangeBatch decoded) {}

    /** The prefetch of the entries after {@code previousIndex}. It has results once it has ended. */
    private static final class Task {
        final long previousIndex;

        @Nullable
        List<Result> results;

        Task(long previousIndex) {
            this.previousIndex = previousIndex;
        }
    }

    EntryPrefetcher(RaftGroup group, ReplayEnvironment environment) {
        this.group = group;
        this.environment = environment;
        log = group.getLog();
        reader = group.createReader();
    }

    void setPriority(ReplayThreads.Priority priority) {
        hasLowPriority = priority == ReplayThreads.Priority.CATCH_UP;
    }

    /** A prefetch takes about as much CPU time as the replay, so it yields whenever that does. */
    private void executeTask(Runnable task) {
        if (hasLowPriority) {
            environment.replayThreads().executeTask(ReplayThreads.Priority.CATCH_UP, task);
        } else {
            environment.prefetchExecutor().execute(task);
        }
    }

    /** Starts the tasks that are due, and returns the last entry that replay should be given. */
    long advancePrefetch(SourceStore store, LogTail tail, long submittedIndex, long appliedIndex, long replayCpuNanos) {
        boolean isNeeded = load.checkHigh(environment.clock().getMicros(), replayCpuNanos) || store.isDiskBound();
        if (tasks.isEmpty() && !isNeeded) {
            return Long.MAX_VALUE;
        }
        // A new leader can replace entries that were not saved.
        requestedIndex = Math.max(submittedIndex, Math.min(requestedIndex, log.getLastIndex()));
        boolean hasProgress = isNeeded;
        while (hasProgress
                && tasks.size() < MAX_TASK_COUNT
                && requestedIndex < log.getLastIndex()
                && log.countBytes(appliedIndex, requestedIndex) < Math.max(WINDOW_BYTES, group.getWindowBytes() / 2)) {
            hasProgress = requestEntries(store, tail);
        }
        return tasks.isEmpty() ? requestedIndex : tasks.element().previousIndex;
    }

    /** Returns the result for a saved entry, if there is one, and discards those of earlier entries. */
    @Nullable
    Result takeResult(long index) {
        Result taken = null;
        while (!results.isEmpty() && results.element().index() <= index) {
            Result next = results.remove();
            taken = next.index() == index && log.contains(index, next.term(), next.digest()) ? next : taken;
        }
        return taken;
    }

    /** Returns false if the next entries are being read from disk. */
    private boolean requestEntries(SourceStore store, LogTail tail) {
        if (isOversized(requestedIndex + 1)) {
            requestedIndex++;
            return true;
        }
        long endIndex = reader.findReadEnd(requestedIndex + 1, log.getLastIndex(), WINDOW_BYTES);
        endIndex -= isOversized(endIndex) ? 1 : 0;
        Task task = new Task(requestedIndex);
        List<Request> requests = new ArrayList<>();
        for (LogEntry entry : reader.read(requestedIndex + 1, endIndex, WINDOW_BYTES)) {
            requestedIndex++;
            if (!entry.membership()
                    && SourceEntryCodec.decode(entry.header()) instanceof SourceEntry.Changes
                    && entry.body().length > 0
                    && LargeBatchMemory.computeRequiredBytes(entry.body()) == 0) {
                requests.add(new Request(
                        requestedIndex, log.getDigest(requestedIndex), entry, tail.takeDecoded(requestedIndex)));
            }
        }
        if (!requests.isEmpty()) {
            tasks.add(task);
            executeTask(() -> {
                long startMicros = environment.clock().getMicros();
                List<Result> taskResults = prefetchEntries(store, requests);
                long durationMicros = environment.clock().getMicros() - startMicros;
                environment.logExecutor().execute(() -> finishTask(task, taskResults, durationMicros));
            });
        }
        return requestedIndex > task.previousIndex;
    }

    /** Returns whether holding the entry in every group at once would exceed the node's memory for entries. */
    private boolean isOversized(long index) {
        return log.countBytes(index - 1, index) > Math.max(WINDOW_BYTES, 2L * group.getWindowBytes());
    }

    /** Returns the mean time for which each of the parallel tasks has run. */
    long getWorkMicros() {
        return taskMicros / MAX_TASK_COUNT;
    }

    private void finishTask(Task task, List<Result> taskResults, long durationMicros) {
        taskMicros += durationMicros;
        task.results = taskResults;
        while (!tasks.isEmpty() && tasks.element().results != null) {
            results.addAll(Objects.requireNonNull(tasks.remove().results));
        }
        group.markProgressed();
    }

    private List<Result> prefetchEntries(SourceStore store, List<Request> requests) {
        try {
            List<ChangeBatch> batches =
                    requests.stream().map(request -> decodeBody(store, request)).toList();
            List<Prefetch> prefetches = store.prefetchBatches(batches);
            List<Result> taskResults = new ArrayList<>();
            for (int offset = 0; offset < requests.size(); offset++) {
                Request request = requests.get(offset);
                taskResults.add(new Result(
                        request.index(),
                        request.entry().term(),
                        request.digest(),
                        batches.get(offset),
                        prefetches.get(offset)));
            }
            return taskResults;
        } catch (RuntimeException e) {
            // A table is being changed, or a file is unreadable. Replay then reads what it needs, and reports any
            // error.
            LOGGER.debug("Skipped a prefetch of sourceId={}: {}", group.getGroupId(), e.toString());
            return List.of();
        }
    }

    private static ChangeBatch decodeBody(SourceStore store, Request request) {
        if (request.decoded() != null) {
            return request.decoded();
        }
        // The decoder drops the changes of a table without a schema, which an entry before this one may yet define.
        SchemaResolver schemas = (tableId, _) -> {
            TableSchema schema = store.findSchema(tableId);
            if (schema == null) {
                throw new IllegalStateException("tableId=%d is not defined".formatted(tableId));
            }
            return schema;
        };
        TableSequence sequence =
                ChangeBatchCodec.openTables(ByteBuffer.wrap(request.entry().body()), schemas, false, null);
        ChangeBatch batch = sequence.readTables();
        if (sequence.hasMoreTables()) {
            throw new IllegalStateException("index=%d has too many columns to stay decoded".formatted(request.index()));
        }
        return batch;
    }
}
