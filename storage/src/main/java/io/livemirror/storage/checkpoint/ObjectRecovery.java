package io.livemirror.storage.checkpoint;

import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.storage.StoredCheckpoint;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.SourceObjects;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Recovers from the loss of a source's log. All methods block. */
public record ObjectRecovery(SourceObjects objects) {
    /**
     * The newest checkpoint is usable even if no log entry named it: it holds only saved transactions, and objects are
     * deleted only for a later one.
     */
    public @Nullable StoredCheckpoint findNewestCheckpoint() throws IOException {
        List<ObjectName> newestFirst = objects.listObjects().reversed();
        ObjectName checkpoint = null;
        for (ObjectName name : newestFirst) {
            if (name.kind() == ObjectName.Kind.CHECKPOINT) {
                // A position belongs to the next manifest only. A repaired manifest can lack its own.
                checkpoint = name;
            } else if (checkpoint != null
                    && name.kind() == ObjectName.Kind.POSITION
                    && name.uploadTerm() == checkpoint.uploadTerm()) {
                byte[] position = ObjectEnvelope.readPayload(objects.readObject(name), objects.formatKey(name));
                return new StoredCheckpoint(
                        checkpoint.toString(), position, newestFirst.getFirst().uploadTerm());
            }
        }
        return null;
    }
}
