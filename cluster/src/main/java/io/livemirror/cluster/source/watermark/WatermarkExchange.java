package io.livemirror.cluster.source.watermark;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.CatalogExchange;
import io.livemirror.cluster.source.entry.SteadyClock;
import io.livemirror.cluster.source.pin.ClusterPins;
import io.livemirror.log.wal.LogEntry;
import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.MessageReceiver;
import io.livemirror.protocol.transport.Transport;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Sends this node's replica reports to the nodes that want them, on the log thread.
 *
 * <p>Only gateways with recent queries subscribe. Apart from them, one coordinator, the reachable node with the lowest
 * id, polls all nodes and tells them the horizon, so idle traffic grows linearly with the node count.
 */
public final class WatermarkExchange {
    private static final long POLL_INTERVAL_MICROS = TimeUnit.MILLISECONDS.toMicros(100);
    private static final long LEASE_MICROS = TimeUnit.SECONDS.toMicros(1);
    private static final long COORDINATOR_TIMEOUT_MICROS = TimeUnit.MILLISECONDS.toMicros(500);

    /** The pause after sending changes grows with the peers, which bounds the messages that a node sends and receives. */
    private static final long PAUSE_MICROS_PER_PEER = 400;

    /**
     * A peer whose reports are arriving is polled only to renew the lease and the clock offset. The interval grows with
     * the node count, so that polls among many gateways do not grow with its square.
     */
    private static final long RENEWAL_MICROS_PER_NODE = 6_000;

    private static final long MAX_RENEWAL_MICROS = LEASE_MICROS * 6 / 10;

    private final Transport transport;
    private final SteadyClock clock;
    private final int nodeId;
    private final long horizonGraceMicros;
    private final WatermarkTable table;
    private final ClusterPins pins;
    private final SortedMap<Integer, ReplicaReport> reports = new TreeMap<>();
    private final SortedMap<Integer, ReplicaReport> unsentReports = new TreeMap<>();
    private final List<ReplicaReport> unpublishedReports = new ArrayList<>();
    private final SortedMap<Integer, Long> leaseEndMicros = new TreeMap<>();
    private final Deque<Observation> observations = new ArrayDeque<>();
    private volatile Catalog catalog;
    private volatile long nextCatalogRequestMicros = ControlMessage.NONE;
    private long horizonMicros = ControlMessage.NONE;
    private long coordinatorContactMicros;
    private long nextPollMicros;
    private long nextSendMicros;

    private record Observation(long steadyMicros, long clusterWatermarkMicros) {}

    public WatermarkExchange(
            Transport transport,
            SteadyClock clock,
            Executor logExecutor,
            Catalog catalog,
            Duration horizonGrace,
            ClusterPins pins) {
        this.pins = pins;
        this.transport = transport;
        this.clock = clock;
        this.catalog = catalog;
        nodeId = transport.getLocalNodeId();
        horizonGraceMicros = TimeUnit.MICROSECONDS.convert(horizonGrace);
        coordinatorContactMicros = clock.getMicros();
        nextPollMicros = coordinatorContactMicros;
        table = new WatermarkTable(clock, () -> logExecutor.execute(() -> nextPollMicros = clock.getMicros()));
        table.setCatalog(catalog, nodeId);
        transport.register(Channel.CONTROL, new MessageReceiver() {
            @Override
            public void onMessage(int senderNodeId, ByteBuffer message) {
                switch (ControlMessage.decode(message)) {
                    case ControlMessage.Poll poll -> logExecutor.execute(() -> answerPoll(senderNodeId, poll));
                    case ControlMessage.Report report -> {
                        requestNewerCatalog(senderNodeId, report.catalogVersion());
                        if (report.leases().length > 0) {
                            pins.mergeLeases(senderNodeId, report.leases());
                        }
                        table.putRemoteReport(senderNodeId, report);
                    }
                }
            }

            @Override
            public void onDisconnected(int peerId) {
                table.markDisconnected(peerId);
                pins.onDisconnected(peerId);
            }
        });
    }

    public WatermarkTable getTable() {
        return table;
    }

    /** Returns the cluster watermark as it was one grace period ago. It never decreases. */
    public long getHorizonMicros() {
        return horizonMicros;
    }

    public void setCatalog(Catalog newCatalog) {
        catalog = newCatalog;
        pins.setMemberIds(catalog.nodes().keySet());
        reports.keySet().retainAll(catalog.sources().keySet());
        table.setCatalog(catalog, nodeId);
        unpublishedReports.addAll(reports.values());
        nextPollMicros = clock.getMicros();
    }

    public void putReport(ReplicaReport report) {
        ReplicaReport previous = reports.put(report.sourceId(), report);
        if (!report.equals(previous)) {
            unpublishedReports.add(report);
            if (previous == null || report.isUrgentAfter(previous) || unsentReports.containsKey(report.sourceId())) {
                unsentReports.put(report.sourceId(), report);
            }
        }
    }

    /** Sends what is due, and returns the nanoseconds until more is. */
    public long runCycle() {
        long nowMicros = clock.getMicros();
        if (!unpublishedReports.isEmpty()) {
            table.putLocalReports(nodeId, unpublishedReports);
            unpublishedReports.clear();
        }
        if (nowMicros >= nextPollMicros) {
            nextPollMicros = nowMicros + POLL_INTERVAL_MICROS;
            leaseEndMicros.values().removeIf(endMicros -> endMicros < nowMicros);
            table.expireSilentPeers();
            pins.probeGateways();
            pollPeers(nowMicros);
        }
        if (!unsentReports.isEmpty() && nowMicros >= nextSendMicros) {
            if (!leaseEndMicros.isEmpty()) {
                ByteBuffer encoded = encodeReport(ControlMessage.NONE, LogEntry.NO_BYTES, unsentReports);
                leaseEndMicros.keySet().forEach(peerId -> transport.send(peerId, Channel.CONTROL, encoded));
            }
            unsentReports.clear();
            nextSendMicros = nowMicros
                    + (leaseEndMicros.isEmpty()
                            ? 0
                            : PAUSE_MICROS_PER_PEER * (catalog.nodes().size() - 1));
        }
        long dueMicros = unsentReports.isEmpty() ? nextPollMicros : Math.min(nextPollMicros, nextSendMicros);
        return TimeUnit.MICROSECONDS.toNanos(dueMicros - nowMicros);
    }

    private void pollPeers(long nowMicros) {
        int rank = catalog.nodes().headMap(nodeId).size();
        boolean coordinates = rank == 0
                || nowMicros - coordinatorContactMicros > COORDINATOR_TIMEOUT_MICROS + rank * POLL_INTERVAL_MICROS;
        boolean subscribes = table.isInDemand();
        if (coordinates && pins.findDurableTimestamps() != null) {
            observations.add(new Observation(nowMicros, table.computeClusterWatermark(catalog)));
            while (!observations.isEmpty()
                    && nowMicros - observations.getFirst().steadyMicros() >= horizonGraceMicros) {
                advanceHorizon(observations.removeFirst().clusterWatermarkMicros());
            }
        }
        if (coordinates || subscribes) {

            // The coordinator's polls carry the horizon, so it omits none.
            long renewalMicros = coordinates
                    ? 0
                    : Math.min(
                            MAX_RENEWAL_MICROS,
                            RENEWAL_MICROS_PER_NODE * catalog.nodes().size());
            table.listPeersToPoll(nowMicros - renewalMicros, nowMicros - POLL_INTERVAL_MICROS)
                    .forEach(peerId -> transport.send(
                            peerId,
                            Channel.CONTROL,
                            ControlMessage.encode(new ControlMessage.Poll(
                                    nowMicros,
                                    subscribes,
                                    coordinates,
                                    horizonMicros,
                                    catalog.version(),
                                    coordinates ? pins.encodeLeases(peerId) : LogEntry.NO_BYTES))));
        }
    }

    private void requestNewerCatalog(int peerId, long peerVersion) {
        if (peerVersion > catalog.version() && clock.getMicros() >= nextCatalogRequestMicros) {
            nextCatalogRequestMicros = clock.getMicros() + POLL_INTERVAL_MICROS;
            CatalogExchange.requestCatalog(transport, peerId, catalog.version());
        }
    }

    private void answerPoll(int peerId, ControlMessage.Poll poll) {
        requestNewerCatalog(peerId, poll.catalogVersion());
        if (poll.subscribes()) {
            leaseEndMicros.put(peerId, clock.getMicros() + LEASE_MICROS);
        }
        if (poll.coordinates() && peerId < nodeId) {
            coordinatorContactMicros = clock.getMicros();
        }
        if (poll.coordinates() && pins.mergeLeases(peerId, poll.leases())) {
            advanceHorizon(poll.horizonMicros());
        }
        transport.send(
                peerId,
                Channel.CONTROL,
                encodeReport(
                        poll.sentMicros(),
                        poll.coordinates() ? pins.encodeLeases(peerId) : LogEntry.NO_BYTES,
                        reports));
    }

    private void advanceHorizon(long candidateMicros) {
        if (candidateMicros > horizonMicros) {
            horizonMicros = candidateMicros;
            table.setHorizon(horizonMicros);
        }
    }

    private ByteBuffer encodeReport(long pollSentMicros, byte[] leases, SortedMap<Integer, ReplicaReport> replicas) {
        return ControlMessage.encode(new ControlMessage.Report(
                pollSentMicros,
                clock.getMicros(),
                clock.getOriginMicros(),
                clock.getWallMicros(),
                catalog.version(),
                leases,
                List.copyOf(replicas.values())));
    }
}
