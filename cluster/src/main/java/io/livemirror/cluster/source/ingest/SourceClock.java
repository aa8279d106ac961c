package io.livemirror.cluster.source.ingest;

import io.livemirror.cluster.source.entry.SourceProgress;
import java.util.function.LongSupplier;

/**
 * A leader's estimate of a source's clock: the highest of the timestamps above the horizon, each advanced by the
 * monotonic time since it was received. The estimate minus a snapshot's timestamp is therefore at least the age of every
 * transaction that the snapshot excludes, even if all wall clocks have jumped backward.
 */
final class SourceClock {
    /** The estimate advances this much slower than the monotonic clock, so a source's drift does not accumulate. */
    private static final int DRIFT_DIVISOR = 2_000;

    private final int nodeId;
    private final LongSupplier horizonMicros;
    private long steadyMicros;

    /** The estimate from the timestamps up to {@code boundaryMicros}, which expires when the horizon reaches that. */
    private long olderMicros;

    private long boundaryMicros;
    private long newerMicros = Long.MIN_VALUE;
    private long newestMicros = Long.MIN_VALUE;

    /** Continues the previous leader's estimate, assuming that both nodes' wall clocks agreed when they started. */
    SourceClock(int nodeId, SourceProgress progress, LongSupplier horizonMicros) {
        this.nodeId = nodeId;
        this.horizonMicros = horizonMicros;
        steadyMicros = progress.contact().steadyMicros();
        olderMicros = progress.contact().sourceClockMicros();
        boundaryMicros = Math.max(progress.commitMicros(), progress.watermarkMicros());
    }

    /**
     * Records that {@code timestampMicros} was received at {@code receiptMicros} on this node's steady clock.
     *
     * @param watermarkMicros the resulting watermark. A lagging replica can serve it although it is below the horizon,
     *     so the timestamps above it do not expire.
     */
    SourceProgress.Contact recordContact(long timestampMicros, long watermarkMicros, long receiptMicros) {
        long elapsedMicros = Math.max(0, receiptMicros - steadyMicros);
        long advanceMicros = elapsedMicros - elapsedMicros / DRIFT_DIVISOR;
        steadyMicros = receiptMicros;
        olderMicros += advanceMicros;
        newerMicros = Math.max(newerMicros + advanceMicros, timestampMicros);
        newestMicros = Math.max(newestMicros, timestampMicros);
        if (Math.min(horizonMicros.getAsLong(), watermarkMicros) >= boundaryMicros) {
            olderMicros = newerMicros;
            newerMicros = Long.MIN_VALUE;
            boundaryMicros = newestMicros;
        }
        return new SourceProgress.Contact(nodeId, receiptMicros, Math.max(olderMicros, newerMicros));
    }
}
