package io.livemirror.connector.postgres.session;

import io.livemirror.connector.postgres.source.PositionReporter;
import io.livemirror.connector.postgres.source.ReplicationStream;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.runtime.read.TableReader;
import io.livemirror.connector.runtime.schema.TableMapping;
import io.livemirror.connector.runtime.session.FollowedTables;
import io.livemirror.connector.runtime.session.LoadingStream;
import io.livemirror.connector.runtime.session.SessionScope;
import io.livemirror.core.schema.TableSchema;
import java.io.IOException;
import java.sql.SQLException;
import java.util.function.LongSupplier;

/** A slot's stream, and the readings of the catalog that supply the DDL which it omits. */
final class PostgresStream implements LoadingStream {
    private final PostgresContext context;
    private final ReplicationStream stream;
    private final String publicationName;
    private final SchemaWatcher watcher;
    private final StreamApplier applier;
    private final Runnable heartbeatStarter;
    private final LoadConnection.Cache loadConnections;

    PostgresStream(
            PostgresContext context,
            SessionScope scope,
            SourceConnection control,
            StreamOpener.Start start,
            FollowedTables tables,
            Runnable heartbeatStarter) {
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
        heartbeatStarter.run();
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
        return stream.getFingerprint(offset);
    }

    @Override
    public TableReader openTableReader(TableMapping mapping, TableSchema schema, SessionScope scope)
            throws SQLException {
        return new CopyReader(context, publicationName, mapping, schema, scope, loadConnections);
    }

    @Override
    public void confirmPositions(LongSupplier confirmableOffset) throws SQLException, InterruptedException {
        PositionReporter.reportPositions(context.connections(), stream, confirmableOffset, watcher::getAwaitedXid);
    }

    @Override
    public Long measureRetainedBytes() throws SQLException {
        return watcher.measureRetainedBytes();
    }
}
