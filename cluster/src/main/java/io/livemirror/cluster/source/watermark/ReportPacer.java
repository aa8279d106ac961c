package io.livemirror.cluster.source.watermark;

import java.util.Collection;

/**
 * Decides when a node sends its changes to its direct neighbors. A snapshot is the lowest watermark, so a report is worth as much
 * as the node's lowest watermark has advanced. One is due once that advance and the time since the last report add up to two
 * ticks. That bounds the mean rate to one per tick, and yet reports the end of a burst of batches at once. See
 * journal/decisions/direct-reports.md. For the log thread.
 */
final class ReportPacer {
    /** An older watermark is of a silent or lagging source, and says nothing about the queries that exclude it. */
    private static final long MAX_LIVE_AGE_MICROS = 100_000;

    private static final int MIN_INTERVAL_DIVISOR = 4;

    /** Earlier than this, a needless wake-up costs less than visiting the replicas in each cycle. */
    private static final long MAX_LOOKAHEAD_MICROS = 500;

    private static final long NO_LIVE_REPLICA = Long.MAX_VALUE;

    private final Collection<ReplicaReport> replicas;
    private long sentMicros = ImmutableView.OLDEST_MICROS;
    private long sentWatermarkMicros = NO_LIVE_REPLICA;

    /** {@code replicas} is a view of the node's latest reports. */
    ReportPacer(Collection<ReplicaReport> replicas) {
        this.replicas = replicas;
    }

    /** Returns a time until which no report is due, unless a replica changes. */
    long computeDueMicros(long tickMicros, long nowMicros, long wallMicros) {
        long earliestMicros = sentMicros + tickMicros / MIN_INTERVAL_DIVISOR;
        if (earliestMicros - nowMicros > MAX_LOOKAHEAD_MICROS) {
            return earliestMicros;
        }
        long lowestMicros = findLowestLiveWatermark(wallMicros);
        boolean isComparable = lowestMicros != NO_LIVE_REPLICA && sentWatermarkMicros != NO_LIVE_REPLICA;
        long advanceMicros = isComparable ? Math.max(0, lowestMicros - sentWatermarkMicros) : tickMicros;
        return Math.max(earliestMicros, sentMicros + 2 * tickMicros - advanceMicros);
    }

    void recordReport(long nowMicros, long wallMicros) {
        if (nowMicros != sentMicros) {
            sentMicros = nowMicros;
            sentWatermarkMicros = findLowestLiveWatermark(wallMicros);
        }
    }

    private long findLowestLiveWatermark(long wallMicros) {
        long lowestMicros = NO_LIVE_REPLICA;
        for (ReplicaReport replica : replicas) {
            if (replica.serving() && replica.progress().watermarkMicros() > wallMicros - MAX_LIVE_AGE_MICROS) {
                lowestMicros = Math.min(lowestMicros, replica.progress().watermarkMicros());
            }
        }
        return lowestMicros;
    }
}
