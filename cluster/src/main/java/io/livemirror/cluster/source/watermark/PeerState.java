package io.livemirror.cluster.source.watermark;

import java.util.Arrays;

/** What this node knows about another node's reachability and steady clock. */
final class PeerState {
    private static final int SAMPLE_COUNT = 16;

    boolean reachable;
    long contactMicros;

    /** When the latest poll that the peer has answered was sent. */
    long answeredPollMicros = ControlMessage.NONE;

    /** When the peer last reported a change without being polled. */
    long changeMicros = ControlMessage.NONE;

    boolean disconnected;
    /** A lower bound on the peer's wall clock minus this node's steady clock. */
    long wallOffsetMicros = ImmutableView.OLDEST_MICROS;

    private final long[] offsetSamples = new long[SAMPLE_COUNT];
    private long sampleCount;
    private long clockOriginMicros;
    private long offsetMicros;

    /** The peer answered after the poll was sent, so each round trip gives a lower bound on the clocks' offset. */
    void addRoundTrip(ControlMessage.Report report) {
        long sample = report.pollSentMicros() - report.sentMicros();
        if (report.clockOriginMicros() != clockOriginMicros) {
            clockOriginMicros = report.clockOriginMicros();
            Arrays.fill(offsetSamples, sample);
        }
        offsetSamples[(int) (sampleCount++ % SAMPLE_COUNT)] = sample;
        offsetMicros = Arrays.stream(offsetSamples).max().orElseThrow();
        answeredPollMicros = Math.max(answeredPollMicros, report.pollSentMicros());
    }

    /** Returns a time on this node's steady clock that is not later than the peer's {@code peerMicros}. */
    long convertTime(long peerMicros) {
        return peerMicros + offsetMicros;
    }
}
