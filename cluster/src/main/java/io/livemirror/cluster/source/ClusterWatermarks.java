package io.livemirror.cluster.source;

import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * What this node knows about the progress of every source, for choosing snapshots. Thread-safe.
 *
 * <p>Other nodes send their watermarks only while this node has read them recently.
 */
public interface ClusterWatermarks {
    /**
     * Returns the latest view, normally with one volatile read. The first call after an idle period subscribes to the
     * other nodes and blocks for one round trip, so that an idle gateway does not refuse its first query as stale.
     */
    WatermarkView getView();

    /** Returns the latest view without subscribing or blocking. */
    WatermarkView getCurrentView();

    /** Returns the count of the fragments that this node is running, which its reports carry. */
    AtomicInteger getLocalScanCount();

    /** Blocks until a view newer than {@code previousView} exists or the timeout elapses, and returns the latest. */
    WatermarkView waitForAdvance(WatermarkView previousView, long timeoutNanos) throws InterruptedException;

    /** Returns the newest catalog version that the log of the source is known to have saved: 0 if none, and {@link Long#MAX_VALUE} if the source is dropped. */
    long getSavedCatalogVersion(int sourceId);

    /** Returns whether the log of the source is known to have saved a transaction, which no replica may have applied yet. */
    boolean hasSavedTransaction(int sourceId);

    /** Returns the error of a corrupt object that a replica of the source has reported, or null. */
    default @Nullable String findCorruption(int sourceId) {
        return null;
    }
}
