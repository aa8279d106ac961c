package io.livemirror.connector.postgres;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.CatalogService;
import io.livemirror.cluster.catalog.PostgresOrigin;
import io.livemirror.cluster.catalog.SourceDefinition;
import io.livemirror.cluster.catalog.TableDefinition;
import io.livemirror.cluster.connector.SourceConnector;
import io.livemirror.cluster.query.QueryGateway;
import io.livemirror.cluster.source.IngestService;
import io.livemirror.connector.postgres.schema.MappingState;
import io.livemirror.connector.postgres.schema.MappingStore;
import io.livemirror.connector.postgres.session.ConnectorContext;
import io.livemirror.connector.postgres.session.MirrorReader;
import io.livemirror.connector.postgres.source.Publication;
import io.livemirror.connector.postgres.source.PublishedTable;
import io.livemirror.connector.postgres.source.ReplicationSlot;
import io.livemirror.connector.postgres.source.SchemaAdvisor;
import io.livemirror.connector.postgres.source.SourceChecker;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.postgres.source.SourceServer;
import io.livemirror.connector.postgres.source.SourceServer.Purpose;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.definition.ddl.PostgresSourceOptions;
import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.agrona.IoUtil;

/** Keeps a {@link SourceFollower} for each source FROM POSTGRES whose log this node holds, and serves their DDL. */
public final class PostgresConnector implements SourceConnector, AutoCloseable {
    private final int nodeId;
    private final CatalogService catalogs;
    private final IngestService log;
    private final MirrorReader mirror;
    private final ObjectStore objectStore;
    private final UrlCipher cipher;
    private final Path spoolDirectory;
    private final Map<Integer, SourceFollower> followers = new ConcurrentHashMap<>();
    private boolean isClosed;

    private PostgresConnector(
            int nodeId,
            CatalogService catalogs,
            IngestService log,
            QueryGateway queries,
            ObjectStore objectStore,
            UrlCipher cipher,
            Path spoolDirectory) {
        this.nodeId = nodeId;
        this.catalogs = catalogs;
        this.log = log;
        mirror = new MirrorReader(queries, catalogs);
        this.objectStore = objectStore;
        this.cipher = cipher;
        this.spoolDirectory = spoolDirectory;
    }

    /** Starts to follow the catalog. {@code spoolDirectory} is emptied. */
    public static PostgresConnector start(
            int nodeId,
            CatalogService catalogs,
            IngestService log,
            QueryGateway queries,
            ObjectStore objectStore,
            UrlCipher cipher,
            Path spoolDirectory)
            throws IOException {
        IoUtil.delete(spoolDirectory.toFile(), true);
        Files.createDirectories(spoolDirectory);
        PostgresConnector connector =
                new PostgresConnector(nodeId, catalogs, log, queries, objectStore, cipher, spoolDirectory);
        catalogs.addListener(connector::updateFollowers);
        return connector;
    }

    @Override
    public List<ConnectorStatus> listLocalStatuses() {
        List<ConnectorStatus> statuses = new ArrayList<>();
        for (SourceFollower follower : followers.values()) {
            ConnectorStatus status = follower.findStatus();
            if (status != null) {
                statuses.add(status);
            }
        }
        return statuses;
    }

    @Override
    public String encryptUrl(String connectionUrl) {
        return cipher.encryptUrl(connectionUrl);
    }

    @Override
    public void eraseUrl(String storedUrl) {
        cipher.eraseUrl(storedUrl);
    }

    @Override
    public List<TableSchema> checkSource(
            String sourceName, String connectionUrl, String publicationName, Consumer<String> warnings) {
        SourceChecker.Report report =
                SourceChecker.checkServer(new SourceServer(connectionUrl), List.of(publicationName));
        if (!report.problems().isEmpty()) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "source \"" + sourceName + "\" cannot be mirrored:\n" + String.join("\n", report.problems()));
        }
        report.warnings().forEach(warnings);
        findReferenceTables(new SourceServer(connectionUrl), report).forEach(warnings);
        return report.tables().stream().map(PublishedTable::createSchema).toList();
    }

    /** Compares rows with an existing shard, which is better evidence than the report's. */
    private List<String> findReferenceTables(SourceServer server, SourceChecker.Report report) {
        Catalog catalog = catalogs.getCatalog();
        SourceDefinition other = catalog.sources().values().stream()
                .filter(source -> !source.finished()
                        && source.postgres() != null
                        && !source.postgres().isPaused(catalog))
                .findFirst()
                .orElse(null);
        if (other == null || other.postgres() == null) {
            return report.referenceTableWarnings();
        }
        try (SourceConnection connection = server.connect(Purpose.CONTROL);
                SourceConnection otherConnection = getServer(other.postgres()).connect(Purpose.CONTROL)) {
            Map<String, String> equalSamples = new SchemaAdvisor(connection, report.tables()).sampleTables();
            List<PublishedTable> otherTables = Publication.read(
                            otherConnection, other.postgres().publicationName())
                    .tables();
            equalSamples
                    .entrySet()
                    .retainAll(new SchemaAdvisor(otherConnection, otherTables)
                            .sampleTables()
                            .entrySet());
            List<String> warnings = new ArrayList<>();
            for (PublishedTable table : report.tables()) {
                TableDefinition mirrored = catalog.findTable(table.schemaName(), table.name());
                if (equalSamples.containsKey(table.formatName())
                        && (mirrored == null || mirrored.referenceSourceName() == null)) {
                    warnings.add(SchemaAdvisor.formatReferenceAdvice(
                            table, "its first rows equal those of source " + other.name(), other.name()));
                }
            }
            return warnings;
        } catch (SQLException | LivemirrorException _) {
            return report.referenceTableWarnings();
        }
    }

    /** Only the leader knows the saved position, so it checks the rest of the history when it connects. */
    @Override
    public void checkConnectionChange(int sourceId, PostgresOrigin origin) {
        SourceServer server = getServer(origin);
        try (SourceConnection control = server.connect(Purpose.CONTROL);
                SourceConnection replication = server.connect(Purpose.REPLICATION)) {
            MappingState state = new MappingStore(objectStore, sourceId).findNewestState();
            if (state != null
                    && !origin.isPaused(catalogs.getCatalog())
                    && state.identity().slotGeneration() == origin.slotGeneration()) {
                state.identity().requirePosition(replication, 0);
                getSlot(sourceId, origin).requireChangesAfter(control, Long.MAX_VALUE);
            }
        } catch (SQLException exception) {
            throw server.convertFailure(exception);
        } catch (IOException exception) {
            throw new LivemirrorException(SqlState.IO_ERROR, "cannot read the source's state: " + exception, exception);
        }
    }

    @Override
    public void releaseSource(int sourceId, String sourceName, PostgresOrigin origin) {
        if (!origin.isPaused(catalogs.getCatalog())) {
            dropSlots(sourceId, sourceName, origin);
        }
        SourceDefinition current = catalogs.getCatalog().sources().get(sourceId);
        if (current != null && !current.finished()) {
            return;
        }
        try {
            new MappingStore(objectStore, sourceId).deleteStatesBefore(Long.MAX_VALUE);
        } catch (IOException exception) {
            throw new LivemirrorException(
                    SqlState.IO_ERROR, "cannot delete the source's state: " + exception, exception);
        }
    }

    private void dropSlots(int sourceId, String sourceName, PostgresOrigin origin) {
        SourceServer server = getServer(origin);
        ReplicationSlot slot = getSlot(sourceId, origin);
        try (SourceConnection connection = server.connect(Purpose.CONTROL)) {
            slot.dropGenerations(connection, slot.generation());
        } catch (SQLException exception) {
            throw new LivemirrorException(
                    SqlState.CONNECTION_FAILURE,
                    "the slot of source \"%s\" still retains WAL (%s); run SELECT pg_drop_replication_slot('%s') there"
                            .formatted(
                                    sourceName, server.convertFailure(exception).getMessage(), slot.name()));
        }
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        followers.values().forEach(SourceFollower::stopSessions);
        followers.clear();
    }

    private synchronized void updateFollowers(Catalog catalog) {
        followers.entrySet().removeIf(entry -> {
            SourceDefinition source = catalog.sources().get(entry.getKey());
            boolean isCurrent = source != null
                    && source.postgres() != null
                    && !source.postgres().isPaused(catalog)
                    && isFollowedHere(source)
                    && entry.getValue()
                            .usesSlot(source.postgres().connectionUrl(), getSlot(source.id(), source.postgres()));
            if (!isCurrent) {
                entry.getValue().stopSessions();
            }
            return !isCurrent;
        });
        for (SourceDefinition source : catalog.sources().values()) {
            PostgresOrigin origin = source.postgres();
            if (!isClosed && origin != null && !origin.isPaused(catalog) && isFollowedHere(source)) {
                followers.computeIfAbsent(
                        source.id(),
                        _ -> new SourceFollower(
                                source.name(),
                                origin.connectionUrl(),
                                getSlot(source.id(), origin),
                                () -> createContext(source, origin)));
            }
        }
    }

    private boolean isFollowedHere(SourceDefinition source) {
        return !source.finished() && source.placement().logNodeIds().contains(nodeId);
    }

    private ConnectorContext createContext(SourceDefinition source, PostgresOrigin origin) {
        return new ConnectorContext(
                source.id(),
                source.name(),
                getServer(origin),
                origin.publicationName(),
                PostgresSourceOptions.parse(origin.options()),
                getSlot(source.id(), origin),
                catalogs,
                log,
                mirror,
                new MappingStore(objectStore, source.id()),
                spoolDirectory);
    }

    private SourceServer getServer(PostgresOrigin origin) {
        return new SourceServer(cipher.decryptUrl(origin.connectionUrl()));
    }

    private ReplicationSlot getSlot(int sourceId, PostgresOrigin origin) {
        return new ReplicationSlot(origin.getSlotOwnerId(catalogs.getCatalog()), sourceId, origin.slotGeneration());
    }
}
