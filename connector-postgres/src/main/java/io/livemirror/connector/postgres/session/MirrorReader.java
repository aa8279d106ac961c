package io.livemirror.connector.postgres.session;

import io.livemirror.cluster.catalog.BindingRegistry;
import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.CatalogEditor;
import io.livemirror.cluster.catalog.CatalogService;
import io.livemirror.cluster.catalog.SourceDefinition;
import io.livemirror.cluster.catalog.TableDefinition;
import io.livemirror.cluster.query.QueryGateway;
import io.livemirror.cluster.query.QueryRequest;
import io.livemirror.cluster.query.QueryResult;
import io.livemirror.cluster.query.SnapshotOptions;
import io.livemirror.connector.postgres.schema.Purge;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.vector.Batch;
import io.livemirror.definition.relation.CatalogLookup;
import io.livemirror.definition.relation.SearchPath;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.sql.parser.SqlParser;
import io.livemirror.sql.planner.CachingQueryPlanner;
import io.livemirror.sql.relation.RelationLookup;
import io.livemirror.sql.relation.RelationStatistics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the keys of a mirrored table's rows, hidden key columns included. Thread-safe. */
public final class MirrorReader {
    private static final int BATCH_TIMEOUT_SECONDS = 20;

    private final QueryGateway gateway;
    private final CatalogService catalogs;

    public MirrorReader(QueryGateway gateway, CatalogService catalogs) {
        this.gateway = gateway;
        this.catalogs = catalogs;
    }

    /** Returns whether a source that is finished or not FROM POSTGRES has rows of the table, or cannot be read. */
    boolean hasIrreplaceableRows(int tableId) {
        Catalog catalog = catalogs.getCatalog();
        TableDefinition table = catalog.tables().get(tableId);
        List<Batch> batches = new ArrayList<>();
        try {
            for (SourceDefinition source : catalog.sources().values()) {
                if (table != null && (source.postgres() == null || source.finished())) {
                    readKeys(table.schema(), source.name(), "LIMIT 1", SnapshotOptions.NO_MIN_TIMESTAMP, batches::add);
                }
            }
        } catch (LivemirrorException _) {
            return true;
        }
        return !batches.isEmpty();
    }

    /**
     * Passes on one source's keys, with the columns in key order, at a snapshot no older than {@code minMicros}.
     *
     * @param clauses the end of the query, in which {@link Purge#formatColumnName} names the columns
     */
    void readKeys(TableSchema table, String sourceName, String clauses, long minMicros, Consumer<Batch> consumer) {
        List<ColumnSchema> columns = Arrays.stream(table.findKeyColumnIndexes())
                .mapToObj(table.columns()::get)
                .map(column -> new ColumnSchema(
                        column.id(),
                        Purge.formatColumnName(column.id()),
                        column.type(),
                        false,
                        null,
                        column.formerScale()))
                .toList();
        TableSchema keys = new TableSchema(
                table.id(), table.version(), table.schemaName(), table.name(), columns, table.keyColumnIds());
        CatalogEditor editor = new CatalogEditor(catalogs.getCatalog());
        editor.putTable(new TableDefinition(keys, List.of(), 0));
        String sql = "SELECT * FROM " + BindingRegistry.formatName(table) + " " + clauses;
        RelationLookup lookup = new CatalogLookup(
                editor.getCatalog(), new SearchPath(List.of()), _ -> new RelationStatistics(0, Map.of()));
        QueryRequest request = new QueryRequest(
                new CachingQueryPlanner()
                        .planQuery(sql, SqlParser.parseSelect(sql), List.of(), lookup)
                        .plan(),
                catalogs.getCatalog(),
                EvaluationContext.UTC,
                _ -> List.of(),
                new SnapshotOptions(SnapshotOptions.NO_STALENESS_LIMIT, 0, minMicros, List.of(sourceName), List.of()),
                _ -> 0,
                null,
                false,
                0,
                0,
                false);
        try (QueryResult result = gateway.startQuery(request)) {
            for (Batch batch = readBatch(result); batch != null; batch = readBatch(result)) {
                consumer.accept(batch);
            }
        }
    }

    private static @Nullable Batch readBatch(QueryResult result) {
        Future<?> timeout = ForkJoinPool.commonPool()
                .schedule(
                        () -> result.cancel(new LivemirrorException(
                                SqlState.QUERY_CANCELED,
                                "the mirror returned no rows for " + BATCH_TIMEOUT_SECONDS + " s")),
                        BATCH_TIMEOUT_SECONDS,
                        TimeUnit.SECONDS);
        try {
            return result.readBatch();
        } finally {
            timeout.cancel(false);
        }
    }
}
