package io.livemirror.execution.aggregate;

import io.livemirror.core.memory.HeapShare;
import io.livemirror.core.time.Clock;
import io.livemirror.execution.aggregate.ScanAggregate.Shape;
import io.livemirror.execution.scan.ColumnRange;
import io.livemirror.storage.TableHistory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The partial aggregates of repeated queries, a few per source. A query is cached from its second run, so queries that
 * never repeat cost one small record. The least recently used queries are evicted. Thread-safe.
 */
final class AggregateCache {
    /** History ids are unique in the process, so all its queries share one cache. */
    static final AggregateCache SHARED = new AggregateCache(HeapShare.AGGREGATE_CACHE.getBytes(), Clock.SYSTEM);

    private static final int MAX_QUERY_COUNT = 1024;
    private static final long MAX_IDLE_NANOS = TimeUnit.MINUTES.toNanos(2);
    /** Runs of one shape whose time bounds differ by more than this are separate queries. */
    private static final long MAX_BOUND_SHIFT_MICROS = TimeUnit.SECONDS.toMicros(60);

    /** A run that follows another this closely is a hedge or a retry, and says nothing about the query's interval. */
    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Every second run at an interval of 1 s, which stays within the deletions that storage keeps. */
    private static final long STANDBY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1_400);

    /** A large source starts as several partials, so that its first scan is parallel. */
    private static final int MAX_INITIAL_PARTIAL_COUNT = 16;

    private static final int MIN_INITIAL_PARTIAL_ROW_COUNT = 1 << 22;

    /** The rows of a first partial divided by this, 128, is the number of row groups above which queries share deleted rows. */
    private static final int SHARING_THRESHOLD_DIVISOR = 1 << 15;

    /** This fraction of the memory is for the deleted rows that all queries share. */
    private static final int DELETED_ROW_SHARE_DIVISOR = 3;

    /** A query with more groups in one source uses a {@link SharedPartial}. */
    private static final int MAX_UNSHARED_GROUP_COUNT = 1 << 13;

    private static final int MAX_UNSHARED_BYTES = 512 << 10;
    private static final long SHARING_RETRY_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** The shapes of the queries, with their constants, are bounded apart from their partials. */
    private static final long MAX_SHAPE_BYTES = HeapShare.AGGREGATE_CACHE.getBytes() / 8;

    /** The first scans of standby sources wait this long after one that a client waits for. */
    private static final long STANDBY_SCAN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final int minPartialRowCount;
    private final DeletedRowCache deletedRows;
    private final long limitBytes;
    private final Clock clock;
    private final AtomicLong retainedBytes = new AtomicLong();
    private volatile long nextStandbyScanNanos;
    private final Map<Shape, List<Query>> queriesByShape = new HashMap<>();
    private final SequencedSet<Query> queriesByLastUse = new LinkedHashSet<>();
    private long totalShapeBytes;

    AggregateCache(long totalLimitBytes, Clock clock) {
        this(totalLimitBytes, clock, MIN_INITIAL_PARTIAL_ROW_COUNT);
    }

    AggregateCache(long totalLimitBytes, Clock clock, int minPartialRowCount) {
        this.minPartialRowCount = minPartialRowCount;
        deletedRows = new DeletedRowCache(totalLimitBytes / DELETED_ROW_SHARE_DIVISOR, clock);
        limitBytes = totalLimitBytes - totalLimitBytes / DELETED_ROW_SHARE_DIVISOR;
        this.clock = clock;
        nextStandbyScanNanos = clock.getMonotonicNanos();
    }

    long getRetainedBytes() {
        return retainedBytes.get();
    }

    /** Returns the cached state of {@code aggregate}, or null if this is its first run or it is too large to cache. */
    synchronized @Nullable Query findQuery(ScanAggregate aggregate) {
        long nowNanos = clock.getMonotonicNanos();
        evictQueries(nowNanos);
        deletedRows.evictIdleTables();
        List<Query> candidates = queriesByShape.getOrDefault(aggregate.shape(), List.of());
        Query query = null;
        double smallestShift = MAX_BOUND_SHIFT_MICROS;
        for (Query candidate : candidates) {
            double shift = measureShift(
                    candidate.timeRange, aggregate.timeRange(), TimeUnit.NANOSECONDS.toMicros(candidate.keptNanos));
            if (shift <= smallestShift) {
                query = candidate;
                smallestShift = shift;
            }
        }
        boolean isRepeated = query != null;
        if (query == null) {
            query = new Query(aggregate.shape());
            if (query.shapeBytes > MAX_SHAPE_BYTES / 2) {
                return null;
            }
            totalShapeBytes += query.shapeBytes;
            queriesByShape.computeIfAbsent(query.shape, _ -> new ArrayList<>()).add(query);
        }
        query.timeRange = aggregate.timeRange();
        if (!isRepeated || nowNanos - query.lastUseNanos >= MIN_INTERVAL_NANOS) {
            query.lastRun =
                    new Run(isRepeated ? nowNanos - query.lastUseNanos : 0, query.changedRowCount.sumThenReset());
            query.lastUseNanos = nowNanos;
            query.keptNanos = 0;
        }
        queriesByLastUse.addLast(query);
        return isRepeated && query.isUsable() ? query : null;
    }

    /** A bound is constant, or follows {@code now()} and has then moved by about {@code keptMicros}. */
    private static double measureShift(@Nullable ColumnRange previous, @Nullable ColumnRange current, long keptMicros) {
        if (previous == null || current == null || previous.column() != current.column()) {
            return previous == null && current == null ? 0 : Double.POSITIVE_INFINITY;
        }
        double lowerShift = (double) current.lower() - (double) previous.lower();
        double upperShift = (double) current.upper() - (double) previous.upper();
        return Math.max(
                Math.min(Math.abs(lowerShift), Math.abs(lowerShift - keptMicros)),
                Math.min(Math.abs(upperShift), Math.abs(upperShift - keptMicros)));
    }

    /** Keeps a quarter of the memory free, for the query that is about to run. */
    private void evictQueries(long nowNanos) {
        for (Iterator<Query> queries = queriesByLastUse.iterator(); queries.hasNext(); ) {
            Query query = queries.next();
            if (queriesByLastUse.size() < MAX_QUERY_COUNT
                    && totalShapeBytes <= MAX_SHAPE_BYTES
                    && retainedBytes.get() <= limitBytes - limitBytes / 4
                    && nowNanos - query.lastUseNanos - query.keptNanos < MAX_IDLE_NANOS) {
                return;
            }
            queries.remove();
            totalShapeBytes -= query.shapeBytes;
            query.close();
            queriesByShape.computeIfPresent(query.shape, (_, siblings) -> {
                siblings.remove(query);
                return siblings.isEmpty() ? null : siblings;
            });
        }
    }

    /** One run of a query, and what happened since the previous one. */
    static final class Run {
        /** The time that a refresh has before the query's next run. */
        private static final long REFRESH_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
        /** Storage does not keep the deletions of a longer interval, so a refresh would be a scan. */
        private static final long MAX_REFRESHED_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);
        /** Storage keeps deletions for 6 s, which must include the first refresh after a missed run. */
        private static final long MAX_WATCHED_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5_200);

        /** Fewer changes cost under a millisecond. */
        private static final int MIN_REFRESHED_ROW_COUNT = 20_000;

        private static final int SCANNED_ROWS_PER_CHANGED_ROW = 40;

        private final long intervalNanos;
        private final long changedRowCount;
        private final AtomicBoolean isWatched = new AtomicBoolean();

        private Run(long intervalNanos, long changedRowCount) {
            this.intervalNanos = intervalNanos;
            this.changedRowCount = changedRowCount;
        }

        /** Returns whether a {@link CacheRefresh} would take most of the work out of a next run at the same interval. */
        boolean needsRefresh() {
            return changedRowCount >= MIN_REFRESHED_ROW_COUNT
                    && intervalNanos >= 3 * REFRESH_LEAD_NANOS
                    && intervalNanos <= MAX_REFRESHED_INTERVAL_NANOS;
        }

        /** Returns the number of scanned rows that cost as much as a correction for the same number of changes. */
        long estimateCorrectionCost() {
            return SCANNED_ROWS_PER_CHANGED_ROW * changedRowCount;
        }

        /** Returns whether storage may not keep the deletions between the query's runs. */
        boolean isInfrequent() {
            return intervalNanos > MAX_REFRESHED_INTERVAL_NANOS;
        }

        /** Returns true once for a run of a periodic query. */
        boolean tryClaimWatch() {
            return intervalNanos > 0 && intervalNanos <= MAX_WATCHED_INTERVAL_NANOS && !isWatched.getAndSet(true);
        }

        long getIntervalNanos() {
            return intervalNanos;
        }

        long getRefreshDelayNanos() {
            return intervalNanos - REFRESH_LEAD_NANOS;
        }
    }

    /** The partials of one source, whose ranges cover the row ids from its last truncation on. */
    private record SourcePartials(long historyId, List<CachedPartial> partials) {}

    /** The partial aggregates of one query. */
    final class Query {
        private final Shape shape;
        private final long shapeBytes;
        private final Map<Integer, SourcePartials> partialsBySource = new HashMap<>();
        private final LongAdder changedRowCount = new LongAdder();
        private volatile Run lastRun = new Run(0, 0);
        private @Nullable ColumnRange timeRange;
        private volatile long lastUseNanos;

        /** For how long after the last run refreshes have kept the partials current. */
        private volatile long keptNanos;

        private long standbyNumber;
        private long standbyNanos;
        private long byteCount;
        private boolean isClosed;
        private boolean needsSharing;
        private @Nullable SharedPartial sharedPartial;
        private long nextSharingNanos = clock.getMonotonicNanos();

        private Query(Shape shape) {
            this.shape = shape;
            shapeBytes = shape.estimateRetainedBytes();
        }

        Run getLastRun() {
            return lastRun;
        }

        /** Records a refresh that replaces a missed run. */
        void recordMissedRun() {
            keptNanos = clock.getMonotonicNanos() - lastUseNanos;
        }

        synchronized long getStandbyNumber() {
            return standbyNumber;
        }

        /** Returns the number of a new refresh of standby sources, or 0 if none is due. */
        synchronized long claimStandbyNumber() {
            long nowNanos = clock.getMonotonicNanos();
            if (standbyNumber > 0 && nowNanos - standbyNanos < STANDBY_INTERVAL_NANOS) {
                return 0;
            }
            standbyNanos = nowNanos;
            return ++standbyNumber;
        }

        void recordLongScan() {
            nextStandbyScanNanos = clock.getMonotonicNanos() + STANDBY_SCAN_DELAY_NANOS;
        }

        boolean mayScanStandbySources() {
            return clock.getMonotonicNanos() - nextStandbyScanNanos >= 0;
        }

        void countChangedRows(long rowCount) {
            changedRowCount.add(rowCount);
        }

        long getLimitBytes() {
            return limitBytes / 4;
        }

        synchronized @Nullable SharedPartial findSharedPartial() {
            return sharedPartial;
        }

        /** Takes the partial of one source, and returns whether later runs use a shared partial. */
        synchronized boolean reportSourcePartial(Aggregator partial) {
            if ((partial.getGroupCount() > MAX_UNSHARED_GROUP_COUNT || partial.getRetainedBytes() > MAX_UNSHARED_BYTES)
                    && sharedPartial == null
                    && !isClosed
                    && clock.getMonotonicNanos() - nextSharingNanos >= 0) {
                sharedPartial = new SharedPartial(this, shape);
                dropSourcePartials();
            }
            return sharedPartial != null;
        }

        private void dropSourcePartials() {
            partialsBySource.values().forEach(source -> source.partials.forEach(this::dropPartial));
            partialsBySource.clear();
        }

        /** States that partials per source are too large, so that the query is scanned until it may share one again. */
        synchronized void suspendCaching() {
            needsSharing = true;
            dropSourcePartials();
        }

        private synchronized boolean isUsable() {
            return !isClosed && (!needsSharing || clock.getMonotonicNanos() - nextSharingNanos >= 0);
        }

        synchronized void stopSharing() {
            sharedPartial = null;
            nextSharingNanos = clock.getMonotonicNanos() + SHARING_RETRY_NANOS;
        }

        /** In few row groups the deleted rows are dense, and reading them there, filters first, is as fast as a copy. */
        boolean sharesDeletedRows(TableHistory history) {
            return history.countRowGroups(0, history.getEndRowId()) > minPartialRowCount / SHARING_THRESHOLD_DIVISOR
                    && deletedRows.hasRoom();
        }

        DeletedRowCache getDeletedRows() {
            return deletedRows;
        }

        int getMinPartialRowCount() {
            return minPartialRowCount;
        }

        /** Returns the partials of a source in row id order. They start again after a restore or a truncation. */
        List<CachedPartial> listPartials(int sourceId, TableHistory history) {
            List<CachedPartial> partials = findPartials(sourceId, history);
            // Splitting visits every row group, so it must not hold the lock.
            return partials != null
                    ? partials
                    : resetPartials(
                            sourceId,
                            history,
                            new CachedPartial(history.getFloorRowId(), Long.MAX_VALUE)
                                    .splitRange(history, minPartialRowCount, MAX_INITIAL_PARTIAL_COUNT));
        }

        private synchronized @Nullable List<CachedPartial> findPartials(int sourceId, TableHistory history) {
            SourcePartials source = partialsBySource.get(sourceId);
            int maxCount = MAX_INITIAL_PARTIAL_COUNT + 2 * history.countRowGroups(0, history.getEndRowId());
            return source != null
                            && source.historyId == history.getId()
                            && source.partials.getFirst().firstRowId == history.getFloorRowId()
                            && source.partials.size() <= maxCount
                    ? List.copyOf(source.partials)
                    : null;
        }

        private synchronized List<CachedPartial> resetPartials(
                int sourceId, TableHistory history, List<CachedPartial> partials) {
            SourcePartials previous =
                    partialsBySource.put(sourceId, new SourcePartials(history.getId(), new ArrayList<>(partials)));
            if (previous != null) {
                previous.partials.forEach(this::dropPartial);
            }
            return partials;
        }

        synchronized void replacePartial(int sourceId, CachedPartial partial, List<CachedPartial> parts) {
            SourcePartials source = partialsBySource.get(sourceId);
            if (source == null || !source.partials.remove(partial)) {
                parts.forEach(this::dropPartial);
                return;
            }
            dropPartial(partial);
            source.partials.addAll(parts);
            source.partials.sort(Comparator.comparingLong(part -> part.firstRowId));
        }

        private void dropPartial(CachedPartial partial) {
            releaseBytes(partial);
            partial.isDropped = true;
        }

        /** Accounts for the new size of a partial. Returns false if the caller must discard its content. */
        synchronized boolean resizePartial(CachedPartial partial, long newByteCount) {
            releaseBytes(partial);
            if (byteCount + newByteCount > getLimitBytes()) {
                close();
            }
            if (isClosed || partial.isDropped) {
                return false;
            }
            partial.accountedBytes = newByteCount;
            byteCount += newByteCount;
            if (retainedBytes.addAndGet(newByteCount) > limitBytes) {
                releaseBytes(partial);
                return false;
            }
            return true;
        }

        private synchronized void releaseBytes(CachedPartial partial) {
            if (!isClosed) {
                byteCount -= partial.accountedBytes;
                retainedBytes.addAndGet(-partial.accountedBytes);
            }
            partial.accountedBytes = 0;
        }

        synchronized boolean isClosed() {
            return isClosed;
        }

        /** Frees the partials. Later runs of the query scan without the cache until it is evicted. */
        synchronized void close() {
            isClosed = true;
            sharedPartial = null;
            partialsBySource.clear();
            retainedBytes.addAndGet(-byteCount);
            byteCount = 0;
        }
    }
}
