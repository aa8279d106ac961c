package io.livemirror.connector.mysql.session;

import com.github.shyiko.mysql.binlog.GtidSet;
import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.connector.mysql.binlog.BinlogReader;
import io.livemirror.connector.mysql.binlog.FilePosition;
import io.livemirror.connector.mysql.client.GroupReplication;
import io.livemirror.connector.mysql.client.MysqlConnection;
import io.livemirror.connector.mysql.client.MysqlServer;
import io.livemirror.connector.mysql.client.MysqlUrl;
import io.livemirror.connector.mysql.client.ServerRequirements;
import io.livemirror.connector.mysql.schema.DatabaseSchema;
import io.livemirror.connector.mysql.schema.SchemaReader;
import io.livemirror.connector.mysql.session.HistoryChecker.LastTransaction;
import io.livemirror.connector.mysql.value.CharacterSets;
import io.livemirror.connector.runtime.schema.MappingState;
import io.livemirror.connector.runtime.schema.MappingStore;
import io.livemirror.connector.runtime.schema.TableMapping;
import io.livemirror.connector.runtime.session.ConnectorContext;
import io.livemirror.connector.runtime.session.DatabaseSession;
import io.livemirror.connector.runtime.session.LogWriter;
import io.livemirror.connector.runtime.session.PromotionWatcher;
import io.livemirror.connector.runtime.session.SessionScope;
import io.livemirror.connector.runtime.session.SourceDatabase;
import io.livemirror.connector.runtime.session.SourceReload;
import io.livemirror.connector.runtime.session.SourceUrl;
import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Opens the sessions of one source. */
public final class MysqlDatabase implements SourceDatabase {
    private final MysqlUrl url;

    public MysqlDatabase(MysqlUrl url) {
        this.url = url;
    }

    public static MappingStore createStore(ObjectStore objectStore, int sourceId) {
        return new MappingStore(objectStore, "mysql", sourceId, MysqlCheckpoint.class);
    }

    /** Only the leader knows the saved position, so it checks the rest of the history when it connects. */
    public void checkHistory(@Nullable MappingState state, int generation) throws SQLException {
        MysqlServer server = MysqlServer.findPrimary(url);
        try (MysqlConnection connection = server.connect()) {
            ServerRequirements.requireNoProblems(server, connection);
            if (state != null
                    && state.identity() instanceof MysqlCheckpoint checkpoint
                    && checkpoint.generation() == generation) {
                HistoryChecker.requireDatabase(server, checkpoint);
                HistoryChecker.requireTransactions(connection, checkpoint.run().gtids());
            }
        }
    }

    @Override
    public String getProductName() {
        return "MySQL";
    }

    @Override
    public DatabaseSession createSession(ConnectorContext source, SessionScope scope) {
        return log -> {
            MysqlServer server = MysqlServer.findPrimary(url);
            MysqlConnection control = scope.addResource(server.connect());
            GroupReplication.waitForBacklog(control);
            ServerRequirements.requireNoProblems(server, control);
            url.parts().hosts().stream()
                    .filter(host -> !host.equals(server.host()))
                    .forEach(host -> PromotionWatcher.startWatching(
                            source, scope, SourceUrl.formatHost(host), server.getOtherHost(host)));
            return openStream(new MysqlContext(source, scope, server, control, new CharacterSets(control)), log);
        };
    }

    @Override
    public void probeConnection() throws SQLException {
        MysqlServer.findPrimary(url);
    }

    @Override
    public String describeFailure(SQLException failure) {
        return MysqlServer.convertFailure(url, failure).getMessage();
    }

    private static DatabaseSession.Start openStream(MysqlContext context, LogWriter log)
            throws SQLException, IOException {
        SenderPosition saved = log.getSavedPosition();
        MappingState state =
                saved.stateId() == 0 ? null : context.source().store().findState(saved.stateId());
        if (state == null
                || getCheckpoint(state).generation() != context.source().generation()
                || saved.offset() == SourceReload.NO_OFFSET) {
            return startAtPresent(context, log, state);
        }
        HistoryChecker.requireDatabase(context.server(), getCheckpoint(state));
        StreamPosition position = new StreamPosition(getCheckpoint(state).run(), saved.offset());
        FilePosition searchStart = ResumeHint.findStart(context, position);
        // The server finds the stream's start while the history is checked.
        BinlogReader binlog = openBinlog(context, position, searchStart);
        LastTransaction last = HistoryChecker.requireHistory(
                context, position, MappingStore.getFingerprint(saved.stateId()), searchStart);
        return createStart(context, saved, state, binlog, last);
    }

    /** Serves a new source, RELOAD and a lost state. Each load verifies its table's definition, which is read after the position. */
    private static DatabaseSession.Start startAtPresent(
            MysqlContext context, LogWriter log, @Nullable MappingState savedState) throws SQLException, IOException {
        ConnectorContext source = context.source();
        SenderPosition saved = log.getSavedPosition();
        GtidSet executed = MysqlServer.readExecutedGtids(context.control());
        GtidRun run = GtidRun.createFirst(executed, context.server().uuid(), saved.offset() + 1);
        DatabaseSchema replayed = savedState == null || saved.offset() == SourceReload.NO_OFFSET
                ? null
                : DdlReplayer.replayStatements(context, getCheckpoint(savedState), saved, executed);
        DatabaseSchema schema = replayed != null
                ? replayed
                : DatabaseSchema.EMPTY.adoptReading(
                        SchemaReader.readTables(
                                context.control(), context.server().getDatabaseName(), null),
                        _ -> true);
        StreamPosition position = new StreamPosition(run, run.firstOffset());
        LastTransaction last = HistoryChecker.readLastTransaction(context, position, null);
        Map<String, TableMapping> mappings = new SourceReload(source, context.scope(), log)
                .discardTables(savedState, state -> getCheckpoint(state).generation(), replayed != null);
        MappingState state = new MappingState(context.createCheckpoint(run, schema), mappings);
        long stateId =
                MappingStore.setFingerprint(source.store().writeState(state, saved.stateId()), last.fingerprint());
        return createStart(
                context,
                new SenderPosition(run.firstOffset(), stateId),
                state,
                openBinlog(context, position, null),
                last);
    }

    private static BinlogReader openBinlog(
            MysqlContext context, StreamPosition position, @Nullable FilePosition searchStart) throws SQLException {
        BinlogReader binlog =
                context.scope().addResource(new BinlogReader(context.server().connect()));
        binlog.startAfter(position.formatGtids(), searchStart);
        return binlog;
    }

    private static DatabaseSession.Start createStart(
            MysqlContext context, SenderPosition start, MappingState state, BinlogReader binlog, LastTransaction last) {
        MysqlCheckpoint checkpoint = getCheckpoint(state);
        StreamPosition position = new StreamPosition(checkpoint.run(), start.offset());
        // No definition is ahead of the saved position, so a promotion or a restart puts none in doubt.
        return new DatabaseSession.Start(
                start,
                state,
                checkpoint,
                false,
                0,
                tables -> new MysqlStream(context, tables, binlog, checkpoint.schema(), position, last));
    }

    private static MysqlCheckpoint getCheckpoint(MappingState state) {
        return (MysqlCheckpoint) state.identity();
    }
}
