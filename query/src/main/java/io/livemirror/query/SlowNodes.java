package io.livemirror.query;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The nodes on which many of this gateway's recent fragments were late. Work that cannot move once it has started avoids them. Thread-safe. */
final class SlowNodes {
    /** Three late fragments in a row make a node slow, as does every third one. */
    private static final double MIN_LATE_FRACTION = 0.3;

    private static final double SAMPLE_WEIGHT = 0.125;

    /** Halves a fraction in 3.5 s, so that a node which gets no fragments is tried again. */
    private static final double DECAY_PER_TICK = 0.98;

    private static final double MIN_STORED_FRACTION = 0.01;

    private final Map<Integer, Double> lateFractions = new ConcurrentHashMap<>();

    void recordLateness(int nodeId) {
        lateFractions.merge(nodeId, SAMPLE_WEIGHT, (fraction, _) -> fraction + SAMPLE_WEIGHT * (1 - fraction));
    }

    void recordCompletion(int nodeId) {
        lateFractions.computeIfPresent(nodeId, (_, fraction) -> fraction * (1 - SAMPLE_WEIGHT));
    }

    boolean isSlow(int nodeId) {
        return lateFractions.getOrDefault(nodeId, 0.0) >= MIN_LATE_FRACTION;
    }

    void onTick() {
        lateFractions.replaceAll((_, fraction) -> fraction * DECAY_PER_TICK);
        lateFractions.values().removeIf(fraction -> fraction < MIN_STORED_FRACTION);
    }
}
