package io.livemirror.cluster.source.watermark;

import io.livemirror.cluster.source.entry.SourceProgress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The contacts of one source that this node has seen in the last 1 to 2 s. The leader's estimate of the source's clock covers
 * each snapshot above the horizon, so it keeps a corrected skew while the horizon is stopped. These contacts give a tighter
 * bound for recent snapshots. Immutable.
 */
final class RecentContacts {
    static final long WINDOW_MICROS = TimeUnit.SECONDS.toMicros(1);

    /** Bounds the memory while the timestamps do not advance. The leader's estimate then counts alone. */
    private static final long MAX_GENERATION_MICROS = 10 * WINDOW_MICROS;

    /** All transactions above {@code commitMicros} were received after {@code contactMicros}, on this node's steady clock. */
    private record Sample(
            long commitMicros, long contactMicros, @Nullable Sample previous) {}

    /**
     * @param offsetMicros the highest difference between a timestamp and the earliest time of its contact
     * @param provenOffsetMicros the same for the latest time
     */
    private record Generation(
            Sample newest, long startMicros, long startTimestampMicros, long offsetMicros, long provenOffsetMicros) {}

    private final @Nullable Generation older;
    private final Generation newer;

    private RecentContacts(@Nullable Generation older, Generation newer) {
        this.older = older;
        this.newer = newer;
    }

    /** Returns {@code contacts} with that of {@code progress}, which was between {@code contactMicros} and {@code seenMicros}. */
    static RecentContacts addContact(
            @Nullable RecentContacts contacts, SourceProgress progress, long contactMicros, long seenMicros) {
        long timestampMicros = Math.max(progress.commitMicros(), progress.watermarkMicros());
        long offsetMicros = timestampMicros - contactMicros;
        long provenOffsetMicros = timestampMicros - seenMicros;
        // The timestamps stop after a backward jump, and no contact expires until they advance again.
        if (contacts == null
                || (contactMicros - contacts.newer.startMicros >= WINDOW_MICROS
                        && timestampMicros - contacts.newer.startTimestampMicros >= WINDOW_MICROS)) {
            return new RecentContacts(
                    contacts == null ? null : contacts.newer,
                    new Generation(
                            new Sample(progress.commitMicros(), contactMicros, null),
                            contactMicros,
                            timestampMicros,
                            offsetMicros,
                            provenOffsetMicros));
        }
        Generation last = contacts.newer;
        if (contactMicros - last.startMicros > MAX_GENERATION_MICROS) {
            return addContact(null, progress, contactMicros, seenMicros);
        }
        Sample previous = last.newest.commitMicros == progress.commitMicros() ? last.newest.previous : last.newest;
        return new RecentContacts(
                contacts.older,
                new Generation(
                        new Sample(progress.commitMicros(), contactMicros, previous),
                        last.startMicros,
                        last.startTimestampMicros,
                        Math.max(last.offsetMicros, offsetMicros),
                        Math.max(last.provenOffsetMicros, provenOffsetMicros)));
    }

    /**
     * Returns a time of the source's clock at {@code steadyMicros} that exceeds {@code snapshotMicros} by at least the age of each
     * transaction which that snapshot excludes, or {@link Long#MAX_VALUE} if the snapshot precedes these contacts.
     */
    long computeClockBound(long snapshotMicros, long steadyMicros) {
        if (older == null || snapshotMicros < older.startTimestampMicros) {
            return Long.MAX_VALUE;
        }
        Sample sample = snapshotMicros < newer.startTimestampMicros ? older.newest : newer.newest;
        while (sample.commitMicros > snapshotMicros && sample.previous != null) {
            sample = sample.previous;
        }
        return steadyMicros
                + Math.max(Math.max(older.offsetMicros, newer.offsetMicros), snapshotMicros - sample.contactMicros);
    }

    /** Returns the time that these contacts prove the source's clock to have reached at {@code steadyMicros}. */
    long computeProvenClock(long steadyMicros) {
        return steadyMicros + Math.max((older == null ? newer : older).provenOffsetMicros, newer.provenOffsetMicros);
    }
}
