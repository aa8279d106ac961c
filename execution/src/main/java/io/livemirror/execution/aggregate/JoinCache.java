package io.livemirror.execution.aggregate;

import io.livemirror.core.memory.HeapShare;
import io.livemirror.core.time.Clock;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.storage.TableHistory;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's state for repeated {@linkplain JoinAggregate aggregates over joins}: each query's partial aggregates, and the logs and shard
 * keys that queries share. Each is freed when it has been idle, or when a query needs its memory. Thread-safe.
 */
public final class JoinCache {
    private static final int MAX_QUERY_COUNT = 1024;
    private static final long MAX_SHAPE_BYTES = 64 << 10;
    private static final long MAX_IDLE_NANOS = TimeUnit.MINUTES.toNanos(2);
    private static final long MAX_LOG_IDLE_NANOS = TimeUnit.MICROSECONDS.toNanos(JoinLog.MAX_INTERVAL_MICROS);
    private static final Executor MAINTENANCE_TIMER =
            CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS, Runnable::run);

    private static volatile JoinCache shared = createCache(new MemoryPool(HeapShare.QUERIES.getBytes()), Clock.SYSTEM);

    /**
     * Dashboards take turns for their long scans. If they shared the cores, all could end after the log has dropped the changes since their
     * snapshots, and would then scan together again.
     */
    final PartialLock scanLock = new PartialLock();

    private final JoinCacheMemory memory;
    private final Clock clock;
    private final Map<JoinAggregate.Shape, List<CachedJoinQuery>> queriesByShape = new HashMap<>();
    private final SequencedMap<CachedJoinQuery, Long> useNanosByQuery = new LinkedHashMap<>();
    private final Map<LogKey, Used<JoinLog>> logs = new HashMap<>();
    private final Map<OwnersKey, Used<ShardKeyOwners>> owners = new HashMap<>();
    private boolean isMaintenanceScheduled;

    private record LogKey(List<Long> historyIds, List<KeyedTable> tables) {}

    private record OwnersKey(List<KeyedTable> tables, int partitionIndex, int partitionCount) {}

    private record Used<T>(T value, long useNanos) {}

    private JoinCache(JoinCacheMemory memory, Clock clock) {
        this.memory = memory;
        this.clock = clock;
    }

    /** Returns a cache that reserves its memory in {@code queryMemory}, and gives it up for a query that would otherwise fail. */
    static JoinCache createCache(MemoryPool queryMemory, Clock clock) {
        JoinCache cache = new JoinCache(JoinCacheMemory.of(queryMemory), clock);
        queryMemory.getNativePool().setCacheEvictor(cache::evictNativeBytes);
        queryMemory.setCacheEvictor(cache::evictHeapBytes);
        return cache;
    }

    /** History ids are unique in the process, so all its queries share one cache. */
    public static JoinCache getShared() {
        return shared;
    }

    static void replaceShared(MemoryPool queryMemory) {
        shared = createCache(queryMemory, Clock.SYSTEM);
    }

    /** Records a run of {@code aggregate}. Returns null if it is the first and not {@code isPresumedRepeated}, or the query has too large constants. */
    synchronized @Nullable CachedJoinQuery findQuery(
            JoinAggregate aggregate, ZoneId timeZone, boolean isPresumedRepeated) {
        JoinAggregate.Shape shape = aggregate.getShape(timeZone);
        CachedJoinQuery known = queriesByShape.getOrDefault(shape, List.of()).stream()
                .filter(candidate ->
                        candidate.measureShift(aggregate.inputs()) <= AggregateCache.MAX_BOUND_SHIFT_MICROS)
                .min(Comparator.comparingDouble(candidate -> candidate.measureShift(aggregate.inputs())))
                .orElse(null);
        if (known == null && PlanNodes.estimateRetainedBytes(aggregate.node()) > MAX_SHAPE_BYTES) {
            return null;
        }
        CachedJoinQuery query = known != null ? known : new CachedJoinQuery(shape, memory, clock);
        if (known == null) {
            if (!query.tryResize(shape, PlanNodes.estimateRetainedBytes(aggregate.node()))) {
                return null;
            }
            queriesByShape.computeIfAbsent(shape, _ -> new ArrayList<>()).add(query);
        }
        query.recordRun(aggregate.inputs());
        useNanosByQuery.putLast(query, clock.getMonotonicNanos());
        if (useNanosByQuery.size() > MAX_QUERY_COUNT) {
            evictOldestQuery();
        }
        scheduleMaintenance();
        return known != null || isPresumedRepeated ? query : null;
    }

    synchronized JoinLog getLog(List<JoinInput> inputs, JoinSnapshot snapshot) {
        LogKey key = new LogKey(
                snapshot.histories().stream().map(TableHistory::getId).toList(),
                inputs.stream().map(JoinInput::getKeyedTable).toList());
        return recordUse(logs, key, () -> new JoinLog(key.tables, memory));
    }

    synchronized ShardKeyOwners getOwners(List<KeyedTable> tables, int partitionIndex, int partitionCount) {
        return recordUse(
                owners, new OwnersKey(tables, partitionIndex, partitionCount), () -> new ShardKeyOwners(memory, clock));
    }

    private <K, V> V recordUse(Map<K, Used<V>> entries, K key, Supplier<V> factory) {
        scheduleMaintenance();
        return entries.compute(
                        key,
                        (_, used) -> new Used<>(used == null ? factory.get() : used.value, clock.getMonotonicNanos()))
                .value;
    }

    private void scheduleMaintenance() {
        if (!isMaintenanceScheduled) {
            isMaintenanceScheduled = true;
            MAINTENANCE_TIMER.execute(this::maintainEntries);
        }
    }

    private synchronized void maintainEntries() {
        long nowNanos = clock.getMonotonicNanos();
        useNanosByQuery.keySet().forEach(CachedJoinQuery::renewRetention);
        while (!useNanosByQuery.isEmpty()
                && nowNanos - useNanosByQuery.firstEntry().getValue() >= MAX_IDLE_NANOS) {
            evictOldestQuery();
        }
        logs.values().removeIf(log -> nowNanos - log.useNanos >= MAX_LOG_IDLE_NANOS && log.value.tryClose());
        owners.values().removeIf(keys -> nowNanos - keys.useNanos >= MAX_IDLE_NANOS && keys.value.tryClose());
        isMaintenanceScheduled = false;
        if (!(useNanosByQuery.isEmpty() && logs.isEmpty() && owners.isEmpty())) {
            scheduleMaintenance();
        }
    }

    private synchronized void evictNativeBytes(long byteCount) {
        BooleanSupplier isExcessive = createExcessTest(memory.nativeMemory(), byteCount);
        evictEntries(logs, JoinLog::tryClose, isExcessive);
        evictEntries(owners, ShardKeyOwners::tryClose, isExcessive);
    }

    private synchronized void evictHeapBytes(long byteCount) {
        BooleanSupplier isExcessive = createExcessTest(memory.heap(), byteCount);
        while (!useNanosByQuery.isEmpty() && isExcessive.getAsBoolean()) {
            evictOldestQuery();
        }
        evictEntries(logs, JoinLog::tryClose, isExcessive);
    }

    /** Returns a test of whether {@code pool} has yet to free {@code byteCount} bytes. It is false if the pool does not hold that many. */
    private static BooleanSupplier createExcessTest(MemoryPool pool, long byteCount) {
        long maxBytes = pool.getReservedBytes() - byteCount;
        return () -> maxBytes >= 0 && pool.getReservedBytes() > maxBytes;
    }

    /** Evicts the least recently used entries first. */
    private static <K, V> void evictEntries(Map<K, Used<V>> entries, Predicate<V> closer, BooleanSupplier isExcessive) {
        List<K> keys = entries.entrySet().stream()
                .sorted(Comparator.comparingLong(entry -> entry.getValue().useNanos))
                .map(Map.Entry::getKey)
                .toList();
        for (K key : keys) {
            entries.computeIfPresent(
                    key, (_, used) -> isExcessive.getAsBoolean() && closer.test(used.value) ? null : used);
        }
    }

    private void evictOldestQuery() {
        CachedJoinQuery query = useNanosByQuery.pollFirstEntry().getKey();
        query.close();
        queriesByShape.computeIfPresent(query.shape, (_, siblings) -> {
            siblings.remove(query);
            return siblings.isEmpty() ? null : siblings;
        });
    }
}
