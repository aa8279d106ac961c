package io.livemirror.log.raft;

import io.livemirror.log.wal.WriteAheadLog;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the deadlock in which open transactions fill a node's disk or its limit of entries. The largest one continues,
 * and the others are abandoned and wait for it. All members rank two transactions alike, so one continues on all its nodes.
 * A transaction that does not fit alone is refused.
 */
final class TransactionArbiter {
    /** Checkpoints get this many heartbeat intervals to end a shortage before a transaction is abandoned. */
    private static final int RETRY_TICK_COUNT = 20;

    private static final int LARGEST_RETRY_TICK_COUNT = 50;
    /** A transaction whose sender has added nothing for this long keeps no other waiting. */
    private static final int IDLE_TICK_COUNT = 100;
    /** A transaction with this share of a limit, or of the log on a full disk, fills it alone. */
    private static final double DOMINANT_SHARE = 0.9;
    /** The smallest transactions, which together pin at most this share, would free nothing and are not abandoned. */
    private static final double NEGLIGIBLE_SHARE = 0.05;

    private static final Comparator<RaftGroup> PRIORITY = Comparator.comparing(
                    (RaftGroup group) -> getTransaction(group).idleTickCount < IDLE_TICK_COUNT)
            .thenComparingLong(group -> getTransaction(group).countBytes())
            .thenComparingInt(RaftGroup::getGroupId);

    private final LogSpace space;
    private final WriteAheadLog wal;
    private final LogOptions options;
    /** The groups whose transactions were abandoned in favor of {@code preferred}. */
    private final Set<RaftGroup> deferredGroups = new HashSet<>();
    /** By group id, the last attempt that filled the disk alone. */
    private final Map<Integer, Attempt> oversizedAttempts = new HashMap<>();

    private @Nullable OpenTransaction preferred;
    private int deadlockTickCount;
    private boolean stopsWriters;

    private record Attempt(long transactionId, long startIndex) {}

    TransactionArbiter(LogSpace space, WriteAheadLog wal, LogOptions options) {
        this.space = space;
        this.wal = wal;
        this.options = options;
    }

    /** Gives each open transaction its verdict. Runs once per heartbeat interval, after {@link LogSpace#measureUsage}. */
    void assignVerdicts(List<RaftGroup> groups) {
        List<RaftGroup> openGroups = groups.stream()
                .filter(group -> group.findOpenTransaction() != null && !group.isLeaderless())
                .toList();
        boolean isFull = space.isFull();
        openGroups.forEach(group -> getTransaction(group).recordTick(isFull));
        if (openGroups.stream()
                .map(TransactionArbiter::getTransaction)
                .noneMatch(
                        transaction -> transaction.equals(preferred) && transaction.idleTickCount < IDLE_TICK_COUNT)) {
            preferred = null;
            deferredGroups.clear();
        }
        boolean isDiskLow = space.isDiskLow();
        LogSpace.Usage open = space.getOpenUsage();
        deadlockTickCount = isDeadlocked(isDiskLow, open) ? deadlockTickCount + 1 : 0;
        // Otherwise the other members would go on, and relay to this one until its disk or its heap is exhausted.
        stopsWriters = (isDiskLow && open.bytes() > options.getRetentionBytes())
                || open.entryCount() > options.maxEntryCount();
        RaftGroup largest = openGroups.stream()
                .filter(group -> !getTransaction(group).pinsMostlyEarlierEntries())
                .max(PRIORITY)
                .orElse(null);
        for (RaftGroup group : openGroups) {
            getTransaction(group).verdict = computeVerdict(group, largest, openGroups.size(), isDiskLow);
        }
    }

    /** Returns whether {@code group} must not repeat its abandoned transaction yet. */
    boolean isDeferred(RaftGroup group) {
        return !deferredGroups.isEmpty() && deferredGroups.contains(group);
    }

    /** Returns whether this node alone stops the open transaction of {@code group}, whatever room the other members have. */
    boolean stopsWriter(RaftGroup group) {
        return stopsWriters && group.findOpenTransaction() != null;
    }

    private boolean isDeadlocked(boolean isDiskLow, LogSpace.Usage open) {
        LogSpace.Usage active = space.computeActiveUsage();
        return isDiskLow
                ? open.bytes() > active.bytes() / 2 && wal.getLiveBytes() >= 2L * options.segmentBytes()
                : space.exceedsEntryLimit() && open.entryCount() > active.entryCount() / 2;
    }

    private TransactionVerdict computeVerdict(
            RaftGroup group, @Nullable RaftGroup largest, int openCount, boolean isDiskLow) {
        OpenTransaction transaction = getTransaction(group);
        if (transaction.countEntries() > DOMINANT_SHARE * options.maxEntryCount()) {
            return TransactionVerdict.EXCEEDS_ENTRY_LIMIT;
        }
        if (transaction.excessHeaderTickCount > IDLE_TICK_COUNT) {
            return TransactionVerdict.RETRY;
        }
        if (group.equals(largest)) {
            deferredGroups.remove(group);
            return deadlockTickCount > RETRY_TICK_COUNT ? judgeLargest(group, isDiskLow) : TransactionVerdict.CONTINUE;
        }
        LogSpace.Usage open = space.getOpenUsage();
        double share = isDiskLow
                ? (double) transaction.countPinnedBytes() / open.bytes()
                : (double) transaction.countPinnedEntries() / open.entryCount();
        if (largest != null && deadlockTickCount > RETRY_TICK_COUNT && share * openCount > NEGLIGIBLE_SHARE) {
            preferred = getTransaction(largest);
            deferredGroups.add(group);
        }
        return deferredGroups.contains(group) ? TransactionVerdict.RETRY : TransactionVerdict.CONTINUE;
    }

    /** A disk can also be full of other files, so only a second attempt, which starts once there is room, proves the cause. */
    private TransactionVerdict judgeLargest(RaftGroup group, boolean isDiskLow) {
        OpenTransaction transaction = getTransaction(group);
        LogSpace.Usage active = space.computeActiveUsage();
        boolean isRepeated = false;
        if (isDiskLow
                && transaction.countBytes() > DOMINANT_SHARE * active.bytes()
                && transaction.countBytes() >= options.segmentBytes()) {
            // Every full member records the attempt before the first of them has it abandoned.
            Attempt first = oversizedAttempts.merge(
                    group.getGroupId(),
                    new Attempt(transaction.id, transaction.startIndex),
                    (earlier, attempt) -> earlier.transactionId() == attempt.transactionId() ? earlier : attempt);
            isRepeated = first.startIndex() != transaction.startIndex;
        }
        if (deadlockTickCount <= LARGEST_RETRY_TICK_COUNT) {
            return TransactionVerdict.CONTINUE;
        }
        if (isRepeated) {
            return TransactionVerdict.EXCEEDS_DISK;
        }
        boolean isDominant = isDiskLow
                ? transaction.countPinnedBytes() > DOMINANT_SHARE * active.bytes()
                : transaction.countPinnedEntries() > DOMINANT_SHARE * active.entryCount();
        return isDominant ? TransactionVerdict.RETRY : TransactionVerdict.CONTINUE;
    }

    private static OpenTransaction getTransaction(RaftGroup group) {
        return Objects.requireNonNull(group.findOpenTransaction());
    }
}
