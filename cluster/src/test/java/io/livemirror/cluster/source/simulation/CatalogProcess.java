package io.livemirror.cluster.source.simulation;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEnvironment;
import io.livemirror.catalog.CatalogPropagator;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.cluster.identity.NodeIdentity;
import io.livemirror.cluster.identity.NodeRegistration;
import io.livemirror.cluster.identity.StoreAdoption;
import io.livemirror.cluster.identity.StoreLocation;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.io.Disk;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.MessageReceiver;
import io.livemirror.protocol.transport.Transport;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;

/** One run of a node in a {@link CatalogSimulation}: the production registration and propagation, started in a node's order. */
final class CatalogProcess implements CatalogEnvironment, Transport {
    private static final Path CATALOG_FILE = Path.of("catalog");

    final NodeDefinition node;
    final CatalogChecker.DataDisk disk;
    final CatalogSimulation.Bucket bucket;
    /** The number of put-backs before this process started, or before the cluster last converged with it. */
    int generation;

    final SimulatedThreads threads;
    CatalogService catalogs;
    CatalogPropagator propagator;
    boolean isRegistered;
    boolean isEditing;
    boolean hasStoreOutage;
    PortState portState = PortState.OPEN;

    private final CatalogSimulation simulation;
    private final Scheduler scheduler;
    private final Location location;
    private final Map<CatalogProcess, Long> lastDeliveryNanos = new HashMap<>();
    private MessageReceiver receiver;
    private String incarnationId;

    /** What a peer's connection finds. Only an open port passes messages. */
    enum PortState {
        OPEN,
        REFUSED,
        ACCEPTED_BY_PROXY,
        SILENT
    }

    private record Location(String readName, Mount findMount, boolean hasCopiedFiles) implements StoreLocation {}

    CatalogProcess(CatalogSimulation simulation, NodeDefinition node, CatalogChecker.DataDisk disk) {
        this.simulation = simulation;
        this.node = node;
        this.disk = disk;
        scheduler = simulation.scheduler;
        bucket = simulation.bucket;
        generation = simulation.checker.generation;
        location = new Location(bucket.name + StoreLocation.ENDPOINT_SEPARATOR + bucket.endpoint, null, false);
        threads = new SimulatedThreads(scheduler);
        threads.startThread(() -> {
            try {
                startServices();
            } catch (IOException | LivemirrorException e) {
                exitProcess(e);
            }
        });
    }

    boolean isServing() {
        return isRegistered && threads.isResponsive();
    }

    private void startServices() throws IOException {
        ObjectStore store = new StoreClient();
        Catalog known = CatalogService.readLocalCopy(getDisk(), CATALOG_FILE);
        StoreAdoption adoption = new StoreAdoption(store, CATALOG_FILE, Path.of("log"), node.id(), location, this);
        while (adoption.findWaitReason() != null) {
            parkNanos(Scheduler.SECOND);
            String history = simulation.chooseHistory();
            try {
                String outcome = adoption.selectHistory(history);
                scheduler.trace(() -> this + " " + outcome.lines().toList().getLast());
                known = history.equals("store") ? null : known;
                simulation.checker.conflictCount += history.isEmpty() ? 0 : 1;
            } catch (LivemirrorException e) {
                scheduler.trace(() -> this + " adopt-store failed: " + e.getMessage());
            }
        }
        catalogs = NodeRegistration.openCatalog(store, CATALOG_FILE, node.id(), location, this);
        simulation.checker.watchCatalogs(this, known);
        NodeRegistration registration =
                new NodeRegistration(catalogs, store, new NodeIdentity(node, disk.id(), false, location));
        while (registration.findWaitReason() != null) {
            parkNanos(Scheduler.SECOND);
        }
        incarnationId = catalogs.getCatalog().identity().incarnationId();
        propagator = CatalogPropagator.start(catalogs, this);
        propagator.setStoreReaderProbe(registration::listStoreReaders);
        registration.registerNode(this::exitProcess);
        registration.watchReadiness(() -> simulation.checker.hasAllTransactions(disk));
        isRegistered = true;
        scheduler.trace(() -> this + " is registered");
    }

    private void exitProcess(Throwable cause) {
        scheduler.trace(() -> this + " exits: " + cause.getMessage());
        scheduler.schedule(0, threads::killProcess);
    }

    @Override
    public Disk getDisk() {
        return disk.files();
    }

    @Override
    public long getMonotonicNanos() {
        return scheduler.getNowNanos();
    }

    @Override
    public void parkNanos(long nanos) {
        threads.suspendThread(new Object(), nanos);
    }

    @Override
    public void waitForNotification(Object monitor, long timeoutNanos) {
        threads.suspendThread(monitor, Math.min(timeoutNanos, 50 * Scheduler.MILLISECOND));
    }

    @Override
    public ScheduledExecutorService createExecutor(String name, int threadCount) {
        return threads.createExecutor(threadCount);
    }

    @Override
    public boolean acceptsConnection(NodeDefinition peer) {
        parkNanos(Scheduler.SECOND);
        return simulation.listProcesses().stream()
                .anyMatch(process -> process != this
                        && process.node.equals(peer)
                        && (process.portState == PortState.ACCEPTED_BY_PROXY
                                || (process.portState == PortState.OPEN && process.receiver != null)));
    }

    @Override
    public int getLocalNodeId() {
        return node.id();
    }

    @Override
    public void register(Channel channel, MessageReceiver newReceiver) {
        receiver = newReceiver;
    }

    @Override
    public void send(int nodeId, Channel channel, ByteBuffer... parts) {
        ByteBuffer message = ByteBuffer.allocate(
                Arrays.stream(parts).mapToInt(ByteBuffer::remaining).sum());
        Arrays.stream(parts).forEach(part -> message.put(part.duplicate()));
        NodeDefinition address = catalogs.getCatalog().nodes().get(nodeId);
        CatalogProcess peer = simulation.listProcesses().stream()
                .filter(process -> process.node.equals(address)
                        && process.receiver != null
                        && incarnationId.equals(process.incarnationId))
                .findFirst()
                .orElse(null);
        if (peer == null || peer.portState == PortState.REFUSED || portState == PortState.REFUSED) {
            threads.scheduleEvent(Scheduler.MILLISECOND, () -> {
                receiver.onRefused(nodeId);
                receiver.onDisconnected(nodeId);
            });
        } else if (peer.portState == PortState.OPEN && portState == PortState.OPEN) {
            long nowNanos = scheduler.getNowNanos();
            long deliveryNanos = lastDeliveryNanos.merge(
                    peer, nowNanos + scheduler.random.nextLong(5 * Scheduler.MILLISECOND), Math::max);
            peer.threads.scheduleEvent(
                    deliveryNanos - nowNanos, () -> peer.receiver.onMessage(node.id(), message.flip()));
        }
    }

    @Override
    public String toString() {
        return "nodeId=%d diskId=%s generation=%d".formatted(node.id(), disk.id(), generation);
    }

    /** Delays each request, so that a pause or a put-back can come between any two. */
    private final class StoreClient implements ObjectStore {
        private ObjectStore sendRequest() throws IOException {
            parkNanos(scheduler.random.nextLong(20 * Scheduler.MILLISECOND));
            if (hasStoreOutage) {
                throw new IOException("simulated outage");
            }
            return bucket.objects;
        }

        @Override
        public void put(String key, MemorySegment content) throws IOException {
            sendRequest().put(key, content);
        }

        @Override
        public boolean putIfAbsent(String key, MemorySegment content) throws IOException {
            boolean isCreated = sendRequest().putIfAbsent(key, content);
            if (isCreated && key.startsWith("catalog/")) {
                scheduler.trace(() -> CatalogProcess.this + " created " + key);
                simulation.checker.recordVersion(content);
            }
            return isCreated;
        }

        @Override
        public byte[] get(String key) throws IOException {
            return sendRequest().get(key);
        }

        @Override
        public List<String> list(String prefix) throws IOException {
            return sendRequest().list(prefix);
        }

        @Override
        public void delete(String key) throws IOException {
            sendRequest().delete(key);
        }
    }
}
