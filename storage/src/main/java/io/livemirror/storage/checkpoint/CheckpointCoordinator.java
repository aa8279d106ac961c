package io.livemirror.storage.checkpoint;

import io.livemirror.storage.StoreListener;
import io.livemirror.storage.maintenance.FileRetention;
import io.livemirror.storage.maintenance.GarbageObjects;
import io.livemirror.storage.maintenance.MaintenanceContext;
import io.livemirror.storage.maintenance.MaintenanceScheduler;
import io.livemirror.storage.maintenance.Task;
import io.livemirror.storage.maintenance.UploaderRole;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.UploadTerm;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.SourceTables;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoints of one store, on the replay thread. The uploader writes them and, some time after one is committed,
 * deletes what it has replaced. A follower reads each committed one, to adopt the objects that it has missed.
 */
public final class CheckpointCoordinator {
    /** Lets a replica that is restoring the previous checkpoint, or adopting its files, map them first. */
    private static final long DELETION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** Lets each replica adopt the new files, or complete its copies of the old ones for its pins. */
    private static final long REMOTE_DELETION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);
    /** How long a refused checkpoint holds back new flushes, so that it can start once the running ones end. */
    private static final long WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final MaintenanceContext context;
    private final SourceContext source;
    private final UploaderRole role;
    private final SourceTables tables;
    private final MaintenanceScheduler scheduler;
    private final StoreListener listener;
    private final Deque<PendingDeletion> pendingDeletions = new ArrayDeque<>();
    /** Null until the first checkpoint of a term, which cannot extend another uploader's chain. */
    private @Nullable DeletionObjectChain chain;

    private @Nullable ObjectName unreadName;
    private boolean isWriting;
    private boolean isReading;
    private long nextReadNanos;
    private long waitingUntilNanos;

    private record PendingDeletion(long dueNanos, GarbageObjects garbage) {}

    public CheckpointCoordinator(
            MaintenanceContext context, SourceTables tables, MaintenanceScheduler scheduler, StoreListener listener) {
        this.context = context;
        this.tables = tables;
        this.scheduler = scheduler;
        this.listener = listener;
        source = context.source();
        role = context.role();
        nextReadNanos = source.clock().getMonotonicNanos();
        waitingUntilNanos = nextReadNanos;
    }

    public void restoreCheckpoint(String checkpointName) throws IOException {
        ObjectName name = parseName(checkpointName);
        Manifest manifest = Manifest.readManifest(source.objects(), name);
        new CheckpointRestorer(source, tables, manifest).restoreState();
        GarbageObjects garbage = manifest.describeGarbage(name);
        role.setCommittedNames(garbage.referencedNames());
        scheduler.getRetention().setGarbage(garbage);
    }

    private static ObjectName parseName(String checkpointName) {
        ObjectName name = ObjectName.parseName(checkpointName);
        if (name == null) {
            throw new IllegalArgumentException(
                    "checkpointName=%s is not the name of an object".formatted(checkpointName));
        }
        return name;
    }

    public void setUploadTerm(long termNumber) {
        if (termNumber != role.getTermNumber()) {
            role.setTermNumber(termNumber);
            if (unreadName != null) {
                role.setCommittedNames(null);
            }
            chain = null;
            scheduler.setCheckpointTimestamp(Long.MAX_VALUE);
            scheduler.requestRound();
        }
    }

    public boolean isCheckpointWaiting() {
        return source.clock().getMonotonicNanos() - waitingUntilNanos < 0;
    }

    public boolean startCheckpoint() {
        UploadTerm term = role.findActiveTerm();
        if (term == null || isWriting) {
            return false;
        }
        boolean isBlocked = scheduler.blocksCheckpoint() || hasReservedUnreferenceableGroup();
        waitingUntilNanos = source.clock().getMonotonicNanos() + (isBlocked ? WAIT_NANOS : 0);
        if (isBlocked) {
            return false;
        }
        CheckpointTask task = new CheckpointTask(context, tables, term, chain, listener.describeLogPosition());
        isWriting = true;
        chain = null;
        scheduler.setCheckpointTimestamp(source.snapshots().getWatermark());
        context.jobs().submitTask(task, failure -> finishCheckpoint(task, term.getTerm(), failure));
        return true;
    }

    private boolean hasReservedUnreferenceableGroup() {
        return tables.getTables().stream()
                .flatMap(table -> table.getGroups().stream())
                .anyMatch(group -> group.isReserved() && !role.isReferenceable(group.getObject()));
    }

    private void finishCheckpoint(CheckpointTask task, long termNumber, @Nullable Exception failure) {
        isWriting = false;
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
        nextReadNanos = source.clock().getMonotonicNanos();
        if (unreadName.uploadTerm() != role.getTermNumber()) {
            role.setCommittedNames(null);
        }
    }

    /** Starts reading the last committed manifest, and deleting garbage, when they are due. */
    public void startJobs() {
        if (unreadName == null && pendingDeletions.isEmpty()) {
            return;
        }
        long nowNanos = source.clock().getMonotonicNanos();
        if (unreadName != null && !isReading && nowNanos - nextReadNanos >= 0) {
            isReading = true;
            nextReadNanos = nowNanos + RETRY_NANOS;
            context.jobs().submitTask(new ManifestReadTask(unreadName), _ -> isReading = false);
        }
        if (!pendingDeletions.isEmpty() && nowNanos - pendingDeletions.getFirst().dueNanos >= 0) {
            GarbageObjects garbage = pendingDeletions.removeFirst().garbage();
            if (scheduler.getRetention().hasPinnedFile(garbage)) {
                pendingDeletions.addFirst(new PendingDeletion(nowNanos + RETRY_NANOS, garbage));
            } else {
                context.jobs().submitTask(new GarbageDeletionTask(garbage), _ -> {});
            }
        }
    }

    private void applyManifest(ObjectName name, Manifest manifest, GarbageObjects garbage) {
        scheduler.getRetention().setGarbage(garbage);
        manifest.tables().forEach(this::recordDroppedRows);
        if (name.uploadTerm() == role.getTermNumber()) {
            pendingDeletions.add(new PendingDeletion(
                    source.clock().getMonotonicNanos()
                            + (source.objects().isRemote() ? REMOTE_DELETION_DELAY_NANOS : DELETION_DELAY_NANOS),
                    garbage));
        } else if (role.getTermNumber() == 0) {
            for (Manifest.Table table : manifest.tables()) {
                table.files()
                        .forEach(file -> scheduler.addAdoption(table.schema().id(), file));
                table.runs().forEach(run -> scheduler.addAdoption(table.schema().id(), run));
            }
        }
        if (name.equals(unreadName)) {
            unreadName = null;
            role.setCommittedNames(garbage.referencedNames());
        }
    }

    private void recordDroppedRows(Manifest.Table table) {
        if (table.epochs().getLast().isLost()) {
            source.snapshots()
                    .getCorruptions()
                    .replace(table.schema().id(), table.describeDroppedRows(source.objects()));
        }
    }

    private final class ManifestReadTask implements Task {
        private final ObjectName name;
        private @Nullable Manifest manifest;
        private @Nullable GarbageObjects garbage;

        ManifestReadTask(ObjectName name) {
            this.name = name;
        }

        @Override
        public void prepare() throws IOException {
            manifest = Manifest.readManifest(source.objects(), name);
            garbage = manifest.describeGarbage(name);
        }

        @Override
        public void install() {
            if (manifest != null && garbage != null) {
                applyManifest(name, manifest, garbage);
            }
        }
    }

    /** A local mapping outlives the deletion. With a remote store, {@link FileRetention} protects the readers. */
    private final class GarbageDeletionTask implements Task {
        private final GarbageObjects garbage;

        GarbageDeletionTask(GarbageObjects garbage) {
            this.garbage = garbage;
        }

        @Override
        public void prepare() throws IOException {
            source.objects().deleteObjects(garbage::containsName);
        }

        @Override
        public void install() {}
    }
}
