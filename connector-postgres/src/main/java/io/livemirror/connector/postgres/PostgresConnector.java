package io.livemirror.connector.postgres;

import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.SourceOrigin;
import io.livemirror.connector.postgres.schema.TextColumnMigration;
import io.livemirror.connector.postgres.session.FinishedTextMigration;
import io.livemirror.connector.postgres.session.PostgresDatabase;
import io.livemirror.connector.postgres.session.PostgresSourceOptions;
import io.livemirror.connector.postgres.source.HeartbeatEmitter;
import io.livemirror.connector.postgres.source.Publication;
import io.livemirror.connector.postgres.source.ReplicationSlot;
import io.livemirror.connector.postgres.source.SchemaAdvisor;
import io.livemirror.connector.postgres.source.ServerIdentity;
import io.livemirror.connector.postgres.source.SessionConnections;
import io.livemirror.connector.postgres.source.SourceChecker;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.postgres.source.SourceServer;
import io.livemirror.connector.postgres.source.SourceServer.Purpose;
import io.livemirror.connector.postgres.source.UnpublishedTables;
import io.livemirror.connector.runtime.RuntimeConnector;
import io.livemirror.connector.runtime.schema.MappingState;
import io.livemirror.connector.runtime.schema.MappingStore;
import io.livemirror.connector.runtime.schema.TableMapping;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.connector.spi.ConnectorServices;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.query.QueryRequest;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves the DDL of sources FROM POSTGRES, and starts their followers. A source's subscription is a replication slot. */
final class PostgresConnector extends RuntimeConnector {
    private final CatalogService catalogs;
    private final FinishedTextMigration textMigration;

    PostgresConnector(ConnectorServices services) {
        super(services);
        catalogs = services.catalogs();
        textMigration = new FinishedTextMigration(services, mirror, PostgresConnectorFactory.NAME);
    }

    @Override
    public void checkQuery(QueryRequest request) {
        textMigration.checkQuery(request);
    }

    @Override
    public void stopConnector() {
        textMigration.close();
    }

    @Override
    public List<String> listOptionNames() {
        return PostgresSourceOptions.NAMES;
    }

    @Override
    public List<TableSchema> checkSource(
            String sourceName, String url, Map<String, String> options, Consumer<String> warnings) {
        String publicationName = PostgresSourceOptions.parse(options).publicationName();
        SourceServer server = new SourceServer(url);
        SourceChecker.Report report = SourceChecker.checkServer(server, List.of(publicationName), options);
        requireNoProblems(sourceName, report.problems());
        report.warnings().forEach(warnings);
        String referenceName = catalogs.getCatalog().sources().values().stream()
                .filter(source -> !source.staged())
                .map(SourceDefinition::name)
                .findFirst()
                .orElse(sourceName);
        report.referenceTableWarnings()
                .forEach(warning ->
                        warnings.accept(warning.replace(SchemaAdvisor.ANY_SOURCE, "SOURCE " + referenceName)));
        return report.tables().stream().map(PublishedTable::createSchema).toList();
    }

    /** Only the leader knows the saved position, so it checks the rest of the history when it connects. */
    @Override
    public void checkConnectionChange(int sourceId, SourceOrigin origin) {
        SourceServer server = getServer(origin);
        SessionConnections connections = new SessionConnections(server);
        try (SourceConnection control = connections.connect(Purpose.CONTROL);
                SourceConnection replication = connections.connect(Purpose.REPLICATION)) {
            MappingState state = findNewestState(sourceId);
            if (state != null
                    && !origin.isPaused(catalogs.getCatalog())
                    && ServerIdentity.fromState(state).slotGeneration() == origin.generation()) {
                ServerIdentity.fromState(state).requirePosition(replication, 0);
                getSlot(sourceId, origin).requireChangesAfter(control, Long.MAX_VALUE);
            }
        } catch (SQLException exception) {
            throw server.convertFailure(exception);
        }
    }

    @Override
    public long readClockMicros(SourceOrigin origin) {
        SourceServer server = getServer(origin);
        try (SourceConnection connection = server.connect(Purpose.CONTROL)) {
            return HeartbeatEmitter.readClockMicros(connection);
        } catch (SQLException exception) {
            throw server.convertFailure(exception);
        }
    }

    /** The saved state has the published tables, also those of a renamed publication. */
    @Override
    public @Nullable Set<String> readUnpublishedNames(int sourceId, SourceOrigin origin, boolean isForced) {
        SourceServer server = getServer(origin);
        MappingState state = findNewestState(sourceId);
        Collection<TableMapping> mappings =
                state == null ? List.of() : state.tables().values();
        try (SourceConnection connection = server.connect(Purpose.CONTROL)) {
            return UnpublishedTables.readAllNames(
                    connection,
                    mappings.stream()
                            .filter(mapping -> mapping.tableId() != 0)
                            .map(TableMapping::source)
                            .toList());
        } catch (SQLException | LivemirrorException exception) {
            if (!isForced) {
                throw exception instanceof SQLException failure
                        ? server.convertFailure(failure)
                        : (LivemirrorException) exception;
            }
            boolean hasAllTables = mappings.stream()
                    .anyMatch(mapping -> mapping.problem() == null && Publication.isForAllTables(mapping.source()));
            return state != null && hasAllTables ? state.listUnmirroredNames() : null;
        }
    }

    @Override
    public void releaseSource(int sourceId, String sourceName, SourceOrigin origin) {
        if (!origin.isPaused(catalogs.getCatalog())) {
            dropSlots(sourceId, sourceName, origin);
        }
        SourceDefinition current = catalogs.getCatalog().sources().get(sourceId);
        if (current != null && !current.finished()) {
            return;
        }
        try {
            MappingStore store = ServerIdentity.createStore(services.objectStore(), sourceId);
            MappingState state = current == null ? null : store.findNewestState();
            if (state != null) {
                catalogs.update(editor -> TextColumnMigration.markFinishedColumns(state, editor));
            }
            store.deleteStatesBefore(Long.MAX_VALUE);
        } catch (IOException exception) {
            throw new LivemirrorException(
                    SqlState.IO_ERROR, "cannot delete the source's state: " + exception, exception);
        }
    }

    private void dropSlots(int sourceId, String sourceName, SourceOrigin origin) {
        SourceServer server = getServer(origin);
        ReplicationSlot slot = getSlot(sourceId, origin);
        try (SourceConnection connection = server.connect(Purpose.CONTROL)) {
            slot.dropGenerations(connection, slot.generation());
        } catch (SQLException exception) {
            throw new LivemirrorException(
                    SqlState.CONNECTION_FAILURE,
                    "the slot of source \"%s\" still retains WAL (%s); %s"
                            .formatted(
                                    sourceName,
                                    server.convertFailure(exception).getMessage(),
                                    formatReleaseAdvice(sourceId, origin)));
        }
    }

    @Override
    public String formatReleaseAdvice(int sourceId, SourceOrigin origin) {
        return "run SELECT pg_drop_replication_slot('%s') on the PostgreSQL server"
                .formatted(getSlot(sourceId, origin).name());
    }

    @Override
    protected PostgresDatabase createDatabase(int sourceId, SourceOrigin origin) {
        return new PostgresDatabase(
                getServer(origin),
                PostgresSourceOptions.parse(origin.options()).publicationName(),
                getSlot(sourceId, origin));
    }

    @Override
    protected MappingStore createStore(int sourceId) {
        return ServerIdentity.createStore(services.objectStore(), sourceId);
    }

    private SourceServer getServer(SourceOrigin origin) {
        return new SourceServer(services.cipher().decryptUrl(origin.connectionUrl()));
    }

    private ReplicationSlot getSlot(int sourceId, SourceOrigin origin) {
        return new ReplicationSlot(origin.getOwnerId(catalogs.getCatalog()), sourceId, origin.generation());
    }
}
