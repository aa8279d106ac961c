package io.livemirror.connector.trino;

import io.trino.spi.connector.Connector;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorPageSourceProvider;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorSplitManager;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.session.PropertyMetadata;
import io.trino.spi.transaction.IsolationLevel;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** One catalog. */
final class LivemirrorConnector implements Connector {
    private final SqlClient client;
    private final Map<ConnectorTransactionHandle, QuerySnapshots> transactions = new ConcurrentHashMap<>();

    /** The handle that Trino sends to its workers. */
    public record TransactionId(UUID value) implements ConnectorTransactionHandle {}

    LivemirrorConnector(SqlClient client) {
        this.client = client;
    }

    @Override
    public ConnectorTransactionHandle beginTransaction(
            IsolationLevel isolationLevel, boolean readOnly, boolean autoCommit) {
        IsolationLevel.checkConnectorSupports(IsolationLevel.READ_COMMITTED, isolationLevel);
        TransactionId transaction = new TransactionId(UUID.randomUUID());
        transactions.put(transaction, new QuerySnapshots(client));
        return transaction;
    }

    @Override
    public ConnectorMetadata getMetadata(ConnectorSession session, ConnectorTransactionHandle transaction) {
        return new LivemirrorMetadata(new RelationCatalog(client), getSnapshots(transaction));
    }

    @Override
    public ConnectorSplitManager getSplitManager() {
        return (transaction, session, table, _, _) ->
                getSnapshots(transaction).getSnapshot(session).createSplits((TableScan) table);
    }

    @Override
    public ConnectorPageSourceProvider getPageSourceProvider() {
        return new BatchPageSource.Provider(client);
    }

    @Override
    public List<PropertyMetadata<?>> getSessionProperties() {
        return PinnedSnapshot.SESSION_PROPERTIES;
    }

    @Override
    public void commit(ConnectorTransactionHandle transaction) {
        endTransaction(transaction);
    }

    @Override
    public void rollback(ConnectorTransactionHandle transaction) {
        endTransaction(transaction);
    }

    @Override
    public void shutdown() {
        transactions.keySet().forEach(this::endTransaction);
    }

    private QuerySnapshots getSnapshots(ConnectorTransactionHandle transaction) {
        return Objects.requireNonNull(transactions.get(transaction), "the transaction has ended");
    }

    private void endTransaction(ConnectorTransactionHandle transaction) {
        QuerySnapshots snapshots = transactions.remove(transaction);
        if (snapshots != null) {
            snapshots.close();
        }
    }
}
