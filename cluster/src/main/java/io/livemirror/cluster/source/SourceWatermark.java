package io.livemirror.cluster.source;

import java.util.List;

/**
 * The applied watermarks of one source's serving replicas.
 *
 * @param watermarkMicros the highest among {@code replicas}, or the last known if there are none, or {@link
 *     #NO_WATERMARK}
 * @param finished whether a replica has applied FINISH; that replica can then be pinned at any later timestamp and
 *     reports {@link #FINISHED_WATERMARK}
 * @param commitMicros the timestamp of the last applied transaction
 * @param replicas the serving replicas that are reachable, highest watermark first; empty if none is
 */
public record SourceWatermark(
        int sourceId, long watermarkMicros, boolean finished, long commitMicros, List<Replica> replicas) {
    public static final long NO_WATERMARK = Long.MIN_VALUE;
    public static final long FINISHED_WATERMARK = Long.MAX_VALUE;

    /** A replica on {@code nodeId} that has applied every transaction at or below {@code watermarkMicros}. */
    public record Replica(int nodeId, long watermarkMicros, boolean isWarming) {
        public Replica(int nodeId, long watermarkMicros) {
            this(nodeId, watermarkMicros, false);
        }
    }
}
