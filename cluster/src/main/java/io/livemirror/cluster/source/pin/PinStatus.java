package io.livemirror.cluster.source.pin;

/** One source's snapshot that a gateway has pinned on this node. */
public record PinStatus(
        int gatewayNodeId,
        long snapshotId,
        int processId,
        int sourceId,
        long timestampMicros,
        long ageMicros,
        long retainedBytes) {}
