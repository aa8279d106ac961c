package io.livemirror.cluster.source.watermark;

import java.util.Arrays;
import java.util.Collection;
import java.util.EnumSet;
import java.util.Set;

/**
 * Times the three hops of a report so that each follows the previous one. Members send at the ticks of their wall clocks, and an
 * aggregator forwards once its inputs for that tick have arrived. The two planes are half a tick apart. Clocks that disagree only
 * make a report wait for the next tick. See journal/decisions/hundred-nodes.md.
 */
final class ReportSchedule {
    /** An input that has been silent for this many ticks is not awaited. */
    private static final int ACTIVE_TICK_COUNT = 2;

    /** After a majority of the inputs, the others are awaited for this fraction of a tick. */
    private static final int STRAGGLER_TIMEOUT_DIVISOR = 4;

    /** The event at which a link sends. */
    enum Trigger {
        /** Any change, at most once per tick. */
        CHANGE,
        FIRST_PLANE_TICK,
        SECOND_PLANE_TICK,
        /** The group's members have reported in this tick. */
        GROUP_COMPLETE,
        /** The plane's other aggregators have too. */
        PLANE_COMPLETE
    }

    private final long tickMicros;
    private final int planeIndex;
    private final long[] sentTicks = new long[2];
    private final Barrier groupBarrier = new Barrier(ReportTopology.Link.TO_MEMBER);
    private final Barrier planeBarrier = new Barrier(ReportTopology.Link.TO_OTHER_GROUP);
    private long dueMicros;

    ReportSchedule(long tickMicros, int planeIndex) {
        this.tickMicros = Math.max(1, tickMicros);
        this.planeIndex = planeIndex;
    }

    /** Records that {@code neighbor} has sent a report which it created at {@code wallMicros} of its own clock. */
    void recordReport(Neighbor neighbor, long wallMicros, long nowMicros) {
        neighbor.reportTick = computeTick(wallMicros, planeIndex);
        neighbor.reportMicros = nowMicros;
    }

    /** Returns the triggers that have occurred since the last call. */
    Set<Trigger> pollTriggers(Collection<Neighbor> neighbors, long wallMicros, long nowMicros) {
        Set<Trigger> triggers = EnumSet.noneOf(Trigger.class);
        dueMicros = Long.MAX_VALUE;
        if (planeIndex == ReportTopology.NO_PLANE) {
            for (int index = 0; index < sentTicks.length; index++) {
                long tick = scheduleNextTick(index, wallMicros, nowMicros);
                if (tick != sentTicks[index]) {
                    sentTicks[index] = tick;
                    triggers.add(index == 0 ? Trigger.FIRST_PLANE_TICK : Trigger.SECOND_PLANE_TICK);
                }
            }
            return triggers;
        }
        if (groupBarrier.tryPass(neighbors, scheduleNextTick(planeIndex, wallMicros, nowMicros), nowMicros)) {
            triggers.add(Trigger.GROUP_COMPLETE);
        }
        if (planeBarrier.tryPass(neighbors, groupBarrier.passedTick, nowMicros)) {
            triggers.add(Trigger.PLANE_COMPLETE);
        }
        return triggers;
    }

    /** Returns when {@link #pollTriggers} must be called again if no report arrives. */
    long getDueMicros() {
        return dueMicros;
    }

    /** Returns the current tick of a plane. */
    private long scheduleNextTick(int index, long wallMicros, long nowMicros) {
        long tick = computeTick(wallMicros, index);
        dueMicros = Math.min(dueMicros, nowMicros + (tick + 1) * tickMicros + index * tickMicros / 2 - wallMicros);
        return tick;
    }

    private long computeTick(long wallMicros, int index) {
        return Math.floorDiv(wallMicros - index * tickMicros / 2, tickMicros);
    }

    /** Passes once for each tick that a majority of its inputs has reached. */
    private final class Barrier {
        private final ReportTopology.Link inputLink;
        private long passedTick;
        private long passedMicros = ImmutableView.OLDEST_MICROS;
        private long timeoutMicros = Long.MAX_VALUE;

        Barrier(ReportTopology.Link inputLink) {
            this.inputLink = inputLink;
        }

        boolean tryPass(Collection<Neighbor> neighbors, long ownTick, long nowMicros) {
            long[] ticks = new long[neighbors.size() + 1];
            int inputCount = 0;
            ticks[inputCount++] = ownTick;
            for (Neighbor neighbor : neighbors) {
                if (neighbor.isAwaited
                        && neighbor.link.equals(inputLink)
                        && nowMicros - neighbor.reportMicros < ACTIVE_TICK_COUNT * tickMicros) {
                    ticks[inputCount++] = neighbor.reportTick;
                }
            }
            Arrays.sort(ticks, 0, inputCount);
            long majorityTick = ticks[(inputCount - 1) / 2];
            if (majorityTick == passedTick) {
                return false;
            }
            timeoutMicros = Math.min(timeoutMicros, nowMicros + tickMicros / STRAGGLER_TIMEOUT_DIVISOR);
            boolean hasStraggler = Arrays.binarySearch(ticks, 0, inputCount, majorityTick - 1) >= 0;
            long passMicros = Math.max(passedMicros + tickMicros / 2, hasStraggler ? timeoutMicros : nowMicros);
            if (nowMicros < passMicros) {
                dueMicros = Math.min(dueMicros, passMicros);
                return false;
            }
            passedTick = majorityTick;
            passedMicros = nowMicros;
            timeoutMicros = Long.MAX_VALUE;
            return true;
        }
    }
}
