package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.TableDefinition;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import io.livemirror.protocol.change.ChangeRow;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source saves only the rows whose files and bitmaps its replicas can restore. */
class MemoryAdmissionTest {
    private static final long LIMIT_BYTES = 100_000;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);

    @BeforeEach
    void raiseFeatureLevel() {
        cluster.raiseFeatureLevel();
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void senderWaitsUntilTheNodesHaveMoreMemory(boolean isLocal) {
        restartNodes(LIMIT_BYTES);
        BulkSender sender = new BulkSender(cluster, isLocal);
        sender.rowBytes = 8;
        for (int count = 0; count < 500 && sender.isSaved(); count++) {
            sender.addTransaction(16L * sender.rowBytes);
            cluster.scheduler.runUntil(sender::isSaved, 20 * Scheduler.SECOND);
        }
        long savedSequence = sender.savedSequence;
        assertThat(savedSequence).isGreaterThan(20);
        assertThat(cluster.findSourceError(sender.sourceId)).contains("cannot save", "raise its memory");

        for (int count = 0; count < 3; count++) {
            // Its log entry seals the sender's epoch.
            cluster.addColumn();
            cluster.scheduler.runFor(5 * Scheduler.SECOND);
        }
        assertThat(sender.savedSequence).isEqualTo(savedSequence);
        restartNodes(LIMIT_BYTES);
        for (int nodeId : cluster.getPlacement(sender.sourceId).servingNodeIds()) {
            cluster.waitUntil(
                    "the replica is restored",
                    () -> cluster.getNode(nodeId).process.sourceNode.findStore(sender.sourceId) != null);
        }

        restartNodes(10 * LIMIT_BYTES);
        sender.checkSaved();
        cluster.waitUntil("the error has ended", () -> cluster.findSourceError(sender.sourceId) == null);
    }

    @Test
    void connectorWaitsWhileAFollowerLacksMemoryButNotWhileItIsDown() {
        BulkSender sender = new BulkSender(cluster, true);
        sender.rowBytes = 8;
        SimulatedNode follower = cluster.getNode(
                cluster.getPlacement(sender.sourceId).servingNodeIds().getLast());
        follower.metadataLimitBytes = LIMIT_BYTES;
        restartNodes();
        cluster.waitUntil("the replicas serve", cluster::isSettled);
        for (int count = 0; count < 500 && sender.isSaved(); count++) {
            sender.addTransaction(16L * sender.rowBytes);
            cluster.scheduler.runUntil(sender::isSaved, 20 * Scheduler.SECOND);
        }
        assertThat(sender.isSaved()).isFalse();
        assertThat(cluster.findSourceError(sender.sourceId)).contains("node %d has no heap".formatted(follower.id));
        assertThat(follower.process.sourceNode.findStore(sender.sourceId)).isNotNull();

        follower.kill();
        cluster.waitUntil("the transaction is saved", sender::isSaved);
        follower.metadataLimitBytes = 10 * LIMIT_BYTES;
        follower.start();
        sender.checkSaved();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void batchOfManyTablesWaitsWhileOneReplicaLacksMemory(int replicaIndex) {
        int sourceId = cluster.createSource(true);
        List<TableSchema> tables = createTables(50);
        SimulatedNode smallNode =
                cluster.getNode(cluster.getPlacement(sourceId).servingNodeIds().get(replicaIndex));
        smallNode.metadataLimitBytes = LIMIT_BYTES;
        restartNodes();
        cluster.waitUntil("the replicas serve", cluster::isSettled);

        SimulatedClient client = sendRows(sourceId, tables);
        cluster.scheduler.runFor(20 * Scheduler.SECOND);
        cluster.addColumn();
        cluster.scheduler.runFor(20 * Scheduler.SECOND);
        // The other replica is restored first, and must not decide alone.
        long backgroundNanos = smallNode.maximumBackgroundNanos;
        smallNode.maximumBackgroundNanos = 20 * Scheduler.SECOND;
        restartNodes();
        cluster.scheduler.runFor(10 * Scheduler.SECOND);
        smallNode.maximumBackgroundNanos = backgroundNanos;
        cluster.scheduler.runFor(40 * Scheduler.SECOND);

        assertThat(client.savedSequence).isZero();
        assertThat(cluster.findSourceError(sourceId)).contains("node %d has no heap".formatted(smallNode.id));
        restartNodes(10 * LIMIT_BYTES);
        cluster.waitUntil("the transaction is saved", () -> client.savedSequence == 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void batchOfManyTablesNeedsNoTimeout(int stoppedNodeId) {
        int sourceId = cluster.createSource(true);
        List<TableSchema> tables = createTables(50);
        cluster.waitUntil("the replicas serve", cluster::isSettled);
        cluster.nodes.stream().filter(node -> node.id == stoppedNodeId).forEach(SimulatedNode::kill);

        SimulatedClient client = sendRows(sourceId, tables);

        assertThat(cluster.scheduler.runUntil(() -> client.savedSequence == 1, 200 * Scheduler.MILLISECOND))
                .isTrue();
    }

    @Test
    void relayedSenderNeedsNoTimeoutForManyTables() {
        int sourceId = cluster.createSource(true);
        List<TableSchema> tables = createTables(150);
        cluster.waitUntil("the replicas serve", cluster::isSettled);
        SimulatedClient client = new SimulatedClient(cluster, sourceId);
        cluster.waitUntil("the stream is open", () -> client.opened != null);
        // The bandwidth suffices for two of the three copies.
        client.itemNanos = 10 * Scheduler.MILLISECOND;
        ChangeBatchBuilder builder = client.createBuilder(0, 0);
        int warmUpCount = 100;

        for (int sequence = 1; sequence < warmUpCount + 5 * tables.size(); sequence++) {
            ChangeRow row = new ChangeRow(tables.get(Math.max(0, sequence - warmUpCount) / 5));
            row.setLong(0, sequence);
            builder.beginTransaction(sequence, cluster.scheduler.getWallMicros());
            builder.insert(row);
            builder.commit();
            builder.flush();
            cluster.scheduler.runFor(20 * Scheduler.MILLISECOND);

            assertThat(sequence - client.savedSequence).isLessThan(50);
        }
    }

    private List<TableSchema> createTables(int tableCount) {
        List<ColumnSchema> columns = List.of(new ColumnSchema(1, "id", DataType.BIGINT, false, null));
        List<TableSchema> tables = new ArrayList<>();
        cluster.updateCatalog(editor -> {
            for (int index = 0; index < tableCount; index++) {
                tables.add(new TableSchema(editor.allocateId(), 1, "public", "table_" + index, columns, List.of(1)));
                editor.putTable(new TableDefinition(tables.getLast(), List.of(), 2));
            }
        });
        return tables;
    }

    private SimulatedClient sendRows(int sourceId, List<TableSchema> tables) {
        SimulatedClient client = new SimulatedClient(cluster, sourceId);
        AtomicBoolean isOpened = new AtomicBoolean();
        client.eventListener = () -> isOpened.set(true);
        cluster.waitUntil("the stream is open", isOpened::get);
        ChangeBatchBuilder builder = client.createBuilder(0, 0);
        builder.beginTransaction(1, cluster.scheduler.getWallMicros());
        for (TableSchema table : tables) {
            ChangeRow row = new ChangeRow(table);
            row.setLong(0, 1);
            builder.insert(row);
        }
        builder.commit();
        builder.flush();
        return client;
    }

    private void restartNodes(long metadataLimitBytes) {
        cluster.nodes.forEach(node -> node.metadataLimitBytes = metadataLimitBytes);
        restartNodes();
    }

    private void restartNodes() {
        cluster.nodes.forEach(SimulatedNode::kill);
        cluster.nodes.forEach(SimulatedNode::start);
    }
}
