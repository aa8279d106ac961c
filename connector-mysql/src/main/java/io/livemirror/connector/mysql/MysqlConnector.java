package io.livemirror.connector.mysql;

import io.livemirror.catalog.SourceOrigin;
import io.livemirror.connector.mysql.client.MysqlConnection;
import io.livemirror.connector.mysql.client.MysqlServer;
import io.livemirror.connector.mysql.client.MysqlUrl;
import io.livemirror.connector.mysql.session.MysqlCheckpoint;
import io.livemirror.connector.mysql.session.MysqlDatabase;
import io.livemirror.connector.runtime.RuntimeConnector;
import io.livemirror.connector.runtime.schema.MappingState;
import io.livemirror.connector.runtime.schema.MappingStore;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.connector.spi.ConnectorServices;
import io.livemirror.core.schema.TableSchema;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves the DDL of sources FROM MYSQL, and starts their followers. The server retains nothing for a source. */
final class MysqlConnector extends RuntimeConnector {
    MysqlConnector(ConnectorServices services) {
        super(services);
    }

    @Override
    public List<TableSchema> checkSource(
            String sourceName, String url, Map<String, String> options, Consumer<String> warnings) {
        DatabaseReport report = DatabaseReport.checkDatabase(MysqlUrl.parse(url), options);
        requireNoProblems(sourceName, report.problems());
        report.warnings().forEach(warnings);
        return report.tables().stream().map(PublishedTable::createSchema).toList();
    }

    @Override
    public void checkConnectionChange(int sourceId, SourceOrigin origin) {
        try {
            createDatabase(sourceId, origin)
                    .checkHistory(
                            origin.isPaused(services.catalogs().getCatalog()) ? null : findNewestState(sourceId),
                            origin.generation());
        } catch (SQLException exception) {
            throw MysqlServer.convertFailure(getUrl(origin), exception);
        }
    }

    @Override
    public long readClockMicros(SourceOrigin origin) {
        try (MysqlConnection connection =
                MysqlServer.findPrimary(getUrl(origin)).connect()) {
            return MysqlServer.readClockMicros(connection);
        } catch (SQLException exception) {
            throw MysqlServer.convertFailure(getUrl(origin), exception);
        }
    }

    /** The log gives only the name of a new table. Its definition, and so its load, follow a reading of the server. */
    @Override
    public @Nullable String findPendingTable(int sourceId) {
        MappingState state = findNewestState(sourceId);
        return state == null
                ? null
                : ((MysqlCheckpoint) state.identity())
                        .findPendingTable(state.tables().keySet());
    }

    @Override
    protected MysqlDatabase createDatabase(int sourceId, SourceOrigin origin) {
        return new MysqlDatabase(getUrl(origin));
    }

    @Override
    protected MappingStore createStore(int sourceId) {
        return MysqlDatabase.createStore(services.objectStore(), sourceId);
    }

    private MysqlUrl getUrl(SourceOrigin origin) {
        return MysqlUrl.parse(services.cipher().decryptUrl(origin.connectionUrl()));
    }
}
