package io.livemirror.cluster.recovery;

import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.cluster.source.entry.SourceSnapshot;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.storage.StorageEngine;
import io.livemirror.storage.StoredCheckpoint;
import io.livemirror.storage.object.ObjectName;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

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

    /**
     * The newest checkpoint of a source.
     *
     * @param lowerBound has its name, and its state if {@code hasPosition}. A log continues the source without that.
     */
    record NewestCheckpoint(SourceSnapshot lowerBound, boolean hasPosition) {}

    NewestCheckpoint findNewest(SourceDefinition source) throws IOException {
        try {
            StoredCheckpoint checkpoint = findCheckpointBefore(source.id(), null);
            SourceSnapshot restored = readRestoredCut(source.id());
            String restoredName = restored.checkpointName();
            if (checkpoint != null && !checkpoint.name().equals(restoredName)) {
                return new NewestCheckpoint(SourceSnapshot.fromCheckpoint(checkpoint), true);
            }
            if (restoredName == null
                    ? findNewestName(source.id()) == null
                    : containsCheckpoint(source.id(), restoredName)) {
                return new NewestCheckpoint(restored, true);
            }
        } catch (UnreadableFileException e) {
            LoggerFactory.getLogger(StoredSnapshots.class)
                    .warn("Cannot read the log position of sourceId={}: {}", source.id(), e.getMessage());
        }
        return new NewestCheckpoint(new SourceSnapshot(SourceState.INITIAL, findNewestName(source.id())), false);
    }

    /**
     * Returns the newest checkpoint that has all its objects, or else the newest. After a put-back, a leader that has repaired its manifest
     * from its cache writes further ones, which defer the tables with missing files.
     */
    NewestCheckpoint findRollbackTarget(SourceDefinition source) throws IOException {
        NewestCheckpoint newest = findNewest(source);
        NewestCheckpoint candidate = newest;
        String name = newest.lowerBound().checkpointName();
        while (name != null && !containsAllObjects(source.id(), name)) {
            StoredCheckpoint earlier;
            try {
                earlier = findCheckpointBefore(source.id(), name);
            } catch (UnreadableFileException _) {
                return newest;
            }
            if (earlier == null) {
                return newest;
            }
            candidate = new NewestCheckpoint(SourceSnapshot.fromCheckpoint(earlier), true);
            name = earlier.name();
        }
        return candidate;
    }

    private @Nullable StoredCheckpoint findCheckpointBefore(int sourceId, @Nullable String endName) throws IOException {
        return storage.getInventory(sourceId)
                .findResumableCheckpoint(
                        position -> SourceEntryCodec.decodeSnapshot(position)
                                .state()
                                .progress()
                                .commitMicros(),
                        endName == null ? null : ObjectName.parseName(endName));
    }

    private @Nullable String findNewestName(int sourceId) throws IOException {
        return storage.getInventory(sourceId).listObjects().stream()
                .filter(name -> name.kind() == ObjectName.Kind.CHECKPOINT)
                .max(Comparator.naturalOrder())
                .map(ObjectName::toString)
                .orElse(null);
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
