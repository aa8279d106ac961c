package io.livemirror.storage.checkpoint;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.storage.GarbageObjects;
import io.livemirror.storage.object.Envelope;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.RangeObject;
import io.livemirror.storage.object.SourceObjects;
import io.livemirror.storage.snapshot.TableEpoch;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The root object of a checkpoint: one cut of all tables of a source.
 *
 * @param firstRetainedNumber objects of this term from this number on were unfinished at the cut, or came after it
 * @param deletionObjects a base and the increments since it, oldest first
 */
record Manifest(
        long watermark,
        long horizon,
        long lastCommitTimestamp,
        long anomalyCount,
        long firstRetainedNumber,
        List<ObjectName> deletionObjects,
        List<Integer> droppedTableIds,
        List<Table> tables) {
    /**
     * The files hold every row below {@code nextRowId} that is not deleted at the horizon.
     *
     * @param corruptObject is the cause, if an operator has discarded the rows of the table.
     */
    record Table(
            TableSchema schema,
            long nextRowId,
            List<TableEpoch> epochs,
            List<RangeObject> files,
            List<RangeObject> runs,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            ObjectName corruptObject) {}

    static Manifest readManifest(SourceObjects objects, ObjectName name) throws IOException {
        return Envelope.decodeJson(objects.readObject(name), Manifest.class, objects.formatKey(name));
    }

    boolean containsSnapshot(long timestamp) {
        return horizon <= timestamp && timestamp <= watermark;
    }

    /** Returns what the commit of this manifest under {@code name} makes garbage. */
    GarbageObjects describeGarbage(ObjectName name) {
        Set<ObjectName> names = new HashSet<>(deletionObjects);
        for (Table table : tables) {
            table.files.forEach(file -> names.add(file.name()));
            table.runs.forEach(run -> names.add(run.name()));
        }
        return new GarbageObjects(new ObjectName(name.uploadTerm(), firstRetainedNumber, name.kind()), names, horizon);
    }
}
