package io.livemirror.connector.postgres.session;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.CatalogEditor;
import io.livemirror.cluster.connector.ConnectorStatus;
import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.connector.postgres.schema.MappingState;
import io.livemirror.connector.postgres.schema.MappingStore;
import io.livemirror.connector.postgres.schema.TextColumnMigration;
import io.livemirror.connector.postgres.source.HeartbeatEmitter;
import io.livemirror.connector.postgres.source.PositionReporter;
import io.livemirror.connector.postgres.source.ReplicationStream;
import io.livemirror.connector.postgres.source.ServerIdentity;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.postgres.source.SourceServer.Purpose;
import io.livemirror.core.error.LivemirrorException;
import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows a source from its saved position until this node stops leading it or anything fails. It has six threads: the
 * stream, its confirmations, the heartbeats, the catalog poll, the loads and the deletion of ranges. Nothing is repaired in place: the next session starts afresh.
 */
public final class SourceSession {
    private static final Logger LOGGER = LoggerFactory.getLogger(SourceSession.class);
    private static final long CATALOG_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long STATE_CHECK_NANOS = TimeUnit.SECONDS.toNanos(15);
    private static final long CONNECTION_POLL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long LOAD_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ConnectorContext context;
    private final SessionScope scope = new SessionScope();
    private volatile boolean isLeading;
    private volatile boolean hasProgressed;
    private volatile @Nullable FollowedTables tables;
    private volatile @Nullable TableLoad load;
    private volatile @Nullable Long retainedWalBytes;

    private volatile @Nullable StreamOpener opener;
    private volatile @Nullable ReplicationStream stream;
    private final CountDownLatch streamOpened = new CountDownLatch(1);
    private boolean isSlotUndecodable;

    public SourceSession(ConnectorContext context) {
        this.context = context.createForSession(scope);
    }

    /** Returns the session that follows this one, which has ended. */
    public SourceSession createSuccessor() {
        SourceSession successor = new SourceSession(context);
        ReplicationStream ended = stream;
        successor.isSlotUndecodable = ended != null && ended.isUndecodable();
        return successor;
    }

    /** Blocks until the session ends. Returns its failure, or null if it was stopped or this node does not lead. */
    public @Nullable String runSession(BooleanSupplier cutOffTest) throws InterruptedException {
        try (scope) {
            LogWriter log = scope.addResource(new LogWriter(
                    context.log(),
                    context.sourceId(),
                    scope::endScope,
                    cutOffTest,
                    () -> context.catalogs().getCatalog().features().clusterLevel()));
            if (!log.waitUntilOpened()) {
                return null;
            }
            isLeading = true;

            scope.startThread(context.formatThreadName("stream"), () -> followStream(log));
            Throwable failure = scope.waitForEnd();
            return failure == null ? null : describeFailure(context, failure);
        } catch (CancellationException _) {
            return null;
        }
    }

    public void stopSession() {
        scope.close();
    }

    public boolean isLeading() {
        return isLeading;
    }

    /** Returns whether the session has saved anything, which shows that an earlier session's failure is over. */
    public boolean hasProgressed() {
        return hasProgressed;
    }

    public ConnectorStatus getStatus(@Nullable String previousError) {
        StreamOpener currentOpener = opener;
        String publicationProblem = currentOpener == null ? null : currentOpener.getPublicationProblem();
        String sessionError = publicationProblem == null ? previousError : publicationProblem;
        FollowedTables current = tables;
        TableLoad currentLoad = load;
        String progress = null;
        if (current == null) {
            progress = sessionError == null ? ConnectorStatus.CONNECTING : null;
        } else if (currentLoad != null) {
            progress = "%s; %d tables remain".formatted(currentLoad.describeProgress(), current.getUnloadedCount());
        }
        return new ConnectorStatus(
                context.sourceId(),
                progress,
                retainedWalBytes,
                sessionError != null || current == null ? sessionError : current.getError());
    }

    static String describeFailure(ConnectorContext context, Throwable failure) {
        return switch (failure) {
            case SQLException exception ->
                context.getServer().convertFailure(exception).getMessage();
            case LivemirrorException exception -> exception.getMessage();
            case IOException _, CancellationException _ -> failure.toString();
            default -> {
                LOGGER.error("The connector of source {} failed", context.sourceName(), failure);
                yield "internal error: " + failure;
            }
        };
    }

    private void followStream(LogWriter log) throws SQLException, IOException, InterruptedException {
        migrateTextColumns(log.getPosition().stateId());
        SourceConnection control = connect(Purpose.CONTROL);
        scope.startThread(context.formatThreadName("heartbeat"), () -> emitHeartbeats(log));
        StreamOpener streamOpener = new StreamOpener(context, scope, log, control);
        opener = streamOpener;
        StreamOpener.Start start = streamOpener.openStream(isSlotUndecodable);
        stream = start.stream();
        FollowedTables followed = new FollowedTables(
                context, log, start.identity(), ServerIdentity.readStartMicros(control), start.state());
        SchemaWatcher watcher = new SchemaWatcher(context, followed, scope, control, start.reader());
        log.setBatchGuard(watcher::guardBatch);
        // The first position, and the start of every new table's load, precede the first heartbeat.
        log.commit(start.position());
        log.setReplicationStream(start.stream());
        watcher.pollCatalog();
        tables = followed;

        long firstLsn = start.position().offset();
        scope.startThread(
                context.formatThreadName("position"),
                () -> PositionReporter.reportPositions(
                        context.connections(), start.stream(), log::getConfirmableLsn, watcher::getAwaitedXid));
        LOGGER.info("Following source {} from PostgreSQL", context.sourceName());
        streamOpened.countDown();
        scope.startThread(context.formatThreadName("catalog"), () -> watchSource(watcher, log, firstLsn));
        scope.startThread(context.formatThreadName("ranges"), new RangeDeleter(context, followed, scope)::deleteRanges);
        scope.startThread(
                context.formatThreadName("loads"),
                () -> loadTables(followed, start.reader().getName()));
        new StreamApplier(context, followed, watcher, scope, start.stream()).applyStream();
    }

    private void migrateTextColumns(long stateId) throws IOException {
        MappingState state = stateId == 0 ? null : context.store().findState(stateId);
        if (state == null) {
            return;
        }
        Catalog catalog = context.catalogs().getCatalog();
        CatalogEditor trial = new CatalogEditor(catalog);
        TextColumnMigration.markColumns(state, trial);
        if (trial.build().version() != catalog.version()) {
            context.catalogs().update(editor -> TextColumnMigration.markColumns(state, editor));
        }
    }

    private void watchSource(SchemaWatcher watcher, LogWriter log, long firstLsn)
            throws SQLException, IOException, InterruptedException {
        long cleanedStateId = 0;
        long cleanedNanos = System.nanoTime();
        while (true) {
            retainedWalBytes = watcher.measureRetainedBytes();
            scope.sleepNanos(CATALOG_POLL_NANOS);
            SenderPosition saved = log.getSavedPosition();
            hasProgressed = saved.offset() > firstLsn;
            watcher.pollCatalog();
            long stateId = MappingStore.setFingerprint(saved.stateId(), 0);
            if (stateId != cleanedStateId || System.nanoTime() - cleanedNanos > STATE_CHECK_NANOS) {
                Thread.startVirtualThread(() -> maintainStates(saved.stateId()));
                cleanedStateId = stateId;
                cleanedNanos = System.nanoTime();
            }
        }
    }

    /** The session neither waits for this nor fails with it, because the next call does what remains. */
    private void maintainStates(long savedId) {
        try {
            context.store().repairState(savedId);
            context.store().deleteStatesBefore(savedId);
        } catch (IOException exception) {
            LOGGER.warn("Cannot maintain the states of source {}: {}", context.sourceName(), exception.getMessage());
        }
    }

    /** This connection has a short timeout, and also detects the loss of those that have none. */
    private void emitHeartbeats(LogWriter log) throws SQLException, InterruptedException {
        SourceConnection connection = connect(Purpose.HEARTBEAT);
        HeartbeatEmitter emitter = new HeartbeatEmitter(
                connection, context.slot(), context.options().heartbeatIntervalMicros() * 1000, log.serverClock);
        while (true) {
            if (streamOpened.await(CONNECTION_POLL_NANOS, TimeUnit.NANOSECONDS)) {
                emitter.emitHeartbeats(CONNECTION_POLL_NANOS);
            }
            context.connections().closeLostConnections(connection);
        }
    }

    private void loadTables(FollowedTables followed, String publicationName)
            throws SQLException, IOException, InterruptedException {
        while (true) {
            if (followed.getUnloadedCount() > 0) {
                followed.runLocked(scope, () -> load = startLoad(followed, publicationName));
            }
            TableLoad started = load;
            if (started == null) {
                scope.sleepNanos(LOAD_POLL_NANOS);
            } else {
                started.runLoad();
                load = null;
            }
        }
    }

    private @Nullable TableLoad startLoad(FollowedTables followed, String publicationName) throws IOException {
        FollowedTable table = followed.findTableToLoad();
        if (table == null || table.schema == null) {
            return null;
        }
        if (table.prefix == null) {
            // An earlier leader's attempt can have left rows.
            followed.log.getTransaction().beginLoad(table.schema);
        }
        table.load = new TableLoad(context, followed, scope, table, publicationName);
        return table.load;
    }

    private SourceConnection connect(Purpose purpose) throws SQLException {
        return scope.addResource(context.connections().connect(purpose));
    }
}
