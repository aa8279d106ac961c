package io.livemirror.connector.postgres.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.connector.postgres.schema.DivergedMappings;
import io.livemirror.connector.postgres.source.HeartbeatEmitter;
import io.livemirror.connector.postgres.source.HeartbeatFingerprint;
import io.livemirror.connector.postgres.source.LockWatchdog;
import io.livemirror.connector.postgres.source.Publication;
import io.livemirror.connector.postgres.source.ReplicationSlot;
import io.livemirror.connector.postgres.source.ReplicationStream;
import io.livemirror.connector.postgres.source.ServerIdentity;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.postgres.source.SourceServer.Purpose;
import io.livemirror.connector.postgres.source.StreamPacer;
import io.livemirror.connector.runtime.schema.MappingState;
import io.livemirror.connector.runtime.schema.MappingStore;
import io.livemirror.connector.runtime.schema.TableMapping;
import io.livemirror.connector.runtime.session.LogWriter;
import io.livemirror.connector.runtime.session.SessionScope;
import io.livemirror.connector.runtime.session.SnapshotGuard;
import io.livemirror.connector.runtime.session.SourceReload;
import io.livemirror.connector.runtime.session.UnpublishedTableRecorder;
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

    /** A stream, and the position and the state that precede its first message. {@code identity} is the server's now. */
    record Start(
            ReplicationStream stream,
            SenderPosition position,
            MappingState state,
            ServerIdentity identity,
            PublicationReader reader) {}

    private final PostgresContext context;
    private final SessionScope scope;
    private final LogWriter log;
    private final SourceConnection control;
    private final ReplicationSlot slot;
    private final StreamPacer pacer;
    private final SourceReload reload;
    private volatile @Nullable String publicationProblem;
    private volatile boolean isCreatingSlot;

    /** The last reading, or null if it failed. */
    private @Nullable Publication publication;

    /** Null until the saved state is known. */
    private @Nullable PublicationReader reader;

    StreamOpener(PostgresContext context, SessionScope scope, LogWriter log, SourceConnection control)
            throws SQLException {
        this.context = context;
        this.scope = scope;
        this.log = log;
        this.control = control;
        slot = context.slot();
        reload = new SourceReload(context.source(), scope, log);
        pacer = StreamPacer.measureLink(control, context.source().options().heartbeatIntervalMicros() * 1000);
    }

    /** Returns why {@link #openStream} is waiting for the publication, or null. */
    @Nullable
    String getPublicationProblem() {
        return publicationProblem;
    }

    boolean isCreatingSlot() {
        return isCreatingSlot;
    }

    /** {@code isSlotUndecodable} tells that the previous session failed at WAL that the server cannot decode. */
    Start openStream(boolean isSlotUndecodable) throws SQLException, IOException, InterruptedException {
        SenderPosition saved = log.getSavedPosition();
        MappingState state =
                saved.stateId() == 0 ? null : context.source().store().findState(saved.stateId());
        boolean isStateLost = state == null && saved.stateId() != 0;
        if (isStateLost) {
            state = replaceLostState(saved);
        }
        if (state != null && ServerIdentity.fromState(state).slotGeneration() > slot.generation()) {
            throw new CancellationException("this node has not yet loaded the catalog version that reloads the source");
        }
        // RELOAD can have moved the source to another database, whose OIDs are unrelated.
        boolean hasSameSlot = state != null && ServerIdentity.fromState(state).slotGeneration() == slot.generation();
        reader = new PublicationReader(
                control,
                context.publicationName(),
                state != null && hasSameSlot ? state.tables().values() : List.of(),
                () -> context.source().catalogs().getCatalog().features().hasLevel5());
        if (state != null && hasSameSlot && saved.offset() != SourceReload.NO_OFFSET) {
            SourceConnection replication = connect(Purpose.REPLICATION);
            ServerIdentity identity = ServerIdentity.read(replication, slot);
            SenderPosition resumed = skipLostHeartbeats(replication, ServerIdentity.fromState(state), saved);
            ReplicationStream stream = resumed.equals(saved)
                    ? resumeStream(replication, ServerIdentity.fromState(state), saved)
                    : startStream(replication, resumed.offset());
            // The server decodes up to the saved position meanwhile.
            boolean isContinued = !isSlotUndecodable && checkPublication();
            skipToSavedPosition(stream, resumed);

            if (isContinued) {
                return new Start(
                        stream,
                        new SenderPosition(
                                resumed.offset(), context.source().store().upgradeState(state, resumed.stateId())),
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
            int generationCount =
                    slot.generation() - ServerIdentity.fromState(state).slotGeneration();
            state.tables().forEach((name, mapping) -> mappings.put(name, mapping.withNewGeneration(generationCount)));
        } else if (isStateLost) {
            reload.saveReloadStart(saved.stateId());
        }
        boolean hadSlot = state != null
                && new ReplicationSlot(
                                slot.ownerId(),
                                slot.sourceId(),
                                ServerIdentity.fromState(state).slotGeneration())
                        .isPresent(control);
        long startLsn;
        try (SourceConnection connection = connect(Purpose.BULK)) {
            slot.dropGenerations(connection, slot.generation() - 1);
            isCreatingSlot = true;
            startLsn = slot.createSlot(connection);
        } finally {
            isCreatingSlot = false;
        }
        SourceConnection replication = connect(Purpose.REPLICATION);
        ServerIdentity newIdentity = ServerIdentity.read(replication, slot);
        if (state != null && !ServerIdentity.fromState(state).systemId().equals(newIdentity.systemId())) {
            SourceReload.discardOids(mappings);
        } else if (state != null) {
            boolean mayHaveLostDdl = provenFingerprint != readServerFingerprint(newIdentity);
            if (mayHaveLostDdl || !hadSlot || saved.offset() == SourceReload.NO_OFFSET) {
                forgetReusableNumbers(mappings, reader.readPublication(), mayHaveLostDdl);
            }
        }
        state = new MappingState(newIdentity, mappings);
        SenderPosition position =
                new SenderPosition(startLsn, context.source().store().writeState(state, saved.stateId()));
        if (isStateLost) {
            reload.emptyUnmappedTables(mappings);
        }
        return new Start(startStream(replication, startLsn), position, state, ServerIdentity.fromState(state), reader);
    }

    /** Removes the OIDs and column numbers that can now stand for other objects, from {@code mappings} and from the catalog. */
    private void forgetReusableNumbers(
            Map<String, TableMapping> mappings, Publication publication, boolean mayHaveLostDdl) throws SQLException {
        DivergedMappings diverged = new DivergedMappings(mappings, publication);
        // Servers from one machine image share their system identifier.
        if (!diverged.hasCommonHistory()) {
            SourceReload.discardOids(mappings);
        } else if (mayHaveLostDdl) {
            diverged.forgetUnprovenNumbers(control);
            diverged.forgetUnprovenLabels();
            context.source()
                    .catalogs()
                    .update(editor -> diverged.renumberMovedColumns(
                            editor, context.source().sourceId()));
        }
    }

    /**
     * Returns the server's fingerprint if it has all DDL of {@code state}, and otherwise 0. A position with {@link SourceReload#NO_OFFSET}
     * saves it for later sessions, because it replaces the position and the watermark that prove this.
     */
    private int proveHistory(MappingState state, SenderPosition saved) throws SQLException {
        try (SourceConnection replication = connect(Purpose.REPLICATION)) {
            ServerIdentity identity = ServerIdentity.read(replication, slot);
            int fingerprint = readServerFingerprint(identity);
            boolean isProven = saved.offset() == SourceReload.NO_OFFSET
                    ? MappingStore.getFingerprint(saved.stateId()) == fingerprint
                    : identity.systemId().equals(ServerIdentity.fromState(state).systemId())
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
        if (identity.timeline() == ServerIdentity.fromState(state).timeline()) {
            return ServerIdentity.readStartMicros(control) > savedMicros
                    || ReplicationSlot.parseLsn(control.queryText("SELECT pg_current_wal_lsn()")) < savedLsn;
        }
        Catalog catalog = context.source().catalogs().getCatalog();
        SnapshotGuard guard = new SnapshotGuard(context.source());
        return !ServerIdentity.fromState(state).hasTimelineThrough(replication, savedLsn)
                || state.tables().values().stream()
                        .anyMatch(mapping -> guard.getLatestChangeMicros(catalog, mapping.tableId()) > savedMicros + 1);
    }

    /** A state can be damaged, and a restored checkpoint can name one that was deleted since. Only a reload continues then. */
    private @Nullable MappingState replaceLostState(SenderPosition saved) throws IOException, SQLException {
        MappingState newest = context.source().store().findNewestState();
        boolean isReloading = saved.offset() == SourceReload.NO_OFFSET
                || (newest == null
                        ? slot.generation() > 0 && !slot.isPresent(control)
                        : ServerIdentity.fromState(newest).slotGeneration() < slot.generation());
        if (!isReloading) {
            throw ServerIdentity.createHistoryError("the connector's state in postgres/%d/ is missing or damaged"
                    .formatted(context.source().sourceId()));
        }
        return newest;
    }

    /** Returns the position of a promotion that has lost only heartbeats of {@code saved}, and otherwise {@code saved}. */
    private SenderPosition skipLostHeartbeats(
            SourceConnection replication, ServerIdentity identity, SenderPosition saved) throws SQLException {
        long dispensableBytes = HeartbeatFingerprint.getDispensableBytes(MappingStore.getFingerprint(saved.stateId()));
        long forkLsn = dispensableBytes == 0 ? 0 : identity.findForkLsn(replication);
        if (forkLsn >= saved.offset() || forkLsn < saved.offset() - dispensableBytes) {
            return saved;
        }
        slot.requireChangesAfter(control, forkLsn);
        return new SenderPosition(forkLsn, MappingStore.setFingerprint(saved.stateId(), 0));
    }

    /** A slot that the mirror has confirmed at the saved position proves the history. From an earlier one, the server sends that boundary again. */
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
        return startStream(replication, slot.requireChangesAfter(control, saved.offset()));
    }

    private static void skipToSavedPosition(ReplicationStream stream, SenderPosition saved) throws SQLException {
        int fingerprint = MappingStore.getFingerprint(saved.stateId());
        if (fingerprint != 0
                && stream.getStartLsn() < saved.offset()
                && !stream.skipToBoundary(saved.offset(), fingerprint)) {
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
        reload.discardRows(state, stateId);
        UnpublishedTableRecorder unpublishedTables =
                new UnpublishedTableRecorder(context.source(), new TableLookup(control));
        long pollNanos = System.nanoTime();
        while (true) {
            long micros = HeartbeatEmitter.readClockMicros(control);
            boolean isUsable = checkPublication();
            Publication reading = publication;
            if (reading == null) {
                unpublishedTables.recordTables(List.of(), null);
            } else {
                reload.markUnmappedTables(state, reading);
                unpublishedTables.recordTables(
                        reading.tables(), reading.version().snapshotText());
            }
            log.sendHeartbeat(micros);
            scope.sleepNanos(context.source().options().heartbeatIntervalMicros() * 1000);
            if (log.getSavedPosition().offset() == SourceReload.NO_OFFSET && System.nanoTime() - pollNanos >= 0) {
                if (isUsable) {
                    return;
                }
                slot.dropGenerations(control, slot.generation());
                pollNanos = System.nanoTime() + PUBLICATION_POLL_NANOS;
            }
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
