package io.livemirror.cluster.source.replay;

import io.livemirror.cluster.source.entry.BatchAssembler;
import io.livemirror.cluster.source.entry.SourceEntry;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.cluster.source.entry.SourceSnapshot;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.cluster.source.entry.SteadyClock;
import io.livemirror.cluster.source.entry.UploadTerms;
import io.livemirror.cluster.source.ingest.ControlWriter;
import io.livemirror.cluster.source.ingest.LogTail;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.log.raft.EntryReader;
import io.livemirror.log.raft.GroupLog;
import io.livemirror.log.raft.RaftGroup;
import io.livemirror.log.raft.SharedWindow;
import io.livemirror.log.wal.LogEntry;
import io.livemirror.protocol.change.ChangeBatch;
import io.livemirror.storage.GarbageObjects;
import io.livemirror.storage.SourceStore;
import io.livemirror.storage.object.ObjectName;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds one store from its restore until it is closed, on the log thread. The store gets the fragments of a transaction
 * only once the commit is saved, straight from the log, so a transaction need not fit in memory.
 */
public final class ReplaySession {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplaySession.class);
    private static final long TICK_MICROS = TimeUnit.MILLISECONDS.toMicros(50);

    /** A store that has had no memory for this long cannot spill, as on a full disk. */
    private static final long STALL_TIMEOUT_MICROS = TimeUnit.SECONDS.toMicros(5);

    /** The watermark advances after each unit of work. That of a whole window can take seconds on a saturated node. */
    private static final int MAX_WORK_BYTES = 64 << 10;

    /** The {@link ReplayPacer} cannot delay what has been submitted. This much takes about 10 ms to replay. */
    private static final int MAX_SUBMITTED_BYTES = 256 << 10;

    private final RaftGroup group;
    private final GroupLog log;
    private final CommittedLog committed;
    private final LogTail tail;
    private final SteadyClock clock;
    private final Replayer replayer;
    private final EntryReader reader;
    /** Has the entries that are read or submitted, and not applied, beyond the group's own window. */
    private final SharedWindow.Share entryShare;

    private final EntryPrefetcher prefetcher;
    private final PacedEntries pacedEntries;
    private final BatchAssembler assembler;
    private final CheckpointSchedule schedule;
    private final FirstCheckpointGuard guard;
    private final Consumer<GarbageObjects> garbageConsumer;
    private final Queue<Upload> uploads = new ArrayDeque<>();
    private final @Nullable String restoredName;
    /** The last entry that may have been saved before the restore began. */
    private final long catchUpIndex;

    private @Nullable SourceStore store;
    private @Nullable Exception failure;
    private long leaderIndexAtFailure;
    private @Nullable String checkpointError;
    private long submittedIndex;
    private SourceState submittedState;
    private long abandonedIndex;
    /** The last entry that controls checkpoints and has been submitted ahead of its transaction, or 0. */
    private long earlyControlIndex;
    /** Whether a transaction boundary after the restored checkpoint's cut has been submitted. */
    private boolean hasPassedRestoredCut;

    private long appliedIndex;
    private SourceState appliedState;
    private boolean applying;
    private long nextTickMicros;
    private long progressMicros;
    private long checkpointDueMicros = Long.MAX_VALUE;

    /** The index of the entry that makes this store the uploader, or 0 until {@code uploadControl} has logged it. */
    private long assignmentIndex;
    /** The term that {@code assignmentIndex} assigns, or 0. */
    private long uploadTerm;

    private @Nullable ControlWriter uploadControl;

    private record Upload(long uploadTerm, SourceEntry entry, byte[] body) {}

    /** Starts restoring the newest committed checkpoint. {@code group} must have caught up. */
    public ReplaySession(
            RaftGroup group,
            CommittedLog committed,
            LogTail tail,
            ReplayEnvironment environment,
            Consumer<GarbageObjects> garbageConsumer) {
        this.garbageConsumer = garbageConsumer;
        this.group = group;
        this.committed = committed;
        this.tail = tail;
        log = group.getLog();
        clock = environment.clock();
        reader = group.createReader();
        entryShare = environment.entryWindow().createShare(group::markChanged);
        assembler = new BatchAssembler(
                environment.largeBatchMemory(), () -> environment.logExecutor().execute(group::markChanged));
        prefetcher = new EntryPrefetcher(group, environment);
        pacedEntries = new PacedEntries(group, environment.pacer());
        schedule = new CheckpointSchedule(environment, committed, group);
        guard = new FirstCheckpointGuard(group.getGroupId(), environment, committed, this::recordCheckpointFailure);
        restoredName = committed.findCheckpointName();
        catchUpIndex = committed.getBoundaryIndex();
        submittedIndex = committed.getCheckpointCutIndex();
        submittedState = SourceSnapshot.computeState(log, submittedIndex);
        appliedIndex = submittedIndex;
        appliedState = submittedState;
        replayer = new Replayer(group.getGroupId(), environment, submittedIndex, new Events());
        replayer.restore(restoredName);
    }

    /**
     * Feeds committed entries to the store, and logs what it has uploaded.
     *
     * @param control is null unless this member leads
     */
    public void advanceReplay(@Nullable ControlWriter control, long horizonMicros) {
        if (store == null) {
            return;
        }
        updateUploader(control);
        feedStore();
        if (clock.getMicros() >= nextTickMicros && !replayer.hasPendingTick()) {
            nextTickMicros = clock.getMicros() + TICK_MICROS;
            progressMicros = replayer.isPaused() ? progressMicros : clock.getMicros();
            if (isStalled() && appliedIndex < assignmentIndex && assignmentIndex <= group.getCommitIndex()) {
                replayer.startUploadingEarly(assignmentIndex, uploadTerm);
            }
            if (control != null && control.isFinishPending()) {
                replayer.checkTables(control::recordTableCheck);
            }
            boolean startsCheckpoint = updateCheckpointDue(horizonMicros) && guard.permitsCheckpoint();
            if (startsCheckpoint) {
                submitControlEntriesEarly();
            }
            replayer.tick(horizonMicros, startsCheckpoint);
        } else if (clock.getMicros() >= nextTickMicros) {
            // The replay thread can be blocked in a read from a stalled object store.
            updateCheckpointDue(horizonMicros);
        }
    }

    /** The part of {@link #advanceReplay} that passes entries to the store, which must have been restored. */
    public void feedStore() {
        long prefetchedIndex = prefetcher.advancePrefetch(
                Objects.requireNonNull(store), tail, submittedIndex, appliedIndex, replayer.getCpuNanos());
        long admittedIndex = pacedEntries.admitEntries(submittedIndex, submittedState, committed.getBoundaryIndex());
        submitEntries(Math.min(prefetchedIndex, admittedIndex));
        entryShare.shrinkTo(reader.discardLoadedEntries() + countExcessBytes(submittedIndex));
    }

    /**
     * Submits the committed entries that control checkpoints ahead of the open transaction that contains them, unless a
     * checkpoint has everything before that transaction. They do not depend on its fragments, and its sender may be stalled.
     */
    private void submitControlEntriesEarly() {
        if (submittedIndex != committed.getBoundaryIndex() || committed.getCheckpointCutIndex() >= submittedIndex) {
            return;
        }
        List<Replayer.Item> items = new ArrayList<>();
        for (long index : committed.listCheckpointControlIndexes(earlyControlIndex)) {
            earlyControlIndex = index;
            SourceEntry entry = Objects.requireNonNull(SourceEntryCodec.findEntry(log, index));
            if (!isRestoredCheckpoint(entry)) {
                items.add(new Replayer.Item(
                        index, entry, LogEntry.NO_BYTES, null, null, index == assignmentIndex ? uploadTerm : 0));
            }
        }
        if (!items.isEmpty()) {
            replayer.submit(new Replayer.Work(items, submittedIndex, submittedState));
        }
    }

    /** Returns whether this member should start a checkpoint. */
    private boolean updateCheckpointDue(long horizonMicros) {
        boolean isDue = schedule.isDue(horizonMicros) && uploadTerm > 0;
        checkpointDueMicros = isDue ? Math.min(checkpointDueMicros, clock.getMicros()) : Long.MAX_VALUE;
        return isDue;
    }

    /** Sets for how long a backup has been waiting for checkpoints, or 0. */
    public void setBackupWait(long waitMicros) {
        schedule.setBackupWait(waitMicros);
    }

    public void setPriority(ReplayThreads.Priority priority) {
        replayer.setPriority(priority);
        prefetcher.setPriority(priority);
    }

    /** Returns whether the {@link ReplayPacer} delays an entry. */
    public boolean isDelayed() {
        return pacedEntries.isDelayed();
    }

    /** Returns the total time for which this replica's replay and prefetch have worked. */
    public long getWorkMicros() {
        return TimeUnit.NANOSECONDS.toMicros(replayer.getCpuNanos()) + prefetcher.getWorkMicros();
    }

    /** Returns the store once it holds everything that was saved before its restore began, or else null. */
    public @Nullable SourceStore findCurrentStore() {
        return applying && appliedIndex >= catchUpIndex ? store : null;
    }

    /** An object that the restore lacks is no failure yet while this log has still to receive entries that may replace its checkpoint. */
    public @Nullable Exception getFailure() {
        boolean mayBeSuperseded = failure instanceof NoSuchFileException
                && store == null
                && group.getCommitIndex() < Math.min(leaderIndexAtFailure, group.getLeaderCommitIndex())
                && !hasSupersededCheckpoint();
        return mayBeSuperseded ? null : failure;
    }

    /** Returns the error of a corrupt object that has ended this session or made a table unreadable, or null. */
    public @Nullable String findCorruption() {
        if (failure instanceof LivemirrorException error && error.isCorruption()) {
            return error.getMessage();
        }
        return store == null ? null : store.findCorruption();
    }

    /** Returns the corrupt or missing objects that have ended this session, or that its store needs. */
    public List<ObjectName> listDamagedObjects() {
        String key = switch (getFailure()) {
            case UnreadableFileException error -> error.getFileName();
            case NoSuchFileException error when !hasSupersededCheckpoint() -> error.getFile();
            case null, default -> null;
        };
        if (key != null) {
            ObjectName name = ObjectName.parseKey(group.getGroupId(), key);
            return name == null ? List.of() : List.of(name);
        }
        return store == null ? List.of() : store.listDamagedObjects();
    }

    public boolean hasSupersededCheckpoint() {
        return !Objects.equals(restoredName, committed.findCheckpointName());
    }

    /** Returns the store once it has been restored, or else null. */
    public @Nullable SourceStore findStore() {
        return store;
    }

    public List<Integer> getVoterIds() {
        return log.getVoterIds();
    }

    /** See {@link RaftGroup#getFollowerIncarnation}. */
    public long getFollowerIncarnation(int nodeId) {
        return group.getFollowerIncarnation(nodeId);
    }

    public boolean isUploader() {
        return uploadTerm > 0;
    }

    public boolean hasUnreadableTable() {
        return store != null && store.hasUnreadableTable();
    }

    public void replaceCheckpointMetadata(ObjectName damagedName) {
        replayer.execute(openStore -> openStore.replaceCheckpointMetadata(damagedName));
    }

    public void discardUnreadableRows() {
        replayer.execute(SourceStore::discardUnreadableRows);
    }

    /** Returns for how long this uploader's next checkpoint has been due, or 0. */
    public long getCheckpointDelayMicros() {
        return checkpointDueMicros == Long.MAX_VALUE ? 0 : clock.getMicros() - checkpointDueMicros;
    }

    public @Nullable String getCheckpointError() {
        return checkpointError;
    }

    /** Returns whether the log has been truncated past the next entry to feed, so that only a restore can continue. */
    public boolean isTruncated() {
        return submittedIndex < log.getSnapshot().index();
    }

    /**
     * Returns whether the store waits for memory that only later entries would free, by announcing files, and a restore would
     * skip to those.
     */
    public boolean isStalledBeforeCheckpoint() {
        return isStalled() && committed.getCheckpointCutIndex() > appliedIndex;
    }

    private boolean isStalled() {
        return replayer.isPaused() && clock.getMicros() - progressMicros > STALL_TIMEOUT_MICROS;
    }

    public long getSubmittedIndex() {
        return submittedIndex;
    }

    public long getAppliedIndex() {
        return appliedIndex;
    }

    public SourceState getAppliedState() {
        return appliedState;
    }

    /** Returns the size of the entries that could be applied and have not been. */
    public long getBacklogBytes() {
        return log.countBytes(appliedIndex, committed.getBoundaryIndex());
    }

    /** Closes the store, and then runs {@code continuation} on a thread that may block. */
    public void close(Runnable continuation) {
        assembler.release();
        entryShare.release();
        replayer.close(continuation);
    }

    private void updateUploader(@Nullable ControlWriter control) {
        if (!Objects.equals(control, uploadControl)) {
            if (uploadTerm > 0) {
                assignmentIndex = 0;
                uploadTerm = 0;
                checkpointError = null;
                replayer.stopUploading();
            }
            uploadControl = control;
            if (control != null) {
                control.submitEntry(new SourceEntry.AssignUploader(), LogEntry.NO_BYTES, index -> {
                    assignmentIndex = index;
                    uploadTerm = UploadTerms.computeTerm(group.getTerm(), index);
                });
            }
        }
        if (control == null) {
            uploads.clear();
        } else {
            for (Upload upload = uploads.poll(); upload != null; upload = uploads.poll()) {
                // A later uploader may already have deleted the files of an earlier term.
                if (upload.uploadTerm() == uploadTerm) {
                    control.submitEntry(upload.entry(), upload.body(), _ -> {});
                    checkpointError = upload.entry() instanceof SourceEntry.Checkpoint ? null : checkpointError;
                }
            }
        }
    }

    /** Reports {@code cause} until this uploader has written a checkpoint. */
    public void recordCheckpointFailure(IOException cause) {
        if (uploadTerm == 0) {
            return;
        }
        if (checkpointError == null) {
            LOGGER.warn("Cannot write a checkpoint of sourceId={}: {}", group.getGroupId(), cause.toString());
        }
        checkpointError = "cannot write a checkpoint: " + cause;
        schedule.postpone();
    }

    private void submitEntries(long lastIndex) {
        assembler.releaseThrough(appliedIndex);
        boolean hasMemory = !assembler.isWaiting();
        int maxBytes = Math.min(group.getWindowBytes(), MAX_SUBMITTED_BYTES);
        while (hasMemory && submittedIndex < lastIndex && log.countBytes(appliedIndex, submittedIndex) < maxBytes) {
            long endIndex =
                    reader.findReadEnd(submittedIndex + 1, lastIndex, Math.min(group.getWindowBytes(), 4 * maxBytes));
            List<LogEntry> entries = entryShare.tryGrow(countExcessBytes(endIndex))
                    ? reader.read(submittedIndex + 1, endIndex, group.getWindowBytes())
                    : List.of();
            if (entries.isEmpty()) {
                return;
            }
            List<Replayer.Item> items = new ArrayList<>(entries.size());
            long previousIndex = submittedIndex;
            for (int offset = 0; offset < entries.size() && hasMemory; offset++) {
                hasMemory = tryAddItem(entries.get(offset), items);
                if (log.countBytes(previousIndex, submittedIndex) >= MAX_WORK_BYTES) {
                    replayer.submit(new Replayer.Work(items, submittedIndex, submittedState));
                    items = new ArrayList<>();
                    previousIndex = submittedIndex;
                }
            }
            if (submittedIndex > previousIndex) {
                submitWork(new Replayer.Work(items, submittedIndex, submittedState), previousIndex);
            }
        }
    }

    private void submitWork(Replayer.Work work, long previousIndex) {
        if (applying && appliedIndex == previousIndex && replayer.tryApplyHeartbeats(work)) {
            recordApplied(work);
        } else {
            replayer.submit(work);
        }
    }

    private void recordApplied(Replayer.Work work) {
        applying = true;
        progressMicros = clock.getMicros();
        appliedIndex = work.lastIndex();
        appliedState = work.state();
    }

    private long countExcessBytes(long endIndex) {
        return log.countBytes(appliedIndex, endIndex) - group.getWindowBytes();
    }

    /** Moves past the next entry, unless it starts a large batch that must wait for memory. */
    private boolean tryAddItem(LogEntry logEntry, List<Replayer.Item> items) {
        SourceEntry entry = logEntry.membership() ? null : SourceEntryCodec.decode(logEntry.header());
        submittedIndex++;
        if (entry != null && !isSkipped(entry)) {
            if (!assembler.tryAdmit(entry, logEntry.body())) {
                submittedIndex--;
                return false;
            }
            items.add(createItem(entry, logEntry.withBody(assembler.addEntry(submittedIndex, entry, logEntry.body()))));
        }
        submittedState = entry == null ? submittedState : submittedState.apply(entry);
        hasPassedRestoredCut |= !submittedState.insideTransaction();
        return true;
    }

    private Replayer.Item createItem(SourceEntry entry, LogEntry logEntry) {
        EntryPrefetcher.Result prefetched = prefetcher.takeResult(submittedIndex);
        ChangeBatch decoded = prefetched != null ? prefetched.batch() : tail.takeDecoded(submittedIndex);
        return new Replayer.Item(
                submittedIndex,
                entry,
                logEntry.body(),
                decoded,
                prefetched == null ? null : prefetched.prefetch(),
                submittedIndex == assignmentIndex ? uploadTerm : 0);
    }

    /** Returns whether the entry at {@code submittedIndex} is an abandoned fragment, or one whose effect the store has. */
    private boolean isSkipped(SourceEntry entry) {
        if (entry instanceof SourceEntry.Part
                || (entry instanceof SourceEntry.Changes changes && changes.incomplete())) {
            if (!submittedState.insideTransaction()) {
                abandonedIndex = findAbandonIndex();
            }
            return submittedIndex < abandonedIndex;
        }
        if (!hasPassedRestoredCut && submittedState.insideTransaction() && isSupersededByRestore(entry)) {
            return true;
        }
        return (submittedIndex <= earlyControlIndex && entry.controlsCheckpoints()) || isRestoredCheckpoint(entry);
    }

    private boolean isRestoredCheckpoint(SourceEntry entry) {
        return entry instanceof SourceEntry.Checkpoint checkpoint
                && checkpoint.name().equals(restoredName);
    }

    /**
     * The restored checkpoint can be later than the entries inside the transaction that follows its cut, and their objects may then
     * be garbage. The next checkpoint names the announced files that are not.
     */
    private boolean isSupersededByRestore(SourceEntry entry) {
        return entry instanceof SourceEntry.Checkpoint checkpoint
                ? checkpoint.isSupersededBy(restoredName)
                : entry instanceof SourceEntry.Announcement && restoredName != null;
    }

    /** Returns the entry that abandons the transaction that starts at {@code submittedIndex}, or 0 if it commits. */
    private long findAbandonIndex() {
        for (long index = submittedIndex + 1; ; index++) {
            SourceEntry entry = SourceEntryCodec.findEntry(log, index);
            if (entry != null && entry.abandonsTransaction()) {
                return index;
            }
            if (entry instanceof SourceEntry.Changes changes && !changes.incomplete()) {
                return 0;
            }
        }
    }

    private final class Events implements Replayer.Listener {
        @Override
        public void onRestored(SourceStore restored) {
            store = restored;
            progressMicros = clock.getMicros();
            // An empty unit of work publishes the watermark of the checkpoint.
            replayer.submit(new Replayer.Work(List.of(), submittedIndex, submittedState));
            group.markChanged();
        }

        @Override
        public void onApplied(Replayer.Work work) {
            recordApplied(work);
            group.markProgressed();
        }

        @Override
        public void onUploaded(long term, SourceEntry entry, byte[] body) {
            uploads.add(new Upload(term, entry, body));
            group.markChanged();
        }

        @Override
        public void onCheckpointFailed(IOException cause) {
            recordCheckpointFailure(cause);
        }

        @Override
        public void onGarbageFound(GarbageObjects garbage) {
            garbageConsumer.accept(garbage);
        }

        @Override
        public void onFailed(Exception cause) {
            failure = cause;
            leaderIndexAtFailure = group.getLeaderCommitIndex();
            group.markChanged();
        }
    }
}
