package io.livemirror.cluster.source.watermark;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.source.LagStage;
import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.cluster.source.WatermarkView;
import io.livemirror.cluster.source.entry.SteadyClock;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Divides the lag that a gateway sees into stages. Its package's methods need {@link WatermarkTable}'s lock. */
public final class LagAnalyzer {
    /** Half of the lag target, so that there are late samples before queries are refused. */
    private static final long LATE_AGE_MICROS = 25_000;

    private static final long SAMPLE_INTERVAL_MICROS = 10_000;

    private final SteadyClock clock;
    private final Map<Integer, PeerState> peers;
    private final Map<Integer, SourceReports> sources;
    private final SnapshotAges allAges = new SnapshotAges();
    private final SnapshotAges lateAges = new SnapshotAges();
    private int[] activeSourceIds = {};
    private long reportTickMicros;
    private volatile long nextSampleMicros = Long.MIN_VALUE;

    LagAnalyzer(SteadyClock clock, Map<Integer, PeerState> peers, Map<Integer, SourceReports> sources) {
        this.clock = clock;
        this.peers = peers;
        this.sources = sources;
    }

    public SnapshotAges getAllAges() {
        return allAges;
    }

    /** Returns the samples with an age of 25 ms or more. */
    public SnapshotAges getLateAges() {
        return lateAges;
    }

    void setCatalog(Catalog catalog, long newReportTickMicros) {
        reportTickMicros = newReportTickMicros;
        activeSourceIds = catalog.sources().values().stream()
                .filter(source -> !source.staged())
                .mapToInt(SourceDefinition::id)
                .toArray();
        allAges.retainSources(catalog.sources().keySet());
        lateAges.retainSources(catalog.sources().keySet());
    }

    /** Needs no lock. */
    boolean isSampleDue() {
        return clock.getMicros() >= nextSampleMicros;
    }

    /** Records the lag of the source that has the lowest watermark in {@code view}. */
    void sampleSnapshotAge(WatermarkView view) {
        nextSampleMicros = clock.getMicros() + SAMPLE_INTERVAL_MICROS;
        SourceWatermark slowest = findSlowestSource(view);
        if (slowest == null || slowest.finished() || slowest.watermarkMicros() == SourceWatermark.NO_WATERMARK) {
            return;
        }
        long lagMicros = view.computeLag(new int[] {slowest.sourceId()}, slowest.watermarkMicros())
                .lagMicros();
        Map<LagStage, Long> microsByStage = divideLag(slowest, lagMicros);
        if (!microsByStage.isEmpty()) {
            allAges.addSample(slowest.sourceId(), microsByStage);
            if (lagMicros >= LATE_AGE_MICROS) {
                lateAges.addSample(slowest.sourceId(), microsByStage);
            }
        }
    }

    /** Returns no stages unless the replica that gives the watermark of {@code source} has reported a trace. */
    Map<LagStage, Long> divideLag(@Nullable SourceWatermark source, long lagMicros) {
        SourceReports reports = source == null ? null : sources.get(source.sourceId());
        if (source == null || reports == null || source.replicas().isEmpty()) {
            return Map.of();
        }
        int nodeId = source.replicas().getFirst().nodeId();
        LagTrace trace = reports.findTrace(nodeId);
        if (trace == null) {
            return Map.of();
        }
        PeerState peer = peers.get(nodeId);
        if (peer == null || peer.report == null) {
            return trace.divideLag(lagMicros, 0, clock.getMicros() - trace.appliedMicros());
        }
        // The bound on the transit counts each hop as a round trip, and the wall clocks can disagree.
        long maxTransitMicros = Math.max(0, peer.receiptMicros - peer.report.createdMicros());
        long transitMicros = Math.clamp(
                clock.getWallMicros() - clock.getMicros() - peer.wallOffsetMicros,
                maxTransitMicros / 2,
                maxTransitMicros);
        long ageMicros = clock.getMicros() - peer.receiptMicros;
        // A newer state can be waiting for its tick, which takes half of one on average.
        long tickWaitMicros = Math.min(ageMicros, reportTickMicros / 2);
        return trace.divideLag(
                lagMicros,
                transitMicros + tickWaitMicros,
                peer.report.stampMicros() - trace.appliedMicros() + ageMicros - tickWaitMicros);
    }

    private @Nullable SourceWatermark findSlowestSource(WatermarkView view) {
        SourceWatermark slowest = null;
        for (int sourceId : activeSourceIds) {
            SourceWatermark source = view.findSource(sourceId);
            if (source != null && (slowest == null || source.watermarkMicros() < slowest.watermarkMicros())) {
                slowest = source;
            }
        }
        return slowest;
    }
}
