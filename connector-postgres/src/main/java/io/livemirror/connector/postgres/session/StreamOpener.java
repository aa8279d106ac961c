package io.livemirror.connector.postgres.session;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.TableDefinition;
import io.livemirror.cluster.catalog.TableOrigin;
import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.connector.postgres.schema.AffectedTables;
import io.livemirror.connector.postgres.schema.DivergedMappings;
import io.livemirror.connector.postgres.schema.MappingState;
import io.livemirror.connector.postgres.schema.MappingStore;
import io.livemirror.connector.postgres.schema.TableMapping;
import io.livemirror.connector.postgres.source.HeartbeatEmitter;
import io.livemirror.connector.postgres.source.LockWatchdog;
import io.livemirror.connector.postgres.source.Publication;
import io.livemirror.connector.postgres.source.ReplicationSlot;
import io.livemirror.connector.postgres.source.ReplicationStream;
import io.livemirror.connector.postgres.source.ServerIdentity;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.postgres.source.SourceServer.Purpose;
import io.livemirror.connector.postgres.source.StreamPacer;
import io.livemirror.core.error.LivemirrorException;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a session's stream starts: at the saved position, once the server has shown that it has the history that
 * the mirror applied, or in a new slot, after which every table is loaded (journal/decisions/source-history.md).
 */
final class StreamOpener {
    private static final long PUBLICATION_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    /** The saved offset of a source whose rows no slot continues. */
    static final long NO_LSN = 0;

    /** A stream, and the position and the state that precede its first message. {@code identity} is the server's now. */
    record Start(
            ReplicationStream stream,
            SenderPosition position,
            MappingState state,
            ServerIdentity identity,
            PublicationReader reader) {}

    private final ConnectorContext context;
    private final SessionScope scope;
    private final LogWriter log;
    private final SourceConnection control;
    private final ReplicationSlot slot;
    private final StreamPacer pacer;
    private volatile @Nullable String publicationProblem;

    /** The last reading, or null if it failed. */
    private @Nullable Publication publication;

    /** Null until the saved state is known. */
    private @Nullable PublicationReader reader;

    StreamOpener(ConnectorContext context, SessionScope scope, LogWriter log, SourceConnection control)
            throws SQLException {
        this.context = context;
        this.scope = scope;
        this.log = log;
        this.control = control;
        slot = context.slot();
        pacer = StreamPacer.measureLink(control, context.options().heartbeatIntervalMicros() * 1000);
    }

    /** Returns why {@link #openStream} is waiting for the publication, or null. */
    @Nullable
    String getPublicationProblem() {
        return publicationProblem;
    }

    /** {@code isSlotUndecodable} tells that the previous session failed at WAL that the server cannot decode. */
    Start openStream(boolean isSlotUndecodable) throws SQLException, IOException, InterruptedException {
        SenderPosition saved = log.getSavedPosition();
        MappingState state = saved.stateId() == 0 ? null : context.store().findState(saved.stateId());
        boolean isStateLost = state == null && saved.stateId() != 0;
        if (isStateLost) {
            state = replaceLostState(saved);
        }
        if (state != null && state.identity().slotGeneration() > slot.generation()) {
            throw new CancellationException("this node has not yet loaded the catalog version that reloads the source");
        }
        // RELOAD can have moved the source to another database, whose OIDs are unrelated.
        boolean hasSameSlot = state != null && state.identity().slotGeneration() == slot.generation();
        reader = new PublicationReader(
                control,
                context.options().publicationName(),
                state != null && hasSameSlot ? state.tables().values() : List.of());
        if (state != null && hasSameSlot && saved.offset() != NO_LSN) {
            SourceConnection replication = connect(Purpose.REPLICATION);
            ServerIdentity identity = ServerIdentity.read(replication, slot);
            ReplicationStream stream = resumeStream(replication, state.identity(), saved);
            // The server decodes up to the saved position meanwhile.
            boolean isContinued = !isSlotUndecodable && checkPublication();
            skipToSavedPosition(stream, saved);

            if (isContinued) {
                return new Start(
                        stream,
                        new SenderPosition(saved.offset(), context.store().upgradeState(state, saved.stateId())),
                        state,
                        identity,
                        reader);
            }
            replication.close();
        }
        int provenFingerprint = state == null ? 0 : proveHistory(state, saved);
        Map<String, TableMapping> mappings = new TreeMap<>();
        if (state != null) {
            discardRows(state, MappingStore.setFingerprint(saved.stateId(), provenFingerprint));
            int generationCount = slot.generation() - state.identity().slotGeneration();
            state.tables().forEach((name, mapping) -> mappings.put(name, mapping.withNewSlot(generationCount)));
        } else if (isStateLost) {
            saveReloadStart(saved.stateId());
        }
        boolean hadSlot = state != null
                && new ReplicationSlot(
                                slot.ownerId(),
                                slot.sourceId(),
                                state.identity().slotGeneration())
                        .isPresent(control);
        long startLsn;
        try (SourceConnection connection = connect(Purpose.BULK)) {
            slot.dropGenerations(connection, slot.generation() - 1);
            startLsn = slot.createSlot(connection);
        }
        SourceConnection replication = connect(Purpose.REPLICATION);
        ServerIdentity newIdentity = ServerIdentity.read(replication, slot);
        if (state != null && !state.identity().systemId().equals(newIdentity.systemId())) {
            discardOids(mappings);
        } else if (state != null) {
            boolean mayHaveLostDdl = provenFingerprint != readServerFingerprint(newIdentity);
            if (mayHaveLostDdl || !hadSlot || saved.offset() == NO_LSN) {
                forgetReusableNumbers(mappings, reader.readPublication(), mayHaveLostDdl);
            }
        }
        state = new MappingState(newIdentity, mappings);
        SenderPosition position = new SenderPosition(startLsn, context.store().writeState(state, saved.stateId()));
        if (isStateLost) {
            emptyUnmappedTables(mappings);
        }
        return new Start(startStream(replication, startLsn), position, state, state.identity(), reader);
    }

    /** Removes the OIDs and column numbers that can now stand for other objects, from {@code mappings} and from the catalog. */
    private void forgetReusableNumbers(
            Map<String, TableMapping> mappings, Publication publication, boolean mayHaveLostDdl) throws SQLException {
        DivergedMappings diverged = new DivergedMappings(mappings, publication);
        // Servers from one machine image share their system identifier.
        if (!diverged.hasCommonHistory()) {
            discardOids(mappings);
        } else if (mayHaveLostDdl) {
            diverged.forgetUnprovenNumbers(control);
            diverged.forgetUnprovenLabels();
            context.catalogs().update(editor -> diverged.renumberMovedColumns(editor, context.sourceId()));
        }
    }

    /**
     * Returns the server's fingerprint if it has all DDL of {@code state}, and otherwise 0. A position with {@link #NO_LSN}
     * saves it for later sessions, because it replaces the position and the watermark that prove this.
     */
    private int proveHistory(MappingState state, SenderPosition saved) throws SQLException {
        try (SourceConnection replication = connect(Purpose.REPLICATION)) {
            ServerIdentity identity = ServerIdentity.read(replication, slot);
            int fingerprint = readServerFingerprint(identity);
            boolean isProven = saved.offset() == NO_LSN
                    ? MappingStore.getFingerprint(saved.stateId()) == fingerprint
                    : identity.systemId().equals(state.identity().systemId())
                            && !mayHaveLostDdl(replication, state, identity, saved.offset(), log.getTimestamp());
            return isProven ? fingerprint : 0;
        }
    }

    /** Returns a hash that is never 0, and that a restart, a restore or a promotion changes. */
    private int readServerFingerprint(ServerIdentity identity) throws SQLException {
        return Objects.hash(ServerIdentity.readStartMicros(control), identity.systemId(), identity.timeline())
                | Integer.MIN_VALUE;
    }

    /** Returns whether the server can lack DDL that {@code state} has. {@code savedMicros} is the watermark before the reload. */
    private boolean mayHaveLostDdl(
            SourceConnection replication, MappingState state, ServerIdentity identity, long savedLsn, long savedMicros)
            throws SQLException {
        if (identity.timeline() == state.identity().timeline()) {
            return ServerIdentity.readStartMicros(control) > savedMicros
                    || ReplicationSlot.parseLsn(control.queryText("SELECT pg_current_wal_lsn()")) < savedLsn;
        }
        Catalog catalog = context.catalogs().getCatalog();
        SnapshotGuard guard = new SnapshotGuard(context);
        return !state.identity().hasTimelineThrough(replication, savedLsn)
                || state.tables().values().stream()
                        .anyMatch(mapping -> guard.getLatestChangeMicros(catalog, mapping.tableId()) > savedMicros + 1);
    }

    /**
     * On another system, an equal OID or column number is a coincidence, and must not count as a rename. The tables are
     * numbered from 1 instead, in the range of the system catalogs, so they match only by name.
     */
    private static void discardOids(Map<String, TableMapping> mappings) {
        int oid = 0;
        for (Map.Entry<String, TableMapping> entry : mappings.entrySet()) {
            entry.setValue(entry.getValue().withOid(++oid));
        }
    }

    /** A state can be damaged, and a restored checkpoint can name one that was deleted since. Only a reload continues then. */
    private @Nullable MappingState replaceLostState(SenderPosition saved) throws IOException, SQLException {
        MappingState newest = context.store().findNewestState();
        boolean isReloading = saved.offset() == NO_LSN
                || (newest == null
                        ? slot.generation() > 0 && !slot.isPresent(control)
                        : newest.identity().slotGeneration() < slot.generation());
        if (!isReloading) {
            throw ServerIdentity.createHistoryError(
                    "the connector's state in postgres/%d/ is missing or damaged".formatted(context.sourceId()));
        }
        return newest;
    }

    /** Without this, a session that follows an interruption would take the new slot for that of the lost state. */
    private void saveReloadStart(long stateId) throws InterruptedException {
        log.getTransaction();
        log.commit(new SenderPosition(NO_LSN, stateId));
        log.sendHeartbeat(log.getTimestamp());
        while (log.getSavedPosition().offset() != NO_LSN) {
            scope.sleepNanos(context.options().heartbeatIntervalMicros() * 1000);
        }
    }

    /** Removes the source's rows from the tables that only a lost state named. Those still published start to load before the first heartbeat. */
    private void emptyUnmappedTables(Map<String, TableMapping> mappings) {
        Map<Integer, TableDefinition> tables =
                new TreeMap<>(context.catalogs().getCatalog().tables());
        mappings.values().forEach(mapping -> tables.remove(mapping.tableId()));
        for (TableDefinition table : tables.values()) {
            log.getTransaction().beginLoad(table.schema());
            log.getTransaction().endLoad(table.schema());
        }
    }

    /** The slot is confirmed only up to an earlier boundary, so that the server can send the saved one again. */
    private ReplicationStream resumeStream(SourceConnection replication, ServerIdentity identity, SenderPosition saved)
            throws SQLException {
        identity.requirePosition(replication, saved.offset());
        if (MappingStore.getFingerprint(saved.stateId()) == 0) {
            identity.requireTimeline(replication, saved.offset());
            long confirmedLsn = slot.requireChangesAfter(control, saved.offset());
            // A restored server has restarted, and its slot is behind any position that its copy lacks.
            if (confirmedLsn == saved.offset() || ServerIdentity.readStartMicros(control) <= log.getTimestamp()) {
                return startStream(replication, saved.offset());
            }
            ReplicationStream stream = startStream(replication, confirmedLsn);
            if (!stream.skipToRecord(saved.offset(), log.getTimestamp() + 1)) {
                throw createMissingRecord(saved);
            }
            return stream;
        }
        return startStream(replication, slot.requireChangesAfter(control, saved.offset() - 1));
    }

    private static void skipToSavedPosition(ReplicationStream stream, SenderPosition saved) throws SQLException {
        int fingerprint = MappingStore.getFingerprint(saved.stateId());
        if (fingerprint != 0 && !stream.skipToBoundary(saved.offset(), fingerprint)) {
            throw createMissingRecord(saved);
        }
    }

    private static LivemirrorException createMissingRecord(SenderPosition saved) {
        return ServerIdentity.createDivergence(
                "its WAL lacks the record that the mirror applied at " + ReplicationSlot.formatLsn(saved.offset()));
    }

    /**
     * Marks every table as loading, and returns once that is saved and the publication is usable. No query can read the
     * source's rows meanwhile, so its clock alone is a valid heartbeat, and the cluster's snapshot advances.
     */
    private void discardRows(MappingState state, long stateId) throws SQLException, InterruptedException {
        if (log.getSavedPosition().offset() != NO_LSN) {
            new SnapshotGuard(context)
                    .announceReloads(state.tables().values().stream()
                            .map(TableMapping::tableId)
                            .toList());
        }
        for (TableMapping mapping : state.tables().values()) {
            TableDefinition table = context.catalogs().getCatalog().tables().get(mapping.tableId());
            if (table != null) {
                log.getTransaction().beginLoad(table.schema());
            }
        }
        log.commit(new SenderPosition(NO_LSN, stateId));
        UnpublishedTableRecorder unpublishedTables = new UnpublishedTableRecorder(context);
        long pollNanos = System.nanoTime();
        while (true) {
            long micros = HeartbeatEmitter.readClockMicros(control);
            boolean isUsable = checkPublication();
            markUnmappedTables(state);
            unpublishedTables.recordTables(control, publication);
            log.sendHeartbeat(micros);
            scope.sleepNanos(context.options().heartbeatIntervalMicros() * 1000);
            if (log.getSavedPosition().offset() == NO_LSN && System.nanoTime() - pollNanos >= 0) {
                if (isUsable) {
                    return;
                }
                slot.dropGenerations(control, slot.generation());
                pollNanos = System.nanoTime() + PUBLICATION_POLL_NANOS;
            }
        }
    }

    /** A table that was published after {@code state} was written lacks the source's rows too. */
    private void markUnmappedTables(MappingState state) {
        if (publication != null) {
            AffectedTables affected =
                    new AffectedTables(context.catalogs().getCatalog(), context.sourceId(), state.tables());
            new SnapshotGuard(context).raiseValidFrom(affected.findUnmappedIds(publication), TableOrigin.UNSEEN);
        }
    }

    private boolean checkPublication() throws SQLException {
        try {
            publication = Objects.requireNonNull(reader).readPublication();
            publicationProblem = null;
            return true;
        } catch (LivemirrorException exception) {
            publication = null;
            publicationProblem = exception.getMessage();
            return false;
        }
    }

    /** The caller first checks the slot's position, because a slot that has advanced may be in use by another cluster. */
    private ReplicationStream startStream(SourceConnection replication, long startLsn) throws SQLException {
        slot.terminateSender(control);
        LockWatchdog.terminateReaders(control, slot.getLockKey());

        return new ReplicationStream(
                replication, slot, Objects.requireNonNull(reader).getName(), startLsn, pacer);
    }

    private SourceConnection connect(Purpose purpose) throws SQLException {
        return scope.addResource(
                context.connections().connect(purpose, purpose == Purpose.REPLICATION ? pacer.getBufferBytes() : 0));
    }
}
