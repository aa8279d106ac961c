package io.livemirror.storage.maintenance;

import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.storage.StoreListener;
import io.livemirror.storage.index.IndexRun;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.RangeObject;
import io.livemirror.storage.object.UploadTerm;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.SnapshotRegistry;
import io.livemirror.storage.table.TableStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Whether this replica is the uploader, and which objects its checkpoints may reference: its own uploads and those of the
 * last committed checkpoint. An earlier uploader may be deleting any other object, so those are uploaded again.
 */
public final class UploaderRole {
    private final List<Announcement.Upload> unannouncedUploads = new ArrayList<>();
    private final Set<IndexRun> obsoleteRuns = new HashSet<>();
    private boolean isPurging;
    private boolean isCheckpointRequested;
    private @Nullable UploadTerm term;
    private @Nullable ObjectName firstRetainedName;
    private @Nullable Set<ObjectName> committedNames = Set.of();

    /** Changes whenever an object may have stopped being referenceable. */
    private long generation;

    private final SnapshotRegistry snapshots;

    /** Tells whether a checkpoint would keep the files and the changes of all unreadable tables. */
    private final BooleanSupplier canDeferTables;

    public UploaderRole(SnapshotRegistry snapshots, BooleanSupplier canDeferTables) {
        this.canDeferTables = canDeferTables;
        this.snapshots = snapshots;
    }

    /** Returns the current term, or 0 on a follower. */
    public long getTermNumber() {
        return term == null ? 0 : term.getTerm();
    }

    public void setTermNumber(long termNumber) {
        term = termNumber == 0 ? null : new UploadTerm(termNumber);
        generation++;
        unannouncedUploads.clear();
        isCheckpointRequested = false;
    }

    /**
     * Returns the term to upload in. That is null on a follower, while the last checkpoint's objects are unknown, and while
     * a table is unreadable and not deferred: a checkpoint would then contain less than the previous one and the log.
     */
    public @Nullable UploadTerm findActiveTerm() {
        return committedNames == null || (snapshots.hasRepairableTable() && !canDeferTables.getAsBoolean())
                ? null
                : term;
    }

    /** Sets the objects of the last committed checkpoint, or null while its manifest is being read. */
    @SuppressWarnings("ReferenceEquality") // The same set follows a chain of checkpoints, which keeps what is in use.
    public void setCommittedNames(@Nullable Set<ObjectName> names) {
        generation += names == committedNames ? 0 : 1;
        committedNames = names;
    }

    /** Returns whether the next checkpoint may reference {@code object}. */
    public boolean isReferenceable(@Nullable RangeObject object) {
        return object != null
                && (object.name().uploadTerm() == getTermNumber()
                        || (committedNames != null && committedNames.contains(object.name())));
    }

    public boolean isRunReferenceable(IndexRun run) {
        return !run.getObjects().isEmpty() && run.getObjects().stream().allMatch(this::isReferenceable);
    }

    /** Sets the first name that the last committed checkpoint does not make garbage by omitting it. */
    public void setFirstRetainedName(ObjectName name) {
        firstRetainedName = name;
    }

    /** Returns whether the run of {@code segment} will not be completed. A merge ends with its uploader's term. */
    boolean isAbandoned(RangeObject segment) {
        if (term != null) {
            return segment.name().uploadTerm() != term.getTerm();
        }
        return committedNames != null
                && firstRetainedName != null
                && segment.name().compareTo(firstRetainedName) < 0
                && !committedNames.contains(segment.name());
    }

    /** Returns, in order, the row groups of {@code table} that the next checkpoint must upload. */
    public List<RowGroup> listUnreferenceableGroups(TableStore table) {
        return table.listUnreferenceableGroups(generation, group -> isReferenceable(group.getObject()));
    }

    void setPurging(boolean purges) {
        isPurging = purges;
        if (!purges) {
            obsoleteRuns.clear();
        }
    }

    boolean isPurging() {
        return isPurging;
    }

    /** Makes a purge's {@code run} merge with the newer ones, and returns false if that was requested before. */
    boolean requestMerge(IndexRun run) {
        return obsoleteRuns.add(run);
    }

    boolean mustMerge(IndexRun run) {
        return !isRunReferenceable(run) || obsoleteRuns.contains(run);
    }

    long getNextObjectNumber() {
        return term == null ? 0 : term.getNextNumber();
    }

    /** Followers learn of packed files from the checkpoint that has written them. */
    void recordUpload(int tableId, @Nullable RangeObject object) {
        if (object != null && object.slice() == null && object.name().uploadTerm() == getTermNumber()) {
            unannouncedUploads.add(new Announcement.Upload(tableId, object));
        }
    }

    /** An announcement, even an empty one, makes the log ask for a checkpoint. */
    public void requestCheckpoint() {
        isCheckpointRequested = term != null;
    }

    public void announceUploads(StoreListener listener) {
        if (isCheckpointRequested || !unannouncedUploads.isEmpty()) {
            isCheckpointRequested = false;
            byte[] announcement = ObjectEnvelope.encodeJson(new Announcement(unannouncedUploads));
            unannouncedUploads.clear();
            listener.onFilesUploaded(getTermNumber(), announcement);
        }
    }
}
