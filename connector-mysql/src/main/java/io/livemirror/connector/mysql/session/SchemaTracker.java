package io.livemirror.connector.mysql.session;

import io.livemirror.connector.mysql.client.MysqlConnection;
import io.livemirror.connector.mysql.client.ServerRequirements;
import io.livemirror.connector.mysql.schema.DatabaseSchema;
import io.livemirror.connector.mysql.schema.MysqlTable;
import io.livemirror.connector.mysql.schema.SchemaReader;
import io.livemirror.connector.runtime.schema.TableMapping;
import io.livemirror.connector.runtime.session.FollowedTable;
import io.livemirror.connector.runtime.session.FollowedTables;
import io.livemirror.connector.runtime.session.SessionScope;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Holds the stream's position and the definitions there, and makes the mirrored tables follow them. DDL changes them in log order. A
 * reading of the server counts only once the stream has passed it without meeting DDL on its table, so none is ahead of the stream.
 */
final class SchemaTracker {
    /** DDL under {@code sql_log_bin = 0} on an idle table is noticed only by a reading. */
    private static final long VERIFICATION_INTERVAL_SECONDS = 10;

    private final MysqlContext context;
    private final FollowedTables tables;
    private final FenceQueue fences;
    private final RestartGuard restart;

    private final Semaphore verificationRequests = new Semaphore(1);

    /** By table name, the offset of the session's last DDL on it. */
    private final Map<String, Long> ddlOffsets = new HashMap<>();

    private volatile DatabaseSchema schema;
    private volatile StreamPosition position;
    private long reconciledVersion = -1;

    SchemaTracker(
            MysqlContext context,
            FollowedTables tables,
            FenceQueue fences,
            RestartGuard restart,
            DatabaseSchema schema,
            StreamPosition position) {
        this.context = context;
        this.tables = tables;
        this.fences = fences;
        this.restart = restart;
        this.schema = schema;
        this.position = position;
    }

    DatabaseSchema getSchema() {
        return schema;
    }

    StreamPosition getPosition() {
        return position;
    }

    MysqlTable getDefinition(TableMapping mapping) {
        MysqlTable table = schema.findTable(mapping.source());
        if (table == null || !table.toPublishedTable().equals(mapping.source())) {
            throw new CancellationException("the table was altered as its load began");
        }
        return table;
    }

    /** Prepares for a transaction or a heartbeat with the timestamp {@code micros}. The caller holds the lock. */
    void advanceTo(long micros) throws IOException {
        if (restart.passRestart(micros)) {
            commitSchema(position, schema.withReloads());
        }
        tables.advanceTo(position.offset(), micros);
    }

    /** Commits the transaction that ends at {@code next}. The caller holds the lock. */
    void commitTransaction(StreamPosition next) throws IOException {
        if (next.run().firstOffset() == next.offset()) {
            setCheckpoint(next.run());
        }
        tables.commit(next.offset());
        position = next;
    }

    /**
     * Like {@link #commitTransaction}, for one with DDL on {@code affectedNames}. The log saves the definitions before the catalog
     * follows them, so no later session starts with older ones, which would undo the DDL.
     */
    void commitDdl(StreamPosition next, DatabaseSchema nextSchema, Set<String> affectedNames) throws IOException {
        affectedNames.forEach(name -> ddlOffsets.put(name, next.offset()));
        commitSchema(next, nextSchema);
        // A reading that began before the position had advanced would not count for these tables.
        if (!affectedNames.isEmpty()) {
            verificationRequests.release();
        }
    }

    private void commitSchema(StreamPosition next, DatabaseSchema nextSchema) throws IOException {
        if (nextSchema.equals(schema)) {
            commitTransaction(next);
            return;
        }
        for (MysqlTable old : schema.tablesByName().values()) {
            MysqlTable current = nextSchema.tablesByName().get(old.name());
            for (FollowedTable table : tables.findTables(old.id())) {
                if (table.isLoading()
                        && (current == null
                                || !current.toPublishedTable().equals(old.toPublishedTable())
                                || !current.descendingKeyIndexes().equals(old.descendingKeyIndexes()))) {
                    tables.invalidateTable(table, "it was altered during its load");
                }
            }
        }
        schema = nextSchema;
        setCheckpoint(next.run());
        tables.log.getTransaction();
        commitTransaction(next);
        tables.log.flushAndWait();
        reconcileTables();
        tables.commit(next.offset());
    }

    /** Follows any change to the mirrored tables or to the mappings. The caller holds the lock, and commits afterwards. */
    void followCatalog() {
        if (tables.needsReconciliation()
                || context.source().catalogs().getCatalog().definitionVersion() != reconciledVersion) {
            reconcileTables();
        }
    }

    /** Runs until the session ends. */
    void verifyPeriodically() throws SQLException, IOException, InterruptedException {
        MysqlConnection connection =
                context.scope().addResource(context.server().connect());
        while (true) {
            if (verificationRequests.tryAcquire(VERIFICATION_INTERVAL_SECONDS, TimeUnit.SECONDS)) {
                verificationRequests.drainPermits();
            }
            verifyDefinitions(connection, null, context.scope());
        }
    }

    /** Adopts the server's definition of {@code tableName}, or of all tables if that is null, unless DDL on a table intervenes. */
    void verifyDefinitions(MysqlConnection connection, @Nullable String tableName, SessionScope scope)
            throws SQLException, IOException, InterruptedException {
        StreamPosition start = position;
        start.waitUntilVisible(connection, scope);
        Map<String, MysqlTable> reading =
                SchemaReader.readTables(connection, context.server().getDatabaseName(), tableName);
        // Without its privilege, the user would take the tables for dropped.
        ServerRequirements.requireReadAccess(context.server(), connection);
        fences.waitForStream(scope);
        tables.runLocked(context.scope(), () -> {
            DatabaseSchema adopted = schema.adoptReading(
                    reading,
                    name -> (tableName == null || tableName.equals(name))
                            && ddlOffsets.getOrDefault(name, 0L) <= start.offset());
            commitSchema(position, adopted);
        });
    }

    private void reconcileTables() {
        reconciledVersion = context.source().catalogs().getCatalog().definitionVersion();
        tables.reconcileAtStreamPosition(schema);
    }

    private void setCheckpoint(GtidRun run) {
        tables.setCheckpoint(context.createCheckpoint(run, schema));
    }
}
