package io.livemirror.connector.trino;

import io.livemirror.core.batch.BatchStream;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.trino.spi.Page;
import io.trino.spi.TrinoException;
import io.trino.spi.block.Block;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.ConnectorPageSourceProvider;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorSplit;
import io.trino.spi.connector.ConnectorTableCredentials;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.connector.DynamicFilter;
import io.trino.spi.connector.MemoryContext;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.predicate.TupleDomain;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyOut;

/** Reads one split with {@code COPY ... (FORMAT batches)}, and returns each batch as a page. */
final class BatchPageSource implements ConnectorPageSource {
    private final SqlClient client;
    private final SourceSplit split;
    private final TableScan scan;
    private final List<RelationColumn> columns;
    private final List<BlockConverter> converters = new ArrayList<>();
    private @Nullable SqlConnection connection;
    private @Nullable CopyOut copy;
    private boolean isFinished;
    private long completedBytes;
    private long readNanos;

    /** Creates the page sources of a worker. */
    record Provider(SqlClient client) implements ConnectorPageSourceProvider {
        @Override
        public ConnectorPageSource createPageSource(
                ConnectorTransactionHandle transaction,
                ConnectorSession session,
                ConnectorSplit split,
                ConnectorTableHandle table,
                Optional<ConnectorTableCredentials> credentials,
                List<ColumnHandle> columns,
                DynamicFilter dynamicFilter,
                MemoryContext memoryContext) {
            // A dynamic filter may be widened, because its join rejects the extra rows.
            TupleDomain<ColumnHandle> joinKeys = dynamicFilter
                    .getCurrentPredicate()
                    .transformDomains((column, domain) ->
                            PredicateFormatter.isSupported(column, domain) ? domain : domain.simplify(1));
            return new BatchPageSource(
                    client,
                    (SourceSplit) split,
                    ((TableScan) table).addCondition(joinKeys),
                    columns.stream().map(RelationColumn.class::cast).toList());
        }
    }

    BatchPageSource(SqlClient client, SourceSplit split, TableScan scan, List<RelationColumn> columns) {
        this.client = client;
        this.split = split;
        this.scan = scan;
        this.columns = columns;
    }

    @Override
    public @Nullable SourcePage getNextSourcePage() {
        if (isFinished) {
            return null;
        }
        long startNanos = System.nanoTime();
        try {
            if (copy == null) {
                copy = startCopy();
            }
            byte[] message = copy.readFromCopy();
            if (message == null) {
                checkSameRelation();
                close();
                return null;
            }
            completedBytes += message.length;
            return convertBatch(BatchStream.decodeBatch(message));
        } catch (SQLException e) {
            throw ConnectorError.convertFailure(e);
        } catch (LivemirrorException e) {
            throw new TrinoException(ConnectorError.LIVEMIRROR_ERROR, e.getMessage(), e);
        } finally {
            readNanos += System.nanoTime() - startNanos;
        }
    }

    @Override
    public boolean isFinished() {
        return isFinished;
    }

    @Override
    public long getCompletedBytes() {
        return completedBytes;
    }

    @Override
    public long getReadTimeNanos() {
        return readNanos;
    }

    @Override
    public void close() {
        isFinished = true;
        if (connection != null) {
            connection.close();
        }
    }

    private CopyOut startCopy() throws SQLException {
        connection = client.openConnection(split.replicaAddresses());
        connection.beginTransaction("READ COMMITTED", split.settings());
        CopyOut started = connection.startCopy("COPY (" + scan.formatQuery(columns) + ") TO STDOUT (FORMAT batches)");
        List<DataType> types = BatchStream.decodeHeader(Objects.requireNonNull(started.readFromCopy(), "header"));
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            RelationColumn column = columns.get(columnIndex);
            DataType type = types.get(columnIndex);
            if (!column.toTrinoType().equals(TypeMapping.findTrinoType(type))) {
                throw createChanged("the type of column %s changed to %s".formatted(column.name(), type.formatName()));
            }
            converters.add(new BlockConverter(column, type));
        }
        return started;
    }

    /** A table that took over the name after the snapshot would read as empty. An OID is never reused. */
    private void checkSameRelation() {
        String oid = Objects.requireNonNull(connection)
                .queryText("SELECT " + SqlText.quoteLiteral(scan.relation().quoteName()) + "::regclass::oid");
        if (Long.parseLong(oid) != scan.relation().oid()) {
            throw createChanged("the relation was replaced");
        }
    }

    private TrinoException createChanged(String change) {
        return new TrinoException(
                ConnectorError.LIVEMIRROR_DEFINITION_CHANGED,
                "%s while the query read %s".formatted(change, scan.relation().quoteName()));
    }

    private SourcePage convertBatch(Batch batch) {
        Block[] blocks = new Block[converters.size()];
        Arrays.setAll(blocks, index -> converters.get(index).convertVector(batch.columns()[index], batch.rowCount()));
        return SourcePage.create(new Page(batch.rowCount(), blocks));
    }
}
