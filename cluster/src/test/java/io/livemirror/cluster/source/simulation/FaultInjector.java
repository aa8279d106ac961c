package io.livemirror.cluster.source.simulation;

import io.livemirror.protocol.change.BatchPart;
import io.livemirror.protocol.ingest.StreamMessage.Item;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Injects random faults, any number at a time. The one limit is the one that the design assumes: a disk loses synced
 * data only after the group has recovered from the previous such loss, or the previous two with five members, and never as a source's only copy.
 */
final class FaultInjector {
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final GatewayChecker gateways;
    private final Map<Integer, SimulatedDisk> backups = new HashMap<>();
    private final List<Consumer<SimulatedNode>> faults = new ArrayList<>();
    private final Set<Runnable> pendingRepairs = new LinkedHashSet<>();
    private final Map<Integer, Long> divergentTermsBySourceId = new HashMap<>();
    private final List<Integer> memberCounts;
    private int allowedDiskLossCount;
    private boolean stopped;
    private boolean isProlonging;

    FaultInjector(SimulatedCluster cluster) {
        this(cluster, List.of());
    }

    /** A move draws its number of members from {@code memberCounts}, or mostly has three if that is empty. */
    FaultInjector(SimulatedCluster cluster, List<Integer> memberCounts) {
        this.memberCounts = memberCounts;
        this.cluster = cluster;
        scheduler = cluster.scheduler;
        gateways = new GatewayChecker(cluster);
        List<Consumer<SimulatedNode>> allFaults = List.of(
                this::kill,
                this::cutPower,
                this::cutAllPower,
                this::stopGracefully,
                this::pause,
                this::isolate,
                this::blockLink,
                this::degradeNetwork,
                this::slowDisk,
                this::slowReplay,
                this::failWrite,
                this::loseDiskData,
                this::loseDiskData,
                this::jumpClocks,
                this::failObjectStore,
                this::failObjectStoreOnNode,
                this::zeroObjectReads,
                this::moveSource,
                this::idleSource,
                this::addSource,
                this::pauseSender,
                this::limitSenderBandwidth,
                this::blockSender,
                this::sendDifferentItems,
                _ -> cluster.prices.changeDefinition(),
                _ -> cluster.addColumn());
        // Each seed uses a subset, so that some runs repeat a few kinds of fault many times.
        while (faults.size() < 2) {
            allFaults.stream().filter(_ -> scheduler.drawChance(0.5)).forEach(faults::add);
        }
        scheduler.repeat((100 + scheduler.random.nextInt(900)) * Scheduler.MILLISECOND, this::injectFault);
    }

    /** Keeps the current faults for longer than every timeout, without adding or repairing any. */
    void prolongFaults() {
        isProlonging = true;
        scheduler.runFor(100 * Scheduler.SECOND);
        cluster.hasLongFault = true;
        scheduler.runFor(50 * Scheduler.SECOND);
        isProlonging = false;
        List.copyOf(pendingRepairs).forEach(this::scheduleRepair);
    }

    /** Repairs everything. */
    void stop() {
        stopped = true;
        List.copyOf(pendingRepairs).forEach(Runnable::run);
        pendingRepairs.clear();
        for (SimulatedNode node : cluster.nodes) {
            node.disk.cancelWriteFailure();
            node.start();
        }
        recoverAmbiguousSources();
    }

    /** Runs the operator's command for each source that asks for it, which only different items in its last term may cause. */
    private void recoverAmbiguousSources() {
        divergentTermsBySourceId.forEach((sourceId, term) -> {
            BooleanSupplier hasLaterTerm = () -> cluster.logChecker.getCommittedTerm(sourceId) > term;
            BooleanSupplier isAmbiguous = () -> cluster.nodes.stream()
                    .map(node -> node.findGroup(sourceId))
                    .anyMatch(group -> group != null && group.getRecovery().hasAmbiguousEntries());
            BooleanSupplier isResolved = () -> hasLaterTerm.getAsBoolean() || cluster.isRecovered();
            if (!scheduler.runUntil(isResolved, 15 * Scheduler.SECOND) && isAmbiguous.getAsBoolean()) {
                scheduler.trace(() -> "sourceId=%d needs recovery".formatted(sourceId));
                SimulatedOperator operator = new SimulatedOperator(cluster);
                operator.sourceNames =
                        List.of(cluster.getCatalog().sources().get(sourceId).name());
                operator.recoverSources();
            }
        });
    }

    private void injectFault() {
        if (isProlonging) {
            return;
        }
        if (stopped) {
            // A write that has already failed can stop its node later.
            cluster.nodes.forEach(SimulatedNode::start);
            return;
        }
        SimulatedNode leader = cluster.findLeader(scheduler.drawElement(cluster.senders).sourceId);
        SimulatedNode node =
                leader != null && scheduler.drawChance(0.3) ? leader : scheduler.drawElement(cluster.nodes);
        if (scheduler.drawChance(0.3)) {
            backups.put(node.id, node.disk.copy());
        }
        if (cluster.nodes.size() > 1 && cluster.isRecovered()) {
            allowedDiskLossCount = (cluster.getCatalog().getLogReplicaCount() - 1) / 2;
        }
        scheduler.drawElement(faults).accept(node);
    }

    private void scheduleRepair(Runnable repair) {
        pendingRepairs.add(repair);
        long maximumNanos = scheduler.drawChance(0.5) ? 300 * Scheduler.MILLISECOND : 4 * Scheduler.SECOND;
        scheduler.schedule(scheduler.random.nextLong(maximumNanos), () -> {
            if (!isProlonging && pendingRepairs.remove(repair)) {
                repair.run();
            }
        });
    }

    private void kill(SimulatedNode node) {
        node.kill();
        scheduleRepair(node::start);
    }

    private void cutPower(SimulatedNode node) {
        node.cutPower();
        scheduleRepair(node::start);
    }

    private void cutAllPower(SimulatedNode unused) {
        cluster.nodes.forEach(this::cutPower);
    }

    private void stopGracefully(SimulatedNode node) {
        node.beginStopping();
        scheduleRepair(() -> {
            node.kill();
            node.start();
        });
    }

    private void pause(SimulatedNode node) {
        SimulatedProcess process = node.process;
        if (process != null) {
            process.pause();
            scheduleRepair(process::resume);
        }
    }

    private void isolate(SimulatedNode node) {
        cluster.nodes.forEach(other -> cluster.network.partition(node.id, other.id));
        scheduleRepair(cluster.network::heal);
    }

    private void blockLink(SimulatedNode node) {
        cluster.network.block(node.id, scheduler.drawElement(cluster.nodes).id);
        cluster.network.block(scheduler.drawElement(cluster.nodes).id, node.id);
        scheduleRepair(cluster.network::heal);
    }

    private void degradeNetwork(SimulatedNode unused) {
        SimulatedNetwork network = cluster.network;
        network.lossProbability = scheduler.random.nextDouble(0.3);
        network.reorderProbability = scheduler.random.nextDouble(0.3);
        network.maximumDelayNanos = (1 + scheduler.random.nextInt(50)) * Scheduler.MILLISECOND;
        scheduleRepair(() -> {
            network.lossProbability = 0;
            network.reorderProbability = 0;
            network.maximumDelayNanos = Scheduler.MILLISECOND;
        });
    }

    private void slowDisk(SimulatedNode node) {
        node.maximumWriteNanos = scheduler.drawChance(0.5) ? 100 * Scheduler.MILLISECOND : 4 * Scheduler.SECOND;
        scheduleRepair(() -> node.maximumWriteNanos = SimulatedNode.HEALTHY_LATENCY_NANOS);
    }

    private void slowReplay(SimulatedNode node) {
        node.maximumReplayNanos = Scheduler.SECOND;
        scheduleRepair(() -> node.maximumReplayNanos = SimulatedNode.HEALTHY_LATENCY_NANOS);
    }

    private void failWrite(SimulatedNode node) {
        if (node.process != null) {
            node.expectsFatalError = true;
            scheduler
                    .drawElement(List.<Runnable>of(node.disk::failNextWrite, node.disk::failNextSync))
                    .run();
            scheduleRepair(node::start);
        }
    }

    /** Restarts a node with an old, an empty or a corrupt disk. */
    private void loseDiskData(SimulatedNode node) {
        if (allowedDiskLossCount == 0) {
            return;
        }
        allowedDiskLossCount--;
        node.cutPower();
        int kind = scheduler.random.nextInt(node.diskNeverRollsBack ? 2 : 3);
        scheduler.trace(() -> "nodeId=%d loses disk data: kind=%d".formatted(node.id, kind));
        switch (kind) {
            case 0 -> node.wipeDisk();
            case 1 -> node.disk.flipRandomBit(cluster.options.logDirectory());
            default -> node.disk = backups.getOrDefault(node.id, node.disk).copy();
        }
        scheduleRepair(node::start);
    }

    /** Moves a sender's clock and a node's clock back by the same amount, as on one machine. */
    private void jumpClocks(SimulatedNode node) {
        long offsetMicros = -scheduler.random.nextLong(4_000_000);
        List<SimulatedNode> affectedNodes = scheduler.drawChance(0.5) ? cluster.nodes : List.of(node);
        affectedNodes.forEach(affected -> affected.wallOffsetMicros = offsetMicros);
        cluster.senders.forEach(sender -> sender.wallOffsetMicros = offsetMicros);
        scheduleRepair(() -> {
            affectedNodes.forEach(affected -> affected.wallOffsetMicros = 0);
            cluster.senders.forEach(sender -> sender.wallOffsetMicros = 0);
        });
    }

    private void failObjectStore(SimulatedNode unused) {
        cluster.objectStore.failureProbability = scheduler.drawChance(0.5) ? 1 : 0.2;
        scheduleRepair(() -> cluster.objectStore.failureProbability = 0);
    }

    private void failObjectStoreOnNode(SimulatedNode node) {
        node.objectStore.isUnreachable = true;
        scheduleRepair(() -> {
            node.objectStore.isUnreachable = false;
            if (node.process != null) {
                node.process.refreshCatalog();
            }
        });
    }

    private void zeroObjectReads(SimulatedNode node) {
        String suffix = scheduler.drawElement(
                List.of("", ".flush", ".pack", ".rewrite", ".index", ".checkpoint", ".deletions", ".listing"));
        node.objectStore.zeroedKeys = key -> key.endsWith(suffix);
        if (scheduler.drawChance(0.5)) {
            node.kill();
            node.start();
        }
        scheduleRepair(() -> node.objectStore.zeroedKeys = _ -> false);
    }

    /** One node learns of the source only from its peers. */
    private void addSource(SimulatedNode node) {
        if (cluster.senders.size() < 3) {
            allowedDiskLossCount = 0;
            failObjectStoreOnNode(node);
            gateways.addSource();
        }
    }

    private void pauseSender(SimulatedNode unused) {
        SimulatedClient client = scheduler.drawElement(cluster.senders).client;
        if (client != null) {
            client.isPaused = true;
            scheduleRepair(() -> client.isPaused = false);
        }
    }

    private void limitSenderBandwidth(SimulatedNode unused) {
        SimulatedClient client = scheduler.drawElement(cluster.senders).client;
        if (client != null) {
            client.itemNanos = 20 * Scheduler.MILLISECOND;
            scheduleRepair(() -> client.itemNanos = 0);
        }
    }

    private void blockSender(SimulatedNode node) {
        SimulatedClient client = scheduler.drawElement(cluster.senders).client;
        if (client != null) {
            client.blockedNodeIds.add(node.id);
            scheduleRepair(() -> client.blockedNodeIds.remove(node.id));
        }
    }

    /** Gives members a batch with other padding, or the end of the epoch instead. The sender's model holds for each version. */
    private void sendDifferentItems(SimulatedNode unused) {
        SimulatedSender sender = scheduler.drawElement(cluster.senders);
        SimulatedClient client = sender.client;
        if (client == null) {
            return;
        }
        double probability = scheduler.drawChance(0.5) ? 0.8 : 0.1;
        client.itemRewriter = (_, item) -> {
            if (!cluster.logChecker.hasDigests(sender.sourceId, item.epochId()) || !scheduler.drawChance(probability)) {
                return item;
            }
            divergentTermsBySourceId.merge(sender.sourceId, client.opened.term(), Math::max);
            byte[] bytes = item.bytes().clone();
            if (item.kind() == Item.BATCH && BatchPart.findPart(bytes) == null) {
                bytes[bytes.length - 1] = (byte) (1 + scheduler.random.nextInt(2));
            }
            return new Item(
                    item.epochId(),
                    item.number(),
                    item.createdMicros(),
                    scheduler.drawChance(0.05) ? Item.CLOSE : item.kind(),
                    bytes);
        };
        scheduleRepair(() -> client.itemRewriter = (_, item) -> item);
    }

    private void idleSource(SimulatedNode unused) {
        SimulatedSender sender = scheduler.drawElement(cluster.senders);
        sender.generates = false;
        scheduleRepair(() -> sender.generates = true);
    }

    private void moveSource(SimulatedNode unused) {
        List<Integer> nodeIds =
                new ArrayList<>(cluster.nodes.stream().map(node -> node.id).toList());
        Collections.shuffle(nodeIds, scheduler.random);
        int copyCount = Math.min(
                nodeIds.size(),
                !memberCounts.isEmpty() ? scheduler.drawElement(memberCounts) : scheduler.drawChance(0.9) ? 3 : 2);
        cluster.moveSource(scheduler.drawElement(cluster.senders).sourceId, nodeIds.subList(0, copyCount));
    }
}
