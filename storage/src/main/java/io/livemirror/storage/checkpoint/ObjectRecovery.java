package io.livemirror.storage.checkpoint;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.storage.StoredCheckpoint;
import io.livemirror.storage.memory.Mapping;
import io.livemirror.storage.object.Envelope;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.SourceObjects;
import io.livemirror.storage.rowgroup.FileData;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Recovers from the loss of a source's log, or of one of its objects. All methods block. */
public record ObjectRecovery(SourceObjects objects) {
    /**
     * The newest checkpoint is usable even if no log entry named it: it holds only saved transactions, and objects are
     * deleted only for a later one.
     */
    public @Nullable StoredCheckpoint findNewestCheckpoint() throws IOException {
        List<ObjectName> newestFirst = objects.listObjects().reversed();
        ObjectName checkpoint = null;
        for (ObjectName name : newestFirst) {
            if (checkpoint == null) {
                checkpoint = name.kind() == ObjectName.Kind.CHECKPOINT ? name : null;
            } else if (name.kind() == ObjectName.Kind.POSITION && name.uploadTerm() == checkpoint.uploadTerm()) {
                MemorySegment position =
                        Envelope.readPayload(MemorySegment.ofArray(objects.readObject(name)), objects.formatKey(name));
                return new StoredCheckpoint(
                        checkpoint.toString(),
                        position.toArray(ValueLayout.JAVA_BYTE),
                        newestFirst.getFirst().uploadTerm());
            }
        }
        return null;
    }

    /** Verifies this node's copy of an object, and uploads it if it is valid and the stored one differs. */
    public boolean repairObject(ObjectName name) throws IOException {
        try (Mapping copy = objects.openObject(name, mapping -> verifyCopy(name, mapping))) {
            if (copy.getSegment().mismatch(MemorySegment.ofArray(objects.readObject(name))) >= 0) {
                objects.restoreObject(name, copy.getSegment());
            }
            return true;
        } catch (LivemirrorException e) {
            if (!e.isCorruption()) {
                throw e;
            }
            return false;
        }
    }

    private Mapping verifyCopy(ObjectName name, Mapping mapping) {
        switch (name.kind()) {
            case FLUSH, REWRITE -> new FileData(mapping, objects.formatKey(name)).verifyColumns();
            case INDEX, DELETIONS, CHECKPOINT, POSITION ->
                Envelope.readPayload(mapping.getSegment(), objects.formatKey(name));
        }
        return mapping;
    }
}
