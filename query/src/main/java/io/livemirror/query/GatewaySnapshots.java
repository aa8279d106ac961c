package io.livemirror.query;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.NamedSnapshot;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.snapshot.ReadTimestamps;
import io.livemirror.cluster.snapshot.SnapshotOptions;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.List;
import java.util.Objects;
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
        private @Nullable SnapshotOptions firstOptions;
        private volatile @Nullable Catalog catalog;
        private boolean isClosed;

        @Override
        public @Nullable Catalog findCatalog() {
            return catalog;
        }

        /**
         * Fails if {@code options} select another snapshot than the first query's did. Returns a new reference to that, or null if it is
         * a named one or there is none yet.
         */
        synchronized @Nullable QuerySnapshot retainSnapshot(SnapshotOptions options) {
            if (firstOptions != null) {
                requireSameSnapshot(firstOptions, options);
            } else if (options.namedSnapshot() != null) {
                firstOptions = options;
            }
            if (snapshot != null) {
                snapshot.retain();
            }
            return snapshot;
        }

        private static void requireSameSnapshot(SnapshotOptions first, SnapshotOptions options) {
            NamedSnapshot firstNamed = first.namedSnapshot();
            NamedSnapshot named = options.namedSnapshot();
            if (!options.sourceNames().equals(first.sourceNames())
                    || !options.excludedSourceNames().equals(first.excludedSourceNames())
                    || !Objects.equals(
                            firstNamed == null ? null : firstNamed.name(), named == null ? null : named.name())) {
                throw new LivemirrorException(
                        SqlState.ACTIVE_SQL_TRANSACTION,
                        "snapshot_name, snapshot_sources and excluded_sources cannot change after the first query of a REPEATABLE READ transaction");
            }
            if (firstNamed != null && named != null && firstNamed.id() != named.id()) {
                throw new LivemirrorException(
                        SqlState.SERIALIZATION_FAILURE,
                        "snapshot \"%s\" has been dropped and created again since the transaction's first query"
                                .formatted(named.name()));
            }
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
            ReadTimestamps timestamps, List<SourceDefinition> sources, boolean isDurable, QueryRequest request) {
        QuerySnapshot snapshot = new QuerySnapshot(timestamps, sources, isDurable, request, node);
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
