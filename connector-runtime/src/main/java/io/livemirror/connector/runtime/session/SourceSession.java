package io.livemirror.connector.runtime.session;

import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.connector.runtime.schema.MappingStore;
import io.livemirror.connector.spi.ConnectorStatus;
import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows a source from its saved position until this node stops leading it or anything fails. It has six threads: the
 * stream, its confirmations, the heartbeats, the catalog poll, the loads and the deletion of ranges. Nothing is repaired in place: the next session starts afresh.
 */
final class SourceSession {
    private static final Logger LOGGER = LoggerFactory.getLogger(SourceSession.class);
    private static final long CATALOG_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long STATE_CHECK_NANOS = TimeUnit.SECONDS.toNanos(15);
    private static final long LOAD_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ConnectorContext context;
    private final SessionScope scope = new SessionScope();
    private final DatabaseSession database;
    private final ConcurrentReloadRunner reloads;
    private volatile boolean isLeading;
    private volatile boolean hasProgressed;
    private volatile @Nullable FollowedTables tables;
    private volatile @Nullable TableLoad load;
    private volatile @Nullable Long retainedLogBytes;

    SourceSession(ConnectorContext context) {
        this.context = context;
        database = context.database().createSession(context, scope);
        reloads = new ConcurrentReloadRunner(context, scope);
    }

    /** Blocks until the session ends. Returns its failure, or null if it was stopped or this node does not lead. */
    @Nullable
    String runSession(BooleanSupplier cutOffTest) throws InterruptedException {
        try (scope) {
            LogWriter log =
                    scope.addResource(new LogWriter(context.log(), context.sourceId(), scope::endScope, cutOffTest));
            if (!log.waitUntilOpened()) {
                return null;
            }
            isLeading = true;

            scope.startThread(context.formatThreadName("stream"), () -> followStream(log));
            Throwable failure = scope.waitForEnd();
            return failure == null ? null : context.describeFailure(failure);
        } catch (CancellationException _) {
            return null;
        }
    }

    void stopSession() {
        scope.close();
    }

    boolean isLeading() {
        return isLeading;
    }

    /** Returns whether the session has saved anything, which shows that an earlier session's failure is over. */
    boolean hasProgressed() {
        return hasProgressed;
    }

    ConnectorStatus getStatus(@Nullable String previousError) {
        String problem = database.findProblem();
        String sessionError = problem == null ? previousError : problem;
        FollowedTables current = tables;
        TableLoad currentLoad = load;
        String progress = null;
        if (current == null) {
            String waitReason = database.findWaitReason();
            if (waitReason != null) {
                progress = ConnectorStatus.CONNECTING + ": " + waitReason;
            } else if (sessionError == null) {
                progress = ConnectorStatus.CONNECTING;
            }
        } else if (currentLoad != null) {
            progress = "%s; %d tables remain".formatted(currentLoad.describeProgress(), current.getUnloadedCount());
        } else {
            progress = current.hasTableLoads ? reloads.describeProgress() : database.findLoadProgress();
        }
        return new ConnectorStatus(
                context.sourceId(),
                progress,
                retainedLogBytes,
                sessionError != null || current == null
                        ? sessionError
                        : current.getError() != null ? current.getError() : database.findTableProblem());
    }

    private void followStream(LogWriter log) throws SQLException, IOException, InterruptedException {
        reloads.repeatLostReloads(log.getSequence());
        DatabaseSession.Start start = database.openStream(log);
        FollowedTables followed = new FollowedTables(context, log, start);
        long firstMicros = followed.getHeartbeatMicros();
        ChangeStream stream = start.streamFactory().apply(followed);
        followed.hasTableLoads = stream instanceof LoadingStream;
        log.setBatchGuard(stream::guardBatch);
        // The first position, and the start of every new table's load, precede the first heartbeat.
        log.commit(start.position());
        log.setFingerprints(stream::getFingerprint);
        stream.describeTables();
        tables = followed;
        long firstOffset = start.position().offset();
        scope.startThread(context.formatThreadName("position"), stream::confirmPositions);
        LOGGER.info(
                "Following source {} from {}",
                context.sourceName(),
                context.database().getProductName());

        scope.startThread(
                context.formatThreadName("catalog"), () -> watchSource(stream, log, firstOffset, firstMicros));
        scope.startThread(context.formatThreadName("ranges"), new RangeDeleter(context, followed, scope)::deleteRanges);
        if (stream instanceof LoadingStream loading) {
            scope.startThread(context.formatThreadName("loads"), () -> loadTables(followed, loading));
            scope.startThread(context.formatThreadName("reloads"), () -> reloads.serveRequests(followed, loading));
        }
        stream.applyChanges();
    }

    private void watchSource(ChangeStream stream, LogWriter log, long firstOffset, long firstMicros)
            throws SQLException, IOException, InterruptedException {
        long cleanedStateId = 0;
        long cleanedNanos = System.nanoTime();
        while (true) {
            retainedLogBytes = stream.measureRetainedBytes();
            scope.sleepNanos(CATALOG_POLL_NANOS);
            SenderPosition saved = log.getSavedPosition();
            // An idle database's offset can stand still. The session's own first transaction adds 1 to the watermark.
            hasProgressed = saved.offset() > firstOffset || log.getSavedWatermarkMicros() > firstMicros + 1;
            stream.describeTables();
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

    private void loadTables(FollowedTables followed, LoadingStream stream)
            throws SQLException, IOException, InterruptedException {
        while (true) {
            if (followed.getUnloadedCount() > 0) {
                followed.runLocked(scope, () -> load = startLoad(followed, stream));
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

    private @Nullable TableLoad startLoad(FollowedTables followed, LoadingStream stream) throws IOException {
        FollowedTable table = followed.findTableToLoad();
        if (table == null || table.schema == null) {
            return null;
        }
        if (table.prefix == null) {
            // An earlier leader's attempt can have left rows.
            followed.log.getTransaction().beginLoad(table.schema);
        }
        table.load = new TableLoad(context, followed, scope, table, stream);
        return table.load;
    }
}
