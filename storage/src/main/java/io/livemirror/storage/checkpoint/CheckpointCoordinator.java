package io.livemirror.storage.checkpoint;

import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.storage.GarbageObjects;
import io.livemirror.storage.ObjectInventory;
import io.livemirror.storage.SourceStore;
import io.livemirror.storage.StoreListener;
import io.livemirror.storage.maintenance.Announcement;
import io.livemirror.storage.maintenance.MaintenanceContext;
import io.livemirror.storage.maintenance.MaintenanceScheduler;
import io.livemirror.storage.maintenance.Task;
import io.livemirror.storage.maintenance.UploaderRole;
import io.livemirror.storage.object.CommittedCheckpoints;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.RangeObject;
import io.livemirror.storage.object.UploadTerm;
import io.livemirror.storage.rowgroup.RowCopy;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.TableCorruption;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.SourceTables;
import io.livemirror.storage.table.TableStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoints of one store, on the replay thread. The uploader writes them, and reports what each committed one
 * has replaced. A follower reads each committed one, to adopt the objects that it has missed.
 */
public final class CheckpointCoordinator {

    /** How long a refused checkpoint holds back new flushes, so that it can start once the running ones end. */
    private static final long WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** After a failed checkpoint, the next one waits at most this long for a flush to succeed. */
    private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long AGGREGATE_INTERVAL_MICROS = TimeUnit.SECONDS.toMicros(25);
    private static final int ADOPTION_STEP_OBJECT_COUNT = 128;

    private final MaintenanceContext context;
    private final SourceContext source;
    private final UploaderRole role;
    private final SourceTables tables;
    private final MaintenanceScheduler scheduler;
    private final StoreListener listener;
    private final DeferredChanges deferredChanges;
    /** A pin of the restored checkpoint cannot read such a table, so even an idle source needs a new one. */
    private boolean hasRepairedDeferredTable;

    private final CommittedCheckpoints committedCheckpoints = new CommittedCheckpoints();

    /** Null until the first checkpoint of a term, which cannot extend another uploader's chain. */
    private @Nullable CheckpointChain chain;

    private @Nullable ObjectName unreadName;

    /** The manifest or the listing whose damage has kept {@link #unreadName} from being read. */
    private @Nullable ObjectName unreadableName;

    private volatile @Nullable Committed committed;
    /** The error of the object store that ended the last read of a manifest. */
    private @Nullable IOException readFailure;

    /** Earlier aggregates are not adopted, also because a restored store lacks the deletions before its checkpoint. */
    private volatile long minAggregateTimestamp = Long.MIN_VALUE;

    private boolean needsNewBase;
    private boolean isWriting;
    private boolean isReading;
    private boolean hasUnreportedGarbage;
    private long lastGarbageNanos;
    private long nextReadNanos;
    private long waitingUntilNanos;
    private long backoffEndNanos;

    /**
     * The last committed checkpoint that has been read.
     *
     * @param state belongs to the job that is reading, apart from its referenced names
     * @param movedFilesByTableId the files that the next checkpoint takes out of their packs
     */
    private record Committed(
            ObjectName name,
            long watermark,
            CheckpointState state,
            Map<Integer, List<RangeObject>> movedFilesByTableId) {
        Committed(CheckpointState state) {
            this(
                    state.getName(),
                    state.getManifest().watermark(),
                    state,
                    state.listSparselyPackedFiles().stream()
                            .collect(Collectors.groupingBy(
                                    Announcement.Upload::tableId,
                                    Collectors.mapping(Announcement.Upload::object, Collectors.toList()))));
        }
    }

    public CheckpointCoordinator(
            MaintenanceContext context,
            SourceTables tables,
            MaintenanceScheduler scheduler,
            DeferredChanges deferredChanges,
            StoreListener listener) {
        this.deferredChanges = deferredChanges;
        this.context = context;
        this.tables = tables;
        this.scheduler = scheduler;
        this.listener = listener;
        source = context.source();
        role = context.role();
        nextReadNanos = source.clock().getMonotonicNanos();
        waitingUntilNanos = nextReadNanos;
        backoffEndNanos = nextReadNanos;
        lastGarbageNanos = nextReadNanos;
    }

    /** {@code knownCorruptions} are those that an earlier store has found, by table id. */
    public void restoreCheckpoint(
            String checkpointName, boolean withIndex, Map<Integer, TableCorruption> knownCorruptions)
            throws IOException {
        ObjectName name = parseName(checkpointName);
        try (var _ = source.objects().referenceAllObjects()) {
            CheckpointState state = CheckpointState.readCheckpoint(source.objects(), name, null);
            CheckpointRestorer restorer = new CheckpointRestorer(source, tables, state);
            restorer.restoreState(withIndex);
            deferredChanges.startRecording(restorer.deferUnreadableTables(knownCorruptions));
            role.setCommittedNames(state.getReferencedNames());
            committedCheckpoints.recordManifest(name, state.getManifest().predecessors());
            committed = new Committed(state);
            if (withIndex) {
                restoreCaches(state.getManifest());
                hasRepairedDeferredTable = !source.snapshots()
                        .getCorruptions()
                        .keySet()
                        .containsAll(state.getManifest().listDeferredTableIds());
            }
        }
    }

    private void restoreCaches(Manifest manifest) {
        for (TableStore table : tables.getTables()) {
            table.getVersion()
                    .changes()
                    .setStoredRowCount(table.getTracker().getTotals().uploadedRowCount());
            RowCopy.adoptEarlierCopies(
                    source.objects().getRowCopyFiles(),
                    source.sourceId(),
                    table.getId(),
                    table.getVersion().groups().listGroups(),
                    table.getVersion().changes().getRowCopyDemand()::recordAdoptedCopy);
        }
        adoptAggregates(manifest);
        minAggregateTimestamp = Math.max(minAggregateTimestamp, manifest.watermark());
    }

    private void adoptAggregates(Manifest manifest) {
        if (manifest.aggregates() != null && manifest.watermark() >= minAggregateTimestamp) {
            minAggregateTimestamp = Math.max(manifest.watermark(), manifest.watermark() + AGGREGATE_INTERVAL_MICROS);
            AttachmentObject.restoreContent(source, manifest.aggregates());
        }
    }

    public CommittedCheckpoints getCommittedCheckpoints() {
        return committedCheckpoints;
    }

    static ObjectName parseName(String checkpointName) {
        ObjectName name = ObjectName.parseName(checkpointName);
        if (name == null) {
            throw new IllegalArgumentException(
                    "checkpointName=%s is not the name of an object".formatted(checkpointName));
        }
        return name;
    }

    public void setUploadTerm(long termNumber) {
        if (termNumber != role.getTermNumber()) {
            if (role.getTermNumber() != 0) {
                deferredChanges.discardRecording();
            }
            role.setTermNumber(termNumber);
            if (unreadName != null) {
                role.setCommittedNames(null);
            }
            chain = null;
            scheduler.setCheckpointTimestamp(Long.MAX_VALUE);
            scheduler.requestRound();
            // The previous uploader may have stopped before it had deleted its garbage.
            hasUnreportedGarbage = true;
        }
    }

    public boolean isCheckpointWaiting() {
        return source.clock().getMonotonicNanos() - waitingUntilNanos < 0;
    }

    public boolean startCheckpoint() {
        UploadTerm term = role.findActiveTerm();
        if (term == null && role.getTermNumber() != 0 && readFailure != null) {
            // A new uploader writes nothing until it has read its predecessor's checkpoint.
            listener.onCheckpointFailed(role.getTermNumber(), readFailure);
        }
        // A checkpoint reserves all write buffers until it fails again, so a smaller flush tests the object store
        // instead.
        if (term == null
                || isWriting
                || (source.clock().getMonotonicNanos() - backoffEndNanos < 0 && scheduler.isRetryingFlush())) {
            return false;
        }
        boolean isBlocked = scheduler.blocksCheckpoint() || hasReservedUnreferenceableGroup();
        waitingUntilNanos = source.clock().getMonotonicNanos() + (isBlocked ? WAIT_NANOS : 0);
        if (isBlocked) {
            return false;
        }
        Committed last = committed;
        CheckpointTask task = new CheckpointTask(
                context,
                tables,
                term,
                needsNewBase || chain == null ? new CheckpointChain(source, term) : chain,
                last == null ? Map.of() : last.movedFilesByTableId,
                deferredChanges.captureCut(),
                committedCheckpoints.capturePredecessors(),
                listener.describeLogPosition());
        needsNewBase = false;
        isWriting = true;
        chain = null;
        scheduler.setCheckpointTimestamp(source.snapshots().getWatermark());
        context.jobs().submitTask(task, failure -> finishCheckpoint(task, term.getTerm(), failure));
        return true;
    }

    private boolean hasReservedUnreferenceableGroup() {
        for (TableStore table : tables.getTables()) {
            for (RowGroup group : role.listUnreferenceableGroups(table)) {
                if (group.isReserved()) {
                    return true;
                }
            }
        }
        return false;
    }

    private void finishCheckpoint(CheckpointTask task, long termNumber, @Nullable Exception failure) {
        isWriting = false;
        backoffEndNanos = source.clock().getMonotonicNanos() + (failure == null ? 0 : MAX_BACKOFF_NANOS);
        deferredChanges.discardIfLost();
        if (termNumber != role.getTermNumber()) {
            return;
        }
        if (failure == null) {
            chain = task.getChain();
            role.announceUploads(listener);
            listener.onCheckpointWritten(termNumber, task.getName().toString());
        } else {
            listener.onCheckpointFailed(
                    termNumber, failure instanceof IOException cause ? cause : new IOException(failure));
        }
    }

    public void recordCommit(String checkpointName) {
        unreadName = parseName(checkpointName);
        committedCheckpoints.recordCommit(unreadName);
        unreadableName = null;
        nextReadNanos = source.clock().getMonotonicNanos();
        if (unreadName.uploadTerm() != role.getTermNumber()) {
            role.setCommittedNames(null);
            Committed last = committed;
            if (last == null || !last.name.equals(unreadName)) {
                deferredChanges.discardRecording();
            }
        }
    }

    /** Starts reading the last committed checkpoint, or describing its garbage, when that is due. */
    public void startJobs() {
        ObjectName name = unreadName;
        if (name != null && !isReading && source.clock().getMonotonicNanos() - nextReadNanos >= 0) {
            isReading = true;
            nextReadNanos = source.clock().getMonotonicNanos() + RETRY_NANOS;
            context.jobs().submitTask(new ManifestReadTask(name), failure -> finishRead(name, failure));
        }
        if (hasRepairedDeferredTable && role.getTermNumber() != 0) {
            hasRepairedDeferredTable = false;
            role.requestCheckpoint();
        }
        Committed last = committed;
        if (hasUnreportedGarbage && last != null && !isReading && role.getTermNumber() != 0) {
            startGarbageReport(last.state);
        }
    }

    private void startGarbageReport(CheckpointState state) {
        long nowNanos = source.clock().getMonotonicNanos();
        Duration interval = ObjectInventory.computeListingInterval(
                state.getReferencedNames().size());
        if (nowNanos - lastGarbageNanos >= interval.toNanos()) {
            hasUnreportedGarbage = false;
            lastGarbageNanos = nowNanos;
            isReading = true;
            context.jobs().submitTask(new GarbageReportTask(state), _ -> isReading = false);
        }
    }

    private void finishRead(ObjectName name, @Nullable Exception failure) {
        isReading = false;
        readFailure = failure instanceof IOException cause && !(cause instanceof NoSuchFileException) ? cause : null;
        if (failure instanceof UnreadableFileException error) {
            source.objects().recordDamage(error);
            unreadableName = name.equals(unreadName) ? source.objects().parseKey(error.getFileName()) : null;
        } else if (failure instanceof NoSuchFileException) {
            source.objects()
                    .recordDamage(UnreadableFileException.createMissing(
                            source.objects().formatKey(name)));
        }
    }

    /** Thread-safe. */
    public long getCommittedWatermark() {
        Committed last = committed;
        return last == null ? SourceStore.NO_TIMESTAMP : last.watermark;
    }

    /** Returns whether the manifest of the last committed checkpoint has yet to be read. */
    public boolean hasUnreadManifest() {
        return unreadName != null;
    }

    /** Returns whether a restore of the last committed checkpoint is known to read {@code name}. */
    public boolean isCommitted(ObjectName name) {
        Committed last = committed;
        return unreadName != null
                ? name.equals(unreadName) || name.equals(unreadableName)
                : (last != null
                        && (name.equals(last.name)
                                || last.state.getReferencedNames().contains(name)));
    }

    /** Returns the objects of the last committed checkpoint that has been read, oldest first. Thread-safe. */
    public List<ObjectName> listCommittedObjects() {
        Committed last = committed;
        return last == null
                ? List.of()
                : Stream.concat(Stream.of(last.name), last.state.getReferencedNames().stream())
                        .sorted()
                        .toList();
    }

    /** Makes the uploader write a checkpoint that needs none of the metadata objects of the last one. */
    public void replaceMetadata(ObjectName damagedName) {
        if (role.getTermNumber() != 0 && isCommitted(damagedName)) {
            needsNewBase = true;
            role.requestCheckpoint();
            if ((damagedName.equals(unreadName) || damagedName.equals(unreadableName))
                    && damagedName.uploadTerm() != role.getTermNumber()) {
                // Which objects the previous uploader keeps is unknown, so all rows are uploaded again.
                role.setCommittedNames(Set.of());
            }
        }
    }

    private void recordDiscardedRows(Listing.Entry table) {
        source.snapshots()
                .getCorruptions()
                .replace(table.id(), TableCorruption.createDiscarded(source.objects(), table.corruptObject()));
    }

    private final class ManifestReadTask implements Task {
        private final ObjectName name;
        private final @Nullable Committed previous = committed;
        private final boolean isFollower = role.getTermNumber() == 0;
        private @Nullable Committed result;
        private List<Listing.Entry> unreadableTables = List.of();
        private Iterator<Announcement.Upload> adoptions = Collections.emptyIterator();

        ManifestReadTask(ObjectName name) {
            this.name = name;
        }

        @Override
        public void prepare() throws IOException {
            CheckpointState state =
                    CheckpointState.readCheckpoint(source.objects(), name, previous == null ? null : previous.state);
            result = new Committed(state);
            if (isFollower) {
                adoptAggregates(state.getManifest());
            }
            adoptions = state.listNeededObjects(tables).iterator();
            Set<Integer> deferredTableIds = state.getManifest().listDeferredTableIds();
            unreadableTables = state.getTables().stream()
                    .map(table -> table.entry)
                    .filter(entry -> entry.epochs().getLast().isUnreadable() && !deferredTableIds.contains(entry.id()))
                    .toList();
        }

        @Override
        public void install() {
            Committed read = Objects.requireNonNull(result);
            committedCheckpoints.recordManifest(name, read.state.getManifest().predecessors());
            committed = read;
            hasUnreportedGarbage = true;
            source.objects().getDamageByName().remove(name);
            unreadableTables.forEach(CheckpointCoordinator.this::recordDiscardedRows);
            if (name.equals(unreadName)) {
                if (unreadableName != null) {
                    source.objects().getDamageByName().remove(unreadableName);
                }
                unreadName = null;
                unreadableName = null;
                role.setCommittedNames(read.state.getReferencedNames());
                role.setFirstRetainedName(read.state.getFirstRetainedName());
            }
        }

        @Override
        public boolean continueInstall() {
            for (int count = 0; count < ADOPTION_STEP_OBJECT_COUNT; count++) {
                if (role.getTermNumber() != 0 || !adoptions.hasNext()) {
                    return false;
                }
                Announcement.Upload upload = adoptions.next();
                scheduler.addAdoption(upload.tableId(), upload.object());
            }
            return true;
        }
    }

    private final class GarbageReportTask implements Task {
        private final CheckpointState state;
        private @Nullable GarbageObjects garbage;

        GarbageReportTask(CheckpointState state) {
            this.state = state;
        }

        @Override
        public void prepare() {
            garbage = state.describeGarbage(committedCheckpoints);
        }

        @Override
        public void install() {
            if (role.getTermNumber() != 0) {
                listener.onGarbageFound(Objects.requireNonNull(garbage));
            }
        }
    }
}
