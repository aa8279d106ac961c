package io.livemirror.storage.checkpoint;

import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.storage.StoredCheckpoint;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.SourceObjects;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Recovers from the loss of a source's log. All methods block. */
public record ObjectRecovery(SourceObjects objects) {
    /**
     * The newest checkpoint is usable even if no log entry named it: it holds only saved transactions, and objects are
     * deleted only for a later one. Its position can be an earlier checkpoint's, so it is only a lower bound.
     */
    public @Nullable StoredCheckpoint findNewestCheckpoint() throws IOException {
        return findCheckpoint(null, null);
    }

    /** Skips a manifest that does not match the position before it, unless {@code commitTimestampReader} is null, and all from {@code endName}. */
    @Nullable
    StoredCheckpoint findCheckpoint(
            @Nullable ToLongFunction<byte[]> commitTimestampReader, @Nullable ObjectName endName) throws IOException {
        List<ObjectName> newestFirst = objects.listObjects().reversed();
        ObjectName checkpoint = null;
        for (ObjectName name : newestFirst) {
            if (endName != null && name.compareTo(endName) >= 0) {
                continue;
            }
            if (name.kind() == ObjectName.Kind.CHECKPOINT) {
                // A position belongs to the next manifest only. A repaired manifest can lack its own.
                checkpoint = name;
            } else if (checkpoint != null
                    && name.kind() == ObjectName.Kind.POSITION
                    && name.uploadTerm() == checkpoint.uploadTerm()) {
                byte[] position = ObjectEnvelope.readPayload(objects.readObject(name), objects.formatKey(name));
                if (commitTimestampReader == null
                        || matchesPosition(checkpoint, name, commitTimestampReader.applyAsLong(position))) {
                    return new StoredCheckpoint(
                            checkpoint.toString(),
                            position,
                            newestFirst.getFirst().uploadTerm());
                }
                checkpoint = null;
            }
        }
        return null;
    }

    /** An upload that failed, or a copy that was taken during one, leaves a position without its manifest. */
    private boolean matchesPosition(ObjectName checkpoint, ObjectName position, long commitTimestamp)
            throws IOException {
        if (position.number() + 1 == checkpoint.number()) {
            return true;
        }
        try {
            Manifest manifest = Manifest.readManifest(objects, checkpoint);
            return position.number() >= manifest.firstRetainedNumber()
                    && commitTimestamp >= manifest.lastCommitTimestamp();
        } catch (NoSuchFileException _) {
            return false;
        }
    }
}
