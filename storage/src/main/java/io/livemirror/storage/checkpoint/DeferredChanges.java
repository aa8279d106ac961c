package io.livemirror.storage.checkpoint;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.change.TableChanges;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.UploadTerm;
import io.livemirror.storage.snapshot.TableCorruption;
import io.livemirror.storage.table.ChangeListener;
import io.livemirror.storage.table.SourceContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Records the changes of the tables that a restore has found unreadable, so that checkpoints can go on without losing them. For the
 * replay thread.
 */
public final class DeferredChanges implements ChangeListener {
    /** Leaves time for a repair from a peer's copy, or for a change of the leader to a replica that reads the table. */
    private static final long START_DELAY_NANOS = TimeUnit.SECONDS.toNanos(7);

    private final SourceContext context;
    /** Oldest first, and without {@link #openObject}. */
    private final List<PendingChangeObject> sealedObjects = new ArrayList<>();

    private @Nullable PendingChangeObject openObject;
    private List<Deferral> deferrals = List.of();
    /** A table is recorded for as long as it has this corruption. A truncation, a drop or an operator ends that. */
    private Map<Integer, TableCorruption> corruptionsByTableId = Map.of();

    private boolean isDue;
    private boolean hasUnreadableTable;
    private long unreadableSinceNanos;

    /** The recorded changes up to a checkpoint's cut, with a reference to each of {@code objects}. */
    record Cut(List<Deferral> deferrals, List<PendingChangeObject> objects) {
        List<Deferral> uploadChanges(UploadTerm term) throws IOException {
            List<ObjectName> names = new ArrayList<>();
            for (PendingChangeObject object : objects) {
                names.add(object.uploadObject(term));
            }
            return deferrals.stream()
                    .map(deferral -> deferral.appendChanges(names))
                    .toList();
        }

        void releaseObjects() {
            objects.forEach(PendingChangeObject::releaseReference);
        }
    }

    private interface RecordWrite {
        void writeRecord(ChangeObjectWriter writer) throws IOException;
    }

    public DeferredChanges(SourceContext context) {
        this.context = context;
    }

    /** {@code restored} has the unreadable tables as of the restored checkpoint. */
    void startRecording(List<Deferral> restored) {
        deferrals = restored;
        corruptionsByTableId = Map.copyOf(context.snapshots().getCorruptions());
    }

    /** Ends the recording for good, as when the objects that it builds on may have become garbage. */
    public void discardRecording() {
        deferrals = List.of();
        corruptionsByTableId = Map.of();
        sealOpenObject();
        sealedObjects.forEach(PendingChangeObject::releaseReference);
        sealedObjects.clear();
    }

    /** Returns whether a table has been unreadable for so long that checkpoints should go on without it. */
    public boolean updateDueState() {
        if (!context.snapshots().hasRepairableTable()) {
            if (!deferrals.isEmpty()) {
                discardRecording();
            }
            isDue = false;
            hasUnreadableTable = false;
            return false;
        }
        long nowNanos = context.clock().getMonotonicNanos();
        unreadableSinceNanos = hasUnreadableTable ? unreadableSinceNanos : nowNanos;
        hasUnreadableTable = true;
        isDue = nowNanos - unreadableSinceNanos >= START_DELAY_NANOS;
        return isDue;
    }

    /** Returns whether a checkpoint may be cut now, and would hold all changes of the unreadable tables. */
    public boolean coversUnreadableTables() {
        return isDue
                && context.snapshots().getCorruptions().entrySet().stream()
                        .allMatch(entry -> !entry.getValue().isRepairable() || isRecorded(entry.getKey()));
    }

    private boolean isRecorded(int tableId) {
        TableCorruption corruption = deferrals.isEmpty() ? null : corruptionsByTableId.get(tableId);
        return corruption != null
                && corruption.isRepairable()
                && corruption.equals(context.snapshots().getCorruptions().get(tableId));
    }

    @Override
    public void onDefinition(TableSchema schema) {
        if (isRecorded(schema.id())) {
            appendRecord(writer -> writer.writeDefinition(schema));
        }
    }

    @Override
    public void onChanges(TableChanges changes, long[] commitTimestamps) {
        if (isRecorded(changes.schema().id())) {
            appendRecord(writer -> writer.writeChanges(changes, commitTimestamps));
        }
    }

    private void appendRecord(RecordWrite write) {
        if (openObject == null) {
            openObject = new PendingChangeObject(context.objects());
        }
        try {
            write.writeRecord(openObject.getWriter());
        } catch (IOException e) {
            // The log still has the changes, because no checkpoint is cut without them.
            LoggerFactory.getLogger(DeferredChanges.class)
                    .warn("Cannot record deferred changes of sourceId={}: {}", context.sourceId(), e.toString());
            discardRecording();
        }
    }

    Cut captureCut() {
        sealOpenObject();
        List<Deferral> remaining = Deferral.selectTables(deferrals, this::isRecorded);
        List<PendingChangeObject> objects = remaining.isEmpty() ? List.of() : List.copyOf(sealedObjects);
        objects.forEach(PendingChangeObject::tryAddReference);
        return new Cut(remaining, objects);
    }

    void discardIfLost() {
        if (sealedObjects.stream().anyMatch(PendingChangeObject::isLost)) {
            discardRecording();
        }
    }

    private void sealOpenObject() {
        if (openObject != null) {
            sealedObjects.add(openObject);
            openObject = null;
        }
    }
}
