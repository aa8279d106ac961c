package io.livemirror.cluster.source.watermark;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogExchange;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.cluster.source.entry.SteadyClock;
import io.livemirror.cluster.source.pin.ClusterPins;
import io.livemirror.cluster.source.watermark.ReportSchedule.Trigger;
import io.livemirror.cluster.source.watermark.ReportTopology.Link;
import io.livemirror.log.wal.LogEntry;
import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.MessageReceiver;
import io.livemirror.protocol.transport.Transport;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Spreads the nodes' reports, the leases and the horizon along the {@link ReportTopology}, on the log thread.
 *
 * <p>Neighbors exchange a message every 100 ms. While a gateway has recent queries, changes are sent toward it on the
 * {@link ReportSchedule}. A node whose reports do not arrive along the topology becomes a neighbor of all aggregators until they do.
 */
public final class WatermarkExchange {
    private static final long ROUND_MICROS = TimeUnit.MILLISECONDS.toMicros(100);
    private static final long RELAY_TIMEOUT_MICROS = TimeUnit.MILLISECONDS.toMicros(400);
    private static final long BACKUP_TIMEOUT_MICROS = RELAY_TIMEOUT_MICROS + 2 * ROUND_MICROS;
    private static final long REQUEST_MICROS = TimeUnit.SECONDS.toMicros(1);
    private static final int ROUNDS_PER_ERROR_REPORT = 5;

    /** A report has all the node's replicas, so their number bounds the rate too. */
    private static final long TICK_MICROS_PER_REPLICA = 5;

    /** A change that is not urgent is sent after this delay, so that gateways learn in which stage a batch has stalled. */
    private static final long MAX_CHANGE_DELAY_MICROS = TimeUnit.MILLISECONDS.toMicros(10);

    private static final long LOCK_RETRY_MICROS = 200;

    private final Transport transport;
    private final SteadyClock clock;
    private final int nodeId;
    private final long horizonGraceMicros;
    private final WatermarkTable table;
    private final ClusterPins pins;
    private final Map<Integer, ReplicaReport> replicas = new LinkedHashMap<>();
    private final List<ReplicaReport> unpublishedReplicas = new ArrayList<>();
    private final SortedMap<Integer, Neighbor> neighbors = new TreeMap<>();
    private final SortedMap<Long, HeldReport> heldReports = new TreeMap<>();
    private final SortedMap<Long, HeldReport> ownReports;

    /** When each node's report last arrived along the topology. */
    private final Map<Integer, Long> relayMicros = new HashMap<>();

    /** When each peer's newest report arrived by any path, if that was in this round. */
    private final Map<Integer, Long> reportMicros = new HashMap<>();

    private final Deque<Observation> observations = new ArrayDeque<>();
    private final ReportPacer pacer = new ReportPacer(replicas.values());
    private Catalog catalog;
    private ReportTopology topology;
    private ReportSchedule schedule;
    private long horizonMicros = ControlMessage.NONE;
    private long demandEndMicros = ImmutableView.OLDEST_MICROS;
    private long peerHorizonMicros = ControlMessage.NONE;
    private long sequence;
    private long stampMicros = ImmutableView.OLDEST_MICROS;
    private long roundCount;
    private boolean hasNewState = true;
    private boolean hasNewErrors;
    private boolean wasLive;
    private boolean hasRequestedCatalog;
    private long nextRoundMicros;

    /** When a neighbor of the topology last sent a message. */
    private long linkMicros;

    private long linkOrBackupMicros;

    private long changeDueMicros = Long.MAX_VALUE;

    private record HeldReport(NodeReport report, long sequence, long receiptMicros) {}

    private record Observation(long steadyMicros, long clusterWatermarkMicros) {}

    public WatermarkExchange(
            Transport transport,
            SteadyClock clock,
            Executor logExecutor,
            Catalog catalog,
            Duration horizonGrace,
            ClusterPins pins) {
        this.transport = transport;
        this.clock = clock;
        this.catalog = catalog;
        this.pins = pins;
        nodeId = transport.getLocalNodeId();
        ownReports = heldReports.subMap(NodeReport.computeKey(nodeId, false), NodeReport.computeKey(nodeId + 1, false));
        horizonGraceMicros = TimeUnit.MICROSECONDS.convert(horizonGrace);
        linkMicros = clock.getMicros();
        linkOrBackupMicros = linkMicros;
        table = new WatermarkTable(clock, () -> logExecutor.execute(() -> {}));
        setCatalog(catalog);
        transport.register(Channel.CONTROL, new MessageReceiver() {
            @Override
            public void onMessage(int senderNodeId, ByteBuffer encoded) {
                ControlMessage message = ControlMessage.decode(encoded);
                List<NodeReport> reports = new ArrayList<>();
                while (encoded.hasRemaining()) {
                    reports.add(NodeReport.decode(encoded, message.offsetMicros()));
                }
                long receiptMicros = clock.getMicros();
                logExecutor.execute(() -> handleMessage(senderNodeId, message, reports, receiptMicros));
            }

            @Override
            public void onDisconnected(int peerId) {
                logExecutor.execute(() -> table.markDisconnected(peerId));
                pins.onDisconnected(peerId);
            }
        });
    }

    /** Returns whether some node has read the watermarks in the last seconds. */
    public boolean hasDemand() {
        return clock.getMicros() <= demandEndMicros;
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
        topology = ReportTopology.computeFor(nodeId, catalog);
        schedule = new ReportSchedule(topology.tickMicros(), topology.planeIndex());
        pins.setMemberIds(catalog.nodes().keySet());
        pins.setHeldSnapshots(catalog);
        replicas.keySet().retainAll(catalog.sources().keySet());
        relayMicros.keySet().retainAll(catalog.nodes().keySet());
        catalog.nodes().keySet().forEach(peerId -> relayMicros.putIfAbsent(peerId, clock.getMicros()));
        table.setCatalog(catalog, nodeId, getTickMicros());
        unpublishedReplicas.addAll(replicas.values());
        nextRoundMicros = clock.getMicros();
    }

    public void putReport(ReplicaReport report) {
        ReplicaReport previous = replicas.put(report.sourceId(), report);
        if (!report.equals(previous)) {
            unpublishedReplicas.add(report);
            hasNewState |= previous == null || report.isUrgentAfter(previous);
            hasNewErrors |= !Objects.equals(report.error(), previous == null ? null : previous.error());
        }
    }

    /** Like {@link #putReport}, for one that differs from the last only by {@link ReplicaReport#withProgress}. */
    public void putProgress(ReplicaReport report, boolean hasApplied) {
        replicas.put(report.sourceId(), report);
        unpublishedReplicas.add(report);
        hasNewState |= hasApplied;
    }

    /** Sends what is due, and returns the nanoseconds until more is. */
    public long runCycle() {
        long nowMicros = clock.getMicros();
        if (!unpublishedReplicas.isEmpty()) {
            table.putLocalReports(nodeId, List.copyOf(unpublishedReplicas));
            unpublishedReplicas.clear();
            changeDueMicros = Math.min(changeDueMicros, nowMicros + MAX_CHANGE_DELAY_MICROS);
        }
        hasNewState |= nowMicros >= changeDueMicros;
        if (nowMicros >= nextRoundMicros) {
            nextRoundMicros = nowMicros + ROUND_MICROS;
            startRound(nowMicros);
        }
        demandEndMicros = Math.max(demandEndMicros, table.getDemandEndMicros());
        hasNewState |= wasLive != (nowMicros <= demandEndMicros);
        long dueMicros = Math.min(nextRoundMicros, sendDueMessages(nowMicros));
        long delayMicros = dueMicros - nowMicros;
        return TimeUnit.MICROSECONDS.toNanos(
                table.tryApplyChanges() ? delayMicros : Math.min(delayMicros, LOCK_RETRY_MICROS));
    }

    /** Returns when the next one is due. */
    private long sendDueMessages(long nowMicros) {
        boolean isLive = nowMicros <= demandEndMicros;
        boolean usesSchedule = false;
        long additionalIntervalMicros = 0;
        for (Neighbor neighbor : neighbors.values()) {
            usesSchedule |= isLive && neighbor.isScheduled();
            additionalIntervalMicros +=
                    neighbor.isAdditional && neighbor.isSubscribed ? ReportTopology.TICK_MICROS_PER_NEIGHBOR : 0;
        }
        Set<Trigger> triggers =
                usesSchedule ? schedule.pollTriggers(neighbors.values(), clock.getWallMicros(), nowMicros) : Set.of();
        // The next hop waits for a report of this tick.
        hasNewState |= !triggers.isEmpty();
        long dueMicros = usesSchedule ? schedule.getDueMicros() : Long.MAX_VALUE;
        long changeTickMicros = ControlMessage.NONE;
        for (Map.Entry<Integer, Neighbor> entry : neighbors.entrySet()) {
            Neighbor neighbor = entry.getValue();
            boolean isScheduled = isLive && neighbor.isScheduled();
            if ((isScheduled && !triggers.contains(neighbor.link.trigger())) || !isMessageDue(neighbor, nowMicros)) {
                continue;
            }
            if (!isScheduled && changeTickMicros == ControlMessage.NONE) {
                changeTickMicros = pacer.computeDueMicros(getTickMicros(), nowMicros, clock.getWallMicros());
            }
            long sendMicros = Math.max(
                    isScheduled ? nowMicros : changeTickMicros,
                    neighbor.sentMicros + (neighbor.isAdditional ? additionalIntervalMicros : 0));
            if (nowMicros < sendMicros) {
                dueMicros = Math.min(dueMicros, sendMicros);
                continue;
            }
            if (!isScheduled) {
                pacer.recordReport(nowMicros, clock.getWallMicros());
            }
            holdOwnReports(nowMicros);
            sendMessage(entry.getKey(), neighbor, nowMicros);
        }
        return dueMicros;
    }

    private long getTickMicros() {
        return Math.max(topology.tickMicros(), TICK_MICROS_PER_REPLICA * replicas.size());
    }

    private void startRound(long nowMicros) {
        hasNewState = true;
        hasNewErrors |= roundCount++ % ROUNDS_PER_ERROR_REPORT == 0;
        hasRequestedCatalog = false;
        heldReports.values().removeIf(held -> nowMicros - held.receiptMicros > WatermarkTable.SILENCE_MICROS);
        table.expireSilentPeers();
        pins.probeGateways();
        Map<Integer, Long> savedWatermarks = new HashMap<>();
        replicas.forEach((sourceId, report) -> savedWatermarks.put(sourceId, report.savedWatermarkMicros()));
        pins.updateSilentPeers(reportMicros, savedWatermarks, catalog.nodes().keySet(), horizonMicros);
        reportMicros.clear();
        pins.applyChanges();
        advanceHorizon(peerHorizonMicros);
        updateNeighbors(nowMicros);
        if (pins.findDurableTimestamps() != null) {
            long clusterWatermarkMicros = table.computeClusterWatermark(catalog);
            // The higher ones have omitted a silent source that has resumed since, and that queries may read again.
            if (clusterWatermarkMicros != ControlMessage.NONE) {
                observations.removeIf(observation -> observation.clusterWatermarkMicros() > clusterWatermarkMicros);
            }
            observations.add(new Observation(nowMicros, clusterWatermarkMicros));
            while (!observations.isEmpty()
                    && nowMicros - observations.getFirst().steadyMicros() >= horizonGraceMicros) {
                advanceHorizon(observations.removeFirst().clusterWatermarkMicros());
            }
        }
    }

    /** A member leaves a silent node to the aggregators, because requests from all nodes would keep a slow one overloaded. */
    private void updateNeighbors(long nowMicros) {
        boolean needsBackups = nowMicros - linkMicros > RELAY_TIMEOUT_MICROS;
        boolean asksSilentNodes =
                topology.backupIds().isEmpty() || nowMicros - linkOrBackupMicros > BACKUP_TIMEOUT_MICROS;
        neighbors.values().forEach(neighbor -> neighbor.isNeeded = false);
        for (int peerId : catalog.nodes().keySet()) {
            if (topology.links().containsKey(peerId)
                    || (needsBackups && topology.backupIds().contains(peerId))
                    || (asksSilentNodes
                            && peerId != nodeId
                            && nowMicros - relayMicros.getOrDefault(peerId, nowMicros) > RELAY_TIMEOUT_MICROS)) {
                neighbors.computeIfAbsent(peerId, _ -> new Neighbor()).isNeeded = true;
            }
        }
        neighbors
                .values()
                .removeIf(neighbor -> !neighbor.isNeeded && nowMicros - neighbor.requestMicros > REQUEST_MICROS);
        neighbors.forEach((peerId, neighbor) -> {
            neighbor.isDue = true;
            assignLink(peerId, neighbor, nowMicros);
        });
    }

    private void assignLink(int peerId, Neighbor neighbor, long nowMicros) {
        neighbor.isAdopted = topology.isAggregator()
                && !topology.links().containsKey(peerId)
                && nowMicros - neighbor.requestMicros <= REQUEST_MICROS;
        NodeDefinition peer = catalog.nodes().get(peerId);
        neighbor.link = topology.links().getOrDefault(peerId, neighbor.isAdopted ? Link.TO_MEMBER : Link.DIRECT);
        neighbor.isAwaited = topology.awaitedIds().contains(peerId);
        neighbor.isAdditional = !topology.links().containsKey(peerId) || peer == null || peer.gatewayOnly();
    }

    private boolean isMessageDue(Neighbor neighbor, long nowMicros) {
        boolean isLive = nowMicros <= demandEndMicros;
        return neighbor.isDue
                || neighbor.sentLeaseChangeCount != pins.getChangeCount()
                || (isLive && nowMicros > neighbor.sentDemandEndMicros)
                || (!neighbor.sentSubscription && needsChanges(neighbor, nowMicros))
                || (isLive && neighbor.isSubscribed && (hasNewState || hasUnsentReport(neighbor)));
    }

    private boolean hasUnsentReport(Neighbor neighbor) {
        if (neighbor.sentSequence < sequence) {
            for (HeldReport held : listCandidateReports(neighbor)) {
                if (isUnsent(held, neighbor)) {
                    return true;
                }
            }
            neighbor.sentSequence = sequence;
        }
        return false;
    }

    private Collection<HeldReport> listCandidateReports(Neighbor neighbor) {
        return (neighbor.link.scope() == ReportTopology.Scope.OWN ? ownReports : heldReports).values();
    }

    private boolean isUnsent(HeldReport held, Neighbor neighbor) {
        return held.sequence > neighbor.sentSequence
                && switch (neighbor.link.scope()) {
                    case OWN -> held.report.nodeId() == nodeId;
                    case GROUP -> topology.groupIds().contains(held.report.nodeId()) || isAdopted(held.report.nodeId());
                    case ALL -> true;
                };
    }

    private boolean isAdopted(int peerId) {
        Neighbor neighbor = neighbors.get(peerId);
        return neighbor != null && neighbor.isAdopted;
    }

    /**
     * An aggregator needs changes for any gateway, and another node only for itself. Two nodes that subscribed without needing each
     * other would never stop.
     */
    private boolean needsChanges(Neighbor neighbor, long nowMicros) {
        return (neighbor.isNeeded || neighbor.isAdopted)
                && nowMicros <= (topology.isAggregator() ? demandEndMicros : table.getDemandEndMicros());
    }

    private void holdOwnReports(long nowMicros) {
        if (hasNewErrors) {
            hasNewErrors = false;
            holdOwnReport(true, NodeState.encodeErrors(replicas.values()), nowMicros);
        }
        if (hasNewState) {
            hasNewState = false;
            changeDueMicros = Long.MAX_VALUE;
            wasLive = nowMicros <= demandEndMicros;
            holdOwnReport(
                    false,
                    new NodeState(
                                    clock.getWallMicros(),
                                    wasLive,
                                    table.getLocalScanCount().get(),
                                    replicas.values())
                            .encode(),
                    nowMicros);
        }
    }

    private void holdOwnReport(boolean hasErrors, byte[] content, long nowMicros) {
        stampMicros = Math.max(stampMicros + 1, nowMicros);
        NodeReport report = new NodeReport(nodeId, hasErrors, clock.getOriginMicros(), stampMicros, nowMicros, content);
        heldReports.put(report.getKey(), new HeldReport(report, ++sequence, nowMicros));
    }

    private void sendMessage(int peerId, Neighbor neighbor, long nowMicros) {
        List<NodeReport> reports = new ArrayList<>();
        for (HeldReport held : listCandidateReports(neighbor)) {
            if (isUnsent(held, neighbor) && held.report.nodeId() != peerId) {
                reports.add(held.report);
            }
        }
        long leaseChangeCount = pins.getChangeCount();
        boolean sendsLeases = neighbor.isDue || neighbor.sentLeaseChangeCount != leaseChangeCount;
        neighbor.isDue = false;
        neighbor.sentMicros = nowMicros;
        neighbor.sentSequence = sequence;
        neighbor.sentLeaseChangeCount = leaseChangeCount;
        neighbor.sentDemandEndMicros = demandEndMicros;
        neighbor.sentSubscription = needsChanges(neighbor, nowMicros);
        ControlMessage message = new ControlMessage(
                clock.getOriginMicros(),
                nowMicros,
                neighbor.offset.getIncarnation(),
                neighbor.offset.getMicros(nowMicros),
                catalog.version(),
                demandEndMicros,
                neighbor.sentSubscription,
                neighbor.isNeeded,
                horizonMicros,
                sendsLeases ? pins.encodeLeases(peerId) : LogEntry.NO_BYTES);
        transport.send(peerId, Channel.CONTROL, message.encode(reports));
    }

    private void handleMessage(int peerId, ControlMessage message, List<NodeReport> reports, long nowMicros) {
        Neighbor neighbor = neighbors.computeIfAbsent(peerId, _ -> new Neighbor());
        if (neighbor.offset.getIncarnation() != message.incarnation()
                || (message.isSubscribed() && !neighbor.isSubscribed)) {
            neighbor.isDue = true;
            neighbor.sentSequence = 0;
        }
        neighbor.offset.addSample(message.incarnation(), message.sentMicros() - nowMicros, nowMicros);
        neighbor.isSubscribed = message.isSubscribed();
        neighbor.requestMicros = message.isRequest() ? nowMicros : neighbor.requestMicros;
        assignLink(peerId, neighbor, nowMicros);
        if (message.catalogVersion() > catalog.version() && !hasRequestedCatalog) {
            hasRequestedCatalog = true;
            CatalogExchange.requestCatalog(transport, peerId, catalog.version());
        }
        // A newer catalog can hold a snapshot below the peer's horizon.
        if (message.leases().length > 0
                && pins.mergeLeases(peerId, message.leases())
                && message.catalogVersion() <= catalog.version()) {
            peerHorizonMicros = Math.max(peerHorizonMicros, message.horizonMicros());
        }
        // Until the peer has heard from this process, the age of what it sends is unknown.
        if (message.receiverIncarnation() == clock.getOriginMicros()) {
            demandEndMicros = Math.max(demandEndMicros, message.demandEndMicros() + message.offsetMicros());
            holdReports(peerId, neighbor, reports, nowMicros);
            table.putRemoteReports(reports, nowMicros);
        }
    }

    private void holdReports(int peerId, Neighbor neighbor, List<NodeReport> reports, long nowMicros) {
        boolean isLinked = topology.links().containsKey(peerId);
        boolean isRelayed = isLinked || topology.backupIds().contains(peerId);
        linkMicros = isLinked ? nowMicros : linkMicros;
        linkOrBackupMicros = isRelayed ? nowMicros : linkOrBackupMicros;
        for (NodeReport report : reports) {
            if (report.nodeId() == peerId && !report.hasErrors()) {
                schedule.recordReport(neighbor, NodeState.decodeWallMicros(report.content()), nowMicros);
            }
            HeldReport previous = heldReports.get(report.getKey());
            if (previous == null || report.compareAge(previous.report) > 0) {
                heldReports.put(report.getKey(), new HeldReport(report, ++sequence, nowMicros));
                reportMicros.put(report.nodeId(), nowMicros);
            }
            // The group's other aggregator may have the report only from this one.
            Neighbor origin = neighbors.get(report.nodeId());
            boolean mayBeEcho = neighbor.link.scope() == ReportTopology.Scope.ALL
                    && report.nodeId() != peerId
                    && origin != null
                    && origin.isNeeded;
            if (isRelayed && !mayBeEcho) {
                relayMicros.put(report.nodeId(), nowMicros);
            }
        }
    }

    private void advanceHorizon(long candidateMicros) {
        if (candidateMicros > horizonMicros) {
            horizonMicros = candidateMicros;
            table.setHorizon(horizonMicros);
        }
    }
}
