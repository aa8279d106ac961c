package io.livemirror.pgwire;

import io.livemirror.catalog.CatalogPropagator;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.cluster.erasure.ErasureService;
import io.livemirror.cluster.recovery.PeerCalls;
import io.livemirror.cluster.snapshot.SnapshotService;
import io.livemirror.cluster.source.host.SourceHost;
import io.livemirror.cluster.source.host.SourceHostOptions;
import io.livemirror.cluster.workspace.TableFileCollector;
import io.livemirror.cluster.workspace.TableFileStore;
import io.livemirror.connector.spi.ConnectorHost;
import io.livemirror.connector.spi.ConnectorServices;
import io.livemirror.connector.spi.UrlCipher;
import io.livemirror.core.io.Disk;
import io.livemirror.core.time.Clock;
import io.livemirror.execution.memory.SpillSpace;
import io.livemirror.log.raft.LogOptions;
import io.livemirror.objectstore.DirectoryObjectStore;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.pgwire.server.PgwireOptions;
import io.livemirror.pgwire.server.PgwireServer;
import io.livemirror.protocol.transport.PeerSettings;
import io.livemirror.protocol.transport.TcpTransport;
import io.livemirror.query.BindingChecker;
import io.livemirror.query.QueryService;
import io.livemirror.query.QueryServiceOptions;
import io.livemirror.session.SqlService;
import io.livemirror.storage.StorageConfiguration;
import io.livemirror.storage.engine.LocalStorageEngine;
import io.livemirror.system.NodeResources;
import io.livemirror.system.QueryHistory;
import io.livemirror.system.SqlEnvironment;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.agrona.CloseHelper;

/** The production components of a one-node cluster, in the test's process. */
final class TestServer implements AutoCloseable {
    static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    private static final long MEMORY_BYTES = 256 << 20;

    private final Deque<AutoCloseable> services = new ArrayDeque<>();
    final CatalogService catalogService;
    final QueryService queries;
    final TableFileCollector fileCollector;
    final LocalStorageEngine storage;
    final PeerCalls peerCalls;
    private final SqlService sqlService;
    private final int port;
    private final ConnectorHost connectors;

    TestServer(Path directory) throws IOException {
        this(directory, new DirectoryObjectStore(directory.resolve("objects")));
    }

    TestServer(Path directory, ObjectStore objectStore) throws IOException {
        catalogService = new CatalogService(objectStore);
        catalogService.update(editor -> editor.putNode(new NodeDefinition(1, "127.0.0.1", 1, 2, 3, 4, "", false)));
        TcpTransport transport =
                addService(new TcpTransport(new PeerSettings("test", 1, ANY_PORT, _ -> null, null, null), 1));
        storage = new LocalStorageEngine(
                StorageConfiguration.createDefault(directory.resolve("storage"), MEMORY_BYTES),
                Disk.LOCAL,
                objectStore,
                Clock.SYSTEM,
                Thread::startVirtualThread);
        SourceHost host = addService(SourceHost.start(
                SourceHostOptions.createDefault(directory.resolve("log"), LogOptions.DEFAULT_BUDGET_BYTES),
                transport,
                catalogService,
                storage,
                Throwable::printStackTrace));
        CatalogPropagator propagator = addService(CatalogPropagator.start(catalogService, transport));
        queries = addService(QueryService.start(
                QueryServiceOptions.createDefault(
                        SpillSpace.createUnlimited(directory.resolve("spill")), MEMORY_BYTES, MEMORY_BYTES, 4),
                transport,
                propagator,
                host.getWatermarks(),
                host,
                host.getPins()));
        UrlCipher cipher = new UrlCipher(objectStore, () -> List.of(new byte[32]));
        connectors = addService(ConnectorHost.start(
                1,
                new ConnectorServices(catalogService, host, queries, objectStore, cipher, directory.resolve("spool"))));
        NodeResources resources = new NodeResources(
                host,
                host::getSourceStatuses,
                storage::getMemoryUsage,
                () -> new NodeResources.Usage(host.isFailing(), 0, 0, 0));
        TableFileStore tableFiles = addService(new TableFileStore(1, objectStore, storage.getBufferPool()));
        peerCalls = new PeerCalls(transport);
        fileCollector = addService(new TableFileCollector(tableFiles, catalogService, peerCalls));
        SnapshotService snapshots = addService(
                SnapshotService.start(catalogService, objectStore, storage, host, BindingChecker::findProblems));
        queries.setNamedSnapshots(snapshots.getOpenSnapshots());
        sqlService = addService(new SqlService(new SqlEnvironment(
                catalogService,
                propagator,
                queries,
                host.getWatermarks(),
                transport,
                resources,
                connectors,
                tableFiles,
                addService(QueryHistory.open(directory.resolve("query-history"))),
                snapshots.getOpenSnapshots(),
                new ErasureService(catalogService, objectStore, storage, host, fileCollector, peerCalls),
                Clock.SYSTEM,
                false)));
        port = addListener(new PgwireOptions(ANY_PORT, null, false));
    }

    /** Starts another listener for the same node, and returns its port. */
    int addListener(PgwireOptions options) throws IOException {
        return addService(new PgwireServer(sqlService, options)).getPort();
    }

    List<String> getConnectorCalls() {
        return getTextFileConnector().calls;
    }

    TextFileConnector getTextFileConnector() {
        return (TextFileConnector) connectors.getConnector("text_file");
    }

    int getPort() {
        return port;
    }

    SqlService getSqlService() {
        return sqlService;
    }

    CatalogService getCatalogService() {
        return catalogService;
    }

    WireClient connect() throws IOException {
        return connect("livemirror");
    }

    WireClient connect(String roleName, String... parameters) throws IOException {
        WireClient client = new WireClient(port);
        client.startSession(roleName, parameters);
        return client;
    }

    static Connection connectJdbc(int port, String parameters) throws SQLException {
        return DriverManager.getConnection("jdbc:postgresql://localhost:%d/livemirror?%s".formatted(port, parameters));
    }

    @Override
    public void close() {
        CloseHelper.closeAll(services);
    }

    private <T extends AutoCloseable> T addService(T service) {
        services.addFirst(service);
        return service;
    }
}
