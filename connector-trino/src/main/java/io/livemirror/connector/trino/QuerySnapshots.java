package io.livemirror.connector.trino;

import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorSession;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The snapshots of one Trino transaction's running queries, on the coordinator. Thread-safe. */
final class QuerySnapshots implements AutoCloseable {
    private final SqlClient client;
    private final Map<String, PinnedSnapshot> snapshotsByQueryId = new HashMap<>();
    private boolean isClosed;

    QuerySnapshots(SqlClient client) {
        this.client = client;
    }

    /** Returns the query's snapshot, which its first table scan pins. */
    synchronized PinnedSnapshot getSnapshot(ConnectorSession session) {
        if (isClosed) {
            throw new TrinoException(StandardErrorCode.TRANSACTION_ALREADY_ABORTED, "the transaction has ended");
        }
        return snapshotsByQueryId.computeIfAbsent(session.getQueryId(), _ -> PinnedSnapshot.open(client, session));
    }

    synchronized void releaseSnapshot(String queryId) {
        PinnedSnapshot snapshot = snapshotsByQueryId.remove(queryId);
        if (snapshot != null) {
            snapshot.close();
        }
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        List.copyOf(snapshotsByQueryId.keySet()).forEach(this::releaseSnapshot);
    }
}
