package io.livemirror.log.raft;

import io.livemirror.log.wal.LogEntry;
import io.livemirror.log.wal.WalRecord;
import io.livemirror.log.wal.WriteAheadLog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies the entries of a group that cannot truncate, such as one without a quorum, to the end of the write-ahead log.
 * Segments are freed in order, so those entries would otherwise hold the segments of all other groups. A node copies one
 * group at a time, and only if that frees more than it writes, so copies never make further copies due.
 */
final class EntryRelocator {
    /** A group is stalled once the others have written this fraction of the budget since its last entry. */
    private static final int STALLED_BUDGET_DIVISOR = 8;
    /** They must also have written this multiple of its size, which bounds the cost of copying it repeatedly. */
    private static final int STALLED_SIZE_RATIO = 4;
    /** A group that still appends is copied if it holds this fraction of the budget with a negligible size. */
    private static final int SPARSE_BUDGET_DIVISOR = 4;

    private static final int SPARSE_SIZE_RATIO = 1_000;
    /** Any group is copied if it holds this fraction of the budget, and the other groups have truncated most of that. */
    private static final int TRUNCATED_BUDGET_DIVISOR = 2;

    /** Copies are written in frames of a quarter of this fraction of a segment, so that little of them is padding. */
    private static final int WINDOW_SEGMENT_DIVISOR = 4;

    private final RaftGroup group;
    private final ReplicatedLog node;
    private final GroupLog log;
    private final WriteAheadLog wal;
    private final long budgetBytes;
    private final EntryReader reader;
    /** The table whose entries are being copied, or null. Installing a snapshot replaces it. */
    private @Nullable EntryTable copiedTable;

    private long startPosition;
    private long nextIndex;
    private long endIndex;
    private long lastRecordNumber;

    EntryRelocator(RaftGroup group, ReplicatedLog node) {
        this.group = group;
        this.node = node;
        log = group.getLog();
        wal = node.getWal();
        budgetBytes = node.getOptions().getRetentionBytes();
        reader = new EntryReader(group, wal);
    }

    boolean isCopying() {
        return copiedTable != null;
    }

    /** No group may be copying, and this one must hold the oldest live segment. */
    void startIfDue() {
        if (isDue()) {
            group.markChanged();
            copiedTable = log.getEntries();
            startPosition = wal.getEndPosition();
            nextIndex = 0;
            endIndex = log.getDurableIndex();
            log.setFloorPosition(log.getFirstPosition(), Long.MAX_VALUE);
        }
    }

    /** Queues the next copies once the previous ones are durable, so that they never delay a write by much. */
    void continueCopying() {
        if (copiedTable == null || !wal.isDurable(lastRecordNumber)) {
            return;
        }
        nextIndex = Math.max(nextIndex, log.getSnapshot().index() + 1);
        endIndex = Math.min(endIndex, log.getDurableIndex());
        if (!copiedTable.equals(log.getEntries())) {
            copiedTable = null;
        } else if (nextIndex > endIndex) {
            copiedTable = null;
            log.setFloorPosition(startPosition, log.getLastIndex() + 1);
            node.startRelocation();
        } else {
            List<LogEntry> entries =
                    reader.read(nextIndex, endIndex, node.getOptions().segmentBytes() / WINDOW_SEGMENT_DIVISOR);
            for (LogEntry entry : entries) {
                lastRecordNumber = wal.append(
                        new WalRecord.Entry(group.getGroupId(), nextIndex++, entry, WalRecord.Entry.COPY_WRITE_ID));
            }
        }
    }

    private boolean isDue() {
        long durableIndex = log.getDurableIndex();
        if (durableIndex <= log.getSnapshot().index()) {
            return false;
        }
        long sizeBytes = log.countBytes(log.getSnapshot().index(), durableIndex);
        long heldBytes = wal.countBytesSince(log.getFirstPosition());
        long idleBytes = wal.countBytesSince(log.getEntries().getPosition(durableIndex));
        LogSpace space = node.getSpace();
        long segmentBytes = node.getOptions().segmentBytes();
        if (space.getEntryBytes() >= heldBytes / 2) {
            return false;
        }
        boolean isWorthCopying =
                idleBytes > Math.max(budgetBytes / STALLED_BUDGET_DIVISOR, STALLED_SIZE_RATIO * sizeBytes)
                        || heldBytes > Math.max(budgetBytes / SPARSE_BUDGET_DIVISOR, SPARSE_SIZE_RATIO * sizeBytes)
                        || (heldBytes > budgetBytes / TRUNCATED_BUDGET_DIVISOR
                                && (space.countPinnedBytes() > 0 || node.hasTruncatedHalfOf(heldBytes)))
                        || (space.isDiskLow() && heldBytes > STALLED_SIZE_RATIO * sizeBytes + segmentBytes);
        // A write that waits for disk space would block the entry that commits a checkpoint.
        return isWorthCopying && node.measureUsableBytes() > sizeBytes + Math.min(sizeBytes, segmentBytes);
    }
}
