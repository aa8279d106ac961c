package io.livemirror.core.time;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The stages of a change inside a node. Each keeps its longest recent delay, which explains a spike of lag. Thread-safe. */
public enum ChangeStage {
    /** From the sender's numbering of a batch until an ingest thread has read it. */
    DELIVERY,
    LOG_CYCLE,
    LOG_WRITE,
    REPLAY_QUEUE,
    REPLAY_STEP;

    /** Shorter delays are normal, and are not recorded. */
    private static final long MIN_DELAY_NANOS = 20_000_000;

    private static final Map<ChangeStage, Delay> LONGEST_DELAYS = new ConcurrentHashMap<>();

    /** A tenth of the lag limit, because the slowest source and replica decide the snapshot. */
    private static final long MIN_SLOW_NANOS = 5_000_000;

    @SuppressWarnings("ImmutableEnumChecker")
    private final LongAdder delayCount = new LongAdder();

    @SuppressWarnings("ImmutableEnumChecker")
    private final LongAdder slowDelayCount = new LongAdder();

    /** A delay, and the source that had it, or 0 if the stage is shared. */
    public record Delay(long nanos, int sourceId) {}

    public void recordDelay(long delayNanos) {
        recordDelay(delayNanos, 0);
    }

    public void recordDelay(long delayNanos, int sourceId) {
        delayCount.increment();
        if (delayNanos >= MIN_SLOW_NANOS) {
            slowDelayCount.increment();
        }
        if (delayNanos >= MIN_DELAY_NANOS) {
            LONGEST_DELAYS.merge(
                    this,
                    new Delay(delayNanos, sourceId),
                    (previous, next) -> next.nanos > previous.nanos ? next : previous);
        }
    }

    public long getDelayCount() {
        return delayCount.sum();
    }

    /** Returns how many of the delays so far were 5 ms or longer. */
    public long getSlowDelayCount() {
        return slowDelayCount.sum();
    }

    /** Returns the longest delay since the previous call, or null. */
    public @Nullable Delay takeLongestDelay() {
        return LONGEST_DELAYS.remove(this);
    }
}
