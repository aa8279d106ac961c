package io.livemirror.cluster.source.replay;

import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.source.entry.SourceEntry;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.cluster.source.entry.SourceSnapshot;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.log.loop.SerialExecutor;
import io.livemirror.log.wal.LogEntry;
import io.livemirror.protocol.change.ChangeBatch;
import io.livemirror.protocol.change.ChangeBatchCodec;
import io.livemirror.protocol.change.DecodeArrays;
import io.livemirror.protocol.change.TableSequence;
import io.livemirror.storage.BatchReplay;
import io.livemirror.storage.GarbageObjects;
import io.livemirror.storage.Prefetch;
import io.livemirror.storage.SourceStore;
import io.livemirror.storage.StoreListener;
import io.livemirror.storage.TableState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The single writer of one {@link SourceStore}, from its restore until it closes or fails. Its methods queue work for a
 * replay thread and return at once.
 */
final class Replayer implements StoreListener {
    private static final ThreadLocal<DecodeArrays> DECODE_ARRAYS = ThreadLocal.withInitial(DecodeArrays::new);

    /** Reading a thread's CPU time is a system call, so only this many tasks after a long one do that. */
    private static final int EXACT_TASK_COUNT = 16;

    private static final long LONG_TASK_NANOS = 500_000;

    private final int sourceId;
    private final ReplayEnvironment environment;
    private final Listener listener;
    private final SerialExecutor executor;
    private final Queue<Work> queuedWork = new ArrayDeque<>();
    private final AtomicBoolean runScheduled = new AtomicBoolean();
    private final AtomicLong cpuNanos = new AtomicLong();
    private @Nullable SourceStore store;
    private volatile ReplayThreads.Priority priority = ReplayThreads.Priority.CATCH_UP;
    private volatile int exactTaskCount;
    private volatile boolean hasPendingTick;
    private volatile boolean isPaused;
    private boolean closed;
    /** The index of the last uploader assignment that has taken effect before it was applied, or 0. */
    private long earlyAssignmentIndex;

    /** The last uploader assignment that has been applied. It exceeds {@link #appliedIndex} inside an open transaction. */
    private long appliedAssignmentIndex;

    private long appliedIndex;
    private SourceState appliedState = SourceState.INITIAL;
    private boolean checkpointDue;
    /** How many items of the first queued work have been started, and the rest of the last one's batch. */
    private int startedItemCount;

    private @Nullable BatchReplay pausedBatch;

    /** The cut of the checkpoint that is being written or committed, or -1. */
    private long checkpointCutIndex = -1;

    /** One committed entry. {@code uploadTerm} is 0 unless it is an uploader assignment for this store. */
    record Item(
            long index,
            SourceEntry entry,
            byte[] body,
            @Nullable ChangeBatch decodedBody,
            @Nullable Prefetch prefetch,
            long uploadTerm) {}

    /** The entries to apply up to {@code lastIndex}, after which the log has {@code state}. */
    record Work(List<Item> items, long lastIndex, SourceState state) {}

    /** Receives events on the log thread. */
    interface Listener {
        void onRestored(SourceStore store);

        void onApplied(Work work);

        /** Asks that an entry be logged if {@code uploadTerm} is still the latest. */
        void onUploaded(long uploadTerm, SourceEntry entry, byte[] body);

        void onCheckpointFailed(IOException cause);

        void onGarbageFound(GarbageObjects garbage);

        /** Reports that the store could not be restored, or has been closed because of an error. */
        void onFailed(Exception cause);
    }

    Replayer(int sourceId, ReplayEnvironment environment, long restoredIndex, Listener listener) {
        this.sourceId = sourceId;
        this.environment = environment;
        this.listener = listener;
        executor =
                new SerialExecutor(task -> environment.replayThreads().executeTask(priority, () -> runMeasured(task)));
        appliedIndex = restoredIndex;
    }

    void restore(@Nullable String checkpointName) {
        environment.restoreExecutor().execute(() -> {
            try {
                SourceStore restored = environment.storage().openStore(sourceId, checkpointName, this);
                restored.setLeasedRange(null);
                restored.setForkExecutor(this::offerFork);
                executor.execute(() -> {
                    if (closed) {
                        restored.close();
                    } else {
                        store = restored;
                        report(() -> listener.onRestored(restored));
                    }
                });
            } catch (IOException | RuntimeException | OutOfMemoryError e) {
                reportFailure(e);
            }
        });
    }

    void setPriority(ReplayThreads.Priority newPriority) {
        priority = newPriority;
    }

    long getCpuNanos() {
        return cpuNanos.get();
    }

    private void offerFork(Runnable fork) {
        if (priority != ReplayThreads.Priority.CATCH_UP) {
            environment.replayThreads().offerTask(() -> runMeasured(fork));
        }
    }

    private void runMeasured(Runnable task) {
        int remainingCount = exactTaskCount;
        long taskNanos = environment.replayThreads().measureTask(task, remainingCount > 0);
        cpuNanos.addAndGet(taskNanos);
        exactTaskCount = taskNanos > LONG_TASK_NANOS ? EXACT_TASK_COUNT : Math.max(0, remainingCount - 1);
    }

    void submit(Work work) {
        execute(_ -> queuedWork.add(work));
    }

    /**
     * Applies {@code work} on the calling thread, if it has only heartbeats and the store is idle. That touches no table and
     * wakes no thread. The listener is not told.
     */
    boolean tryApplyHeartbeats(Work work) {
        for (Item item : work.items()) {
            if (!(item.entry() instanceof SourceEntry.Changes changes) || changes.startIndex() < changes.endIndex()) {
                return false;
            }
        }
        return executor.tryRunInline(() -> {
            SourceStore openStore = store;
            // The first state with tables can drop some.
            if (openStore == null || !queuedWork.isEmpty() || appliedState.catalogVersion() == 0) {
                return false;
            }
            publishWork(openStore, work);
            return true;
        });
    }

    /** A replica that gets little CPU would otherwise spend its turns on a growing queue of ticks. */
    boolean hasPendingTick() {
        return hasPendingTick;
    }

    void tick(long horizonMicros, boolean startsCheckpoint) {
        hasPendingTick = true;
        execute(openStore -> {
            hasPendingTick = false;
            openStore.advanceHorizon(horizonMicros);
            checkpointDue = startsCheckpoint;
        });
    }

    /** Returns whether the store has no memory for its queued work. */
    boolean isPaused() {
        return isPaused;
    }

    /**
     * Lets the store upload before it reaches the committed entry {@code assignmentIndex}. It cuts no checkpoint
     * until then, because it may not know the last committed one.
     */
    void startUploadingEarly(long assignmentIndex, long uploadTerm) {
        execute(openStore -> {
            if (appliedAssignmentIndex < assignmentIndex && earlyAssignmentIndex < assignmentIndex) {
                earlyAssignmentIndex = assignmentIndex;
                setUploadTerm(openStore, uploadTerm);
            }
        });
    }

    void stopUploading() {
        execute(openStore -> setUploadTerm(openStore, 0));
    }

    /** Closes the store, and then runs {@code continuation} on the restore executor. */
    void close(Runnable continuation) {
        executor.execute(() -> {
            closeStore();
            environment.restoreExecutor().execute(continuation);
        });
    }

    @Override
    public void onWorkAvailable() {
        if (runScheduled.compareAndSet(false, true)) {
            execute(_ -> runScheduled.set(false));
        }
    }

    @Override
    public void onFilesUploaded(long uploadTerm, byte[] announcement) {
        report(() -> listener.onUploaded(uploadTerm, new SourceEntry.Announcement(), announcement));
    }

    @Override
    public byte[] describeLogPosition() {
        return SourceEntryCodec.encodeSnapshot(new SourceSnapshot(appliedState, null));
    }

    @Override
    public void onCheckpointWritten(long uploadTerm, String checkpointName) {
        if (checkpointCutIndex >= 0) {
            SourceEntry entry = new SourceEntry.Checkpoint(checkpointCutIndex, checkpointName);
            report(() -> listener.onUploaded(uploadTerm, entry, LogEntry.NO_BYTES));
        }
    }

    @Override
    public void onCheckpointFailed(long uploadTerm, IOException cause) {
        endCheckpoint();
        report(() -> listener.onCheckpointFailed(cause));
    }

    @Override
    public void onGarbageFound(GarbageObjects garbage) {
        report(() -> listener.onGarbageFound(garbage));
    }

    /** Passes the applied state, and whether no table is then loading or missing data, to {@code handler} on the log thread. */
    void checkTables(BiConsumer<SourceState, Boolean> handler) {
        execute(openStore -> {
            SourceState state = appliedState;
            boolean isComplete =
                    openStore.getTableStatistics().stream().allMatch(table -> table.state() == TableState.READY);
            report(() -> handler.accept(state, isComplete));
        });
    }

    /** Runs {@code step}, then the queued work and the store's own work. */
    void execute(Consumer<SourceStore> step) {
        executor.execute(() -> {
            SourceStore openStore = store;
            if (openStore == null) {
                return;
            }
            try {
                step.accept(openStore);
                advance(openStore);
            } catch (RuntimeException | OutOfMemoryError e) {
                // The store may hold a part of a transaction, so its watermark must not advance again.
                closeStore();
                reportFailure(e);
            }
        });
    }

    private void advance(SourceStore openStore) {
        isPaused = !queuedWork.isEmpty() && openStore.isOverloaded();
        if (!queuedWork.isEmpty() && !isPaused) {
            applyWork(openStore, queuedWork.element());
        }
        if (checkpointDue
                && checkpointCutIndex < 0
                && appliedAssignmentIndex >= earlyAssignmentIndex
                && startedItemCount == 0
                && !appliedState.insideTransaction()
                && openStore.startCheckpoint()) {
            checkpointCutIndex = appliedIndex;
        }
        if (openStore.doWork() || (!queuedWork.isEmpty() && !openStore.isOverloaded())) {
            onWorkAvailable();
        }
    }

    /** Continues {@code work} until it ends, a batch needs another step, or the store is overloaded. */
    private void applyWork(SourceStore openStore, Work work) {
        if (pausedBatch != null && !pausedBatch.applyStep()) {
            pausedBatch = null;
        }
        while (pausedBatch != null || startedItemCount < work.items().size()) {
            if (pausedBatch != null || (startedItemCount > 0 && openStore.isOverloaded())) {
                return;
            }
            Item item = work.items().get(startedItemCount++);
            if (item.prefetch() != null) {
                item.prefetch().install();
            }
            applyItem(openStore, item);
        }
        queuedWork.remove();
        startedItemCount = 0;
        SourceState state = work.state();
        if (appliedState.catalogVersion() == 0 && state.catalogVersion() > 0) {
            // The restored checkpoint has the dropped tables that leases needed when it was written.
            openStore.dropTablesExcept(state.tableVersions().keySet());
        }
        publishWork(openStore, work);
        report(() -> listener.onApplied(work));
    }

    private void publishWork(SourceStore openStore, Work work) {
        appliedIndex = work.lastIndex();
        appliedState = work.state();
        openStore.advanceWatermark(
                appliedState.finished()
                        ? Long.MAX_VALUE
                        : appliedState.progress().watermarkMicros());
    }

    private void applyItem(SourceStore openStore, Item item) {
        switch (item.entry()) {
            case SourceEntry.Changes changes -> {
                if (changes.startIndex() < changes.endIndex()) {
                    BatchReplay replay = startBatch(openStore, item, changes);
                    if (replay.applyStep()) {
                        pausedBatch = replay;
                        // The batch keeps its arrays, which this thread's next batch would overwrite.
                        DECODE_ARRAYS.remove();
                    }
                }
            }
            case SourceEntry.Tables tables -> {
                tables.droppedTableIds().forEach(openStore::dropTable);
                SourceEntryCodec.decodeSchemas(item.body()).forEach(openStore::defineTable);
            }
            case SourceEntry.AssignUploader _ -> {
                appliedAssignmentIndex = item.index();
                // A term that has started must not start again, which would reuse its names.
                if (item.index() > earlyAssignmentIndex) {
                    setUploadTerm(openStore, item.uploadTerm());
                }
            }
            case SourceEntry.Announcement _ -> openStore.applyAnnouncement(item.body());
            case SourceEntry.Checkpoint checkpoint -> {
                openStore.onCheckpointCommitted(checkpoint.name());
                endCheckpoint();
            }
            case SourceEntry.Abandon _,
                    SourceEntry.Open _,
                    SourceEntry.Close _,
                    SourceEntry.Skip _,
                    SourceEntry.Barrier _,
                    SourceEntry.Part _,
                    SourceEntry.Finish _ -> {}
        }
    }

    /** Reuses the leader's decoded batch, unless a table has changed since it was validated. */
    private static BatchReplay startBatch(SourceStore openStore, Item item, SourceEntry.Changes changes) {
        ChangeBatch decoded = item.decodedBody();
        if (decoded != null && decoded.tables().stream().allMatch(table -> isCurrent(openStore, table.schema()))) {
            return openStore.startBatch(selectTransactions(decoded, changes));
        }
        TableSequence sequence = ChangeBatchCodec.openTables(
                ByteBuffer.wrap(item.body()),
                (tableId, _) -> openStore.findSchema(tableId),
                false,
                DECODE_ARRAYS.get());
        return new BatchReplay() {
            private @Nullable BatchReplay tables =
                    openStore.startBatch(selectTransactions(sequence.readTables(), changes));

            @Override
            public boolean applyStep() {
                BatchReplay current = tables == null
                        ? openStore.continueBatch(selectTransactions(sequence.readTables(), changes))
                        : tables;
                tables = current.applyStep() ? current : null;
                return tables != null || sequence.hasMoreTables();
            }
        };
    }

    private static ChangeBatch selectTransactions(ChangeBatch batch, SourceEntry.Changes changes) {
        return batch.slice(changes.startIndex(), changes.endIndex()).raiseTimestamps(changes.timestampFloor());
    }

    private static boolean isCurrent(SourceStore openStore, TableSchema schema) {
        TableSchema current = openStore.findSchema(schema.id());
        return current != null && current.version() == schema.version();
    }

    private void setUploadTerm(SourceStore openStore, long uploadTerm) {
        openStore.setUploadTerm(uploadTerm);
        endCheckpoint();
    }

    private void endCheckpoint() {
        checkpointCutIndex = -1;
        checkpointDue = false;
    }

    private void closeStore() {
        closed = true;
        queuedWork.clear();
        pausedBatch = null;
        if (store != null) {
            store.close();
            store = null;
        }
    }

    private void reportFailure(Throwable cause) {
        report(() ->
                listener.onFailed(cause instanceof Exception exception ? exception : new IllegalStateException(cause)));
    }

    private void report(Runnable event) {
        environment.logExecutor().execute(event);
    }

    @Override
    public boolean repeatsChangesInLoads() {
        SourceDefinition source = environment.catalogs().get().sources().get(sourceId);
        return source != null && source.origin() != null && source.origin().repeatsChangesInLoads();
    }

    @Override
    public boolean failsOnAnomalies() {
        SourceDefinition source = environment.catalogs().get().sources().get(sourceId);
        return source != null && source.origin() != null && source.origin().failsOnAnomalies();
    }
}
