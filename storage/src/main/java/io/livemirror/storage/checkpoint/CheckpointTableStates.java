package io.livemirror.storage.checkpoint;

import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.storage.TableState;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.snapshot.TableEpoch;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads the states of a checkpoint's tables without a storage engine, as from a backup. */
public final class CheckpointTableStates {
    private CheckpointTableStates() {}

    /** Returns the content of the object with {@code key}. */
    public interface ObjectReader {
        byte[] readObject(String key) throws IOException, InterruptedException;
    }

    /** Returns the states at {@code timestamp} by table id. A table without an entry is ready. */
    public static Map<Integer, TableState> readStates(
            ObjectReader reader, int sourceId, String checkpointName, long timestamp)
            throws IOException, InterruptedException {
        String prefix = ObjectName.formatPrefix(sourceId);
        String manifestKey = prefix + checkpointName;
        Manifest manifest = ObjectEnvelope.decodeJson(reader.readObject(manifestKey), Manifest.class, manifestKey);
        Map<Integer, TableState> states = new HashMap<>();
        manifest.tables().forEach(entry -> states.put(entry.id(), findState(entry.epochs(), timestamp)));
        for (ObjectName name : manifest.listingObjects()) {
            String key = prefix + name;
            ObjectEnvelope.decodeJson(reader.readObject(key), Listing.class, key)
                    .tables()
                    .forEach(entry -> states.put(entry.id(), findState(entry.epochs(), timestamp)));
        }
        manifest.droppedTableIds().forEach(states::remove);
        manifest.listDeferredTableIds().forEach(tableId -> states.put(tableId, TableState.MISSING_DATA));
        return states;
    }

    static TableState findState(List<TableEpoch> epochs, long timestamp) {
        return epochs.stream()
                .reduce((earlier, later) -> later.timestamp() <= timestamp ? later : earlier)
                .orElse(TableEpoch.INITIAL)
                .getState();
    }
}
