package io.livemirror.protocol.ingest;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses which sources of one sending process use relayed delivery, which takes a third of the bandwidth of direct delivery
 * but adds a hop. Queues toward most nodes at once mean that the process is the bottleneck. Sources return to direct
 * delivery a few at a time, so that an attempt that fails overloads the process only slightly.
 * Only {@link #assignRank} is thread-safe.
 */
public final class DeliveryController {
    private static final Logger LOGGER = LoggerFactory.getLogger(DeliveryController.class);

    private static final int RANK_COUNT = 16;
    private static final long ROUND_MICROS = 100_000;
    private static final long CONGESTION_DELAY_MICROS = 15_000;
    /** Connections share the bandwidth equally, so a slight shortage makes only the busiest ones queue. */
    private static final long MINORITY_TOLERANCE_MICROS = 35_000;

    private static final int CONGESTED_ROUND_COUNT = 2;
    /** A node without a sample for this many rounds is ignored. */
    private static final int MAX_SILENT_ROUND_COUNT = 10;
    /** Lets the base round trip follow a path that has become slower for good. */
    private static final long BASE_INCREASE_MICROS_PER_ROUND = 50;
    /** The time between the returns of two ranks to direct delivery. */
    private static final long STEP_MICROS = 400_000;
    /** A congestion this soon after a rank has returned counts as its consequence. */
    private static final long TRIAL_MICROS = 5_000_000;

    private static final long MIN_BACKOFF_MICROS = 5_000_000;
    private static final long MAX_BACKOFF_MICROS = 320_000_000;

    private final AtomicLong senderCount = new AtomicLong();
    private final Map<Integer, NodeDelay> delaysByNode = new HashMap<>();
    private int relayedRankCount;
    private int rankIncrement = 2;
    private int congestedRoundCount;
    private long roundEndMicros = Long.MIN_VALUE;
    private long previousDelayMicros;
    private long roundBytes;
    private long meanRoundBytes;
    private long peakRoundBytes;
    private long backoffMicros;
    private long nextStepMicros;
    private long trialEndMicros = Long.MIN_VALUE;

    private static final class NodeDelay {
        long baseRoundTripMicros = Long.MAX_VALUE;
        long minRoundTripMicros;
        int silentRoundCount = 1;
    }

    /** Returns the rank of a new sender. The lowest ranks are relayed first. */
    int assignRank() {
        return Math.floorMod(senderCount.getAndIncrement(), RANK_COUNT);
    }

    void recordItem(int byteCount) {
        roundBytes += byteCount;
    }

    boolean isRelayed(int rank) {
        return rank < relayedRankCount;
    }

    /** Takes the round trip of a poll. Only a round's fastest one counts, so bursts and pauses are no congestion. */
    void recordRoundTrip(int nodeId, long roundTripMicros, long nowMicros) {
        if (nowMicros >= roundEndMicros) {
            roundEndMicros = nowMicros + ROUND_MICROS;
            finishRound(nowMicros);
        }
        NodeDelay delay = delaysByNode.computeIfAbsent(nodeId, _ -> new NodeDelay());
        delay.baseRoundTripMicros = Math.min(delay.baseRoundTripMicros, roundTripMicros);
        delay.minRoundTripMicros =
                delay.silentRoundCount > 0 ? roundTripMicros : Math.min(delay.minRoundTripMicros, roundTripMicros);
        delay.silentRoundCount = 0;
    }

    private void finishRound(long nowMicros) {
        updateLoad(nowMicros);
        long delayMicros = computeSharedDelay();
        delaysByNode.values().removeIf(delay -> ++delay.silentRoundCount > MAX_SILENT_ROUND_COUNT);
        delaysByNode.values().forEach(delay -> delay.baseRoundTripMicros += BASE_INCREASE_MICROS_PER_ROUND);
        boolean isDraining = delayMicros < previousDelayMicros - CONGESTION_DELAY_MICROS / 3;
        previousDelayMicros = delayMicros;
        if (delayMicros < CONGESTION_DELAY_MICROS) {
            congestedRoundCount = 0;
            rankIncrement = 2;
            if (relayedRankCount > 0 && nowMicros >= nextStepMicros) {
                relayedRankCount--;
                nextStepMicros = nowMicros + STEP_MICROS;
                trialEndMicros = nowMicros + TRIAL_MICROS;
            }
        } else if (isDraining) {
            congestedRoundCount = 0;
        } else if ((++congestedRoundCount >= CONGESTED_ROUND_COUNT || nowMicros < trialEndMicros)
                && relayedRankCount < getRankCount()) {
            relayMoreRanks(nowMicros);
            LOGGER.debug(
                    "Relaying {} of {} ranks of sources: messages to most nodes queue for {} ms",
                    relayedRankCount,
                    getRankCount(),
                    delayMicros / 1_000);
        }
    }

    /** Ends the backoff when the load has halved, as after a bulk load. */
    private void updateLoad(long nowMicros) {
        meanRoundBytes += (roundBytes - meanRoundBytes) / 8;
        roundBytes = 0;
        if (meanRoundBytes < peakRoundBytes / 2) {
            peakRoundBytes = 0;
            backoffMicros = MIN_BACKOFF_MICROS;
            nextStepMicros = Math.min(nextStepMicros, nowMicros + STEP_MICROS);
        }
        peakRoundBytes = Math.max(peakRoundBytes, meanRoundBytes);
    }

    private int getRankCount() {
        return (int) Math.min(RANK_COUNT, senderCount.get());
    }

    /** Returns the queueing delay that most nodes have, or the excess that two have. */
    private long computeSharedDelay() {
        long[] delays = delaysByNode.values().stream()
                .mapToLong(delay -> delay.minRoundTripMicros - delay.baseRoundTripMicros)
                .sorted()
                .toArray();
        return delays.length < 2
                ? 0
                : Math.max(delays[(delays.length - 1) / 2], delays[delays.length - 2] - MINORITY_TOLERANCE_MICROS);
    }

    private void relayMoreRanks(long nowMicros) {
        if (nowMicros < trialEndMicros) {
            backoffMicros = Math.min(2 * backoffMicros, MAX_BACKOFF_MICROS);
        } else if (relayedRankCount == 0) {
            backoffMicros = MIN_BACKOFF_MICROS;
        }
        trialEndMicros = Long.MIN_VALUE;
        nextStepMicros = nowMicros + backoffMicros;
        // The next round still has polls from before this change.
        congestedRoundCount = -1;
        relayedRankCount = Math.min(getRankCount(), relayedRankCount + rankIncrement);
        rankIncrement = Math.min(RANK_COUNT, 2 * rankIncrement);
    }
}
