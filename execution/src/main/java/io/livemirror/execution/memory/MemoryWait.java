package io.livemirror.execution.memory;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.execution.memory.MemoryPool.Claim;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One thread's wait for memory or spill space that other roles hold. It can {@linkplain MemoryHolder#requestRelease preempt} their queries.
 *
 * <ul>
 *   <li>If another role holds more than the waiting one would, the wait claims the memory that is released next, and soon preempts that role.
 *   <li>Queries can wait for each other, also across nodes. So a wait preempts younger queries that use no CPU time. Age is the same on all
 *       nodes and survives a restart, so the oldest query of a cycle continues. One that cannot start again counts as the oldest.
 *   <li>The oldest waiting query claims memory before all others, and does not wait long to preempt, so that one query always makes progress.
 *       If a younger one that waits too cannot start again, it eventually fails.
 *   <li>Older queries that use no CPU time may be idle cursors, so they are asked to finish.
 *   <li>A role's only query also preempts a smaller role's long queries, except the oldest. That role could otherwise overlap them for ever.
 * </ul>
 */
public final class MemoryWait {
    /** How long a request to release lasts. A wait repeats its requests earlier. */
    public static final long RELEASE_REQUEST_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int SCANS_PER_POLL_INTERVAL = 4;
    private static final long MAX_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long PREEMPTION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    /** A query that still runs this long after its preemption has returned rows, and keeps its memory until its end. */
    private static final long RESTART_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long DEADLOCK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long OLDEST_DEADLOCK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    private static final long DEADLOCK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long CLAIM_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);
    /** The oldest query, once it has been preempted this often, keeps its memory unless it is in a deadlock, so that it finishes. */
    private static final int MAX_PREEMPTION_COUNT = 3;

    private static final Comparator<MemoryHolder> AGE_ORDER = Comparator.<MemoryHolder>comparingLong(
                    holder -> holder.getOwner().startMicros())
            .thenComparingInt(holder -> holder.getOwner().share().roleId());

    private static final Comparator<MemoryHolder> WAITER_ORDER = Comparator.<MemoryHolder, Boolean>comparing(
                    holder -> !cannotRestart(holder))
            .thenComparing(AGE_ORDER);

    private final MemoryPool pool;
    private final Set<MemoryHolder> victims = new HashSet<>();
    private final long startNanos = System.nanoTime();
    private MemoryPool.Request request;
    private Map<MemoryHolder, Long> sampledCostNanos = Map.of();
    private long lastSampleNanos = -DEADLOCK_INTERVAL_NANOS;
    private long nextPreemptionNanos = PREEMPTION_DELAY_NANOS;
    private long nextScanNanos;

    /** What other waits read of this one. Null on a session's thread. */
    private volatile @Nullable Refusal refusal;

    private record Refusal(MemoryHolder waiter, MemoryPool fullPool) {}

    private MemoryWait(MemoryPool pool, MemoryPool.Request request) {
        this.pool = pool;
        this.request = request;
    }

    /** Returns false if {@code request} exceeds its own role's limits. A thread that cannot wait, or times out, is preempted. */
    static boolean waitForReservation(MemoryPool pool, MemoryPool.Request request) {
        if (!pool.fitsWithoutOtherRoles(request)) {
            return false;
        }
        if (ThreadBudget.findCurrent() instanceof PooledThreadBudget budget) {
            return budget.runMemoryWait(new MemoryWait(pool, request));
        }
        throw createPreemption();
    }

    /** Blocks, and returns whether the request is reserved. {@code waiter} is null on a session's thread. */
    public boolean waitUntilReserved(@Nullable MemoryHolder waiter, Runnable cancellationCheck) {
        pool.getWaits().add(this);
        try {
            for (MemoryPool fullPool = pool.tryReserve(request);
                    fullPool != null;
                    fullPool = pool.tryReserve(request)) {
                cancellationCheck.run();
                long elapsedNanos = System.nanoTime() - startNanos;
                if (!pool.fitsWithoutOtherRoles(request)) {
                    return false;
                }
                if (elapsedNanos > TIMEOUT_NANOS) {
                    throw waiter == null ? createTimeoutError() : createPreemption();
                }
                fullPool.recordWait();
                refusal = waiter == null ? null : new Refusal(waiter, fullPool);
                if (elapsedNanos >= nextScanNanos) {
                    boolean isOldest = isOldestWaiter();
                    if (waiter != null
                            && !isOldest
                            && Math.min(elapsedNanos, waiter.getPreemptedNanos()) > DEADLOCK_TIMEOUT_NANOS) {
                        throw createPreemption();
                    }
                    reclaimMemory(waiter, isOldest, fullPool, elapsedNanos);
                    nextScanNanos = elapsedNanos + (isOldest ? 0 : computeScanIntervalNanos());
                }
                LockSupport.parkNanos(this, POLL_INTERVAL_NANOS);
            }
            return true;
        } finally {
            setClaim(Claim.NONE);
            pool.getWaits().remove(this);
        }
    }

    /** A scan visits every wait and holder, and runs without a slot. Many waits would otherwise take the cores from the holders. */
    private long computeScanIntervalNanos() {
        return Math.min(
                POLL_INTERVAL_NANOS * (pool.getWaits().size() / SCANS_PER_POLL_INTERVAL), MAX_SCAN_INTERVAL_NANOS);
    }

    private boolean isOldestWaiter() {
        Refusal own = refusal;
        return own != null
                && pool.getWaits().stream()
                        .flatMap(wait -> Stream.ofNullable(wait.refusal))
                        .noneMatch(other ->
                                other.fullPool == own.fullPool && WAITER_ORDER.compare(other.waiter, own.waiter) < 0);
    }

    private void reclaimMemory(
            @Nullable MemoryHolder waiter, boolean isOldest, MemoryPool fullPool, long elapsedNanos) {
        List<? extends MemoryHolder> holders = pool.listHolders().stream()
                .filter(holder -> pool.selectPool(holder).competesWith(pool, fullPool) && getHeldBytes(holder) > 0)
                .toList();
        long largestRoleBytes =
                holders.stream().mapToLong(this::getRoleBytes).max().orElse(0);
        long requiredRoleBytes = pool.getOwnRoleBytes() + request.byteCount();
        // Two queries that each need most of the memory would preempt each other in turn, so a victim backs off.
        int preemptionCount = waiter == null ? 0 : Math.min(waiter.getOwner().preemptionCount(), MAX_PREEMPTION_COUNT);
        boolean isBelowShare =
                largestRoleBytes > requiredRoleBytes && elapsedNanos >= preemptionCount * CLAIM_BACKOFF_NANOS;
        // Without other waiters, a claim would only stop the running queries that are about to free their memory.
        boolean isContended = pool.getWaits().stream()
                .flatMap(wait -> Stream.ofNullable(wait.refusal))
                .anyMatch(other -> other.fullPool == fullPool && !other.waiter.equals(waiter));
        boolean hasPriority = isOldest && isContended;
        setClaim(hasPriority ? Claim.OLDEST : isBelowShare ? Claim.SHARE : Claim.NONE);
        long missingBytes = fullPool.getReservedBytes()
                + request.byteCount()
                - fullPool.computeMaxBytes(request, 0)
                - holders.stream()
                        .filter(MemoryWait::isReleasing)
                        .mapToLong(this::getHeldBytes)
                        .sum();
        if (missingBytes <= 0) {
            return;
        }
        List<? extends MemoryHolder> candidates =
                holders.stream().filter(holder -> !isReleasing(holder)).toList();
        if (isBelowShare && elapsedNanos >= nextPreemptionNanos) {
            nextPreemptionNanos = elapsedNanos + PREEMPTION_DELAY_NANOS;
            if (preemptYoungest(
                    candidates.stream()
                            .filter(holder -> getRoleBytes(holder) > Math.max(requiredRoleBytes, largestRoleBytes / 2)
                                    && (holder.getOwner().preemptionCount() < MAX_PREEMPTION_COUNT
                                            || !holder.equals(Collections.min(holders, AGE_ORDER))))
                            .toList(),
                    missingBytes,
                    _ -> true)) {
                lastSampleNanos = elapsedNanos;
            }
        }
        if (elapsedNanos - lastSampleNanos
                >= (hasPriority ? OLDEST_DEADLOCK_INTERVAL_NANOS : DEADLOCK_INTERVAL_NANOS)) {
            Predicate<MemoryHolder> isIdle =
                    holder -> holder.getLocalCostNanos() == sampledCostNanos.getOrDefault(holder, -1L);
            // A cursor that was asked to finish uses CPU time, and needs the request again.
            victims.retainAll(holders);
            victims.removeIf(isIdle);
            victims.forEach(holder -> holder.requestRelease(false));
            boolean isOnlyQuery = waiter != null && getHeldBytes(waiter) >= 0.9 * (double) pool.getOwnRoleBytes();
            Predicate<MemoryHolder> isAdditional =
                    holder -> isOnlyQuery && sampledCostNanos.containsKey(holder) && hasOlderSibling(holder, holders);
            preemptYoungest(
                    candidates.stream().filter(isAdditional.or(isIdle)).toList(),
                    missingBytes,
                    isAdditional.or(holder ->
                            waiter != null && (AGE_ORDER.compare(holder, waiter) > 0 || cannotRestart(waiter))));
            sampledCostNanos =
                    holders.stream().collect(Collectors.toMap(holder -> holder, MemoryHolder::getLocalCostNanos));
            lastSampleNanos = elapsedNanos;
        }
    }

    /** Preempts the youngest of the larger {@code candidates}, unless all of them together hold less than {@code missingBytes}. */
    private boolean preemptYoungest(
            List<? extends MemoryHolder> candidates, long missingBytes, Predicate<MemoryHolder> mayRestart) {
        long heldBytes = candidates.stream().mapToLong(this::getHeldBytes).sum();
        if (heldBytes < missingBytes) {
            return false;
        }
        long minBytes = heldBytes / candidates.size() / 2;
        long freedBytes = 0;
        for (MemoryHolder holder :
                candidates.stream().sorted(AGE_ORDER.reversed()).toList()) {
            if (freedBytes < missingBytes && getHeldBytes(holder) >= minBytes) {
                freedBytes += cannotRestart(holder) ? 0 : getHeldBytes(holder);
                victims.add(holder);
                holder.requestRelease(mayRestart.test(holder));
            }
        }
        return true;
    }

    private static boolean hasOlderSibling(MemoryHolder holder, List<? extends MemoryHolder> holders) {
        return holders.stream()
                .anyMatch(other -> other.getOwner().share().roleId()
                                == holder.getOwner().share().roleId()
                        && AGE_ORDER.compare(other, holder) < 0);
    }

    private static boolean isReleasing(MemoryHolder holder) {
        return holder.isCancelled() || (holder.getPreemptedNanos() >= 0 && !cannotRestart(holder));
    }

    private static boolean cannotRestart(MemoryHolder holder) {
        return holder.getPreemptedNanos() >= RESTART_TIMEOUT_NANOS;
    }

    private void setClaim(Claim claim) {
        if (claim != request.claim()) {
            pool.addClaimedBytes(claim, request.byteCount());
            pool.addClaimedBytes(request.claim(), -request.byteCount());
            request = new MemoryPool.Request(request.byteCount(), false, request.isLarge(), claim);
        }
    }

    private long getHeldBytes(MemoryHolder holder) {
        return pool.selectPool(holder).getReservedBytes();
    }

    private long getRoleBytes(MemoryHolder holder) {
        return pool.selectPool(holder).getOwnRoleBytes();
    }

    private static LivemirrorException createTimeoutError() {
        return new LivemirrorException(
                SqlState.OUT_OF_MEMORY, "out of memory: other roles have held it for 10 minutes");
    }

    /** Returns the error after which a gateway starts a query again. */
    public static LivemirrorException createPreemption() {
        return new LivemirrorException(
                SqlState.INSUFFICIENT_RESOURCES,
                "out of memory: the query's role holds more than its share of memory or spill space, which another role needs");
    }
}
