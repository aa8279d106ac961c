package io.livemirror.cluster.source.host;

import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.storage.SourceStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a replica's horizon one grace period behind its source's watermark, so that a new lease reaches every replica in
 * time. The cluster's horizon does that only for the sources that hold it back. For the log thread.
 */
final class HorizonGrace {
    private static final long SAMPLE_INTERVAL_MICROS = TimeUnit.MILLISECONDS.toMicros(50);

    private final SourceNode node;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private long limitMicros;

    private record Sample(long steadyMicros, long watermarkMicros) {}

    HorizonGrace(SourceNode node) {
        this.node = node;
    }

    long computeHorizon(SourceDefinition source, SourceStore store) {
        long horizonMicros = node.getHorizonMicros();
        if (!source.staged() && store.getWatermark() >= horizonMicros) {
            samples.clear();
            return horizonMicros;
        }
        long nowMicros = node.getClock().getMicros();
        if (samples.isEmpty() || nowMicros - samples.getLast().steadyMicros() >= SAMPLE_INTERVAL_MICROS) {
            // That of the most advanced replica, so one that is catching up keeps no more history.
            SourceWatermark watermark = node.getWatermarks().getCurrentView().findSource(source.id());
            Sample sample = new Sample(nowMicros, watermark == null ? horizonMicros : watermark.watermarkMicros());
            limitMicros = samples.isEmpty() ? sample.watermarkMicros() : limitMicros;
            samples.addLast(sample);
        }
        while (samples.size() > 1 && nowMicros - samples.getFirst().steadyMicros() >= node.getHorizonGraceMicros()) {
            limitMicros = samples.removeFirst().watermarkMicros();
        }
        return Math.min(horizonMicros, limitMicros);
    }
}
