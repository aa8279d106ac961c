package io.livemirror.cluster.source.pin;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.source.ServingStores;
import io.livemirror.cluster.source.WatermarkView;
import io.livemirror.cluster.source.entry.SteadyClock;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.log.wal.Fields;
import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.MessageReceiver;
import io.livemirror.protocol.transport.Transport;
import io.livemirror.storage.SnapshotPin;
import io.livemirror.storage.SourceStore;
import io.livemirror.storage.StorageEngine;
import io.livemirror.storage.TableSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's copy of all leases, and the pins that they cause on its replicas. Leases travel with the horizon, so a node
 * never learns a horizon without the leases below it. It has no thread of its own. Thread-safe.
 */
public final class ClusterPins implements MessageReceiver {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterPins.class);

    /** To a replica: the id of a lease, and its gateway's list. */
    private static final byte CONFIRMATION_REQUEST = 1;
    /** To the gateway: the id, the sources that are pinned, and those that cannot be. */
    private static final byte CONFIRMATION = 2;

    private static final byte PROBE = 3;
    private static final byte PROBE_REPLY = 4;

    private final Transport transport;
    private final int nodeId;
    private final SteadyClock clock;
    private final ServingStores stores;
    private final StorageEngine storage;
    private final Executor restoreExecutor;
    private final LeaseTable table;
    private final GatewayMonitor monitor = new GatewayMonitor();
    private final SortedMap<Integer, ReplicaPins> replicas = new TreeMap<>();
    private final Map<Long, LeaseConfirmation> confirmations = new HashMap<>();
    /** By the id of each revoked lease. While the watermark is constant, later leases have the same timestamp. */
    private final Map<Long, Long> revokedTimestamps = new HashMap<>();

    private final SilentPeerLeases silentPeers;
    /** The ids of the revoked leases among those that any node holds for silent peers. */
    private final Set<Long> revokedLeaseIds = new HashSet<>();
    /** The peers that may know leases from before this process started, and have neither answered nor failed to. */
    private final Set<Integer> unheardPeerIds;

    private final SortedMap<Long, List<SnapshotLease>> leasesByTimestamp = new TreeMap<>();
    /** When this node learned of each lease, which can be long after the others at its timestamp. */
    private final Map<Long, Long> startMicrosByLeaseId = new HashMap<>();

    /** The list of each gateway, as it is in {@link #leasesByTimestamp}. */
    private Map<Integer, List<SnapshotLease>> appliedLeases = new TreeMap<>();

    /** Those of the durable leases without sources, as of a gateway that refuses connections. They pin nothing, but may still be read. */
    private final NavigableSet<Long> suspendedTimestamps = new TreeSet<>();

    private volatile long @Nullable [] durableTimestamps;
    private volatile @Nullable List<SnapshotLease> retainedLeases;
    private long nextProbeMicros;
    private final Map<Long, SnapshotLease> ownLeases = new LinkedHashMap<>();

    /** Those of the snapshots that the catalog holds for silent sources. Every node derives its own, so they are not passed on. */
    private List<SnapshotLease> heldLeases = List.of();

    private boolean hasOwnChanges;
    private long appliedChangeCount;

    public ClusterPins(
            Transport transport,
            SteadyClock clock,
            Set<Integer> memberIds,
            ServingStores stores,
            StorageEngine storage,
            Executor restoreExecutor) {
        this.transport = transport;
        this.clock = clock;
        this.stores = stores;
        this.storage = storage;
        this.restoreExecutor = restoreExecutor;
        nodeId = transport.getLocalNodeId();
        table = new LeaseTable(nodeId, clock.getOriginMicros());
        silentPeers = new SilentPeerLeases(-clock.getOriginMicros());
        unheardPeerIds = new HashSet<>(memberIds);
        unheardPeerIds.remove(nodeId);
        setMemberIds(memberIds);
        transport.register(Channel.PIN, this);
    }

    /** Starts or replaces a lease of this gateway. It takes effect with {@link #applyChanges}, or with its confirmation. */
    public synchronized void addLease(SnapshotLease lease) {
        ownLeases.remove(lease.id());
        ownLeases.put(lease.id(), lease);
        hasOwnChanges = true;
    }

    public synchronized void removeLease(SnapshotLease lease) {
        confirmations.remove(lease.id());
        ownLeases.remove(lease.id());
        hasOwnChanges = true;
    }

    /**
     * Publishes this gateway's leases and pins those of all. It must precede each new horizon. Under overload every query takes a
     * lease, so doing this for each change would add to the overload.
     */
    public synchronized void applyChanges() {
        if (hasOwnChanges) {
            hasOwnChanges = false;
            table.setOwnLeases(List.copyOf(ownLeases.values()));
        }
        if (appliedChangeCount != table.getChangeCount()) {
            applyLeases();
        }
    }

    /** Asks the replicas that have not answered yet to pin an added lease. Repeat it while the result is pending. */
    public synchronized LeaseConfirmation requestConfirmation(SnapshotLease lease, WatermarkView view) {
        boolean isRepeated = confirmations.containsKey(lease.id());
        LeaseConfirmation confirmation = confirmations.computeIfAbsent(lease.id(), _ -> new LeaseConfirmation(lease));
        applyChanges();
        ByteBuffer encodedLeases = table.encodeOwnLeases();
        List<Integer> peerIds = confirmation.listAwaitedNodeIds(view).stream()
                .filter(id -> id != nodeId)
                .toList();
        peerIds.forEach(peerId ->
                transport.send(peerId, Channel.PIN, encodeHeader(CONFIRMATION_REQUEST, lease.id()), encodedLeases));
        // Only a peer can pass the lease on while this process is paused, so one should answer first.
        if (isRepeated || peerIds.isEmpty()) {
            answerRequest(nodeId, lease);
        }
        return confirmation;
    }

    public synchronized boolean isLeased(long leaseId) {
        return leasesByTimestamp.values().stream()
                .flatMap(List::stream)
                .anyMatch(lease -> lease.id() == leaseId && !lease.sourceIds().isEmpty() && !isRevoked(lease));
    }

    /** Returns the oldest definition version of the durable leases at {@code timestampMicros}. */
    public synchronized OptionalLong findDefinitionVersion(long timestampMicros) {
        applyChanges();
        return leasesByTimestamp.getOrDefault(timestampMicros, List.of()).stream()
                .filter(lease -> lease.isDurable() && lease.definitionVersion() != 0)
                .mapToLong(SnapshotLease::definitionVersion)
                .min();
    }

    /** Returns the gateways whose transactions or cursors hold a snapshot that this node has not revoked. */
    public synchronized Set<Integer> listDurableGatewayIds() {
        return appliedLeases.entrySet().stream()
                .filter(entry -> entry.getValue().stream()
                        .anyMatch(
                                lease -> lease.isDurable() && !lease.sourceIds().isEmpty() && !isRevoked(lease)))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    /** Pins a source for a reader: in its store, through a lease, or in the checkpoint that a lease has kept. */
    public PinResult pinSource(int sourceId, long timestampMicros) {
        SourceStore store = stores.findStore(sourceId);
        if (store == null) {
            return PinResult.Refusal.UNAVAILABLE;
        }
        SnapshotPin pin = store.pinSnapshot(timestampMicros);
        if (pin != null) {
            return new PinResult.Pinned(pin, pin::close, false);
        }
        return store.getHorizon() <= timestampMicros
                ? PinResult.Refusal.UNAVAILABLE
                : pinBelowHorizon(sourceId, timestampMicros);
    }

    /** Applies the leases to {@code store}, the source's current one, and returns how far its horizon may advance. */
    public synchronized long limitHorizon(int sourceId, SourceStore store, long horizonMicros) {
        ReplicaPins replica = replicas.get(sourceId);
        if (replica == null || !replica.store.equals(store)) {
            removeReplica(sourceId);
            replica = new ReplicaPins(store);
            replicas.put(sourceId, replica);
            applyLeases(sourceId, replica, leasesByTimestamp.keySet());
        }
        long reservedMicros = silentPeers.limitHorizon(sourceId, store, revokedLeaseIds);
        store.setLeasedRange(
                unheardPeerIds.isEmpty() && !silentPeers.mayHaveLease(sourceId, store, revokedLeaseIds)
                        ? replica.computeLeasedRange(suspendedTimestamps)
                        : null);
        return Math.min(Math.min(horizonMicros, reservedMicros), replica.limitHorizon(clock.getMicros()));
    }

    /**
     * Takes and ends the leases for silent peers. Call it in each round, before {@code horizonMicros} advances. {@code reportMicros} has,
     * by peer id, the receipt time of each report since the last call. {@code savedWatermarks} is by source id.
     */
    public synchronized void updateSilentPeers(
            Map<Integer, Long> reportMicros,
            Map<Integer, Long> savedWatermarks,
            Set<Integer> memberIds,
            long horizonMicros) {
        hasOwnChanges |= silentPeers.updateLeases(reportMicros, memberIds, horizonMicros, clock.getMicros(), ownLeases);
        silentPeers.recordWatermarks(savedWatermarks);
    }

    /** Releases the pins of a store that is closing. */
    public synchronized void removeReplica(int sourceId) {
        ReplicaPins replica = replicas.remove(sourceId);
        if (replica != null) {
            replica.releaseHolds();
        }
    }

    /** Returns the sorted timestamps of transactions and cursors, or null while this node may be missing some. */
    public long @Nullable [] findDurableTimestamps() {
        return durableTimestamps;
    }

    /** Like {@link #findDurableTimestamps}, with the leases for silent peers, which name no source. Their checkpoints must be kept. */
    public @Nullable List<SnapshotLease> findRetainedLeases() {
        return retainedLeases;
    }

    public boolean hasExcessPinnedMemory() {
        return storage.hasExcessPinnedMemory();
    }

    /**
     * Gives up the leases for silent peers and the oldest snapshot that this node has held for {@code minAge}, and returns its timestamp. The
     * snapshots for silent sources lose only their pins, because no query of all sources has another to read.
     */
    public synchronized OptionalLong revokeOldestPin(Duration minAge) {
        Set<Long> heldIds = heldLeases.stream().map(SnapshotLease::id).collect(Collectors.toSet());
        for (SnapshotLease lease : heldLeases) {
            replicas.values()
                    .forEach(replica -> replica.evictRestorablePin(lease.timestampMicros(), clock.getMicros()));
        }
        OptionalLong oldest = listPins().stream()
                .filter(pin -> !heldIds.contains(pin.snapshotId()))
                .filter(pin -> pin.ageMicros() >= TimeUnit.MICROSECONDS.convert(minAge))
                .mapToLong(PinStatus::timestampMicros)
                .min();
        if (oldest.isPresent()) {
            leasesByTimestamp.getOrDefault(oldest.getAsLong(), List.of()).stream()
                    .filter(lease -> !heldIds.contains(lease.id()))
                    .forEach(lease -> revokedTimestamps.put(lease.id(), lease.timestampMicros()));
            replicas.forEach((sourceId, replica) -> applyLeases(sourceId, replica, List.of(oldest.getAsLong())));
        }
        revokedLeaseIds.clear();
        leasesByTimestamp.values().stream()
                .flatMap(List::stream)
                .filter(lease -> lease.sourceIds().isEmpty())
                .forEach(lease -> revokedLeaseIds.add(lease.id()));
        applyLeases();
        return oldest;
    }

    /** Counts the retained bytes without the lock, which the log thread takes in each cycle. */
    public List<PinStatus> listPins() {
        Map<Object, Long> bytesByRetentionKey = new HashMap<>();
        ToLongFunction<SnapshotPin> sizer =
                pin -> bytesByRetentionKey.computeIfAbsent(pin.getRetentionKey(), _ -> pin.getRetainedBytes());
        // Hundreds of cursors on dozens of sources would hold the lock for milliseconds.
        return listReplicaIds().stream()
                .flatMap(sourceId -> capturePins(sourceId, sizer).stream())
                .map(Supplier::get)
                .toList();
    }

    private synchronized List<Integer> listReplicaIds() {
        return List.copyOf(replicas.keySet());
    }

    /** Returns the bytes that the leases keep on this node. A part that several of them keep counts once. */
    public long sumRetainedBytes() {
        List<SnapshotPin> pins = new ArrayList<>();
        listReplicaIds().forEach(sourceId -> collectHeldPins(sourceId, pins));
        return SnapshotPin.sumRetainedBytes(pins);
    }

    private synchronized void collectHeldPins(int sourceId, List<SnapshotPin> pins) {
        ReplicaPins replica = replicas.get(sourceId);
        if (replica != null) {
            for (ReplicaPins.Hold hold : replica.holds.values()) {
                if (hold.pin != null) {
                    pins.add(hold.pin.pin);
                }
            }
        }
    }

    private synchronized List<Supplier<PinStatus>> capturePins(int sourceId, ToLongFunction<SnapshotPin> sizer) {
        List<Supplier<PinStatus>> statuses = new ArrayList<>();
        ReplicaPins replica = replicas.get(sourceId);
        long nowMicros = clock.getMicros();
        for (int gatewayId : listRunningGatewayIds()) {
            for (SnapshotLease lease : listLeases(gatewayId)) {
                ReplicaPins.Hold hold = replica != null && lease.sourceIds().get(sourceId) && !isRevoked(lease)
                        ? replica.holds.get(lease.timestampMicros())
                        : null;
                if (hold != null
                        && (hold.pin != null || (hold.isDurable && hold.refusal != PinResult.Refusal.DISCARDED))) {
                    ReplicaPins.SharedPin shared = hold.pin;
                    long startMicros =
                            Math.max(hold.createdMicros, startMicrosByLeaseId.getOrDefault(lease.id(), nowMicros));
                    statuses.add(() -> new PinStatus(
                            gatewayId,
                            lease.id(),
                            lease.processId(),
                            sourceId,
                            lease.timestampMicros(),
                            nowMicros - startMicros,
                            shared == null ? 0 : sizer.applyAsLong(shared.pin)));
                }
            }
        }
        return statuses;
    }

    public synchronized void setMemberIds(Set<Integer> memberIds) {
        table.setMemberIds(memberIds);
        unheardPeerIds.retainAll(memberIds);
        applyLeases();
    }

    /** Keeps the snapshots of the catalog's silent sources. It must precede each horizon that omits those sources. */
    public synchronized void setHeldSnapshots(Catalog catalog) {
        List<SourceDefinition> sources = List.copyOf(catalog.sources().values());
        List<SnapshotLease> leases = catalog.streamHeldSnapshots()
                .mapToObj(micros -> SnapshotLease.create(micros & Long.MAX_VALUE, micros, sources, true, 0))
                .toList();
        if (!leases.equals(heldLeases)) {
            heldLeases = leases;
            applyLeases();
        }
    }

    /** Returns a number that increases whenever there are new leases to pass on. */
    public long getChangeCount() {
        return table.getChangeCount();
    }

    /** Returns what must accompany a horizon to {@code peerId}. */
    public synchronized byte[] encodeLeases(int peerId) {
        ByteBuffer changes = table.encodeChanges(peerId);
        ByteBuffer target = ByteBuffer.allocate(1 + changes.remaining());
        Fields.putBoolean(target, unheardPeerIds.isEmpty());
        return target.put(changes).array();
    }

    /** Merges a peer's leases, and returns whether this node now has all of them, and so may adopt the peer's horizon. */
    public synchronized boolean mergeLeases(int peerId, byte[] encoded) {
        ByteBuffer source = ByteBuffer.wrap(encoded);
        boolean peerHasAll = Fields.getBoolean(source);

        boolean isComplete = table.mergeChanges(peerId, source);
        boolean hasHeard = isComplete
                && unheardPeerIds.removeIf(
                        id -> peerHasAll || table.getGatewayIds().contains(id));
        if (hasHeard) {
            applyLeases();
        }
        return isComplete;
    }

    /** Probes, when that is due, the gateways whose leases have not changed. */
    public synchronized void probeGateways() {
        if (clock.getMicros() < nextProbeMicros) {
            return;
        }
        nextProbeMicros = clock.getMicros() + GatewayMonitor.PROBE_INTERVAL_MICROS;
        for (int gatewayId : table.getGatewayIds()) {
            if (gatewayId != nodeId
                    && !table.getLeases(gatewayId).isEmpty()
                    && monitor.startProbe(gatewayId, table.getVersion(gatewayId))) {
                transport.send(gatewayId, Channel.PIN, encodeHeader(PROBE, 0));
            }
        }
    }

    @Override
    public synchronized void onMessage(int senderNodeId, ByteBuffer message) {
        byte type = message.get();
        long leaseId = message.getLong();
        switch (type) {
            case CONFIRMATION_REQUEST -> {
                table.mergeChanges(senderNodeId, message);
                applyLeases();
                table.getLeases(senderNodeId).stream()
                        .filter(lease -> lease.id() == leaseId)
                        .forEach(lease -> answerRequest(senderNodeId, lease));
            }
            case CONFIRMATION ->
                recordAnswer(
                        senderNodeId,
                        leaseId,
                        BitSet.valueOf(Fields.getBytes(message)),
                        BitSet.valueOf(Fields.getBytes(message)));
            case PROBE -> transport.send(senderNodeId, Channel.PIN, encodeHeader(PROBE_REPLY, 0));
            case PROBE_REPLY -> {
                monitor.recordReply(senderNodeId);
                applyLeases();
            }
            default -> throw new IllegalArgumentException("unknown pin messageType=" + type);
        }
    }

    @Override
    public synchronized void onDisconnected(int peerId) {
        if (unheardPeerIds.remove(peerId)) {
            applyLeases();
        }
    }

    @Override
    public synchronized void onRefused(int peerId) {
        monitor.recordRefusal(peerId);
        applyLeases();
    }

    private void answerRequest(int gatewayId, SnapshotLease lease) {
        BitSet pinnedIds = new BitSet();
        BitSet refusedIds = new BitSet();
        // A checkpoint has such a snapshot, although no reader may have restored it yet.
        boolean isHeld = heldLeases.stream().anyMatch(held -> held.timestampMicros() == lease.timestampMicros());
        replicas.forEach((sourceId, replica) -> {
            replica.pinAppliedTimestamps();
            ReplicaPins.Hold hold = replica.holds.get(lease.timestampMicros());
            pinnedIds.set(
                    sourceId,
                    hold != null
                            && (hold.pin != null
                                    ? hold.pin.pin.getTables().containsTables(lease.tables())
                                    : isHeld && lease.timestampMicros() < replica.store.getHorizon()));
            refusedIds.set(sourceId, hold == null || lease.timestampMicros() < replica.store.getHorizon());
        });
        if (gatewayId == nodeId) {
            recordAnswer(nodeId, lease.id(), pinnedIds, refusedIds);
            return;
        }
        ByteBuffer answer = ByteBuffer.allocate(2 * Integer.BYTES + (pinnedIds.size() + refusedIds.size()) / Byte.SIZE);
        Fields.putBytes(answer, pinnedIds.toByteArray());
        Fields.putBytes(answer, refusedIds.toByteArray());
        transport.send(gatewayId, Channel.PIN, encodeHeader(CONFIRMATION, lease.id()), answer.flip());
    }

    private void recordAnswer(int replicaNodeId, long leaseId, BitSet pinnedIds, BitSet refusedIds) {
        LeaseConfirmation confirmation = confirmations.get(leaseId);
        if (confirmation != null) {
            confirmation.recordAnswer(replicaNodeId, pinnedIds, refusedIds);
            if (replicaNodeId != nodeId) {
                answerRequest(nodeId, confirmation.lease);
            }
        }
    }

    private static ByteBuffer encodeHeader(byte type, long leaseId) {
        return ByteBuffer.allocate(1 + Long.BYTES).put(type).putLong(leaseId).flip();
    }

    private List<Integer> listRunningGatewayIds() {
        return table.getGatewayIds().stream()
                .filter(gatewayId -> !monitor.hasEnded(gatewayId, table.getVersion(gatewayId)))
                .toList();
    }

    private List<SnapshotLease> listLeases(int gatewayId) {
        return gatewayId != nodeId || heldLeases.isEmpty()
                ? table.getLeases(gatewayId)
                : Stream.concat(heldLeases.stream(), table.getLeases(gatewayId).stream())
                        .toList();
    }

    /** The durable leases of a gateway that refuses connections lose their sources, so that they keep only checkpoints. */
    private List<SnapshotLease> listEffectiveLeases(int gatewayId) {
        List<SnapshotLease> leases = listLeases(gatewayId);
        return monitor.hasEnded(gatewayId, table.getVersion(gatewayId))
                ? leases.stream()
                        .filter(lease -> lease.isDurable() && !lease.sourceIds().isEmpty())
                        .map(lease -> new SnapshotLease(
                                lease.id(),
                                lease.timestampMicros(),
                                new BitSet(),
                                true,
                                0,
                                lease.definitionVersion(),
                                lease.tables()))
                        .toList()
                : leases;
    }

    /** A gateway that reads its snapshot runs, although it may not have answered a probe yet. */
    private void resumeLeases(long timestampMicros) {
        for (int gatewayId : table.getGatewayIds()) {
            if (monitor.hasEnded(gatewayId, table.getVersion(gatewayId))
                    && table.getLeases(gatewayId).stream()
                            .anyMatch(lease -> lease.timestampMicros() == timestampMicros)) {
                monitor.recordReply(gatewayId);
                applyLeases();
            }
        }
    }

    private void applyLeases() {
        appliedChangeCount = table.getChangeCount();
        Map<Integer, List<SnapshotLease>> previous = appliedLeases;
        appliedLeases = new TreeMap<>();
        for (int gatewayId : table.getGatewayIds()) {
            appliedLeases.put(gatewayId, listEffectiveLeases(gatewayId));
            previous.putIfAbsent(gatewayId, List.of());
        }
        // Indexing or pinning every lease again would make opening many cursors take quadratic time under this lock.
        Set<Long> changedTimestamps = new TreeSet<>();
        previous.forEach((gatewayId, leases) ->
                indexChanges(leases, appliedLeases.getOrDefault(gatewayId, List.of()), changedTimestamps));
        revokedTimestamps.keySet().retainAll(startMicrosByLeaseId.keySet());
        replicas.forEach((sourceId, replica) -> applyLeases(sourceId, replica, changedTimestamps));
        if (unheardPeerIds.isEmpty()) {
            List<SnapshotLease> durableLeases = leasesByTimestamp.values().stream()
                    .flatMap(List::stream)
                    .filter(lease -> lease.isDurable() && !isRevoked(lease))
                    .toList();
            durableTimestamps = durableLeases.stream()
                    .filter(lease -> !lease.sourceIds().isEmpty())
                    .mapToLong(SnapshotLease::timestampMicros)
                    .distinct()
                    .toArray();
            retainedLeases = durableLeases;
            suspendedTimestamps.clear();
            durableLeases.stream()
                    .filter(lease -> lease.sourceIds().isEmpty())
                    .forEach(lease -> suspendedTimestamps.add(lease.timestampMicros()));
        }
    }

    /** A gateway appends new leases and keeps the order of the others, so one pass finds the differences. */
    private void indexChanges(List<SnapshotLease> previous, List<SnapshotLease> current, Set<Long> changedTimestamps) {
        int keptCount = 0;
        Map<Long, @Nullable Long> removedStartMicros = new HashMap<>();
        for (SnapshotLease lease : previous) {
            if (keptCount < current.size() && current.get(keptCount).equals(lease)) {
                keptCount++;
            } else {
                changedTimestamps.add(lease.timestampMicros());
                removedStartMicros.put(lease.id(), startMicrosByLeaseId.remove(lease.id()));
                leasesByTimestamp.computeIfPresent(lease.timestampMicros(), (_, leases) -> {
                    leases.remove(lease);
                    return leases.isEmpty() ? null : leases;
                });
            }
        }
        for (SnapshotLease lease : current.subList(keptCount, current.size())) {
            changedTimestamps.add(lease.timestampMicros());
            startMicrosByLeaseId.put(
                    lease.id(), Objects.requireNonNullElse(removedStartMicros.get(lease.id()), clock.getMicros()));
            leasesByTimestamp
                    .computeIfAbsent(lease.timestampMicros(), _ -> new ArrayList<>())
                    .add(lease);
        }
    }

    private boolean isRevoked(SnapshotLease lease) {
        return revokedTimestamps.containsKey(lease.id())
                || (lease.sourceIds().isEmpty() && revokedLeaseIds.contains(lease.id()));
    }

    private void applyLeases(int sourceId, ReplicaPins replica, Collection<Long> timestamps) {
        for (long timestampMicros : timestamps) {
            replica.setLeases(
                    timestampMicros,
                    leasesByTimestamp.getOrDefault(timestampMicros, List.of()).stream()
                            .filter(lease -> lease.sourceIds().get(sourceId) && !isRevoked(lease))
                            .toList(),
                    clock.getMicros());
        }
        replica.pinAppliedTimestamps();
    }

    private synchronized PinResult pinBelowHorizon(int sourceId, long timestampMicros) {
        applyChanges();
        resumeLeases(timestampMicros);
        ReplicaPins replica = replicas.get(sourceId);
        ReplicaPins.Hold hold = replica == null ? null : replica.holds.get(timestampMicros);
        if (replica == null) {
            return PinResult.Refusal.UNAVAILABLE;
        }
        PinResult pinned = hold == null ? null : replica.tryAddReader(hold, timestampMicros, clock.getMicros());
        if (pinned != null) {
            return pinned;
        }
        if (hold == null || !hold.isDurable) {
            if (revokedTimestamps.containsValue(timestampMicros)) {
                return PinResult.Refusal.REVOKED;
            }
            return unheardPeerIds.isEmpty() ? PinResult.Refusal.DISCARDED : PinResult.Refusal.UNAVAILABLE;
        }
        PinResult.Refusal refusal = hold.refusal;
        if (!replica.isRestoring && (refusal == null || refusal == PinResult.Refusal.UNAVAILABLE)) {
            replica.evictIdleCheckpoints(clock.getMicros());
            replica.isRestoring = true;
            hold.refusal = PinResult.Refusal.RESTORING;
            TableSet tables = hold.tables;
            restoreExecutor.execute(() -> openCheckpoint(sourceId, timestampMicros, tables, replica, hold));
        }
        return refusal == null ? PinResult.Refusal.RESTORING : refusal;
    }

    private void openCheckpoint(
            int sourceId, long timestampMicros, TableSet tables, ReplicaPins replica, ReplicaPins.Hold hold) {
        SnapshotPin pin = null;
        PinResult.Refusal refusal = PinResult.Refusal.DISCARDED;
        try {
            pin = storage.pinCheckpoint(sourceId, timestampMicros, tables);
        } catch (IOException | LivemirrorException | OutOfMemoryError e) {
            LOGGER.warn(
                    "Cannot open a checkpoint of sourceId={} at timestamp={}: {}",
                    sourceId,
                    timestampMicros,
                    e.toString());
            refusal = PinResult.Refusal.UNAVAILABLE;
        }
        synchronized (this) {
            replica.isRestoring = false;
            if (pin == null) {
                hold.refusal = refusal;
            } else if (hold.equals(replica.holds.get(timestampMicros))) {
                replica.addRestoredPin(hold, pin, clock.getMicros());
            } else {
                pin.close();
            }
        }
    }
}
