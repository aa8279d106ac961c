package io.livemirror.cluster.source.simulation;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.Placement;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.cluster.source.host.SourceHostOptions;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.log.raft.LogOptions;
import io.livemirror.log.raft.RaftGroup;
import io.livemirror.protocol.change.ChangeRow;
import io.livemirror.protocol.transport.FeatureRange;
import io.livemirror.storage.SourceStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Nodes, senders and checkers on one scheduler. A seed and a commit reproduce a run exactly. */
final class SimulatedCluster implements AutoCloseable {
    static final int SEGMENT_BYTES = 128 << 10;

    final Scheduler scheduler;
    final SimulatedNetwork network;
    final FaultyObjectStore objectStore;
    final SourceHostOptions options;
    final LogChecker logChecker;
    final PriceTable prices = new PriceTable(this);
    final SnapshotChecker snapshotChecker;

    final List<SimulatedNode> nodes = new ArrayList<>();
    final List<SimulatedSender> senders = new ArrayList<>();

    /** False once a process has started with a wrong wall clock: ages cannot be measured across that restart. */
    boolean checksLag = true;

    /** Whether a test has corrupted an object, so that a replica may refuse a table. */
    boolean hasCorruptObject;

    boolean hasDiscardedRows;

    /** False in a test that asserts which objects exist, because a pin keeps replaced ones. */
    boolean holdsRandomPins = true;

    /** Whether a fault has lasted long enough for objects to be deleted without the reply of a node. */
    boolean hasLongFault;

    long sendIntervalNanos = 40 * Scheduler.MILLISECOND;

    final CatalogService catalogs;
    private final int tableId;

    /** Starts {@code nodeCount} nodes with one table and no source. */
    SimulatedCluster(long seed, int nodeCount) {
        scheduler = new Scheduler(seed);
        logChecker = new LogChecker(scheduler);
        network = new SimulatedNetwork(scheduler);
        objectStore = new FaultyObjectStore(scheduler);
        snapshotChecker = new SnapshotChecker(this);

        // Small limits make rotation, backpressure and reads from disk frequent.
        options = new SourceHostOptions(
                Path.of("log"),
                new LogOptions(
                        SEGMENT_BYTES,
                        48L * SEGMENT_BYTES,
                        4_000,
                        6_000,
                        LogOptions.createDefault().electionTimeoutNanos()),
                1,
                Duration.ofMillis(500 + scheduler.random.nextInt(2_000)),
                Duration.ofMillis(500));
        try {
            catalogs = new CatalogService(objectStore.reliableStore);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        tableId = getCatalog().nextId();
        catalogs.update(editor -> {
            List<ColumnSchema> columns = List.of(
                    new ColumnSchema(1, "id", DataType.BIGINT, false, null),
                    new ColumnSchema(2, "amount", DataType.BIGINT, false, null));
            TableSchema schema = new TableSchema(editor.allocateId(), 1, "public", "account", columns, List.of(1));
            editor.putTable(new TableDefinition(schema, List.of(), 3));
            for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
                editor.putNode(new NodeDefinition(nodeId, "simulated", 0, 0, 0, 0, "main", false));
            }
        });
        for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
            nodes.add(new SimulatedNode(this, nodeId));
        }
        nodes.forEach(SimulatedNode::start);
        scheduler.repeat(50 * Scheduler.MILLISECOND, snapshotChecker::checkRandomNode);
    }

    SimulatedNode getNode(int nodeId) {
        return nodes.get(nodeId - 1);
    }

    Catalog getCatalog() {
        return catalogs.getCatalog();
    }

    TableSchema getSchema() {
        return getCatalog().tables().get(tableId).schema();
    }

    ChangeRow createRow(long key, long value) {
        return createRow(getCatalog(), key, value);
    }

    ChangeRow createRow(Catalog catalog, long key, long value) {
        ChangeRow row = new ChangeRow(catalog.tables().get(tableId).schema());
        row.setLong(0, key);
        row.setLong(1, value);
        return row;
    }

    Placement getPlacement(int sourceId) {
        return getCatalog().sources().get(sourceId).placement();
    }

    /** Returns whether the source is neither dropped nor finished. */
    boolean isActive(int sourceId) {
        SourceDefinition source = getCatalog().sources().get(sourceId);
        return source != null && !source.finished();
    }

    /** Creates a source without a sender. */
    int createSource() {
        return createSource(false);
    }

    int createSource(boolean isStaged) {
        int sourceId = getCatalog().nextId();
        updateCatalog(editor -> editor.createSource("shard_" + sourceId, isStaged, null));
        logChecker.addSource(sourceId);
        return sourceId;
    }

    SimulatedSender addSender() {
        senders.add(new SimulatedSender(this, createSource()));
        return senders.getLast();
    }

    /** Places a source on {@code nodeIds}, of which the first two serve and the first leads. */
    void moveSource(int sourceId, List<Integer> nodeIds) {
        SourceDefinition source = getCatalog().sources().get(sourceId);
        Placement placement = new Placement(
                source.placement().initialNodeIds(),
                nodeIds,
                nodeIds.subList(0, Math.min(2, nodeIds.size())),
                nodeIds.getFirst());
        scheduler.trace(() -> "sourceId=%d moves to %s".formatted(sourceId, nodeIds));
        updateCatalog(editor -> editor.putSource(source.withPlacement(placement)));
    }

    /** Lets the nodes use the formats of this release. */
    void raiseFeatureLevel() {
        Set<Integer> nodeIds = getCatalog().nodes().keySet();
        updateCatalog(editor -> nodeIds.forEach(nodeId -> editor.registerFeatures(nodeId, FeatureRange.SUPPORTED)));
    }

    /** Returns what {@code system.sources.error} shows on node 1. */
    String findSourceError(int sourceId) {
        return getNode(1).process.sourceNode.getWatermarks().getStatuses().stream()
                .filter(status -> status.sourceId() == sourceId)
                .findFirst()
                .orElseThrow()
                .error();
    }

    void finishSource(int sourceId) {
        updateCatalog(
                editor -> editor.putSource(getCatalog().sources().get(sourceId).withFinished(true)));
    }

    void addColumn() {
        TableDefinition table = getCatalog().tables().get(tableId);
        TableSchema schema = table.schema();
        List<ColumnSchema> columns = new ArrayList<>(schema.columns());
        columns.add(
                new ColumnSchema(table.nextColumnId(), "extra_" + table.nextColumnId(), DataType.BIGINT, true, null));
        updateCatalog(editor -> editor.putTable(new TableDefinition(
                new TableSchema(tableId, schema.version() + 1, "public", schema.name(), columns, schema.keyColumnIds()),
                List.of(),
                table.nextColumnId() + 1)));
    }

    /** Writes a catalog version, which each running node loads after its own delay. */
    void updateCatalog(Consumer<CatalogEditor> edit) {
        catalogs.update(edit);
        for (SimulatedNode node : nodes) {
            SimulatedProcess process = node.process;
            if (process != null) {
                scheduler.schedule(20 * network.drawDelayNanos(), process::refreshCatalog);
            }
        }
    }

    /** Returns the running leader with the highest term, or null. */
    SimulatedNode findLeader(int sourceId) {
        return nodes.stream()
                .filter(node -> node.findGroup(sourceId) != null
                        && node.findGroup(sourceId).isLeader())
                .max(Comparator.comparingLong(node -> node.findGroup(sourceId).getTerm()))
                .orElse(null);
    }

    /** Returns whether all nodes are ready, and each source has a leader and the voters that its placement names. */
    boolean isRecovered() {
        return nodes.stream().allMatch(node -> node.isLost || node.isReady())
                && getCatalog().sources().values().stream().allMatch(source -> {
                    SimulatedNode leader = findLeader(source.id());
                    List<Integer> memberIds = source.placement().logNodeIds();
                    return leader != null
                            && memberIds.stream()
                                    .allMatch(nodeId -> getNode(nodeId).findGroup(source.id()) != null)
                            && Set.copyOf(leader.findGroup(source.id()).getLog().getVoterIds())
                                    .equals(Set.copyOf(memberIds));
                });
    }

    /** Returns whether the cluster has recovered and each source has its preferred leader. */
    boolean isSettled() {
        return isRecovered()
                && getCatalog().sources().values().stream()
                        .allMatch(source ->
                                findLeader(source.id()).id == source.placement().preferredLeaderId());
    }

    void waitUntil(String description, BooleanSupplier condition) {
        Invariant.CLUSTER_CONVERGES.check(
                scheduler.runUntil(condition, 60 * Scheduler.SECOND), () -> description + "\n" + describeGroups());
    }

    /** Stops generating, and checks that every serving replica ends with every transaction. */
    void checkConvergence() {
        waitUntil("the cluster settles", this::isSettled);
        senders.forEach(sender -> sender.generates = false);
        for (SimulatedSender sender : senders) {
            long sequence = sender.history.getLastSequence();
            long lastMicros =
                    sequence == 0 ? 0 : sender.history.getTransaction(sequence).raisedMicros();
            for (int nodeId : getPlacement(sender.sourceId).servingNodeIds()) {
                waitUntil("nodeId=%d serves all of sourceId=%d".formatted(nodeId, sender.sourceId), () -> {
                    SimulatedProcess process = getNode(nodeId).process;
                    SourceStore store = process == null ? null : process.sourceNode.findStore(sender.sourceId);
                    return store != null
                            && store.getWatermark() >= lastMicros
                            && snapshotChecker.checkReplica(process, sender);
                });
            }
        }
        waitUntil(
                "the logs are truncated",
                () -> nodes.stream()
                        .filter(node -> !node.isLost)
                        .allMatch(node -> node.process != null
                                && node.process.sourceNode.getLog().getLiveBytes()
                                        <= options.log().budgetBytes() / 2));
    }

    @Override
    public void close() {
        nodes.forEach(SimulatedNode::kill);
    }

    String describeGroups() {
        StringBuilder description = new StringBuilder();
        for (SourceDefinition source : getCatalog().sources().values()) {
            description.append("sourceId=%d %s%n".formatted(source.id(), source.placement()));
            for (SimulatedNode node : nodes) {
                RaftGroup group = node.findGroup(source.id());
                if (group != null) {
                    description.append("  nodeId=%d serving=%s walBytes=%d %s%n"
                            .formatted(
                                    node.id,
                                    node.process.sourceNode.findStore(source.id()) != null,
                                    node.process.sourceNode.getLog().getLiveBytes(),
                                    group));
                }
            }
        }
        return description.toString();
    }
}
