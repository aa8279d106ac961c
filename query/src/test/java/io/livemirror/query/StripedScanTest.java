package io.livemirror.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.cluster.snapshot.SnapshotOptions;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.memory.QueryOwner;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.Gather;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.protocol.change.ChangeRow;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a scan with tiny stripes on replicas and on the scan workers 4 and 5, and requires each row once although nodes fail. */
class StripedScanTest extends QueryTestBase {
    private static final int ROWS_PER_SOURCE = 40_000;
    private static final int ROW_COUNT = 3 * ROWS_PER_SOURCE;
    private static final List<Integer> WORKER_IDS = List.of(4, 5);
    private static final String WORKER_COUNTER = "Fragments on scan workers";
    private static final TableScan FILTERED_SCAN = new TableScan(
            TestQueryCluster.TABLE,
            List.of(0, 1),
            2,
            new Expression.Comparison(
                    ComparisonOperator.GREATER_OR_EQUAL,
                    new Expression.ColumnReference(0, DataType.BIGINT),
                    Literal.ofLong(DataType.BIGINT, 0)));

    private final PlanNode plan = new Gather(FILTERED_SCAN, null, false);
    private long stripeRowCount = 100;

    @BeforeEach
    void insertRows() {
        cluster.raiseFeatureLevel();
        cluster.insertRows(100, ROWS_PER_SOURCE, 200);
    }

    @AfterEach
    void checkForExportedPins() throws InterruptedException {
        cluster.network.dropMessages(_ -> false);
        WORKER_IDS.forEach(cluster.network::reportDisconnection);
        waitUntil(() -> countExportedPins() == 0);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 63, 2048, 10_000})
    void bothReplicasScanOneSource(long rowIdCount) {
        stripeRowCount = rowIdCount;
        PlanNode oneSource = new Gather(FILTERED_SCAN, List.of("source_1"), false);
        try (QueryResult result = startStripedQuery(oneSource, SnapshotOptions.DEFAULT)) {
            assertThat(readIds(result))
                    .isEqualTo(LongStream.range(0, ROWS_PER_SOURCE)
                            .map(index -> 3 * index)
                            .toArray());
            assertThat(result.getStatistics().getCounters(oneSource)).containsEntry("Striped fragments", 2L);
        }
    }

    @Test
    void busyReplicasAreNotStriped() {
        assertThat(runQuery()).doesNotContainKey("Striped fragments");
    }

    @Test
    void stripesOfALostReplicaResumeOnTheOther() {
        try (QueryResult result =
                startStripedQuery(new Gather(FILTERED_SCAN, List.of("source_2"), false), SnapshotOptions.DEFAULT)) {
            assertThat(readIdsAround(result, () -> disconnectNode(3)))
                    .isEqualTo(LongStream.range(0, ROWS_PER_SOURCE)
                            .map(index -> 3 * index + 1)
                            .toArray());
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 63, 2048, 10_000})
    void workersSeeLaterChangesToCachedRows(long rowIdCount) throws Exception {
        stripeRowCount = rowIdCount;
        startWorkers();
        ChangeRow row = new ChangeRow(TestQueryCluster.TABLE);
        for (int sourceId : TestQueryCluster.IDS) {
            cluster.commitTransaction(sourceId, 200, builder -> {
                for (long id = sourceId - 1L; id < ROW_COUNT; id += 21) {
                    row.setLong(0, id);
                    builder.delete(row);
                }
                row.setLong(0, ROW_COUNT + sourceId - 1);
                row.setText(1, "new");
                builder.insert(row);
            });
        }
        try (QueryResult result = startStripedQuery(plan, SnapshotOptions.DEFAULT)) {
            assertThat(readIds(result))
                    .isEqualTo(LongStream.range(0, ROW_COUNT + 3)
                            .filter(id -> id >= ROW_COUNT || id % 21 > 2)
                            .toArray());
            assertThat(result.getStatistics().getCounters(plan)).containsKey(WORKER_COUNTER);
        }
        waitUntil(() -> countExportedPins() == 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void streamContinuesWithoutAReplicaOrAWorker(int lostNodeId) throws Exception {
        startWorkers();
        try (QueryResult result = startStripedQuery(plan, SnapshotOptions.DEFAULT)) {
            assertThat(readIdsAround(result, () -> disconnectNode(lostNodeId)))
                    .isEqualTo(LongStream.range(0, ROW_COUNT).toArray());
        }
    }

    @Test
    void replicasTakeOverAStreamFromAllWorkers() throws Exception {
        startWorkers();
        try (QueryResult result = startStripedQuery(plan, SnapshotOptions.DEFAULT)) {
            assertThat(readIdsAround(
                            result,
                            () -> cluster.network.dropMessages(
                                    message -> WORKER_IDS.stream().anyMatch(message::involvesNode))))
                    .isEqualTo(LongStream.range(0, ROW_COUNT).toArray());
            assertThat(result.getStatistics().getCounters(plan)).containsKey("Fragments restarted");
        }
    }

    @Test
    void workerThatReachesOnlyTheGatewayIsReplaced() throws Exception {
        startWorkers();
        cluster.network.dropMessages(message -> message.involvesNode(4) && !message.involvesNode(1));
        assertThat(runQuery()).containsKey("Fragments restarted");
    }

    @Test
    void workerUsesTheOtherReplicaOfACorruptSource() throws Exception {
        startWorkers();
        cluster.corruptReplica(2, 2);
        assertThat(runQuery()).containsKey("Fragments restarted");
        cluster.corruptReplica(3, 2);
        assertFails(startStripedQuery(plan, SnapshotOptions.DEFAULT), SqlState.DATA_CORRUPTED, "wrong checksum");
    }

    @Test
    void stripesOfASlowWorkerAreHedged() throws Exception {
        startWorkers();
        isAnalyzed = false;
        // Worker 4 answers the gateway's polls, but waits for its replicas.
        cluster.network.dropMessages(message -> message.senderId() == 4 && message.type() == MessageType.PIN_OPEN);
        cluster.network.sentMessages.clear();
        try (QueryResult result = startStripedQuery(plan, SnapshotOptions.DEFAULT)) {
            assertIdRange(result, ROW_COUNT);
        }
        // A poll that crosses the result of an earlier query's fragment is answered with a failure too.
        List<Long> fragmentIds = cluster.network.sentMessages.stream()
                .filter(message -> message.receiverId() == 4
                        && (message.type() == MessageType.START || message.type() == MessageType.START_CACHED))
                .map(TestNetwork.Message::id)
                .toList();
        assertThat(cluster.network.sentMessages.stream()
                        .filter(message -> message.involvesNode(4) && fragmentIds.contains(message.id()))
                        .map(TestNetwork.Message::type)
                        .filter(type -> type == MessageType.CANCEL || type == MessageType.FAILURE)
                        .findFirst())
                .contains(MessageType.CANCEL);
    }

    @Test
    void replicaScansValuesThatAreTooLongToSend() throws Exception {
        startWorkers();
        ChangeRow row = new ChangeRow(TestQueryCluster.TABLE);
        row.setLong(0, 0);
        row.setText(1, "x".repeat(5 << 20));
        cluster.commitTransaction(1, 200, builder -> builder.update(row));
        TestQueryCluster.IDS.forEach(sourceId -> cluster.advanceWatermark(sourceId, 200));
        assertThat(runQuery()).containsKey("Fragments restarted");
    }

    @Test
    void dashboardsAndUnfilteredScansStayOnReplicas() throws Exception {
        startWorkers();
        stripeRowCount = 10_000;
        cluster.network.sentMessages.clear();
        SnapshotOptions fresh =
                new SnapshotOptions(1_000_000, 0, SnapshotOptions.NO_MIN_TIMESTAMP, List.of(), List.of());
        assertIdRange(startStripedQuery(plan, fresh), ROW_COUNT);
        assertIdRange(startStripedQuery(ALL_ROWS, SnapshotOptions.DEFAULT), ROW_COUNT);
        assertThat(cluster.network.sentMessages).noneMatch(message -> message.type() == MessageType.PIN_OPEN);
    }

    private void startWorkers() throws Exception {
        for (int workerId : WORKER_IDS) {
            cluster.addScanWorker(workerId);
        }
        waitUntil(() -> runQuery().getOrDefault(WORKER_COUNTER, 0L) == WORKER_IDS.size());
    }

    private void disconnectNode(int nodeId) {
        cluster.network.dropMessages(message -> message.involvesNode(nodeId));
        cluster.network.reportDisconnection(nodeId);
    }

    private int countExportedPins() {
        return cluster.services.values().stream()
                .mapToInt(QueryService::getExportedPinCount)
                .sum();
    }

    /** Returns the sorted ids of {@code result}, and runs {@code fault} after its first batch. */
    private static long[] readIdsAround(QueryResult result, Runnable fault) {
        Batch first = result.readBatch();
        long[] firstIds = Arrays.copyOf(((LongVector) first.columns()[0]).values(), first.rowCount());
        fault.run();
        return LongStream.concat(Arrays.stream(firstIds), Arrays.stream(readIds(result)))
                .sorted()
                .toArray();
    }

    private Map<String, Long> runQuery() {
        try (QueryResult result = startStripedQuery(plan, SnapshotOptions.DEFAULT)) {
            assertIdRange(result, ROW_COUNT);
            return result.getStatistics().getCounters(plan);
        }
    }

    private QueryResult startStripedQuery(PlanNode root, SnapshotOptions options) {
        return cluster.services
                .get(1)
                .startQuery(new QueryRequest(
                        root,
                        cluster.getCatalog(),
                        EvaluationContext.UTC,
                        _ -> List.of(),
                        options,
                        _ -> ROW_COUNT,
                        null,
                        false,
                        0,
                        0,
                        isAnalyzed,
                        stripeRowCount,
                        QueryOwner.SYSTEM));
    }
}
