package io.livemirror.connector.postgres.session;

import io.livemirror.connector.postgres.schema.TableMapping;
import io.livemirror.connector.postgres.source.Publication;
import io.livemirror.connector.postgres.source.PublishedTable;
import io.livemirror.connector.postgres.source.SourceConnection;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads the source's catalog, both periodically and before the stream applies a change that may follow DDL. */
final class SchemaWatcher {
    private static final long VISIBILITY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final ConnectorContext context;
    private final FollowedTables tables;
    private final SessionScope scope;
    /** Reads are serialized on this connection's monitor and numbered, so that an older one never undoes a newer one. */
    private final SourceConnection connection;

    private volatile int awaitedXid;
    private long readCount;
    private long appliedCatalogVersion;
    private @Nullable Reading applied;

    private record Reading(long number, Publication publication) {}

    SchemaWatcher(ConnectorContext context, FollowedTables tables, SessionScope scope, SourceConnection connection) {
        this.context = context;
        this.tables = tables;
        this.scope = scope;
        this.connection = connection;
    }

    /** Follows any DDL so far, in a transaction of its own. The stream continues while the catalog is read. */
    void pollCatalog() throws SQLException, IOException {
        Reading reading = readPublication();
        tables.runLocked(scope, () -> applyReading(reading));
    }

    /** Follows the DDL of transaction {@code xid} and all earlier ones. The caller holds the lock. */
    void includeTransaction(int xid) throws SQLException, InterruptedException {
        // A commit is in the WAL before other sessions see it, and for long under synchronous replication.
        while (applied == null || !applied.publication.snapshot().includesTransaction(xid)) {
            Reading reading = readPublication();
            if (reading.publication.snapshot().includesTransaction(xid)) {
                applyReading(reading);
            } else {
                awaitedXid = xid;
                scope.sleepNanos(VISIBILITY_POLL_NANOS);
            }
        }
        awaitedXid = 0;
    }

    /** Returns the committed transaction whose visibility the stream is waiting for, or 0. Any thread may call it. */
    int getAwaitedXid() {
        return awaitedXid;
    }

    long measureRetainedBytes() throws SQLException {
        synchronized (connection) {
            return context.slot().measureRetainedBytes(connection);
        }
    }

    private Reading readPublication() throws SQLException {
        synchronized (connection) {
            return new Reading(++readCount, Publication.read(connection, context.publicationName()));
        }
    }

    private void applyReading(Reading reading) throws SQLException {
        if (applied != null && applied.number > reading.number) {
            return;
        }
        long catalogVersion = context.catalogs().getCatalog().version();
        boolean isUnchanged = applied != null
                && applied.publication.tables().equals(reading.publication.tables())
                && catalogVersion == appliedCatalogVersion;
        applied = reading;
        appliedCatalogVersion = catalogVersion;
        if (isUnchanged) {
            return;
        }
        Set<Long> emptyPartitionOids = new HashSet<>();
        for (PublishedTable table : reading.publication.tables()) {
            TableMapping mapping = tables.findMapping(table);
            if (mapping == null || !table.isPartitioned()) {
                continue;
            }
            for (long oid : table.fileNodes().keySet()) {
                if (!mapping.source().fileNodes().containsKey(oid) && isEmptyPartition(oid)) {
                    emptyPartitionOids.add(oid);
                }
            }
        }
        tables.reconcileTables(reading.publication.tables(), emptyPartitionOids);
    }

    /** ATTACH PARTITION adds rows without sending them. A partition that has never had a page has brought none. */
    private boolean isEmptyPartition(long oid) throws SQLException {
        synchronized (connection) {
            return connection
                    .queryText("SELECT pg_relation_size(?::int8::oid)", oid)
                    .equals("0");
        }
    }
}
