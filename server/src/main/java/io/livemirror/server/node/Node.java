package io.livemirror.server.node;

import io.livemirror.cluster.catalog.CatalogPropagator;
import io.livemirror.cluster.catalog.CatalogService;
import io.livemirror.cluster.catalog.NodeDefinition;
import io.livemirror.objectstore.DirectoryObjectStore;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.protocol.transport.PeerSettings;
import io.livemirror.protocol.transport.TcpTransport;
import io.livemirror.server.config.NodeConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts the services of one node in dependency order, and stops them in reverse. */
final class Node {
    private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);

    private final NodeConfig config;
    private final int coreCount = Runtime.getRuntime().availableProcessors();
    private final Deque<AutoCloseable> services = new ArrayDeque<>();

    private Node(NodeConfig config) {
        this.config = config;
    }

    static Node start(NodeConfig config) throws IOException {
        Node node = new Node(config);
        node.startServices();
        return node;
    }

    void close() {
        LOGGER.info("Node {} is stopping", config.node().id());
        for (AutoCloseable service : services.reversed()) {
            try {
                service.close();
            } catch (Exception e) {
                LOGGER.warn("{} did not stop cleanly", service.getClass().getSimpleName(), e);
            }
        }
    }

    private void startServices() throws IOException {
        DataDirectory directory = addService(new DataDirectory(config.dataDirectory()));
        ObjectStore objectStore =
                addService(new DirectoryObjectStore(Objects.requireNonNull(config.objectDirectory())));
        CatalogService catalogs = new CatalogService(objectStore);
        directory.checkOwner(catalogs.getCatalog().clusterId(), config.node().id());
        TcpTransport transport = addService(new TcpTransport(
                new PeerSettings(
                        catalogs.getCatalog().clusterId(),
                        config.node().id(),
                        config.createListenAddress(config.node().peerPort()),
                        nodeId -> findPeerAddress(catalogs, nodeId),
                        null,
                        null),
                Math.clamp(coreCount / 4, 1, 4)));
        addService(CatalogPropagator.start(catalogs, transport));
        registerNode(catalogs);
    }

    private void registerNode(CatalogService catalogs) {
        catalogs.update(editor -> {
            NodeDefinition previous =
                    editor.getCatalog().nodes().get(config.node().id());
            editor.putNode(config.node().withDraining(previous != null && previous.draining()));
        });
    }

    private @Nullable InetSocketAddress findPeerAddress(CatalogService catalogs, int nodeId) {
        NodeDefinition peer = catalogs.getCatalog().nodes().get(nodeId);
        return config.peerAddresses()
                .getOrDefault(
                        nodeId, peer == null ? null : InetSocketAddress.createUnresolved(peer.host(), peer.peerPort()));
    }

    private <T extends AutoCloseable> T addService(T service) {
        services.add(service);
        return service;
    }
}
