package io.livemirror.log.wal;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What the write-ahead log holds for one group: its latest state and its entries, without their bodies. */
public final class RecoveredGroup {
    private final NavigableMap<Long, StoredEntry> entries = new TreeMap<>();
    private byte[] state = LogEntry.NO_BYTES;

    /** An entry without its body, which {@link WriteAheadLog#readBodies} finds at {@code position}. */
    public record StoredEntry(LogEntry entry, int bodyBytes, long position, int bodyChecksum) {}

    public byte[] getState() {
        return state;
    }

    /** Returns the consecutive entries from {@code index} on, or none if the entry at {@code index} is missing. */
    public List<StoredEntry> getEntriesFrom(long index) {
        List<StoredEntry> consecutive = new ArrayList<>();
        for (Map.Entry<Long, StoredEntry> entry : entries.tailMap(index, true).entrySet()) {
            if (entry.getKey() != index + consecutive.size()) {
                break;
            }
            consecutive.add(entry.getValue());
        }
        return consecutive;
    }

    void applyState(byte[] newState, boolean discardsEntries) {
        state = newState;
        if (discardsEntries) {
            entries.clear();
        }
    }

    void applyEntry(long index, StoredEntry stored, boolean isCopy) {
        if (!isCopy && !entries.isEmpty() && index <= entries.lastKey()) {
            entries.tailMap(index, true).clear();
        }
        entries.put(index, stored);
    }
}
