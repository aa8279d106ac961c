package io.livemirror.cluster.source;

/**
 * A leader's newest committed checkpoint of a source, and how far the log is saved.
 *
 * @param snapshot the encoded snapshot from which the source could continue without its log
 */
public record CheckpointReport(
        int sourceId, byte[] snapshot, long savedSequence, long savedWatermarkMicros, boolean finished) {}
