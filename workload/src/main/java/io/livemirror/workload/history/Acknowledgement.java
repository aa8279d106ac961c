package io.livemirror.workload.history;

/**
 * A source's saved position, as its sender knew it at {@code observedMicros}.
 *
 * @param fromNewConnection whether the cluster reported the position to a sender that had sent nothing yet
 */
public record Acknowledgement(
        int sourceIndex, long observedMicros, long savedSequence, long watermarkMicros, boolean fromNewConnection) {}
