package io.livemirror.connector.postgres.session;

import io.livemirror.connector.postgres.schema.MemberSizes;
import io.livemirror.connector.postgres.source.DdlDetector;
import io.livemirror.connector.postgres.source.HeartbeatEmitter;
import io.livemirror.connector.postgres.source.Publication;
import io.livemirror.connector.postgres.source.PublishedTable;
import io.livemirror.connector.postgres.source.ReplicationSlot;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.postgres.source.XidSnapshot;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads the source's catalog, periodically, and before the stream applies a change or a heartbeat that may follow DDL. */
final class SchemaWatcher {
    private static final long VISIBILITY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final String LOCK_NOT_AVAILABLE = "55P03";

    private final ConnectorContext context;
    private final FollowedTables tables;
    private final SessionScope scope;
    /** Reads are serialized on this connection's monitor and numbered, so that an older one never undoes a newer one. */
    private final SourceConnection connection;

    private volatile int awaitedXid;
    /** A position after the last reading that differed from the one before it. */
    private long changeLsn = Long.MAX_VALUE;

    private long readCount;
    private long appliedCatalogVersion;
    private @Nullable Reading latest;
    private @Nullable Reading applied;
    private String detectorValue = "";
    private volatile String detectorExpression = "";

    /** A reading includes the DDL that a heartbeat at or before {@code lsn} has detected. */
    private record Reading(long number, long lsn, Publication publication) {}

    SchemaWatcher(ConnectorContext context, FollowedTables tables, SessionScope scope, SourceConnection connection) {
        this.context = context;
        this.tables = tables;
        this.scope = scope;
        this.connection = connection;
        tables.setPublicationReader(() -> readPublication().publication);
    }

    /** Follows any DDL so far, in a transaction of its own. The stream continues while the catalog is read. */
    void pollCatalog() throws SQLException, IOException {
        Reading reading = readPublication();
        tables.runLocked(scope, () -> applyReading(reading));
    }

    /** Follows the DDL of transaction {@code xid} and all earlier ones. The caller holds the lock. */
    void includeTransaction(int xid) throws SQLException, InterruptedException {
        // A commit is in the WAL before other sessions see it, and for long under synchronous replication.
        while (applied == null || !applied.publication.version().snapshot().includesTransaction(xid)) {
            Reading reading = readPublication();
            if (reading.publication.version().snapshot().includesTransaction(xid)) {
                applyReading(reading);
            } else {
                awaitedXid = xid;
                scope.sleepNanos(VISIBILITY_POLL_NANOS);
            }
        }
        awaitedXid = 0;
    }

    /** Waits until new snapshots of {@code reader} include the committed transactions {@code xids}. */
    void waitUntilVisible(Set<Integer> xids, SourceConnection reader) throws SQLException, InterruptedException {
        XidSnapshot snapshot = XidSnapshot.read(reader);
        for (int xid : xids) {
            while (!snapshot.includesTransaction(xid)) {
                awaitedXid = xid;
                scope.sleepNanos(VISIBILITY_POLL_NANOS);
                snapshot = XidSnapshot.read(reader);
            }
        }
        awaitedXid = 0;
    }

    /** Returns the committed transaction whose visibility the stream is waiting for, or 0. Any thread may call it. */
    int getAwaitedXid() {
        return awaitedXid;
    }

    /** Follows any change to the mirrored tables, and any DDL if a heartbeat has a new value. The caller holds the lock. */
    void followDefinitions(String heartbeatDetectorValue, long lsn) throws SQLException {
        boolean hasDetectedDdl = !detectorValue.equals(heartbeatDetectorValue);
        detectorValue = heartbeatDetectorValue;
        if (applied == null || (hasDetectedDdl && applied.lsn < lsn)) {
            applyReading(readPublication());
        } else {
            followMirroredTables();
        }
    }

    /** Follows any change to the mirrored tables or to the mappings. The caller holds the lock. */
    void followMirroredTables() throws SQLException {
        if (applied != null
                && (tables.needsReconciliation()
                        || context.catalogs().getCatalog().definitionVersion() != appliedCatalogVersion)) {
            applyReading(applied);
        }
    }

    /** Returns the {@link DdlDetector} expression for the next heartbeat. It needs no lock. */
    String getDetectorExpression() {
        return detectorExpression;
    }

    long measureRetainedBytes() throws SQLException {
        synchronized (connection) {
            long byteCount = context.slot().measureRetainedBytes(connection);
            ReplicationSlot.shortenRestart(connection, byteCount);
            return byteCount;
        }
    }

    private Reading readPublication() throws SQLException {
        synchronized (connection) {
            Publication confirmed = latest == null ? null : latest.publication.confirmUnchanged(connection);
            latest = latest != null && confirmed != null
                    ? new Reading(++readCount, latest.lsn, confirmed)
                    : new Reading(
                            ++readCount,
                            readLsn(),
                            Publication.read(connection, context.options().publicationName()));
            return latest;
        }
    }

    private long readLsn() throws SQLException {
        synchronized (connection) {
            return ReplicationSlot.parseLsn(connection.queryText("SELECT pg_current_wal_insert_lsn()"));
        }
    }

    private void applyReading(Reading reading) throws SQLException {
        if (applied != null && applied.number > reading.number) {
            return;
        }
        long catalogVersion = context.catalogs().getCatalog().definitionVersion();
        boolean isUnchanged = applied != null
                && applied.publication.tables().equals(reading.publication.tables())
                && applied.publication.partitions().equals(reading.publication.partitions())
                && !tables.needsReconciliation()
                && catalogVersion == appliedCatalogVersion;
        boolean isStreamCurrent = tables.getStreamLsn() >= changeLsn;
        if (applied == null || !applied.publication.tables().equals(reading.publication.tables())) {
            changeLsn = readLsn();
        }
        applied = reading;
        appliedCatalogVersion = catalogVersion;
        if (isUnchanged) {
            return;
        }
        detectorExpression = DdlDetector.formatExpression(reading.publication.tables());
        tables.reconcileTables(reading.publication, measureMembers(reading.publication), isStreamCurrent);
    }

    /** ATTACH PARTITION adds rows without sending them, and TRUNCATE can remove them so. A file without a page has none. */
    private MemberSizes measureMembers(Publication publication) throws SQLException {
        Map<Integer, Map<Long, Long>> knownFileNodes = tables.getFileNodesByOid();
        Set<Long> emptyOids = new HashSet<>();
        synchronized (connection) {
            long lsn = readLsn();
            long micros = HeartbeatEmitter.readClockMicros(connection);
            connection.execute("BEGIN; SET LOCAL lock_timeout = '100ms'");
            try {
                for (PublishedTable table : publication.tables()) {
                    Map<Long, Long> known = knownFileNodes.getOrDefault(table.oid(), table.fileNodes());
                    for (long oid : table.hierarchy().members().keySet()) {
                        if (!Objects.equals(known.get(oid), table.fileNodes().get(oid))
                                && connection
                                        .queryText("SELECT pg_relation_size(?::int8::oid)", oid)
                                        .equals("0")) {
                            emptyOids.add(oid);
                        }
                    }
                }
            } catch (SQLException exception) {
                if (!LOCK_NOT_AVAILABLE.equals(exception.getSQLState())) {
                    throw exception;
                }
            }
            connection.execute("ROLLBACK");
            return new MemberSizes(emptyOids, lsn, micros);
        }
    }
}
