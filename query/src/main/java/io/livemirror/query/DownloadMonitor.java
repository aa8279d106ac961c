package io.livemirror.query;

import io.livemirror.catalog.GatewayCatalogs;
import io.livemirror.cluster.source.ServingStores;
import io.livemirror.core.io.IoScheduler;

/** Samples whether this node's downloads from the object store make progress. One thread calls {@link #onTick}. Thread-safe. */
final class DownloadMonitor {
    static final int STALLED_TICKS = 3 * QueryService.TICKS_PER_SECOND;
    private static final int RECENT_TICKS = 60 * QueryService.TICKS_PER_SECOND;

    private final ServingStores stores;
    private final GatewayCatalogs catalogs;
    private long progressCount = -1;
    private volatile int stalledTickCount;
    private volatile int idleTickCount = RECENT_TICKS;

    DownloadMonitor(ServingStores stores, GatewayCatalogs catalogs) {
        this.stores = stores;
        this.catalogs = catalogs;
    }

    void onTick() {
        long previousCount = progressCount;
        progressCount = IoScheduler.DOWNLOADS.getProgressCount();
        stalledTickCount = progressCount >= 0 && progressCount == previousCount ? stalledTickCount + 1 : 0;
        idleTickCount = progressCount >= 0 ? 0 : Math.min(RECENT_TICKS, idleTickCount + 1);
    }

    /** Returns whether the store may be what a blocked query waits for. A directory's reads and replay's requests count as no download. */
    boolean isStalled() {
        return hasStalledDownload() || catalogs.isStoreUnavailable();
    }

    boolean hasStalledDownload() {
        return stalledTickCount >= STALLED_TICKS;
    }

    /** A cache with room for everything is incomplete only while it downloads. */
    boolean mayScanDownload() {
        return idleTickCount < RECENT_TICKS || stores.mayHaveUncachedData();
    }
}
