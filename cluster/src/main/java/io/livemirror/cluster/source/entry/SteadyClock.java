package io.livemirror.cluster.source.entry;

import io.livemirror.core.time.Clock;

/** Microseconds that start at the wall clock's value and then follow the monotonic clock, so they never jump. */
public final class SteadyClock {
    /** What this node knows of another's wall clock can be two report timeouts old. */
    private static final long MEDIAN_ERROR_MICROS = 1_500_000;

    private final Clock clock;
    private final long originMicros;
    private final long originNanos;
    private volatile long[] peerWallOffsetsMicros = {};

    public SteadyClock(Clock clock) {
        this.clock = clock;
        originMicros = clock.getWallMicros();
        originNanos = clock.getMonotonicNanos();
    }

    public long getMicros() {
        return originMicros + (clock.getMonotonicNanos() - originNanos) / 1_000;
    }

    /** Returns the first value, which tells this process from earlier ones on the same node. */
    public long getOriginMicros() {
        return originMicros;
    }

    public long getWallMicros() {
        return clock.getWallMicros();
    }

    /** Sets how far the other nodes' wall clocks are ahead of this steady clock, in ascending order. */
    public void setPeerWallOffsets(long[] offsetsMicros) {
        peerWallOffsetsMicros = offsetsMicros;
    }

    /** Returns the median of all nodes' wall clocks, or the later of the middle two. This node's counts within its error. */
    public long getClusterWallMicros() {
        long[] offsets = peerWallOffsetsMicros;
        long wallMicros = getWallMicros();
        if (offsets.length == 0) {
            return wallMicros;
        }
        // Among all clocks, the median is this node's unless that is outside the two peers' around the middle.
        int index = (offsets.length + 1) / 2;
        long steadyMicros = getMicros();
        long upperMicros =
                index < offsets.length ? steadyMicros + offsets[index] + MEDIAN_ERROR_MICROS : Long.MAX_VALUE;
        return Math.clamp(wallMicros, steadyMicros + offsets[index - 1], upperMicros);
    }
}
