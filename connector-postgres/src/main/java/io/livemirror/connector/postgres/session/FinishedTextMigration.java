package io.livemirror.connector.postgres.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.cluster.snapshot.SnapshotRules;
import io.livemirror.connector.postgres.schema.TextColumnMigration;
import io.livemirror.connector.postgres.source.ServerIdentity;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.postgres.source.SourceServer;
import io.livemirror.connector.postgres.source.SourceTypes;
import io.livemirror.connector.runtime.schema.ColumnTypeMerger;
import io.livemirror.connector.runtime.schema.MappingState;
import io.livemirror.connector.runtime.session.MirrorReader;
import io.livemirror.connector.spi.ConnectorServices;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.definition.ddl.TableEditor;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.query.QueryRequest;
import io.livemirror.query.StatementRestartException;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does the work of {@link TextColumnMigration} for the tables whose PostgreSQL sources all finished before release 0.3.0,
 * which deleted their states. It runs when a node starts (journal/bugs/b15-finished-source-types.md). Thread-safe.
 */
public final class FinishedTextMigration implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(FinishedTextMigration.class);
    private static final int RETRY_DELAY_MILLIS = 250;
    private static final int QUERY_TIMEOUT_SECONDS = 20;

    private final ConnectorServices services;
    private final MirrorReader mirror;
    private final Set<Integer> sourceIds;
    private final Set<Integer> tableIds;
    private final CountDownLatch completion = new CountDownLatch(1);
    private volatile boolean isClosed;

    public FinishedTextMigration(ConnectorServices services, MirrorReader mirror, String connectorName) {
        this.services = services;
        this.mirror = mirror;
        Catalog catalog = services.catalogs().getCatalog();
        sourceIds = catalog.sources().values().stream()
                .filter(source -> source.finished()
                        && source.origin() != null
                        && source.origin().connectorName().equals(connectorName)
                        && isUnbound(catalog, source))
                .map(SourceDefinition::id)
                .collect(Collectors.toSet());
        tableIds = catalog.tables().values().stream()
                .map(TableDefinition::schema)
                .filter(table -> !sourceIds.isEmpty()
                        && !catalog.bindings().origins().containsKey(table.id())
                        && !listTextColumns(table).isEmpty())
                .map(TableSchema::id)
                .collect(Collectors.toSet());
        if (!tableIds.isEmpty()) {
            Thread.ofPlatform().name("postgres-text-migration").daemon().start(this::runMigration);
        }
    }

    /** Makes a query that reads a text column of one of the tables wait for the migration, and start again after a new type. */
    public void checkQuery(QueryRequest request) {
        if (tableIds.isEmpty()) {
            return;
        }
        PlanNodes.visitNodes(request.plan(), node -> {
            if (node instanceof PlanNode.TableScan scan
                    && tableIds.contains(scan.table().id())) {
                listTextColumns(scan.table()).stream()
                        .filter(column -> scan.columnIds().contains(column.id()))
                        .forEach(column -> checkColumn(request, scan.table(), column));
            }
        });
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private void checkColumn(QueryRequest request, TableSchema table, ColumnSchema column) {
        if (completion.getCount() > 0) {
            SnapshotRules.selectSources(request.catalog(), request.snapshotOptions()).stream()
                    .filter(source -> sourceIds.contains(source.id()))
                    .findFirst()
                    .ifPresent(source -> waitForCompletion(table, source));
        }
        Catalog newest = services.catalogs().getCatalog();
        TableDefinition current = newest.tables().get(table.id());
        if (current != null
                && newest.bindings().origins().containsKey(table.id())
                && !request.catalog().bindings().origins().containsKey(table.id())
                && current.schema().columns().stream()
                        .anyMatch(other -> other.id() == column.id()
                                && current.schema().version() > table.version()
                                && !other.type().equals(column.type()))) {
            throw new StatementRestartException("the type of column \"" + column.name() + "\" has changed");
        }
    }

    private void waitForCompletion(TableSchema table, SourceDefinition source) {
        try {
            if (!completion.await(QUERY_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
                throw new LivemirrorException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "the column types of table \"%s\" are not upgraded yet; that needs the object store and a replica of source \"%s\""
                                .formatted(table.formatName(), source.name()));
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new LivemirrorException(SqlState.QUERY_CANCELED, "the session's thread was interrupted", exception);
        }
    }

    private void runMigration() {
        while (!isClosed) {
            try {
                migrateTables();
                completion.countDown();
                return;
            } catch (IOException | RuntimeException failure) {
                LOGGER.debug("Cannot upgrade the column types of finished sources yet: {}", failure.toString());
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_DELAY_MILLIS));
            }
        }
    }

    private void migrateTables() throws IOException {
        Catalog catalog = services.catalogs().getCatalog();
        List<TableSchema> tables = listUnmappedTables(catalog);
        Map<TableSchema, Map<ColumnSchema, List<DataType>>> sourceTypes = new ConcurrentHashMap<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            catalog.sources().values().stream()
                    .filter(source -> sourceIds.contains(source.id()))
                    .map(source -> CompletableFuture.runAsync(() -> addTypes(source, tables, sourceTypes), executor))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        sourceTypes.forEach((table, typesByColumn) -> {
            Map<String, DataType> newTypes = new HashMap<>();
            typesByColumn.forEach((column, types) -> newTypes.put(column.name(), chooseType(table, column, types)));
            services.catalogs().update(editor -> storeTypes(editor, table, newTypes));
        });
    }

    /** Omits each table whose types another source has supplied, or will when it connects. */
    private List<TableSchema> listUnmappedTables(Catalog catalog) throws IOException {
        Set<Integer> mappedIds = new HashSet<>(catalog.bindings().origins().keySet());
        for (SourceDefinition source : catalog.sources().values()) {
            MappingState state = source.origin() != null && !source.finished() && isUnbound(catalog, source)
                    ? ServerIdentity.createStore(services.objectStore(), source.id())
                            .findNewestState()
                    : null;
            if (state != null) {
                state.tables().values().forEach(mapping -> mappedIds.add(mapping.tableId()));
            }
        }
        return catalog.tables().values().stream()
                .map(TableDefinition::schema)
                .filter(table -> tableIds.contains(table.id()) && !mappedIds.contains(table.id()))
                .toList();
    }

    /** Adds each text column in which {@code source} has a value, with its type on the server if that still has it. */
    private void addTypes(
            SourceDefinition source,
            List<TableSchema> tables,
            Map<TableSchema, Map<ColumnSchema, List<DataType>>> sourceTypes) {
        Map<List<String>, DataType> serverTypes = null;
        for (TableSchema table : tables) {
            for (ColumnSchema column : listTextColumns(table)) {
                if (!mirror.hasValues(table, source.name(), column.id())) {
                    continue;
                }
                serverTypes = serverTypes == null ? readServerTypes(source) : serverTypes;
                DataType type = serverTypes.get(List.of(table.schemaName(), table.name(), column.name()));
                List<DataType> types = sourceTypes
                        .computeIfAbsent(table, _ -> new ConcurrentHashMap<>())
                        .computeIfAbsent(column, _ -> new CopyOnWriteArrayList<>());
                if (type != null && type.getStoredType().kind().isString()) {
                    types.add(type);
                }
            }
        }
    }

    private Map<List<String>, DataType> readServerTypes(SourceDefinition source) {
        SourceServer server;
        try {
            server = new SourceServer(services.cipher()
                    .decryptUrl(Objects.requireNonNull(source.origin()).connectionUrl()));
        } catch (LivemirrorException exception) {
            return reportUnknownTypes(source, exception);
        }
        try (SourceConnection connection = server.connect(SourceServer.Purpose.CONTROL)) {
            return SourceTypes.readColumnTypes(connection);
        } catch (SQLException exception) {
            return reportUnknownTypes(source, server.convertFailure(exception));
        } catch (LivemirrorException exception) {
            return reportUnknownTypes(source, exception);
        }
    }

    private static Map<List<String>, DataType> reportUnknownTypes(SourceDefinition source, LivemirrorException cause) {
        LOGGER.warn("Cannot read the column types of finished source {}: {}", source.name(), cause.getMessage());
        return Map.of();
    }

    private DataType chooseType(TableSchema table, ColumnSchema column, List<DataType> serverTypes) {
        try {
            DataType type = ColumnTypeMerger.mergeTypes(TextColumnMigration.LOST_TYPE, serverTypes);
            return type.kind() == TypeKind.TEXT
                            || type.kind() == TypeKind.OPAQUE
                            || mirror.hasOnlyValidValues(table, column.id(), type)
                    ? type
                    : TextColumnMigration.LOST_TYPE;
        } catch (LivemirrorException _) {
            return TextColumnMigration.LOST_TYPE;
        }
    }

    private void storeTypes(CatalogEditor editor, TableSchema table, Map<String, DataType> typesByName) {
        Catalog catalog = editor.getCatalog();
        TableDefinition current = catalog.tables().get(table.id());
        if (current == null || catalog.bindings().origins().containsKey(table.id())) {
            return;
        }
        if (!current.schema().equals(table)) {
            throw new CancellationException("table " + table.formatName() + " was altered meanwhile");
        }
        TableEditor tableEditor = TableEditor.alterTable(current);
        typesByName.forEach(tableEditor::widenColumn);
        editor.putTable(tableEditor.build());
        TextColumnMigration.recordMigration(editor, current);
    }

    private static boolean isUnbound(Catalog catalog, SourceDefinition source) {
        return catalog.bindings().origins().values().stream()
                .allMatch(origin -> origin.findBinding(source.id()) == null);
    }

    private static List<ColumnSchema> listTextColumns(TableSchema table) {
        return table.columns().stream()
                .filter(column -> column.type().equals(DataType.TEXT))
                .toList();
    }
}
