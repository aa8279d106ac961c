package io.livemirror.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.Placement;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.snapshot.SnapshotOptions;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.protocol.change.ChangeRow;
import io.livemirror.storage.IndexedColumns;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests which messages a query sends. */
final class FragmentTrafficTest extends QueryTestBase {

    @Test
    void smallTableIsReadOnTheFewestNodes() {
        cluster.insertRows(1000, 10, 0);
        estimatedRowCount = 30;
        assertIdRange(startQuery(ALL_ROWS), 30);
        assertThat(listMessages(MessageType.START)).hasSize(1);
    }

    /** Each source has 1,000 rows with the payload "common", and one with "p0". Only a repeated aggregate of the former is cached. */
    @ParameterizedTest
    @CsvSource({"p0, 3, 1", "common, 3000, 2"})
    void selectiveAggregateIsReadOnTheFewestNodes(String payload, int groupCount, int expectedNodeCount)
            throws InterruptedException {
        isAggregateCacheEnabled = true;
        cluster.insertRows(1000, 10, 1);
        ChangeRow row = new ChangeRow(TestQueryCluster.TABLE);
        for (int sourceId : TestQueryCluster.IDS) {
            cluster.commitTransaction(sourceId, 2000, builder -> {
                for (int index = 1; index <= 1000; index++) {
                    row.setLong(0, -3L * index - sourceId);
                    row.setText(1, "common");
                    builder.insert(row);
                }
            });
        }
        IndexedColumns index = cluster.createPayloadIndex();
        waitUntil(() -> cluster.getStore(1, 1).getIndexProgress(index).entryCount() == 1010);
        Expression filter = new Expression.Comparison(
                ComparisonOperator.EQUAL, new Expression.ColumnReference(1, DataType.TEXT), Literal.ofText(payload));
        PlanNode scan = new PlanNode.TableScan(TestQueryCluster.TABLE, List.of(0, 1), 1, filter);
        PlanNode plan = new PlanNode.Gather(
                new PlanNode.Aggregate(scan, PlanNode.Aggregate.Step.PARTIAL, List.of(0), List.of()), null, false);
        assertThat(readIds(startQuery(plan))).hasSize(groupCount);
        cluster.network.sentMessages.clear();
        assertThat(readIds(startQuery(plan))).hasSize(groupCount);
        assertThat(listMessages(MessageType.RESULT).stream()
                        .map(TestNetwork.Message::senderId)
                        .distinct())
                .hasSize(expectedNodeCount);
    }

    @Test
    void smallTableIsReadAlthoughTheChosenNodeFails() {
        cluster.insertRows(1000, 10, 0);
        estimatedRowCount = 30;
        assertIdRange(startQuery(ALL_ROWS), 30);
        int chosenNodeId = listMessages(MessageType.START).getFirst().receiverId();
        cluster.network.dropMessages(message -> message.involvesNode(chosenNodeId));
        assertIdRange(startQuery(ALL_ROWS), 30);
    }

    @Test
    void repeatedPlanIsSentAsItsKey() {
        cluster.insertRows(1000, 10, 0);
        assertIdRange(startQuery(ALL_ROWS), 30);
        int fullLength = listMessages(MessageType.START).getFirst().length();
        cluster.network.sentMessages.clear();
        assertIdRange(startQuery(ALL_ROWS), 30);
        assertThat(listMessages(MessageType.START)).isEmpty();
        assertThat(listMessages(MessageType.CHUNK)).isEmpty();
        assertThat(listMessages(MessageType.START_CACHED))
                .isNotEmpty()
                .allMatch(message -> message.length() < fullLength / 4);
    }

    @Test
    void restartedWorkerAsksForThePlanOfAKey() {
        cluster.insertRows(1000, 10, 0);
        assertIdRange(startQuery(ALL_ROWS), 30);
        // Which workers run the second query depends on the measured cost of the first.
        cluster.restartService(2);
        cluster.restartService(3);
        assertIdRange(startQuery(ALL_ROWS), 30);
        assertThat(listMessages(MessageType.START_CACHED))
                .isNotEmpty()
                .allSatisfy(start -> assertThat(listMessages(MessageType.CHUNK))
                        .anyMatch(chunk -> chunk.receiverId() == start.receiverId()));
    }

    @Test
    void transactionReadsNothingUntilItsLeaseIsAcknowledged() throws InterruptedException {
        cluster.insertRows(1000, 10, 0);
        cluster.network.dropMessages(message -> message.type() == null);
        try (TransactionSnapshot transaction = cluster.services.get(1).createTransactionSnapshot()) {
            QueryResult result = startQuery(ALL_ROWS, SnapshotOptions.DEFAULT, transaction);
            waitUntil(() -> cluster.network.sentMessages.size() > 6);
            assertThat(listMessages(MessageType.START)).isEmpty();
            cluster.network.dropMessages(_ -> false);
            assertIdRange(result, 30);
        }
    }

    /** The gateway is node 1. Node 2's source is also on node 3, and node 3's is also on the gateway. */
    @ParameterizedTest
    @CsvSource({"2, true", "3, true", "2, false", "3, false"})
    void lateShortFragmentIsReplacedBeforeItsTimeout(int stalledNodeId, boolean isAggregate) {
        isAnalyzed = false;
        cluster.insertRows(1000, 10, 0);
        PlanNode plan = isAggregate
                ? new PlanNode.Gather(
                        new PlanNode.Aggregate(SCAN, PlanNode.Aggregate.Step.PARTIAL, List.of(0), List.of()),
                        null,
                        false)
                : ALL_ROWS;
        SnapshotOptions options =
                new SnapshotOptions(50_000, 0, SnapshotOptions.NO_MIN_TIMESTAMP, List.of(), List.of());
        cluster.network.dropMessages(message -> message.receiverId() == stalledNodeId && message.type() != null);
        // A fragment is not short while its code is cold, and then only its timeout, after several polls, replaces it.
        assertThat(IntStream.range(0, 20).anyMatch(_ -> {
                    cluster.network.sentMessages.clear();
                    assertIdRange(startQuery(plan, options, null), 30);
                    return listMessages(MessageType.CANCEL).stream()
                                    .anyMatch(message -> message.receiverId() == stalledNodeId)
                            && listMessages(MessageType.POLL).size() < 4;
                }))
                .isTrue();
    }

    @Test
    void scanAvoidsABusyNode() {
        cluster.insertRows(1000, 10, 0);
        cluster.scanCounts.put(2, 40);
        assertIdRange(startQuery(ALL_ROWS), 30);
        assertThat(listMessages(MessageType.START))
                .extracting(TestNetwork.Message::receiverId)
                .containsExactly(3);
    }

    /** Source 2 is usually read on node 2. The new snapshot has reached only its replica on node 3. */
    @ParameterizedTest
    @CsvSource({"true, 2", "false, 3"})
    void onlyCachedAggregateWaitsForItsUsualReplica(boolean isCached, int expectedNodeId) {
        isAggregateCacheEnabled = isCached;
        cluster.insertRows(1000, 10, 0);
        PlanNode plan = new PlanNode.Gather(
                new PlanNode.Aggregate(SCAN, PlanNode.Aggregate.Step.PARTIAL, List.of(0), List.of()),
                List.of("source_2"),
                false);
        assertThat(readIds(startQuery(plan))).hasSize(10);
        cluster.advanceWatermark(1, 2000);
        cluster.advanceWatermark(3, 2000);
        cluster.getStore(3, 2).advanceWatermark(2000);
        cluster.waitListener = () -> cluster.getStore(2, 2).advanceWatermark(2000);
        cluster.network.sentMessages.clear();
        assertThat(readIds(startQuery(plan))).hasSize(10);
        assertThat(listMessages(MessageType.RESULT).getFirst().senderId()).isEqualTo(expectedNodeId);
    }

    @Test
    void coverOfManyNodesServesEverySourceAndOmitsAThirdOfThem() {
        Random random = new Random(1);
        List<SourceDefinition> sources = IntStream.range(0, 200)
                .mapToObj(id -> {
                    List<Integer> nodeIds = List.of(1 + id % 100, 1 + (id + 1 + random.nextInt(99)) % 100);
                    return new SourceDefinition(
                            id,
                            "source_" + id,
                            false,
                            false,
                            new Placement(nodeIds, nodeIds, nodeIds, nodeIds.getFirst()),
                            null);
                })
                .toList();
        Set<Integer> nodeIds = new NodeCover(7).findNodeIds(sources);
        assertThat(nodeIds).contains(7).hasSizeLessThan(67);
        assertThat(sources)
                .noneMatch(source -> Collections.disjoint(source.placement().servingNodeIds(), nodeIds));
    }

    private List<TestNetwork.Message> listMessages(MessageType type) {
        return cluster.network.sentMessages.stream()
                .filter(message -> message.type() == type)
                .toList();
    }
}
