package io.livemirror.execution.aggregate;

import io.livemirror.core.Thresholds;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.memory.HeapShare;
import io.livemirror.core.time.Clock;
import io.livemirror.execution.aggregate.ScanAggregate.Shape;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.execution.scan.ColumnRange;
import io.livemirror.execution.scan.PinnedSource;
import io.livemirror.storage.TableHistory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The partial aggregates of repeated queries, a few per source. A query is cached from its second run, so queries that
 * never repeat cost one small record. The least recently used queries are evicted. Thread-safe.
 */
final class AggregateCache {
    private static final int MAX_QUERY_COUNT = 1024;
    private static final long MAX_IDLE_NANOS = TimeUnit.MINUTES.toNanos(2);
    /** Runs of one shape whose time bounds differ by more than this are separate queries. */
    static final long MAX_BOUND_SHIFT_MICROS = TimeUnit.SECONDS.toMicros(60);

    /** A run that follows another this closely is a hedge or a retry, and says nothing about the query's interval. */
    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Every second run at an interval of 1 s, which stays within the deletions that storage keeps. */
    private static final long STANDBY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1_400);

    /** A large source starts as several partials, so that its first scan is parallel. */
    static final int MAX_INITIAL_PARTIAL_COUNT = 64;

    private static final int MIN_INITIAL_PARTIAL_ROW_COUNT =
            (int) Thresholds.chooseValue("AggregateCache.MIN_INITIAL_PARTIAL_ROW_COUNT", 1 << 22, 128, 1024);

    /** A source with the rows of this many first partials is large. */
    private static final int LARGE_INPUT_PARTIAL_COUNT = 4;

    /** The deleted rows that all queries share have this fraction of the memory, and what the partials leave of the rest. */
    private static final int DELETED_ROW_SHARE_DIVISOR = 3;

    /** A query with more groups in one source uses a {@link SharedPartial}. */
    private static final int MAX_UNSHARED_GROUP_COUNT =
            (int) Thresholds.chooseValue("AggregateCache.MAX_UNSHARED_GROUP_COUNT", 1 << 13, 16, 96);

    private static final int MAX_UNSHARED_BYTES = 512 << 10;
    private static final long SHARING_RETRY_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** The shapes of the queries, with their constants, are bounded apart from their partials. */
    private static final long MAX_SHAPE_BYTES = HeapShare.AGGREGATE_CACHE.getBytes() / 8;

    /** The first scans of standby sources wait this long after one that a client waits for. */
    private static final long STANDBY_SCAN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The classes of SQLSTATE that no value of a row causes. */
    private static final Set<String> EXTERNAL_ERROR_CLASSES = Set.of("08", "40", "55", "57", "58");

    // The constructor reads thresholds, which are no compile-time constants, so this follows them.
    /** History ids are unique in the process, so all its queries share one cache. */
    static final AggregateCache SHARED = new AggregateCache(HeapShare.AGGREGATE_CACHE.getBytes(), Clock.SYSTEM);

    private final int minPartialRowCount;
    private final DeletedRowCache deletedRows;
    private final long limitBytes;
    private final Clock clock;
    private final AtomicLong retainedBytes = new AtomicLong();
    private volatile long nextStandbyScanNanos;
    private volatile LongSupplier borrowableBytes = () -> 0;
    private final Map<Shape, List<Query>> queriesByShape = new HashMap<>();
    private final SequencedSet<Query> queriesByLastUse = new LinkedHashSet<>();
    private final Map<Integer, String> largeSourceNames = new ConcurrentHashMap<>();
    private long totalShapeBytes;

    AggregateCache(long totalLimitBytes, Clock clock) {
        this(totalLimitBytes, clock, MIN_INITIAL_PARTIAL_ROW_COUNT);
    }

    AggregateCache(long totalLimitBytes, Clock clock, int minPartialRowCount) {
        if (minPartialRowCount <= 0) {
            throw new IllegalArgumentException("minPartialRowCount=" + minPartialRowCount + " is not positive");
        }
        this.minPartialRowCount = minPartialRowCount;
        deletedRows =
                new DeletedRowCache(() -> totalLimitBytes - retainedBytes.get() + borrowableBytes.getAsLong(), clock);
        limitBytes = totalLimitBytes - totalLimitBytes / DELETED_ROW_SHARE_DIVISOR;
        this.clock = clock;
        nextStandbyScanNanos = clock.getMonotonicNanos();
    }

    /** Lets the deleted rows also use half of what queries have not reserved of {@code queryHeap}. */
    void borrowFrom(MemoryPool queryHeap) {
        borrowableBytes = () -> (queryHeap.getLimitBytes() - queryHeap.getReservedBytes()) / 2;
    }

    static boolean isExternalError(LivemirrorException error) {
        return EXTERNAL_ERROR_CLASSES.contains(error.getSqlState().getCode().substring(0, 2));
    }

    long getRetainedBytes() {
        return retainedBytes.get();
    }

    /** Returns the cached state of {@code aggregate}, or null if this is its first run or it is too large to cache. */
    synchronized @Nullable Query findQuery(ScanAggregate aggregate) {
        evictQueries(clock.getMonotonicNanos());
        deletedRows.evictIdleTables();
        Query known = findNearestQuery(aggregate);
        recordRun(known, aggregate);
        return known != null && known.isUsable() ? known : null;
    }

    /** Records a run of the template of {@code aggregate}. Returns null if it has no parameters. */
    @Nullable
    QueryTemplate findTemplate(ScanAggregate aggregate, QueryParameters parameters) {
        ScanAggregate template = parameters.conjunctsByColumn().isEmpty()
                ? null
                : aggregate.tryCreateFamily(parameters, parameters.listColumns(), true);
        if (template == null) {
            return null;
        }
        synchronized (this) {
            Query query = recordRun(findNearestQuery(template), template);
            return query == null ? null : query.template;
        }
    }

    /** Returns the state of a query, or of its family with {@code parameterColumns}, whose last run was {@code idleNanos} ago. */
    synchronized @Nullable Query restoreQuery(ScanAggregate aggregate, List<Integer> parameterColumns, long idleNanos) {
        if (parameterColumns.isEmpty()) {
            return restoreQuery(aggregate, idleNanos);
        }
        QueryParameters parameters = QueryParameters.analyzeQuery(aggregate.node());
        Query template = restoreQuery(aggregate.tryCreateFamily(parameters, parameters.listColumns(), true), idleNanos);
        Query family = restoreQuery(aggregate.tryCreateFamily(parameters, parameterColumns, false), idleNanos);
        if (template != null && family != null) {
            template.template.restoreColumns(parameters, parameterColumns);
            family.restoredTemplate = template;
        }
        return family;
    }

    private @Nullable Query restoreQuery(@Nullable ScanAggregate aggregate, long idleNanos) {
        Query known = aggregate == null ? null : findNearestQuery(aggregate);
        if (aggregate == null || (known != null && known.getIdleNanos() <= idleNanos)) {
            return known;
        }
        Query query = recordRun(known, aggregate);
        if (query != null) {
            query.lastRun = new Run(0, 0);
            query.lastUseNanos = clock.getMonotonicNanos() - idleNanos;
            query.recordMissedRun();
        }
        return query;
    }

    synchronized List<Query> listQueries() {
        return List.copyOf(queriesByLastUse);
    }

    /** Returns the modifiable names, by id, of the sources in which a cached query has read a large table. */
    Map<Integer, String> getLargeSourceNames() {
        return largeSourceNames;
    }

    /** Returns whether a scan of {@code sources} takes too long to be repeated after each interruption of the runs. */
    boolean isLargeInput(ScanAggregate aggregate, List<PinnedSource> sources) {
        long minRowCount = (long) LARGE_INPUT_PARTIAL_COUNT * minPartialRowCount * sources.size();
        long rowCount = 0;
        for (PinnedSource source : sources) {
            TableHistory history =
                    source.pin().findHistory(aggregate.shape().scan().table().id());
            rowCount += history == null ? 0 : history.estimateStoredRowCount();
        }
        return rowCount >= minRowCount;
    }

    private @Nullable Query findNearestQuery(ScanAggregate aggregate) {
        List<Query> candidates = queriesByShape.getOrDefault(aggregate.shape(), List.of());
        Query query = null;
        double smallestShift = MAX_BOUND_SHIFT_MICROS;
        for (Query candidate : candidates) {
            double shift = measureShift(
                    candidate.lastAggregate.timeRange(),
                    aggregate.timeRange(),
                    TimeUnit.NANOSECONDS.toMicros(candidate.keptNanos));
            if (shift <= smallestShift) {
                query = candidate;
                smallestShift = shift;
            }
        }
        return query;
    }

    /** Returns {@code known}, or else a new query, or null if its constants are too large. */
    private @Nullable Query recordRun(@Nullable Query known, ScanAggregate aggregate) {
        long nowNanos = clock.getMonotonicNanos();
        Query query = known;
        boolean isRepeated = query != null;
        if (query == null) {
            query = new Query(aggregate);
            if (query.shapeBytes > MAX_SHAPE_BYTES / 2) {
                return null;
            }
            totalShapeBytes += query.shapeBytes;
            queriesByShape.computeIfAbsent(query.shape, _ -> new ArrayList<>()).add(query);
        }
        query.lastAggregate = new ScanAggregate(query.shape, aggregate.timeRange(), aggregate.node());
        if (!isRepeated || nowNanos - query.lastUseNanos >= MIN_INTERVAL_NANOS) {
            query.lastRun =
                    new Run(isRepeated ? nowNanos - query.lastUseNanos : 0, query.changedRowCount.sumThenReset());
            query.lastUseNanos = nowNanos;
            query.keptNanos = 0;
        }
        queriesByLastUse.addLast(query);
        return query;
    }

    /** A bound is constant, or follows {@code now()} and has then moved by about {@code keptMicros}. */
    static double measureShift(@Nullable ColumnRange previous, @Nullable ColumnRange current, long keptMicros) {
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
        private static final int MIN_REFRESHED_ROW_COUNT =
                (int) Thresholds.chooseValue("AggregateCache.MIN_REFRESHED_ROW_COUNT", 20_000, 1, 100);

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
        private final RunActivity activity = new RunActivity(clock);
        private final AtomicReference<@Nullable ContinuousRefresh> continuousRefresh = new AtomicReference<>();
        private final QueryTemplate template = new QueryTemplate();
        private volatile ScanAggregate lastAggregate;

        /** The template through which the first run after a restore finds this family. */
        private volatile @Nullable Query restoredTemplate;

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

        private Query(ScanAggregate aggregate) {
            lastAggregate = aggregate;
            shape = aggregate.shape();
            shapeBytes = shape.estimateRetainedBytes();
        }

        ScanAggregate getLastAggregate() {
            return lastAggregate;
        }

        boolean isInFirstScan() {
            ContinuousRefresh refresh = continuousRefresh.get();
            return refresh != null && refresh.isScanning();
        }

        RunActivity getActivity() {
            return activity;
        }

        /** Has the partials of some sources completed in the background, and kept current for {@code durationNanos}. */
        void refreshContinuously(
                Map<Integer, String> sourceNamesById, long durationNanos, CacheRefresh.Scheduler scheduler) {
            ContinuousRefresh previous = continuousRefresh.get();
            ContinuousRefresh refresh =
                    previous == null || previous.isObsolete() ? new ContinuousRefresh(this, clock) : previous;
            refresh.extendTo(sourceNamesById, durationNanos);
            if (!refresh.equals(previous) && continuousRefresh.compareAndSet(previous, refresh)) {
                scheduler.scheduleCacheRefresh(refresh);
            }
        }

        /** Returns whether the table is large in {@code source}, whose checkpoints then store the partials. */
        boolean registerIfLarge(PinnedSource source, TableHistory history) {
            boolean isLarge = history.estimateStoredRowCount() >= (long) LARGE_INPUT_PARTIAL_COUNT * minPartialRowCount;
            if (isLarge) {
                largeSourceNames.putIfAbsent(source.id(), source.name());
            }
            return isLarge;
        }

        Run getLastRun() {
            return lastRun;
        }

        /** Records a refresh that replaces a missed run. */
        void recordMissedRun() {
            keptNanos = clock.getMonotonicNanos() - lastUseNanos;
            Query templateQuery = restoredTemplate;
            if (templateQuery != null) {
                templateQuery.recordMissedRun();
            }
        }

        long getIdleNanos() {
            return clock.getMonotonicNanos() - lastUseNanos;
        }

        /** Frees the partials of a query that its family now answers. */
        void releaseState() {
            ContinuousRefresh refresh = continuousRefresh.getAndSet(null);
            if (refresh != null) {
                refresh.endRepetitions();
            }
            synchronized (this) {
                dropSourcePartials();
            }
        }

        /** Closes a family if {@code error} can be due to rows that its queries do not select, and returns whether it has. */
        boolean closeFamilyIfCause(LivemirrorException error) {
            boolean isCause = lastAggregate.isFamily() && !isExternalError(error);
            if (isCause) {
                close();
            }
            return isCause;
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
            boolean isLarge = partial.getGroupCount() > MAX_UNSHARED_GROUP_COUNT
                    || partial.getRetainedBytes() > MAX_UNSHARED_BYTES;
            if (isLarge && lastAggregate.isFamily()) {
                // Each of its queries would read all groups to select a few.
                close();
            }
            if (isLarge && sharedPartial == null && !isClosed && clock.getMonotonicNanos() - nextSharingNanos >= 0) {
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

        synchronized @Nullable List<CachedPartial> findPartials(int sourceId, TableHistory history) {
            SourcePartials source = partialsBySource.get(sourceId);
            int maxCount = MAX_INITIAL_PARTIAL_COUNT + 2 * history.countRowGroups(0, history.getEndRowId());
            return source != null
                            && source.historyId == history.getId()
                            && source.partials.getFirst().firstRowId == history.getFloorRowId()
                            && source.partials.size() <= maxCount
                    ? List.copyOf(source.partials)
                    : null;
        }

        synchronized List<CachedPartial> resetPartials(
                int sourceId, TableHistory history, List<CachedPartial> partials) {
            SourcePartials previous =
                    partialsBySource.put(sourceId, new SourcePartials(history.getId(), new ArrayList<>(partials)));
            if (previous != null) {
                previous.partials.forEach(this::dropPartial);
            }
            return partials;
        }

        synchronized void replacePartials(int sourceId, List<CachedPartial> removed, List<CachedPartial> parts) {
            SourcePartials source = partialsBySource.get(sourceId);
            if (source == null || !source.partials.containsAll(removed)) {
                parts.forEach(this::dropPartial);
                return;
            }
            removed.forEach(this::dropPartial);
            source.partials.removeAll(removed);
            source.partials.addAll(parts);
            source.partials.sort(Comparator.comparingLong(part -> part.firstRowId));
        }

        synchronized boolean isDropped(CachedPartial partial) {
            return partial.isDropped;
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
