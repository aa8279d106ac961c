package io.livemirror.connector.runtime.session;

import java.util.concurrent.atomic.AtomicLong;

/** Estimates the end of work from the rate since its start. Thread-safe. */
public final class ProgressMeter {
    private final long totalCount;
    private final long startNanos = System.nanoTime();
    private final AtomicLong completedCount = new AtomicLong();

    public ProgressMeter(long totalCount) {
        this.totalCount = totalCount;
    }

    public void addCompleted(long count) {
        completedCount.addAndGet(count);
    }

    /** Returns a text such as {@code ", 40%, about 12 s left"}. */
    public String describeProgress() {
        double fraction = Math.min(1, (double) completedCount.get() / Math.max(totalCount, 1));
        return fraction == 0
                ? ", 0%"
                : ", %d%%, about %.0f s left"
                        .formatted((int) (100 * fraction), (System.nanoTime() - startNanos) / 1e9 * (1 / fraction - 1));
    }
}
