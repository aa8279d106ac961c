package io.livemirror.cluster.source.watermark;

/** A lower bound on the difference between two steady clocks, from samples that are each too low by a network delay. */
final class ClockOffset {
    /** NTP slews a clock by at most one part in this many. */
    private static final int DRIFT_DIVISOR = 2_000;

    private long incarnation = ControlMessage.NONE;
    private long sampleMicros;
    private long sampledAtMicros;

    void addSample(long peerIncarnation, long offsetMicros, long nowMicros) {
        if (peerIncarnation != incarnation || offsetMicros >= getMicros(nowMicros)) {
            incarnation = peerIncarnation;
            sampleMicros = offsetMicros;
            sampledAtMicros = nowMicros;
        }
    }

    long getIncarnation() {
        return incarnation;
    }

    /** Without a sample, it assumes that the wall clocks agreed when the processes started. */
    long getMicros(long nowMicros) {
        return incarnation == ControlMessage.NONE ? 0 : sampleMicros - (nowMicros - sampledAtMicros) / DRIFT_DIVISOR;
    }
}
