package io.livemirror.cluster.snapshot;

import io.livemirror.catalog.NamedSnapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The session settings that choose a snapshot.
 *
 * @param maxStalenessMicros {@code max_staleness}, or {@link #NO_STALENESS_LIMIT}
 * @param minTimestampMicros {@code min_snapshot_timestamp}, or {@link #NO_MIN_TIMESTAMP}; the query waits for it until
 *     it is cancelled. The gateway itself keeps timestamps from decreasing for the same sources.
 * @param sourceNames {@code snapshot_sources}; empty for all
 * @param asOfTimestampMicros {@code as_of_timestamp}, or {@link #NEWEST_TIMESTAMP}
 * @param joinTimestampMicros the session's previous snapshot, which a source that has been activated since must reach; or
 *     {@link #NO_MIN_TIMESTAMP}
 * @param namedSnapshot the one that {@code snapshot_name} names
 * @param isSubscription whether the query is one run of SUBSCRIBE
 * @param maxLateSourceCount {@code max_late_sources}
 */
public record SnapshotOptions(
        long maxStalenessMicros,
        long stalenessWaitMicros,
        long minTimestampMicros,
        List<String> sourceNames,
        List<String> excludedSourceNames,
        long asOfTimestampMicros,
        long joinTimestampMicros,
        @Nullable NamedSnapshot namedSnapshot,
        boolean isSubscription,
        int maxLateSourceCount,
        EarlierReads earlierReads) {
    public static final long NEWEST_TIMESTAMP = Long.MIN_VALUE;
    public static final long NO_STALENESS_LIMIT = -1;
    public static final long NO_MIN_TIMESTAMP = Long.MIN_VALUE;
    public static final SnapshotOptions DEFAULT =
            new SnapshotOptions(NO_STALENESS_LIMIT, 0, NO_MIN_TIMESTAMP, List.of(), List.of());

    public SnapshotOptions(
            long maxStalenessMicros,
            long stalenessWaitMicros,
            long minTimestampMicros,
            List<String> sourceNames,
            List<String> excludedSourceNames,
            long asOfTimestampMicros) {
        this(
                maxStalenessMicros,
                stalenessWaitMicros,
                minTimestampMicros,
                sourceNames,
                excludedSourceNames,
                asOfTimestampMicros,
                NO_MIN_TIMESTAMP,
                null,
                false,
                0,
                EarlierReads.NONE);
    }

    /** Creates options that read the newest snapshot. */
    public SnapshotOptions(
            long maxStalenessMicros,
            long stalenessWaitMicros,
            long minTimestampMicros,
            List<String> sourceNames,
            List<String> excludedSourceNames) {
        this(
                maxStalenessMicros,
                stalenessWaitMicros,
                minTimestampMicros,
                sourceNames,
                excludedSourceNames,
                NEWEST_TIMESTAMP);
    }

    public SnapshotOptions withJoinTimestamp(long micros) {
        return new SnapshotOptions(
                maxStalenessMicros,
                stalenessWaitMicros,
                minTimestampMicros,
                sourceNames,
                excludedSourceNames,
                asOfTimestampMicros,
                micros,
                namedSnapshot,
                isSubscription,
                maxLateSourceCount,
                earlierReads);
    }

    public SnapshotOptions withNamedSnapshot(NamedSnapshot snapshot) {
        return new SnapshotOptions(
                maxStalenessMicros,
                stalenessWaitMicros,
                minTimestampMicros,
                sourceNames,
                excludedSourceNames,
                asOfTimestampMicros,
                joinTimestampMicros,
                snapshot,
                isSubscription,
                maxLateSourceCount,
                earlierReads);
    }

    /** A subscription has no late sources, because its rows name one timestamp. */
    public SnapshotOptions forSubscription() {
        return new SnapshotOptions(
                maxStalenessMicros,
                stalenessWaitMicros,
                minTimestampMicros,
                sourceNames,
                excludedSourceNames,
                asOfTimestampMicros,
                joinTimestampMicros,
                namedSnapshot,
                true,
                0,
                earlierReads);
    }

    public SnapshotOptions withLateSources(int maxCount, EarlierReads reads) {
        return new SnapshotOptions(
                maxStalenessMicros,
                stalenessWaitMicros,
                minTimestampMicros,
                sourceNames,
                excludedSourceNames,
                asOfTimestampMicros,
                joinTimestampMicros,
                namedSnapshot,
                isSubscription,
                maxCount,
                reads);
    }

    /** Returns whether the query is admitted and scheduled as a dashboard, ahead of scans. */
    public boolean needsFreshResult() {
        return isSubscription || hasStalenessLimit();
    }

    public boolean hasAsOfTimestamp() {
        return asOfTimestampMicros != NEWEST_TIMESTAMP;
    }

    public boolean hasStalenessLimit() {
        return maxStalenessMicros != NO_STALENESS_LIMIT;
    }
}
