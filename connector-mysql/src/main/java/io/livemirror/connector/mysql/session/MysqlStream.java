package io.livemirror.connector.mysql.session;

import io.livemirror.connector.mysql.binlog.BinlogReader;
import io.livemirror.connector.mysql.binlog.TransactionHeader;
import io.livemirror.connector.mysql.schema.DatabaseSchema;
import io.livemirror.connector.mysql.schema.MysqlTable;
import io.livemirror.connector.runtime.read.TableReader;
import io.livemirror.connector.runtime.schema.TableMapping;
import io.livemirror.connector.runtime.session.FollowedTables;
import io.livemirror.connector.runtime.session.LoadingStream;
import io.livemirror.connector.runtime.session.PendingTableRecorder;
import io.livemirror.connector.runtime.session.SessionScope;
import io.livemirror.core.schema.TableSchema;
import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns the binary log and the fences into the source's log. */
final class MysqlStream implements LoadingStream {
    /** A busy stream gives loads their turn this often. */
    private static final long MAX_LOCK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final MysqlContext context;
    private final FollowedTables tables;
    private final BinlogReader binlog;
    private final FenceQueue fences;
    private final PendingTableRecorder pendingTables;
    private final RestartGuard restart;
    private final SchemaTracker schemas;
    private final ResumeHintWriter hints;
    private final TransactionApplier applier;

    /** Null unless the server has the semi-synchronous plugin. */
    private final @Nullable CommitGate gate;

    MysqlStream(
            MysqlContext context,
            FollowedTables tables,
            BinlogReader binlog,
            DatabaseSchema schema,
            StreamPosition position,
            HistoryChecker.LastTransaction last) {
        this.context = context;
        this.tables = tables;
        this.binlog = binlog;
        fences = new FenceQueue(context);
        pendingTables = new PendingTableRecorder(context.source(), context.scope(), tables);
        restart = new RestartGuard(tables.log.getTimestamp(), last.fingerprint() != 0);
        schemas = new SchemaTracker(context, tables, fences, restart, schema, position);
        hints = new ResumeHintWriter(context);
        applier = new TransactionApplier(context, tables, schemas, binlog, hints, last);
        gate = context.server().status().hasSemiSynchronousPlugin() ? new CommitGate(context, fences) : null;
    }

    @Override
    public void applyChanges() throws SQLException, IOException {
        SessionScope scope = context.scope();
        restart.findRestart(context);
        scope.startThread(
                context.source().formatThreadName("heartbeat"),
                () -> fences.readFences(tables.log.serverClock, () -> tables.runLocked(scope, this::sendHeartbeat)));
        scope.startThread(context.source().formatThreadName("schema"), schemas::verifyPeriodically);
        while (true) {
            int type = binlog.readEvent();
            if (gate != null && TransactionHeader.isHeaderType(type)) {
                gate.waitForCommit(
                        TransactionHeader.parse(type, binlog.getBody()).gtid(),
                        () -> tables.runLocked(scope, this::sendHeartbeat));
            }
            tables.runLocked(scope, () -> applyEvents(type));
            if (!binlog.hasBufferedBytes()) {
                fences.waitForFence();
            }
        }
    }

    @Override
    public void describeTables() throws SQLException, IOException {
        tables.runLocked(context.scope(), schemas::followCatalog);
    }

    @Override
    public void guardBatch() {
        pendingTables.recordNames(schemas.getSchema()
                .streamUndefinedNames()
                .map(MysqlTable::formatMirroredName)
                .collect(Collectors.toSet()));
    }

    @Override
    public int getFingerprint(long offset) {
        return applier.getFingerprint();
    }

    @Override
    public TableReader openTableReader(TableMapping mapping, TableSchema schema, SessionScope scope)
            throws SQLException {
        return new RangeReader(context.server(), schemas, fences, mapping, schema, scope);
    }

    @Override
    public void confirmPositions() throws InterruptedException {
        hints.writeHints(() -> tables.log.getSavedPosition().offset());
    }

    /** Applies whole transactions, from the reader's current event until its buffer is empty. The gate waits outside the lock. */
    private void applyEvents(int firstType) throws SQLException, IOException {
        long startNanos = System.nanoTime();
        for (int type = firstType; ; type = binlog.readEvent()) {
            applier.applyEvent(type);
            if (!applier.isInTransaction()) {
                fences.setStreamPosition(binlog.getPosition());
                sendHeartbeat();
                if (gate != null || !binlog.hasBufferedBytes() || System.nanoTime() - startNanos > MAX_LOCK_NANOS) {
                    return;
                }
            }
        }
    }

    private void sendHeartbeat() throws IOException {
        long micros = fences.removeReachedFences();
        if (micros != FenceQueue.NO_FENCE) {
            long offset = schemas.getPosition().offset();
            schemas.advanceTo(micros);
            schemas.followCatalog();
            tables.commit(offset);
            tables.sendHeartbeat(micros);
        }
    }
}
