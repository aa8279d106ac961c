package io.livemirror.log.raft;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.log.wal.LogEntry;
import io.livemirror.log.wal.WriteAheadLog;
import java.util.ArrayList;
import java.util.List;

/** Reads a group's entries with their bodies for one consumer, from the cache or else from disk without blocking. */
public final class EntryReader {
    private final RaftGroup group;
    private final WriteAheadLog wal;
    private boolean reading;
    private long readingBytes;
    private long loadedIndex;
    private long loadedDigest;
    private List<LogEntry> loadedEntries = List.of();

    EntryReader(RaftGroup group, WriteAheadLog wal) {
        this.group = group;
        this.wal = wal;
    }

    /**
     * Returns a prefix of the entries from {@code firstIndex} to {@code lastIndex}, of about a quarter of {@code
     * windowBytes}. An empty result means that a disk read is in progress; the group is processed again when it completes.
     */
    public List<LogEntry> read(long firstIndex, long lastIndex, int windowBytes) {
        GroupLog log = group.getLog();
        List<LogEntry> loaded = loadedEntries;
        loadedEntries = List.of();
        if (!loaded.isEmpty()
                && loadedIndex == firstIndex
                && log.contains(firstIndex + loaded.size() - 1, loaded.getLast().term(), loadedDigest)) {
            return loaded.subList(0, (int) Math.min(loaded.size(), lastIndex - firstIndex + 1));
        }
        EntryTable table = log.getEntries();
        boolean cached = table.isCached(firstIndex);
        if (!cached && reading) {
            return List.of();
        }
        List<LogEntry> entries = new ArrayList<>();
        long endIndex = findReadEnd(firstIndex, lastIndex, windowBytes);
        for (long index = firstIndex; index <= endIndex && (!cached || table.isCached(index)); index++) {
            entries.add(table.getEntry(index));
        }
        if (cached) {
            return entries;
        }
        loadBodies(firstIndex, entries);
        return List.of();
    }

    /** Returns the last entry that {@link #read} can return for these arguments. */
    public long findReadEnd(long firstIndex, long lastIndex, int windowBytes) {
        GroupLog log = group.getLog();
        if (log.countBytes(firstIndex - 1, lastIndex) <= windowBytes / 4) {
            return lastIndex;
        }
        long index = firstIndex;
        while (index < lastIndex && log.countBytes(firstIndex - 1, index) <= windowBytes / 4) {
            index++;
        }
        return index;
    }

    /** Frees the entries that were loaded and not taken, and returns the size of those that are being read. */
    public long discardLoadedEntries() {
        loadedEntries = List.of();
        return reading ? readingBytes : 0;
    }

    private void loadBodies(long firstIndex, List<LogEntry> entries) {
        EntryTable table = group.getLog().getEntries();
        long[] positions = new long[entries.size()];
        int[] lengths = new int[entries.size()];
        for (int offset = 0; offset < positions.length; offset++) {
            long index = firstIndex + offset;
            positions[offset] = table.getPosition(index);
            lengths[offset] = table.isCached(index) ? 0 : table.getBodyBytes(index);
        }
        long lastDigest = table.getDigest(firstIndex + entries.size() - 1);
        reading = true;
        readingBytes = group.getLog().countBytes(firstIndex - 1, firstIndex + entries.size() - 1);
        wal.readBodies(positions, lengths, bodies -> {
            reading = false;
            group.markChanged();
            for (int offset = 0; offset < bodies.length; offset++) {
                byte[] body = bodies[offset];
                if (body == null) {
                    checkReleased(firstIndex + offset, positions[offset]);
                    return;
                }
                if (body.length > 0) {
                    entries.set(offset, entries.get(offset).withBody(body));
                }
            }
            loadedIndex = firstIndex;
            loadedDigest = lastDigest;
            loadedEntries = entries;
        });
    }

    /** Stops the node if an unreadable body is still live. The next start discards it and catches up from a peer. */
    private void checkReleased(long index, long position) {
        GroupLog log = group.getLog();
        if (!group.isDropped()
                && index > log.getSnapshot().index()
                && index <= log.getLastIndex()
                && log.getEntries().getPosition(index) == position) {
            throw new LivemirrorException(
                    SqlState.DATA_CORRUPTED,
                    "the write-ahead log has an unreadable entry: groupId=%d, index=%d"
                            .formatted(group.getGroupId(), index));
        }
    }
}
