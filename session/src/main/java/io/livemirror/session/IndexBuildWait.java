package io.livemirror.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.SecondaryIndex;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.storage.IndexProgress;
import io.livemirror.system.IndexStatuses;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Makes the commit of CREATE INDEX return once the running replicas have built the index. */
record IndexBuildWait(SqlService service, SessionActivity activity) {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** The index is committed, so a cancellation or a failed build only ends the wait, with a warning. */
    void waitForIndexes(PendingDefinitions committed, Consumer<String> warnings) {
        // A table that the same transaction has created can get another id at the commit.
        List<String> names = committed.catalog().indexes().stream()
                .filter(index -> !committed.base().indexes().contains(index))
                .map(SecondaryIndex::name)
                .toList();
        Catalog catalog = service.environment.catalogService().getCatalog();
        List<SecondaryIndex> indexes = catalog.indexes().stream()
                .filter(index -> names.contains(index.name()))
                .toList();
        try {
            while (!indexes.isEmpty() && isBuilding(catalog, indexes)) {
                activity.throwIfCancelled();
                LockSupport.parkNanos(POLL_INTERVAL_NANOS);
            }
        } catch (LivemirrorException e) {
            warnings.accept("the index is created, and its build continues in the background (see system.indexes): "
                    + e.getMessage());
        }
    }

    private boolean isBuilding(Catalog catalog, List<SecondaryIndex> indexes) {
        List<IndexProgress> parts = new IndexStatuses(service.statusExchange).listUnbuiltParts(catalog, indexes);
        for (IndexProgress part : parts) {
            String error = part.error();
            if (error != null) {
                throw new LivemirrorException(SqlState.IO_ERROR, error);
            }
        }
        return !parts.isEmpty();
    }
}
