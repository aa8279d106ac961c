package io.livemirror.query;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.snapshot.SnapshotOptions;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The snapshots that this gateway's queries and transactions hold. Thread-safe. */
final class GatewaySnapshots {
    private final QueryNode node;
    private final Set<QuerySnapshot> snapshots = ConcurrentHashMap.newKeySet();

    /** The snapshot of a REPEATABLE READ transaction. A session starts one query at a time. */
    final class Transaction implements TransactionSnapshot {
        private @Nullable QuerySnapshot snapshot;
        private SnapshotOptions firstOptions = SnapshotOptions.DEFAULT;
        private volatile @Nullable Catalog catalog;
        private boolean isClosed;

        @Override
        public @Nullable Catalog findCatalog() {
            return catalog;
        }

        /** Returns a new reference to the snapshot, or null if there is none yet. */
        synchronized @Nullable QuerySnapshot retainSnapshot(SnapshotOptions options) {
            if (snapshot == null) {
                return null;
            }
            if (!options.sourceNames().equals(firstOptions.sourceNames())
                    || !options.excludedSourceNames().equals(firstOptions.excludedSourceNames())) {
                throw new LivemirrorException(
                        SqlState.ACTIVE_SQL_TRANSACTION,
                        "snapshot_sources and excluded_sources cannot change after the first query of a REPEATABLE READ transaction");
            }
            snapshot.retain();
            return snapshot;
        }

        /** Keeps the first query's snapshot, in place of one that the same query could not pin. */
        synchronized void adoptSnapshot(QuerySnapshot chosen, Catalog chosenCatalog, SnapshotOptions options) {
            dropSnapshot();
            if (!isClosed) {
                chosen.retain();
                snapshot = chosen;
                catalog = chosenCatalog;
                firstOptions = options;
            }
        }

        @Override
        public synchronized void close() {
            isClosed = true;
            dropSnapshot();
        }

        private void dropSnapshot() {
            if (snapshot != null) {
                releaseSnapshot(snapshot);
                snapshot = null;
            }
        }
    }

    GatewaySnapshots(QueryNode node) {
        this.node = node;
    }

    Transaction createTransaction() {
        return new Transaction();
    }

    /** Returns a snapshot with one reference. */
    QuerySnapshot createSnapshot(
            long timestampMicros, List<SourceDefinition> sources, boolean isDurable, QueryRequest request) {
        QuerySnapshot snapshot = new QuerySnapshot(timestampMicros, sources, isDurable, request, node);
        snapshots.add(snapshot);
        return snapshot;
    }

    void releaseSnapshot(QuerySnapshot snapshot) {
        if (snapshot.release()) {
            snapshots.remove(snapshot);
        }
    }

    void onTick() {
        snapshots.forEach(QuerySnapshot::onTick);
    }
}
