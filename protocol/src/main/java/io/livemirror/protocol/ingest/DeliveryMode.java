package io.livemirror.protocol.ingest;

/**
 * Chooses between direct delivery, which hides a slow member, and relayed delivery, which takes a third of the sender's
 * bandwidth. Queues toward most members at once mean that the sender is the bottleneck.
 */
final class DeliveryMode {
    private static final int CONGESTED_ROUND_COUNT = 5;
    private static final long MIN_RELAY_MICROS = 5_000_000;
    private static final long MAX_RELAY_MICROS = 320_000_000;

    private int congestedRoundCount;
    private long relayMicros;
    private long relayEndMicros = Long.MIN_VALUE;

    boolean isRelayed(long nowMicros) {
        return nowMicros < relayEndMicros;
    }

    /** Takes the result of a round of polls. The time until direct delivery is tried again doubles whenever it fails at once. */
    void recordRound(boolean isCongested, long nowMicros) {
        congestedRoundCount = isCongested && !isRelayed(nowMicros) ? congestedRoundCount + 1 : 0;
        if (congestedRoundCount == CONGESTED_ROUND_COUNT) {
            boolean isRepeated = nowMicros < relayEndMicros + MIN_RELAY_MICROS;
            relayMicros = Math.clamp(isRepeated ? 2 * relayMicros : 0, MIN_RELAY_MICROS, MAX_RELAY_MICROS);
            relayEndMicros = nowMicros + relayMicros;
        }
    }
}
