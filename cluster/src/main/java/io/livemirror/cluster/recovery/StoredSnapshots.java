package io.livemirror.cluster.recovery;

import io.livemirror.cluster.catalog.SourceDefinition;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.cluster.source.entry.SourceSnapshot;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.storage.StorageEngine;
import io.livemirror.storage.StoredCheckpoint;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds in the object store the state from which a source can continue without a log. */
public record StoredSnapshots(ObjectStore objectStore, StorageEngine storage) {
    private static final String RESTORED_KEY_PREFIX = "restored/";

    /** The cut of a backup. Heartbeats can have advanced it beyond the position that its checkpoint records. */
    private record RestoredCut(byte[] snapshot) {}

    public static void writeRestoredCut(ObjectStore target, int sourceId, byte[] snapshot) throws IOException {
        target.put(
                RESTORED_KEY_PREFIX + sourceId,
                MemorySegment.ofArray(ObjectEnvelope.encodeJson(new RestoredCut(snapshot))));
    }

    SourceSnapshot findNewest(SourceDefinition source) throws IOException {
        StoredCheckpoint checkpoint = storage.findNewestCheckpoint(source.id());
        SourceSnapshot restored = readRestoredCut(source.id());
        if (checkpoint != null && !checkpoint.name().equals(restored.checkpointName())) {
            return SourceSnapshot.fromCheckpoint(checkpoint);
        }
        if (restored.checkpointName() == null
                && objectStore.list(formatKey(source.id(), "")).stream().anyMatch(key -> key.endsWith(".checkpoint"))) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the checkpoint of source \"%s\" records no log position, so drop the source and load it again"
                            .formatted(source.name()));
        }
        return restored;
    }

    boolean containsCheckpoint(int sourceId, String name) throws IOException {
        return !objectStore.list(formatKey(sourceId, name)).isEmpty();
    }

    boolean containsAllObjects(int sourceId, @Nullable String checkpointName) throws IOException {
        try {
            return checkpointName != null
                    && Set.copyOf(objectStore.list(formatKey(sourceId, "")))
                            .containsAll(storage.describeCheckpoint(sourceId, checkpointName)
                                    .keys());
        } catch (NoSuchFileException | UnreadableFileException _) {
            return false;
        }
    }

    private SourceSnapshot readRestoredCut(int sourceId) throws IOException {
        String key = RESTORED_KEY_PREFIX + sourceId;
        try {
            return SourceEntryCodec.decodeSnapshot(
                    ObjectEnvelope.decodeJson(objectStore.get(key), RestoredCut.class, key)
                            .snapshot());
        } catch (NoSuchFileException e) {
            return SourceSnapshot.EMPTY;
        }
    }

    private static String formatKey(int sourceId, String name) {
        return "sources/" + sourceId + "/" + name;
    }
}
