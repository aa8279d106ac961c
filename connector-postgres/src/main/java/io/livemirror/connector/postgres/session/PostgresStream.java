package io.livemirror.connector.postgres.session;

import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.connector.postgres.source.HeartbeatEmitter;
import io.livemirror.connector.postgres.source.PositionReporter;
import io.livemirror.connector.postgres.source.ReplicationStream;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.runtime.read.TableReader;
import io.livemirror.connector.runtime.schema.TableMapping;
import io.livemirror.connector.runtime.session.FollowedTables;
import io.livemirror.connector.runtime.session.LoadingStream;
import io.livemirror.connector.runtime.session.LogWriter;
import io.livemirror.connector.runtime.session.SessionScope;
import io.livemirror.core.schema.TableSchema;
import java.io.IOException;
import java.sql.SQLException;
import java.util.function.Consumer;

/** A slot's stream, and the readings of the catalog that supply the DDL which it omits. */
final class PostgresStream implements LoadingStream {
    private final PostgresContext context;
    private final ReplicationStream stream;
    private final String publicationName;
    private final FollowedTables tables;
    private final LogWriter log;
    private final SenderPosition inheritedPosition;
    private final SchemaWatcher watcher;
    private final StreamApplier applier;
    private final SessionScope scope;
    private final Consumer<HeartbeatEmitter.IdleStream> heartbeatStarter;
    private final LoadConnection.Cache loadConnections;

    PostgresStream(
            PostgresContext context,
            SessionScope scope,
            SourceConnection control,
            StreamOpener.Start start,
            FollowedTables tables,
            Consumer<HeartbeatEmitter.IdleStream> heartbeatStarter) {
        this.scope = scope;
        this.tables = tables;
        log = tables.log;
        inheritedPosition =
                start.position().equals(log.getSavedPosition()) ? SenderPosition.NONE : log.getSavedPosition();
        this.context = context;
        this.heartbeatStarter = heartbeatStarter;
        stream = start.stream();
        loadConnections = scope.addResource(new LoadConnection.Cache(context));
        publicationName = start.reader().getName();
        watcher = new SchemaWatcher(context, tables, scope, control, start.reader());
        applier = new StreamApplier(context, tables, watcher, scope, stream);
    }

    @Override
    public void applyChanges() throws SQLException, IOException, InterruptedException {
        heartbeatStarter.accept(applier.idleWatermark);
        // pg_upgrade refuses a slot with an unconfirmed heartbeat, so an idle stream confirms at once.
        scope.startThread(
                context.source().formatThreadName("idle"),
                () -> applier.idleWatermark.advanceWatermarks(
                        scope, () -> stream.confirmNewPosition(getConfirmableLsn())));
        applier.applyStream();
    }

    @Override
    public void describeTables() throws SQLException, IOException {
        loadConnections.closeIdleConnection();
        watcher.pollCatalog();
    }

    @Override
    public void guardBatch() {
        watcher.guardBatch();
    }

    @Override
    public int getFingerprint(long offset) {
        return applier.getFingerprint(offset);
    }

    @Override
    public TableReader openTableReader(TableMapping mapping, TableSchema schema, SessionScope loadScope)
            throws SQLException {
        return new CopyReader(
                context, publicationName, mapping, schema, loadScope, loadConnections, tables::requestOffset);
    }

    @Override
    public void confirmPositions() throws SQLException, InterruptedException {
        PositionReporter.reportPositions(
                context.connections(), stream, this::getConfirmableLsn, watcher::getAwaitedXid);
    }

    @Override
    public Long measureRetainedBytes() throws SQLException {
        return watcher.measureRetainedBytes();
    }

    private long getConfirmableLsn() {
        SenderPosition saved = log.getSavedPosition();
        // The position that an earlier session has saved can belong to another slot or timeline.
        return saved.equals(inheritedPosition) ? 0 : saved.offset();
    }
}
