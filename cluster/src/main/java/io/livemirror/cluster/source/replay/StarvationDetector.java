package io.livemirror.cluster.source.replay;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether a replica is <em>starved</em>: it has a backlog in this node, and waits for something that sources share,
 * such as the log, a thread, a core or memory. Delaying other sources cannot help one that is limited by its sender or by
 * its own threads, or whose watermark stands still. For the log thread.
 */
public final class StarvationDetector {
    private static final long INTERVAL_MICROS = TimeUnit.MILLISECONDS.toMicros(250);
    private static final long STALL_TIMEOUT_MICROS = TimeUnit.SECONDS.toMicros(1);
    private static final double MIN_BACKLOG_FRACTION = 0.5;
    private static final double MIN_WAIT_FRACTION = 0.25;

    private boolean hasBacklog;
    private boolean isStarved;
    private long sampleMicros;
    private long watermarkMicros;
    private long advanceMicros;
    private long intervalStartMicros;
    private long intervalStartWorkMicros;
    private long backlogMicros;

    /** {@code workMicros} is the total time for which the replica's own threads have worked. */
    public void addSample(long nowMicros, boolean newHasBacklog, long newWatermarkMicros, long workMicros) {
        backlogMicros += hasBacklog ? nowMicros - sampleMicros : 0;
        advanceMicros = newWatermarkMicros > watermarkMicros ? nowMicros : advanceMicros;
        sampleMicros = nowMicros;
        hasBacklog = newHasBacklog;
        watermarkMicros = newWatermarkMicros;
        long intervalMicros = nowMicros - intervalStartMicros;
        if (intervalMicros >= INTERVAL_MICROS) {
            long waitMicros = backlogMicros - Math.max(0, workMicros - intervalStartWorkMicros);
            isStarved = backlogMicros >= MIN_BACKLOG_FRACTION * intervalMicros
                    && waitMicros >= MIN_WAIT_FRACTION * intervalMicros
                    && nowMicros - advanceMicros < STALL_TIMEOUT_MICROS;
            intervalStartMicros = nowMicros;
            intervalStartWorkMicros = workMicros;
            backlogMicros = 0;
        }
    }

    public boolean hasBacklog() {
        return hasBacklog;
    }

    public boolean isStarved() {
        return isStarved;
    }
}
