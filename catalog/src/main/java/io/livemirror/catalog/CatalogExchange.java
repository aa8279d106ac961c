package io.livemirror.catalog;

import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.MessageReceiver;
import io.livemirror.protocol.transport.Transport;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * Passes catalog versions between nodes, so that a node which cannot reach the object store still has the newest. It has
 * no thread of its own. Thread-safe.
 *
 * <p>A peer that was paused through a put-back of the store has a discarded history. So a process adopts a peer's version only
 * if its {@linkplain CatalogService.Observation observation} names that process, and otherwise reads the store.
 */
public final class CatalogExchange implements MessageReceiver {
    /** The sender's version, and a request for any newer one. */
    private static final byte REQUEST = 1;
    /** The sender's version and that version's id, in reply to an {@link #OBSERVATION}. */
    private static final byte ACKNOWLEDGEMENT = 3;
    /** The sender's version and the random id of its process. */
    private static final byte PROCESS = 4;
    /** A version, the count and the process ids of its observation, and its compressed object. */
    private static final byte OBSERVATION = 5;

    /** The sender's version, its process id and its monotonic time, as a request for a {@link #REPORT}. */
    private static final byte PROBE = 6;

    /** The sender's version, the process id and the time of the {@link #PROBE} that it answers, and the version's id. */
    private static final byte REPORT = 7;

    private static final long MIN_REQUEST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final CatalogService catalogs;
    private final CatalogEnvironment environment;
    private final Transport transport;
    private final Executor executor;
    private final StoreReader storeReader;
    private final long processId = ThreadLocalRandom.current().nextLong();
    /** The peers whose version was not adopted, and which wait for this node to read it from the store. */
    private final Set<Integer> waitingNodeIds = new TreeSet<>();

    private final Map<Integer, Long> acknowledgedVersions = new HashMap<>();
    private final Set<Integer> unreachableNodeIds = new HashSet<>();
    /** By node id, when the last answered {@link #PROBE} was sent. */
    private final Map<Integer, Long> confirmedNanos = new HashMap<>();

    private long lastRequestNanos;
    private volatile Content content = new Content(0, ByteBuffer.allocate(0));

    private record Content(long version, ByteBuffer compressed) {}

    /** This node's access to the stored catalog. No method blocks. */
    public interface StoreReader {
        void requestRead();
    }

    /** Creates the receiver of {@link Channel#CATALOG}. {@code executor} encodes and decodes, and does no I/O. */
    public CatalogExchange(CatalogService catalogs, Transport transport, Executor executor, StoreReader storeReader) {
        this.catalogs = catalogs;
        environment = catalogs.getEnvironment();
        lastRequestNanos = environment.getMonotonicNanos() - MIN_REQUEST_INTERVAL_NANOS;
        this.transport = transport;
        this.executor = executor;
        this.storeReader = storeReader;
        catalogs.addListener(_ -> executor.execute(this::notifyWaitingNodes));
        transport.register(Channel.CATALOG, this);
    }

    /** Asks {@code nodeId} to send its catalog if that is newer than {@code knownVersion}. */
    public static void requestCatalog(Transport transport, int nodeId, long knownVersion) {
        transport.send(nodeId, Channel.CATALOG, encodeHeader(REQUEST, knownVersion));
    }

    @Override
    public void onMessage(int senderNodeId, ByteBuffer message) {
        byte type = message.get();
        long version = message.getLong();
        if (type == PROCESS && catalogs.recordPeerProcess(senderNodeId, message.getLong())) {
            resetVersion(senderNodeId, version);
        }
        recordVersion(senderNodeId, version);
        if (type == REQUEST && version < catalogs.getCatalog().version()) {
            executor.execute(() -> sendCatalog(senderNodeId));
        } else if (type == OBSERVATION) {
            Set<Long> processIds = new HashSet<>();
            for (int count = message.getInt(); count > 0; count--) {
                processIds.add(message.getLong());
            }
            byte[] compressed = new byte[message.remaining()];
            message.get(compressed);
            executor.execute(() -> adoptCatalog(senderNodeId, version, processIds, compressed));
        } else if (type == PROBE) {
            ByteBuffer probe = encodeProbe(message.getLong(), message.getLong());
            executor.execute(() -> sendReport(senderNodeId, probe));
        } else if (type == REPORT
                && recordReport(senderNodeId, version, message)
                && version > catalogs.getCatalog().version()) {
            requestCatalog(transport, senderNodeId, catalogs.getCatalog().version());
        }
    }

    @Override
    public synchronized void onDisconnected(int nodeId) {
        unreachableNodeIds.add(nodeId);
        notifyAll();
    }

    /** Sends this process's id to all peers. */
    public void announceProcess() {
        Catalog catalog = catalogs.getCatalog();
        for (int nodeId : listPeerIds()) {
            ByteBuffer body = ByteBuffer.allocate(Long.BYTES).putLong(0, processId);
            transport.send(nodeId, Channel.CATALOG, encodeHeader(PROCESS, catalog.version()), body);
        }
    }

    /** Returns this node, and the peers that have synced {@code version} to their disks. */
    synchronized Set<Integer> listHolderIds(long version) {
        Set<Integer> nodeIds = new TreeSet<>(listPeerIds());
        nodeIds.removeIf(nodeId -> acknowledgedVersions.getOrDefault(nodeId, 0L) < version);
        nodeIds.add(transport.getLocalNodeId());
        return nodeIds;
    }

    /** Returns the peers among {@code candidateIds} that have not acknowledged {@code version}, and so may run without it. */
    synchronized Set<Integer> listOutdatedNodeIds(Collection<Integer> candidateIds, long version) {
        Set<Integer> nodeIds = new TreeSet<>(candidateIds);
        nodeIds.removeIf(nodeId ->
                nodeId == transport.getLocalNodeId() || acknowledgedVersions.getOrDefault(nodeId, 0L) >= version);
        return nodeIds;
    }

    /** Sends this node's catalog to all others, runs {@code concurrentAction}, and waits until the reachable ones have {@code version}. */
    void announceVersion(long version, Runnable concurrentAction, Duration timeout) {
        List<Integer> peerIds = listPeerIds();
        peerIds.forEach(this::sendCatalog);
        concurrentAction.run();
        long deadlineNanos = environment.getMonotonicNanos() + timeout.toNanos();
        try {
            for (int nodeId : peerIds) {
                waitForAcknowledgement(nodeId, version, deadlineNanos);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Waits until every node, reachable or not, has {@code version}. */
    synchronized void waitForAllNodes(long version, Duration timeout) {
        long deadlineNanos = environment.getMonotonicNanos() + timeout.toNanos();
        try {
            while (listPeerIds().stream().anyMatch(nodeId -> acknowledgedVersions.getOrDefault(nodeId, 0L) < version)
                    && deadlineNanos - environment.getMonotonicNanos() > 0) {
                environment.waitForNotification(this, deadlineNanos - environment.getMonotonicNanos());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Asks all nodes for their version. */
    void requestVersions() {
        Catalog catalog = catalogs.getCatalog();
        List<Integer> peerIds = listPeerIds();
        long nowNanos;
        synchronized (this) {
            nowNanos = environment.getMonotonicNanos();
            if (nowNanos - lastRequestNanos < MIN_REQUEST_INTERVAL_NANOS) {
                return;
            }
            lastRequestNanos = nowNanos;
        }
        for (int nodeId : peerIds) {
            transport.send(
                    nodeId, Channel.CATALOG, encodeHeader(PROBE, catalog.version()), encodeProbe(processId, nowNanos));
        }
    }

    private static ByteBuffer encodeProbe(long senderProcessId, long sentNanos) {
        return ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(senderProcessId)
                .putLong(sentNanos)
                .flip();
    }

    private void sendReport(int nodeId, ByteBuffer probe) {
        Catalog catalog = catalogs.getCatalog();
        transport.send(
                nodeId, Channel.CATALOG, encodeHeader(REPORT, catalog.version()), probe, encodeVersionId(catalog));
    }

    /** Returns whether this process has sent the probe. */
    private synchronized boolean recordReport(int nodeId, long version, ByteBuffer message) {
        boolean isOwnProbe = message.getLong() == processId;
        long sentNanos = message.getLong();
        if (isOwnProbe && isOwnVersion(version, message)) {
            confirmedNanos.merge(nodeId, sentNanos, (first, second) -> second - first > 0 ? second : first);
        }
        return isOwnProbe;
    }

    /** Returns whether a majority of the voters had this node's version when asked at or after {@code sinceNanos}. */
    synchronized boolean isConfirmedByMajority(long sinceNanos) {
        Catalog catalog = catalogs.getCatalog();
        List<Integer> voterIds = Majorities.listVoterIds(catalog);
        long confirmedCount = voterIds.stream()
                .filter(nodeId -> nodeId == transport.getLocalNodeId()
                        || (confirmedNanos.getOrDefault(nodeId, sinceNanos - 1) - sinceNanos >= 0
                                && acknowledgedVersions.getOrDefault(nodeId, 0L) <= catalog.version()))
                .count();
        return voterIds.isEmpty() || 2 * confirmedCount > voterIds.size();
    }

    /** After a put-back, the peers have an older version than a node that kept running, or another one with its number. */
    private boolean isOwnVersion(long version, ByteBuffer versionId) {
        Catalog catalog = catalogs.getCatalog();
        return version == catalog.version() && versionId.equals(encodeVersionId(catalog));
    }

    private static ByteBuffer encodeVersionId(Catalog catalog) {
        String versionId = catalog.identity().findVersionId(0);
        return StandardCharsets.US_ASCII.encode(Objects.requireNonNullElse(versionId, ""));
    }

    private List<Integer> listPeerIds() {
        return catalogs.getCatalog().nodes().keySet().stream()
                .filter(nodeId -> nodeId != transport.getLocalNodeId())
                .toList();
    }

    private synchronized void waitForAcknowledgement(int nodeId, long version, long deadlineNanos)
            throws InterruptedException {
        while (acknowledgedVersions.getOrDefault(nodeId, 0L) < version && !unreachableNodeIds.contains(nodeId)) {
            long remainingNanos = deadlineNanos - environment.getMonotonicNanos();
            if (remainingNanos <= 0) {
                unreachableNodeIds.add(nodeId);
            }
            environment.waitForNotification(this, remainingNanos);
        }
    }

    private synchronized void recordVersion(int nodeId, long version) {
        unreachableNodeIds.remove(nodeId);
        acknowledgedVersions.merge(nodeId, version, Math::max);
        notifyAll();
    }

    /** The previous process of {@code nodeId} can have had a higher version, of a discarded history. */
    private synchronized void resetVersion(int nodeId, long version) {
        acknowledgedVersions.put(nodeId, version);
    }

    private void notifyWaitingNodes() {
        List<Integer> nodeIds;
        synchronized (this) {
            nodeIds = List.copyOf(waitingNodeIds);
            waitingNodeIds.clear();
        }
        nodeIds.forEach(nodeId ->
                requestCatalog(transport, nodeId, catalogs.getCatalog().version()));
    }

    private void sendCatalog(int nodeId) {
        CatalogService.Observation observation = catalogs.getObservation();
        Catalog catalog = observation.catalog();
        Content current = content;
        if (current.version < catalog.version()) {
            ByteArrayOutputStream compressed = new ByteArrayOutputStream();
            try (OutputStream output = new DeflaterOutputStream(compressed)) {
                output.write(CatalogStore.encodeCatalog(catalog));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            current = new Content(catalog.version(), ByteBuffer.wrap(compressed.toByteArray()));
            content = current;
        }
        if (current.version != catalog.version()) {
            // Another thread has encoded a newer version, which has another observation.
            sendCatalog(nodeId);
        } else {
            int count = observation.processIds().size();
            ByteBuffer processIds =
                    ByteBuffer.allocate(Integer.BYTES + count * Long.BYTES).putInt(count);
            observation.processIds().forEach(processIds::putLong);
            transport.send(
                    nodeId,
                    Channel.CATALOG,
                    encodeHeader(OBSERVATION, current.version),
                    processIds.flip(),
                    current.compressed);
        }
    }

    private void adoptCatalog(int senderNodeId, long version, Set<Long> processIds, byte[] compressed) {
        if (version > catalogs.getCatalog().version()) {
            try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(compressed))) {
                Catalog received = CatalogStore.decodeCatalog(input.readAllBytes(), "from node " + senderNodeId);
                if (!CatalogStore.hasSameHistory(catalogs.getCatalog(), received)) {
                    // The node whose history the store lacks stops at its next check.
                    return;
                }
                if (processIds.contains(processId) || catalogs.isStoreUnverified()) {
                    catalogs.publish(new CatalogService.Observation(received, processIds));
                } else {
                    synchronized (this) {
                        waitingNodeIds.add(senderNodeId);
                    }
                    storeReader.requestRead();
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        Catalog catalog = catalogs.getCatalog();
        transport.send(
                senderNodeId,
                Channel.CATALOG,
                encodeHeader(ACKNOWLEDGEMENT, catalog.version()),
                encodeVersionId(catalog));
    }

    private static ByteBuffer encodeHeader(byte type, long version) {
        return ByteBuffer.allocate(1 + Long.BYTES).put(type).putLong(version).flip();
    }
}
