package io.livemirror.connector.postgres.session;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.CatalogEditor;
import io.livemirror.cluster.catalog.TableDefinition;
import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.connector.postgres.schema.MappingState;
import io.livemirror.connector.postgres.schema.TableMapping;
import io.livemirror.connector.postgres.schema.TableReconciler;
import io.livemirror.connector.postgres.schema.TableReconciler.Result;
import io.livemirror.connector.postgres.source.PublishedTable;
import io.livemirror.connector.postgres.source.ServerIdentity;
import io.livemirror.core.schema.TableSchema;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state of a session's tables, and the log that it must agree with. Callers hold {@link #lock}, and leave no
 * transaction open when they release it. A change of state is saved with the transaction that causes it.
 */
final class FollowedTables {
    private static final Logger LOGGER = LoggerFactory.getLogger(FollowedTables.class);
    private static final String UNPUBLISHED =
            "it is no longer published; publish it again, drop the mirrored table, or run RELOAD TABLE to remove this source's rows";

    /** Work that needs the lock. */
    @FunctionalInterface
    interface LockedAction {
        void run() throws IOException, SQLException;
    }

    /** Fair, so that a load and a busy stream take turns. */
    final ReentrantLock lock = new ReentrantLock(true);

    final LogWriter log;

    private final ConnectorContext context;
    private final ServerIdentity identity;
    private final Map<String, FollowedTable> tablesByName = new TreeMap<>();
    private final Map<Integer, FollowedTable> tablesByOid = new HashMap<>();
    private boolean hasUnwrittenState;
    private long revision;
    private volatile @Nullable String error;
    private volatile int unloadedCount;

    FollowedTables(
            ConnectorContext context, LogWriter log, ServerIdentity identity, @Nullable MappingState savedState) {
        this.context = context;
        this.log = log;
        this.identity = identity;
        hasUnwrittenState = savedState == null || !savedState.identity().equals(identity);
        if (savedState != null) {
            savedState.tables().forEach((name, mapping) -> tablesByName.put(name, new FollowedTable(mapping)));
        }
    }

    /** Returns a number that changes whenever a mapping or a mirrored table's definition does. */
    long getRevision() {
        return revision;
    }

    /** Returns the tables that have failed and why, or null. It needs no lock. */
    @Nullable
    String getError() {
        return error;
    }

    /** Returns the number of tables that are waiting for a load or being loaded. It needs no lock. */
    int getUnloadedCount() {
        return unloadedCount;
    }

    @Nullable
    FollowedTable findTable(int oid) {
        return tablesByOid.get(oid);
    }

    @Nullable
    TableMapping findMapping(PublishedTable table) {
        FollowedTable followed = tablesByName.get(table.formatName());
        return followed == null ? null : followed.mapping;
    }

    @Nullable
    FollowedTable findTableToLoad() {
        return tablesByName.values().stream()
                .filter(FollowedTable::canStartLoad)
                .findFirst()
                .orElse(null);
    }

    /** Follows the differences between the source's tables, the mirrored tables and the mappings. */
    void reconcileTables(List<PublishedTable> published, Set<Long> emptyPartitionOids) {
        Map<String, Result> results = new LinkedHashMap<>();
        Catalog catalog = context.catalogs().getCatalog();
        CatalogEditor trial = new CatalogEditor(catalog);
        computeResults(published, emptyPartitionOids, trial, results);
        if (trial.build().version() != catalog.version()) {
            catalog =
                    context.catalogs().update(editor -> computeResults(published, emptyPartitionOids, editor, results));
        }
        tablesByOid.clear();
        for (PublishedTable source : published) {
            Result result = results.get(source.formatName());
            if (result != null) {
                FollowedTable table = applyResult(source.formatName(), result, catalog);
                tablesByOid.put(source.oid(), table);
            }
        }
        Set<String> publishedNames =
                published.stream().map(PublishedTable::formatName).collect(Collectors.toSet());
        for (String name : List.copyOf(tablesByName.keySet())) {
            if (!results.containsKey(name)) {
                handleUnmappedTable(name, publishedNames.contains(name), catalog);
            }
        }
        updateStatus();
    }

    /** Discards the table's rows, so that queries on it fail until it is loaded again. */
    void invalidateTable(FollowedTable table, String cause) {
        table.cancelLoad();
        LOGGER.info(
                "Table {} of source {} must be loaded: {}",
                table.mapping.source().formatName(),
                context.sourceName(),
                cause);
        if (table.schema != null) {
            log.getTransaction().beginLoad(table.schema);
        }
        setMapping(table, table.mapping.withLoaded(false));
        updateStatus();
    }

    /** The message can quote a row's values, so it goes to {@code system.sources} and not to the log. */
    void failTable(FollowedTable table, String message) {
        table.recordFailure(message);
        invalidateTable(table, "it failed, and system.sources has the cause");
    }

    void completeLoad(FollowedTable table, TableSchema schema) {
        log.getTransaction().endLoad(schema);
        table.load = null;
        table.clearFailure();
        setMapping(table, table.mapping.withLoaded(true));
        updateStatus();
    }

    /** Runs {@code action} as one transaction between the source's own. If it fails, the session ends. */
    void runLocked(SessionScope scope, LockedAction action) throws IOException, SQLException {
        lock.lock();
        try {
            scope.requireActive();
            action.run();
            commit(log.getPosition().offset());
        } catch (IOException | SQLException | RuntimeException | Error failure) {
            scope.endScope(failure);
            throw failure;
        } finally {
            lock.unlock();
        }
    }

    /** Commits any open transaction, and records that the stream continues after {@code lsn}. */
    void commit(long lsn) throws IOException {
        long stateId = log.getPosition().stateId();
        if (hasUnwrittenState) {
            Map<String, TableMapping> mappings = new TreeMap<>();
            tablesByName.forEach((name, table) -> mappings.put(name, table.mapping));
            stateId = context.store().writeState(new MappingState(identity, mappings), stateId);
            hasUnwrittenState = false;
        }
        log.commit(new SenderPosition(lsn, stateId));
    }

    private void computeResults(
            List<PublishedTable> published,
            Set<Long> emptyPartitionOids,
            CatalogEditor editor,
            Map<String, Result> results) {
        results.clear();
        for (PublishedTable table : published) {
            Result result = TableReconciler.reconcileTable(
                    findMapping(table), table, editor, context::getReloadCount, emptyPartitionOids);
            if (result != null) {
                results.put(table.formatName(), result);
            }
        }
    }

    private FollowedTable applyResult(String name, Result result, Catalog catalog) {
        FollowedTable table = tablesByName.get(name);
        TableMapping previous = table == null ? null : table.mapping;
        if (table == null) {
            table = new FollowedTable(result.mapping());
            tablesByName.put(name, table);
        }
        setSchema(table, catalog.tables().get(result.mapping().tableId()));
        if (!result.mapping().equals(previous)) {
            hasUnwrittenState = true;
            setMapping(table, result.mapping());
            boolean keepsLoad = previous != null
                    && result.reloadCause() == null
                    && previous.layouts().equals(table.mapping.layouts());
            if (!table.mapping.isLoaded() && !keepsLoad) {
                table.clearFailure();
                invalidateTable(
                        table,
                        result.reloadCause() == null ? "its columns changed during a load" : result.reloadCause());
            }
        }
        return table;
    }

    /** Handles a table that is no longer published, or whose mirrored table the user has dropped. */
    private void handleUnmappedTable(String name, boolean isPublished, Catalog catalog) {
        FollowedTable table = Objects.requireNonNull(tablesByName.get(name));
        setSchema(table, catalog.tables().get(table.mapping.tableId()));
        TableSchema schema = table.schema;
        boolean isReloaded = context.getReloadCount(table.mapping.tableId()) != table.mapping.reloadCount();
        if (schema != null && !isReloaded) {
            if (!UNPUBLISHED.equals(table.mapping.problem())) {
                setMapping(table, table.mapping.withProblem(UNPUBLISHED));
                invalidateTable(table, UNPUBLISHED);
            }
            return;
        }
        table.cancelLoad();
        if (schema != null) {
            log.getTransaction().beginLoad(schema);
            log.getTransaction().endLoad(schema);
        }
        // A published table's mapping is kept, so that its mirrored table is not created again.
        if (!isPublished) {
            tablesByName.remove(name);
            hasUnwrittenState = true;
        }
    }

    private void setMapping(FollowedTable table, TableMapping mapping) {
        hasUnwrittenState |= !mapping.equals(table.mapping);
        table.mapping = mapping;
        revision++;
    }

    private void setSchema(FollowedTable table, @Nullable TableDefinition definition) {
        TableSchema schema = definition == null ? null : definition.schema();
        if (!Objects.equals(schema, table.schema)) {
            table.schema = schema;
            revision++;
        }
    }

    private void updateStatus() {
        StringBuilder errors = new StringBuilder();
        int count = 0;
        for (FollowedTable table : tablesByName.values()) {
            String message = table.mapping.problem() != null ? table.mapping.problem() : table.failure;
            boolean isDropped = table.schema == null && table.mapping.tableId() != 0;
            if (message != null && !isDropped) {
                errors.append(errors.isEmpty() ? "table " : "; table ")
                        .append(table.mapping.source().formatName())
                        .append(": ")
                        .append(message);
            }
            count += table.schema != null && !table.mapping.isLoaded() ? 1 : 0;
        }
        error = errors.isEmpty() ? null : errors.toString();
        unloadedCount = count;
    }
}
