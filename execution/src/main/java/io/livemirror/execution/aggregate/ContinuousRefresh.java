package io.livemirror.execution.aggregate;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.time.Clock;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.scan.PinnedSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * A refresh that is repeated until a query has all its partials, and that then keeps those of a large table current. A first scan
 * thereby outlives the client's timeout. Each repetition scans a part at a new snapshot, so that the finished partials never fall
 * behind the deletions that storage keeps. A query has at most one. One thread at a time runs it.
 */
public final class ContinuousRefresh extends CacheRefresh {
    private static final long SCAN_SLICE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long SCAN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long CORRECTION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Runs at up to this interval keep the partials current themselves. */
    private static final long MAX_RUN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1_300);

    private final AggregateCache.Query query;
    private final RunActivity activity;
    private final Clock clock;
    private final Map<Integer, String> sourceNamesById = new ConcurrentHashMap<>();
    private final Set<Integer> incompleteSourceIds = ConcurrentHashMap.newKeySet();
    private volatile long endNanos;
    private volatile boolean hasEnded;

    ContinuousRefresh(AggregateCache.Query query, Clock clock) {
        super(query.getLastAggregate(), query, List.of());
        this.query = query;
        this.clock = clock;
        activity = query.getActivity();
        endNanos = clock.getMonotonicNanos();
    }

    /** Adds sources, and lasts at least {@code durationNanos} from now. */
    synchronized void extendTo(Map<Integer, String> namesById, long durationNanos) {
        namesById.forEach((id, name) -> {
            if (sourceNamesById.put(id, name) == null || activity.wasInterrupted()) {
                incompleteSourceIds.add(id);
            }
        });
        endNanos = clock.getMonotonicNanos() + durationNanos;
    }

    @Override
    public Map<Integer, String> getSourceNamesById() {
        return sourceNamesById;
    }

    @Override
    public long getDelayNanos() {
        return mayScan() ? SCAN_DELAY_NANOS : CORRECTION_DELAY_NANOS;
    }

    @Override
    public synchronized boolean isObsolete() {
        if (query.isClosed()
                || (incompleteSourceIds.isEmpty()
                        && !activity.isRunning()
                        && clock.getMonotonicNanos() - endNanos >= 0)) {
            hasEnded = true;
        }
        return hasEnded;
    }

    /** Ends the repetitions, as after a failure. The query's next run can start new ones. */
    public void endRepetitions() {
        hasEnded = true;
    }

    boolean isScanning() {
        return !hasEnded && !incompleteSourceIds.isEmpty();
    }

    /** Returns whether a repetition has work now. */
    public boolean isDue() {
        return mayScan() || activity.getNanosSinceSuccess() > MAX_RUN_INTERVAL_NANOS;
    }

    /** States that a source needs no further scan, as when this node does not serve it now. */
    public void finishSource(int sourceId) {
        if (incompleteSourceIds.remove(sourceId) && incompleteSourceIds.isEmpty()) {
            activity.recordCompletedScan();
        }
    }

    /** A run that is going to succeed needs the partials at its own, earlier snapshot. */
    private boolean mayScan() {
        return !incompleteSourceIds.isEmpty() && (!activity.isRunning() || activity.wasInterrupted());
    }

    @Override
    public void refreshSource(PinnedSource source, OperatorContext context) {
        query.recordMissedRun();
        try {
            if (updateSource(source, context)) {
                finishSource(source.id());
            }
        } catch (LivemirrorException e) {
            query.closeFamilyIfCause(e);
            throw e;
        }
    }

    /** Returns whether the source needs no further scan. */
    private boolean updateSource(PinnedSource source, OperatorContext context) {
        boolean scans = mayScan();
        SharedPartial shared = query.findSharedPartial();
        if (shared != null) {
            shared.refreshSource(query.getLastAggregate(), source, scans, context);
            return scans;
        }
        CachedScan scan = new CachedScan(query.getLastAggregate(), query, List.of(source), context);
        scan.correctPartials();
        long uncachedRowCount = scan.countUncachedRows();
        if (uncachedRowCount == 0 || !scans) {
            return uncachedRowCount == 0;
        }
        long startNanos = clock.getMonotonicNanos();
        scan.scanUncachedPartials(() -> isObsolete()
                || query.findSharedPartial() != null
                || clock.getMonotonicNanos() - startNanos > SCAN_SLICE_NANOS);
        if (scan.hasLackedMemory()) {
            query.close();
        }
        return scan.countUncachedRows() == 0;
    }
}
