package io.livemirror.log.raft;

/**
 * A group's incomplete transaction on one member. No checkpoint can free its entries until it ends, so they are
 * <em>pinned</em>. The application reports it, and {@link TransactionArbiter} gives it a verdict.
 */
public final class OpenTransaction {
    /** The application's number for the transaction, which is the same in each attempt to send it. */
    final long id;

    /** The entry before its first one. */
    final long startIndex;

    TransactionVerdict verdict = TransactionVerdict.CONTINUE;

    /** The heartbeat intervals in which the log had room and the transaction did not grow. */
    int idleTickCount;

    /** The heartbeat intervals in which its group has had {@linkplain GroupLog#hasExcessHeaders excess headers}. */
    int excessHeaderTickCount;

    /** Whether it also keeps the entries before it from being checkpointed. */
    boolean blocksCheckpoint;

    private final GroupLog log;
    private long lastIndexAtTick;

    OpenTransaction(GroupLog log, long id, long startIndex) {
        this.log = log;
        this.id = id;
        this.startIndex = startIndex;
    }

    public long getId() {
        return id;
    }

    public long countBytes() {
        return log.countBytes(startIndex, log.getLastIndex());
    }

    public long countEntries() {
        return log.getLastIndex() - startIndex;
    }

    /** Returns whether abandoning it would let a checkpoint free more than twice what must be sent again. */
    public boolean pinsMostlyEarlierEntries() {
        return countPinnedBytes() > 2 * countBytes();
    }

    long countPinnedBytes() {
        return blocksCheckpoint ? log.countAllBytes() : countBytes();
    }

    long countPinnedEntries() {
        return blocksCheckpoint ? log.getEntryCount() : countEntries();
    }

    void recordTick(boolean isLogFull) {
        idleTickCount = log.getLastIndex() != lastIndexAtTick ? 0 : idleTickCount + (isLogFull ? 0 : 1);
        lastIndexAtTick = log.getLastIndex();
        excessHeaderTickCount = log.hasExcessHeaders() ? excessHeaderTickCount + 1 : 0;
    }
}
