package io.livemirror.log.wal;

/** A change to one group's durable state. Records become durable in the order in which they were appended. */
public sealed interface WalRecord {
    /**
     * Stores an entry, which replaces the group's entries from {@code index} on.
     *
     * @param writeId is returned to {@link WriteAheadLog.Listener#onEntryDurable}
     */
    record Entry(int groupId, long index, LogEntry entry, long writeId) implements WalRecord {
        /** Marks a second copy of a stored entry, which replaces only that entry. */
        public static final long COPY_WRITE_ID = Long.MAX_VALUE;

        public boolean isCopy() {
            return writeId == COPY_WRITE_ID;
        }
    }

    /** Replaces the group's opaque state, and removes all its entries if {@code discardsEntries}. */
    record State(int groupId, byte[] state, boolean discardsEntries) implements WalRecord {}

    /** Removes the group. */
    record Drop(int groupId) implements WalRecord {}

    /** Declares that no entry before {@code position} is needed, given the earlier records. */
    record Release(long position) implements WalRecord {}
}
