package io.livemirror.log.raft;

import io.livemirror.log.wal.HeaderPool;
import io.livemirror.log.wal.WriteAheadLog;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Decides whether a node's log is full. The entries that no checkpoint can free do not count against the budget: an open
 * transaction could otherwise never end, and a group without a quorum would stop all others. The limits of the heap and of
 * the disk are strict, and {@link TransactionArbiter} resolves a deadlock at them.
 */
final class LogSpace {
    /** Pinned entries hold up to their own size in garbage before they are relocated, and are stored twice during that. */
    private static final int SPAN_BYTES_PER_PINNED_BYTE = 3;

    private final WriteAheadLog wal;
    private final LogOptions options;
    private final HeaderPool headers;
    private BooleanSupplier diskSpaceCheck = () -> true;
    private Usage total = Usage.NONE;
    private Usage open = Usage.NONE;
    private Usage leaderless = Usage.NONE;

    /** The size and the number of some entries. */
    record Usage(long bytes, long entryCount) {
        static final Usage NONE = new Usage(0, 0);

        Usage add(long addedBytes, long addedEntryCount) {
            return new Usage(bytes + addedBytes, entryCount + addedEntryCount);
        }
    }

    LogSpace(WriteAheadLog wal, LogOptions options, HeaderPool headers) {
        this.wal = wal;
        this.options = options;
        this.headers = headers;
    }

    void setDiskSpaceCheck(BooleanSupplier check) {
        diskSpaceCheck = check;
    }

    /** Runs once per heartbeat interval. */
    void measureUsage(List<RaftGroup> groups) {
        total = Usage.NONE;
        open = Usage.NONE;
        leaderless = Usage.NONE;
        for (RaftGroup group : groups) {
            GroupLog log = group.getLog();
            OpenTransaction transaction = group.findOpenTransaction();
            total = total.add(log.countAllBytes(), log.getEntryCount());
            if (group.isLeaderless()) {
                leaderless = leaderless.add(log.countAllBytes(), log.getEntryCount());
            } else if (transaction != null) {
                open = open.add(transaction.countPinnedBytes(), transaction.countPinnedEntries());
            }
        }
    }

    boolean isFull() {
        return isDiskLow() || exceedsBudget() || exceedsEntryLimit();
    }

    boolean isDiskLow() {
        return !diskSpaceCheck.getAsBoolean();
    }

    boolean exceedsEntryLimit() {
        return countEntries() > options.maxEntryCount();
    }

    /** Returns the number of ordinary entries that would take as much of the heap as the log's headers. */
    long countEntries() {
        return total.entryCount() + headers.getBytes() / LogOptions.HEAP_BYTES_PER_ENTRY;
    }

    long getEntryBytes() {
        return total.bytes();
    }

    /** Returns the entries that open transactions pin. */
    Usage getOpenUsage() {
        return open;
    }

    /** Returns the entries of the groups that have a leader. */
    Usage computeActiveUsage() {
        return total.add(-leaderless.bytes(), -leaderless.entryCount());
    }

    long countPinnedBytes() {
        return open.bytes() + leaderless.bytes();
    }

    /** Returns which limit makes the log full. */
    String describeLimit() {
        if (isDiskLow()) {
            return "its disk is nearly full";
        }
        return exceedsEntryLimit()
                ? "it has more than the %d entries that its memory holds".formatted(options.maxEntryCount())
                : "it exceeds log_budget (%d MiB)".formatted(options.budgetBytes() >> 20);
    }

    private boolean exceedsBudget() {
        long pinnedBytes = countPinnedBytes();
        return wal.getLiveBytes() > options.budgetBytes() + SPAN_BYTES_PER_PINNED_BYTE * pinnedBytes
                || (pinnedBytes > 0 && total.bytes() - pinnedBytes > options.budgetBytes());
    }
}
