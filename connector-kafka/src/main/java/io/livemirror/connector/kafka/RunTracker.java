package io.livemirror.connector.kafka;

import org.jspecify.annotations.Nullable;

/** Finds the signs of a restart of Debezium among one transaction's records. Messages and END have no run's id, so a pause before them is one. */
final class RunTracker {
    /** Two runs of Debezium's task write no records this close together. */
    private static final long MIN_RESTART_MILLIS = 50;

    /** The times of two consecutive records. */
    record Pause(long startMillis, long endMillis) {}

    private @Nullable TopicRecord lastRow;
    private @Nullable Pause longestPause;
    private long latestMillis;
    private long latestRunMillis;

    RunTracker(TopicRecord begin) {
        latestMillis = begin.raw().timestamp();
    }

    /** {@code next} is a change or the END. */
    void addRecord(TopicRecord next) {
        long millis = next.raw().timestamp();
        if (next.shape() != null && !next.isMessage()) {
            if (lastRow == null || !next.hasSameRun(lastRow)) {
                latestRunMillis = Math.max(latestRunMillis, next.getRunStartMillis());
            }
            lastRow = next;
        } else if (millis - latestMillis
                >= (longestPause == null ? MIN_RESTART_MILLIS : longestPause.endMillis - longestPause.startMillis)) {
            longestPause = new Pause(latestMillis, millis);
        }
        latestMillis = Math.max(latestMillis, millis);
    }

    @Nullable
    Pause findLongestPause() {
        return longestPause;
    }

    long getLatestMillis() {
        return latestMillis;
    }

    long getLatestRunMillis() {
        return latestRunMillis;
    }
}
