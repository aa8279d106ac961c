package io.livemirror.cluster.source.simulation;

import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Runs events in the order of simulated time. All randomness of a simulation comes from its one generator. */
final class Scheduler {
    static final long MILLISECOND = 1_000_000;
    static final long SECOND = 1_000 * MILLISECOND;
    static final long EPOCH_MICROS = 1_800_000_000_000_000L;

    private static final boolean TRACES = Boolean.getBoolean("simulation.trace");

    final SplittableRandom random;

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNanos;
    private long eventCount;

    private record Event(long timeNanos, long number, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeNanos != other.timeNanos
                    ? Long.compare(timeNanos, other.timeNanos)
                    : Long.compare(number, other.number);
        }
    }

    /** The system property {@code simulation.seedOffset} shows whether a test depends on its fixed {@code seed}. */
    Scheduler(long seed) {
        random = new SplittableRandom(seed + Long.getLong("simulation.seedOffset", 0));
    }

    long getNowNanos() {
        return nowNanos;
    }

    long getWallMicros() {
        return EPOCH_MICROS + nowNanos / 1_000;
    }

    long getEventCount() {
        return eventCount;
    }

    void schedule(long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + Math.max(0, delayNanos), eventCount++, action));
    }

    /** Runs {@code action} for ever, at random intervals with the given mean. */
    void repeat(long meanIntervalNanos, Runnable action) {
        schedule(1 + random.nextLong(2 * meanIntervalNanos), () -> {
            action.run();
            repeat(meanIntervalNanos, action);
        });
    }

    void runFor(long durationNanos) {
        long endNanos = nowNanos + durationNanos;
        while (!events.isEmpty() && events.element().timeNanos() <= endNanos) {
            Event event = events.remove();
            nowNanos = event.timeNanos();
            event.action().run();
        }
        nowNanos = endNanos;
    }

    /** Returns whether {@code condition} became true within the timeout. */
    boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
        long endNanos = nowNanos + timeoutNanos;
        while (!condition.getAsBoolean()) {
            if (nowNanos >= endNanos) {
                return false;
            }
            runFor(5 * MILLISECOND);
        }
        return true;
    }

    /** Prints an event if the system property {@code simulation.trace} is true. */
    void trace(Supplier<String> description) {
        if (TRACES) {
            System.out.printf("%9.3f %s%n", (double) nowNanos / SECOND, description.get());
        }
    }

    boolean drawChance(double probability) {
        return random.nextDouble() < probability;
    }

    <T> T drawElement(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
