package io.livemirror.execution.memory;

import io.livemirror.core.Thresholds;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A limit on reserved heap bytes. Pools form a tree: a node's budget for all queries, then resource groups, roles and queries. Each has a
 * second pool of the same kind for native memory. A {@link SpillSpace} has such a tree for its disk space. Thread-safe.
 */
public final class MemoryPool {
    /** Operators that can spill do so at this share of what other roles leave of a limit. The rest is for those that cannot. */
    private static final double SPILL_FRACTION =
            Thresholds.chooseValue("MemoryPool.SPILL_PARTS_PER_MILLION", 700_000, 2_000, 20_000) / 1e6;

    private static final double MAX_SPILL_FRACTION_OF_ALL_ROLES = 0.85;

    /** Large reservations stop at this share of the node's budget, so that cheap queries still run. */
    private static final double LARGE_RESERVATION_FRACTION = 0.9;

    private static final long PRESSURE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Resource resource;
    private final @Nullable MemoryPool parent;
    /** This pool or an ancestor. Null above the roles, and for memory that belongs to none. */
    private final @Nullable MemoryPool rolePool;

    private volatile long limitBytes;
    private final AtomicLong reservedBytes = new AtomicLong();
    /** The part of {@link #reservedBytes} that belongs to no role. */
    private final AtomicLong unownedBytes = new AtomicLong();
    /** What {@link MemoryWait}s have claimed, and other large requests must leave free. */
    private final AtomicLong claimedBytes = new AtomicLong();

    /** The part of {@link #claimedBytes} that the oldest waiting query has claimed, and that other claims must leave free too. */
    private final AtomicLong oldestClaimedBytes = new AtomicLong();

    /** All waits in this pool's tree. */
    private final Set<MemoryWait> waits;

    /** When this pool last refused a wait, or null. */
    private volatile @Nullable Long lastWaitNanos;

    /** Null unless this pool counts the heap. */
    private final @Nullable MemoryPool nativePool;

    private volatile Runnable growthListener = () -> {};
    private volatile LongConsumer cacheEvictor = _ -> {};
    private volatile Supplier<List<? extends MemoryHolder>> holderLister = List::of;

    private enum Resource {
        HEAP,
        NATIVE_MEMORY,
        SPILL_SPACE
    }

    /** A request's right to the memory that is released next. Each kind goes before the previous one. */
    enum Claim {
        NONE,
        /** Another role holds more. */
        SHARE,
        /** No older query waits. */
        OLDEST
    }

    /** A reservation's growth by {@code byteCount}. {@code isLarge} describes the whole reservation. */
    record Request(long byteCount, boolean canSpill, boolean isLarge, Claim claim) {}

    public MemoryPool(long limitBytes) {
        this(limitBytes, limitBytes);
    }

    public MemoryPool(long limitBytes, long nativeLimitBytes) {
        this(
                Resource.HEAP,
                null,
                limitBytes,
                new MemoryPool(Resource.NATIVE_MEMORY, null, nativeLimitBytes, null, false),
                false);
    }

    private MemoryPool(
            Resource resource,
            @Nullable MemoryPool parent,
            long limitBytes,
            @Nullable MemoryPool nativePool,
            boolean isRole) {
        this.resource = resource;
        this.nativePool = nativePool;
        this.parent = parent;
        waits = parent == null ? ConcurrentHashMap.newKeySet() : parent.waits;
        this.limitBytes = limitBytes;
        rolePool = isRole ? this : parent == null ? null : parent.rolePool;
    }

    static MemoryPool createSpillPool(long limitBytes) {
        return new MemoryPool(Resource.SPILL_SPACE, null, limitBytes, null, false);
    }

    /** Returns a pool whose reservations also count against this one. It gets the same share of native memory. */
    public MemoryPool createChild(long childLimitBytes) {
        MemoryPool child = createUnlimitedChild();
        child.setLimitBytes(childLimitBytes);
        return child;
    }

    /** Returns a pool that only counts a part of this one's reservations. */
    public MemoryPool createUnlimitedChild() {
        return createUnlimitedChild(false);
    }

    MemoryPool createUnlimitedChild(boolean isRole) {
        return new MemoryPool(
                resource,
                this,
                Long.MAX_VALUE,
                nativePool == null ? null : nativePool.createUnlimitedChild(isRole),
                isRole);
    }

    /** Limits a child, and its native memory to the same share of its parent's. */
    void setLimitBytes(long byteCount) {
        if (parent != null && byteCount != limitBytes) {
            long parentBytes = parent.getLimitBytes();
            limitBytes = Math.min(byteCount, parentBytes);
            if (nativePool != null) {
                nativePool.setLimitBytes((long) ((double) limitBytes
                        / parentBytes
                        * parent.getNativePool().getLimitBytes()));
            }
        }
    }

    public MemoryPool getNativePool() {
        return nativePool == null ? this : nativePool;
    }

    /** {@code listener} runs after each successful reservation, before its owner allocates the memory. */
    public void setGrowthListener(Runnable listener) {
        growthListener = listener;
    }

    /** Tells a node's pool how to find the queries that run in it. */
    public void setHolderLister(Supplier<List<? extends MemoryHolder>> lister) {
        holderLister = lister;
        getNativePool().holderLister = lister;
    }

    /** Tells a node's pool how to free a given number of bytes that a cache has reserved in it. */
    public void setCacheEvictor(LongConsumer evictor) {
        cacheEvictor = evictor;
    }

    /** Evicts the cached bytes that keep {@code request} out of the node's pool, and returns whether it has freed any. */
    boolean tryEvictCache(Request request) {
        MemoryPool pool = this;
        for (; pool.parent != null; pool = pool.parent) {
            if (pool.hasOwnLimit() && !pool.fitsRole(request, this, getOwnRoleBytes())) {
                return false;
            }
        }
        long maxBytes = pool.computeMaxBytes(request, 0);
        long requiredBytes = getOwnRoleBytes() + request.byteCount;
        long previousBytes = pool.unownedBytes.get();
        if (requiredBytes <= maxBytes) {
            pool.cacheEvictor.accept(previousBytes + requiredBytes - maxBytes);
        }
        return pool.unownedBytes.get() < previousBytes;
    }

    public MemoryReservation createReservation() {
        return new MemoryReservation(this, null);
    }

    /** Returns the lowest limit of this pool and its ancestors. */
    public long getLimitBytes() {
        return parent == null ? limitBytes : Math.min(limitBytes, parent.getLimitBytes());
    }

    public long getReservedBytes() {
        return reservedBytes.get();
    }

    /** Reserves the bytes in this pool and its ancestors and returns null, or returns the first one that refuses them. */
    @Nullable
    MemoryPool tryReserve(Request request) {
        long ownRoleBytes = getOwnRoleBytes();
        // Otherwise the pools below the refusing one would count each poll of a wait, and refuse other requests.
        for (MemoryPool pool = this; pool != null; pool = pool.parent) {
            if (pool.hasOwnLimit()
                    && pool.getReservedBytes() + request.byteCount
                            > pool.computeUsableBytes(request, this, ownRoleBytes)) {
                return pool;
            }
        }
        return tryReserve(request, this, ownRoleBytes);
    }

    private boolean hasOwnLimit() {
        return parent == null || limitBytes < parent.getLimitBytes();
    }

    private long computeUsableBytes(Request request, MemoryPool origin, long ownRoleBytes) {
        if (!isAboveRoleOf(origin)) {
            return computeMaxBytes(request, 0);
        }
        long otherRoleBytes = Math.max(0, reservedBytes.get() - unownedBytes.get() - ownRoleBytes);
        return subtractClaims(computeMaxBytes(request, otherRoleBytes), request, origin);
    }

    private @Nullable MemoryPool tryReserve(Request request, MemoryPool origin, long ownRoleBytes) {
        long byteCount = request.byteCount;
        long usableBytes = computeUsableBytes(request, origin, ownRoleBytes);
        // A refused request must never be counted, even briefly, or it would make small ones fail too.
        if (reservedBytes.getAndUpdate(reserved -> reserved + byteCount > usableBytes ? reserved : reserved + byteCount)
                        + byteCount
                > usableBytes) {
            return this;
        }
        MemoryPool refusingPool = parent == null ? null : parent.tryReserve(request, origin, ownRoleBytes);
        if (refusingPool != null) {
            reservedBytes.addAndGet(-byteCount);
            return refusingPool;
        }
        if (origin.rolePool == null) {
            unownedBytes.addAndGet(byteCount);
        }
        growthListener.run();
        return null;
    }

    /** Returns what {@code request} may use of {@code maxBytes}. The small requests of a large query would otherwise starve a claim. */
    private long subtractClaims(long maxBytes, Request request, MemoryPool origin) {
        long priorBytes = switch (request.claim) {
            case NONE -> claimedBytes.get();
            case SHARE -> oldestClaimedBytes.get();
            case OLDEST -> 0;
        };
        return priorBytes > 0 && (request.isLarge || origin.getQueryBytes() > MemoryReservation.MAX_SMALL_BYTES)
                ? Math.min(maxBytes, computeMaxBytes(new Request(0, false, true, Claim.NONE), 0)) - priorBytes
                : maxBytes;
    }

    /** Returns all that this pool's query holds, or 0 if it belongs to none. */
    private long getQueryBytes() {
        return parent == null ? 0 : parent == rolePool ? getReservedBytes() : parent.getQueryBytes();
    }

    /** Returns the most that this pool may hold after {@code request}. */
    long computeMaxBytes(Request request, long otherRoleBytes) {
        double fraction = 1;
        if (request.canSpill) {
            fraction = Math.min(
                    MAX_SPILL_FRACTION_OF_ALL_ROLES,
                    SPILL_FRACTION + (1 - SPILL_FRACTION) * otherRoleBytes / limitBytes);
        } else if (parent == null && request.isLarge && resource != Resource.SPILL_SPACE) {
            fraction = LARGE_RESERVATION_FRACTION;
        }
        return (long) (fraction * limitBytes);
    }

    /**
     * Returns whether this is a role's pool, and would accept {@code request} if no other role held or claimed memory. The role's cancelled
     * queries do not count either: one that has started again can still be blocked in a download.
     */
    boolean fitsWithoutOtherRoles(Request request) {
        return fitsWithoutOtherRoles(request, getOwnRoleBytes())
                || fitsWithoutOtherRoles(request, sumUncancelledRoleBytes());
    }

    private long sumUncancelledRoleBytes() {
        // A release between the two readings must not count as uncancelled.
        long cancelledBytes = listHolders().stream()
                .filter(MemoryHolder::isCancelled)
                .map(this::selectPool)
                .filter(pool -> pool.rolePool == rolePool)
                .mapToLong(MemoryPool::getReservedBytes)
                .sum();
        return Math.max(0, getOwnRoleBytes() - cancelledBytes);
    }

    private boolean fitsWithoutOtherRoles(Request request, long roleBytes) {
        for (MemoryPool pool = this; pool != null; pool = pool.parent) {
            if (!pool.fitsRole(request, this, roleBytes)) {
                return false;
            }
        }
        return rolePool != null;
    }

    /** Returns whether this pool has room for {@code request} of {@code origin} beside {@code roleBytes} and the bytes of no role. */
    private boolean fitsRole(Request request, MemoryPool origin, long roleBytes) {
        long retainedBytes = isAboveRoleOf(origin) ? unownedBytes.get() + roleBytes : getReservedBytes();
        return retainedBytes + request.byteCount <= computeMaxBytes(request, 0);
    }

    void release(long byteCount) {
        for (MemoryPool pool = this; pool != null; pool = pool.parent) {
            pool.reservedBytes.addAndGet(-byteCount);
            if (rolePool == null) {
                pool.unownedBytes.addAndGet(-byteCount);
            }
        }
    }

    /** Adds a claim to this pool's ancestors above its role. A negative count removes it. */
    void addClaimedBytes(Claim claim, long byteCount) {
        for (MemoryPool pool = this; pool != null; pool = pool.parent) {
            if (claim != Claim.NONE && pool.isAboveRoleOf(this)) {
                pool.claimedBytes.addAndGet(byteCount);
                pool.oldestClaimedBytes.addAndGet(claim == Claim.OLDEST ? byteCount : 0);
            }
        }
    }

    /** Returns the modifiable set of all waits in this pool's tree. */
    Set<MemoryWait> getWaits() {
        return waits;
    }

    void recordWait() {
        lastWaitNanos = System.nanoTime();
    }

    /** Returns whether this pool, or its native one, has recently made a query wait. */
    public boolean isUnderPressure() {
        Long waitNanos = lastWaitNanos;
        return (waitNanos != null && System.nanoTime() - waitNanos < PRESSURE_NANOS)
                || (nativePool != null && nativePool.isUnderPressure());
    }

    /** Returns all that this pool's role holds. */
    long getOwnRoleBytes() {
        return rolePool == null ? 0 : rolePool.getReservedBytes();
    }

    /** Returns whether this pool belongs to another role than {@code other} does, and is below {@code ancestor}. */
    boolean competesWith(MemoryPool other, MemoryPool ancestor) {
        MemoryPool pool = this;
        while (pool != null && pool != ancestor) {
            pool = pool.parent;
        }
        return pool != null && rolePool != null && rolePool != other.rolePool;
    }

    List<? extends MemoryHolder> listHolders() {
        return parent == null ? holderLister.get() : parent.listHolders();
    }

    /** Returns the pool of {@code holder} that counts the same resource as this one. */
    MemoryPool selectPool(MemoryHolder holder) {
        return switch (resource) {
            case HEAP -> holder.getMemory();
            case NATIVE_MEMORY -> holder.getMemory().getNativePool();
            case SPILL_SPACE -> holder.getSpillPool();
        };
    }

    String describeUsage() {
        String usage = "reserved_bytes=%d of limit_bytes=%d".formatted(getReservedBytes(), limitBytes);
        if (parent == null) {
            return usage + " on the node";
        }
        return (limitBytes < parent.getLimitBytes() ? usage + " in its share, " : "") + parent.describeUsage();
    }

    private boolean isAboveRoleOf(MemoryPool descendant) {
        return rolePool == null && descendant.rolePool != null;
    }
}
