package io.livemirror.storage.checkpoint;

import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.storage.GarbageObjects;
import io.livemirror.storage.SourceStore;
import io.livemirror.storage.StoreListener;
import io.livemirror.storage.maintenance.MaintenanceContext;
import io.livemirror.storage.maintenance.MaintenanceScheduler;
import io.livemirror.storage.maintenance.Task;
import io.livemirror.storage.maintenance.UploaderRole;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.UploadTerm;
import io.livemirror.storage.snapshot.TableCorruption;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.SourceTables;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoints of one store, on the replay thread. The uploader writes them, and reports what each committed one
 * has replaced. A follower reads each committed one, to adopt the objects that it has missed.
 */
public final class CheckpointCoordinator {

    /** How long a refused checkpoint holds back new flushes, so that it can start once the running ones end. */
    private static final long WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final MaintenanceContext context;
    private final SourceContext source;
    private final UploaderRole role;
    private final SourceTables tables;
    private final MaintenanceScheduler scheduler;
    private final StoreListener listener;

    /** Null until the first checkpoint of a term, which cannot extend another uploader's chain. */
    private @Nullable DeletionObjectChain chain;

    private @Nullable ObjectName unreadName;
    private volatile @Nullable Committed committed;
    private boolean needsNewBase;
    private boolean isWriting;
    private boolean isReading;
    private long nextReadNanos;
    private long waitingUntilNanos;

    /** The last committed checkpoint whose manifest has been read. */
    private record Committed(ObjectName name, GarbageObjects garbage, long watermark) {}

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

    public void restoreCheckpoint(String checkpointName, boolean withIndex) throws IOException {
        ObjectName name = parseName(checkpointName);
        try (var _ = source.objects().referenceAllObjects()) {
            Manifest manifest = Manifest.readManifest(source.objects(), name);
            new CheckpointRestorer(source, tables, name, manifest).restoreState(withIndex);
            GarbageObjects garbage = manifest.describeGarbage(name);
            role.setCommittedNames(garbage.referencedNames());
            committed = new Committed(name, garbage, manifest.watermark());
        }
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
            role.setTermNumber(termNumber);
            if (unreadName != null) {
                role.setCommittedNames(null);
            }
            chain = null;
            scheduler.setCheckpointTimestamp(Long.MAX_VALUE);
            scheduler.requestRound();
            Committed last = committed;
            if (termNumber != 0 && last != null) {
                // The previous uploader may have stopped before it had deleted them.
                listener.onGarbageFound(last.garbage);
            }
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
        CheckpointTask task =
                new CheckpointTask(context, tables, term, needsNewBase ? null : chain, listener.describeLogPosition());
        needsNewBase = false;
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

    /** Starts reading the last committed manifest, when that is due. */
    public void startJobs() {
        ObjectName name = unreadName;
        if (name != null && !isReading && source.clock().getMonotonicNanos() - nextReadNanos >= 0) {
            isReading = true;
            nextReadNanos = source.clock().getMonotonicNanos() + RETRY_NANOS;
            context.jobs().submitTask(new ManifestReadTask(name), failure -> finishRead(name, failure));
        }
    }

    private void finishRead(ObjectName name, @Nullable Exception failure) {
        isReading = false;
        if (failure instanceof UnreadableFileException error) {
            source.objects().recordDamage(error);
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
                ? name.equals(unreadName)
                : (last != null
                        && (name.equals(last.name)
                                || last.garbage.referencedNames().contains(name)));
    }

    /** Returns the objects of the last committed checkpoint that has been read, oldest first. Thread-safe. */
    public List<ObjectName> listCommittedObjects() {
        Committed last = committed;
        return last == null
                ? List.of()
                : Stream.concat(Stream.of(last.name), last.garbage.referencedNames().stream())
                        .sorted()
                        .toList();
    }

    /** Makes the uploader write a checkpoint that needs neither the manifest nor the deletion objects of the last one. */
    public void replaceMetadata(ObjectName damagedName) {
        if (role.getTermNumber() != 0 && isCommitted(damagedName)) {
            needsNewBase = true;
            role.requestCheckpoint();
            if (damagedName.equals(unreadName) && damagedName.uploadTerm() != role.getTermNumber()) {
                // Which objects the previous uploader keeps is unknown, so all rows are uploaded again.
                role.setCommittedNames(Set.of());
            }
        }
    }

    private void applyManifest(ObjectName name, Manifest manifest, GarbageObjects garbage) {
        committed = new Committed(name, garbage, manifest.watermark());
        source.objects().getDamageByName().remove(name);
        manifest.tables().forEach(this::recordDiscardedRows);
        if (role.getTermNumber() != 0) {
            listener.onGarbageFound(garbage);
        } else {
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

    private void recordDiscardedRows(Manifest.Table table) {
        if (table.epochs().getLast().isUnreadable()) {
            source.snapshots()
                    .getCorruptions()
                    .replace(
                            table.schema().id(),
                            TableCorruption.createDiscarded(source.objects(), table.corruptObject()));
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
}
