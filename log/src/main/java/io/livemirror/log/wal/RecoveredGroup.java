package io.livemirror.log.wal;

import java.util.ArrayList;
import java.util.List;

/** What the write-ahead log holds for one group: its latest state and consecutive entries, without their bodies. */
public final class RecoveredGroup {
    private final List<StoredEntry> entries = new ArrayList<>();
    private byte[] state = LogEntry.NO_BYTES;
    private long firstIndex;

    /** An entry without its body, which {@link WriteAheadLog#readBodies} finds at {@code position}. */
    public record StoredEntry(LogEntry entry, int bodyBytes, long position) {}

    public byte[] getState() {
        return state;
    }

    /** Returns the entries from {@code index} on, or none if the entry at {@code index} is missing. */
    public List<StoredEntry> getEntriesFrom(long index) {
        long offset = index - firstIndex;
        return offset < 0 || offset > entries.size() ? List.of() : entries.subList((int) offset, entries.size());
    }

    void applyState(byte[] newState, boolean discardsEntries) {
        state = newState;
        if (discardsEntries) {
            entries.clear();
        }
    }

    void applyEntry(long index, StoredEntry stored) {
        long offset = index - firstIndex;
        if (offset < 0 || offset > entries.size()) {
            // The earlier entries were in released segments.
            entries.clear();
            firstIndex = index;
        } else {
            entries.subList((int) offset, entries.size()).clear();
        }
        entries.add(stored);
    }
}
