package io.livemirror.catalog;

/**
 * A source whose watermark has stopped, and that no longer holds the horizon back.
 *
 * @param watermarkMicros the watermark at which it has stopped
 * @param snapshotMicros the snapshot that all replicas keep for the queries that read it together with other sources, or {@link #NO_SNAPSHOT}
 */
public record SilentSource(long watermarkMicros, long snapshotMicros) {
    public static final long NO_SNAPSHOT = Long.MIN_VALUE;
}
