package io.livemirror.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.executor.Fragment;
import io.livemirror.execution.executor.NodeContext;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.plan.JoinKey;
import io.livemirror.execution.plan.JoinType;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.Aggregate;
import io.livemirror.execution.plan.PlanNode.Exchange;
import io.livemirror.execution.plan.PlanNode.Gather;
import io.livemirror.execution.plan.PlanNode.Join;
import io.livemirror.execution.plan.PlanNode.Limit;
import io.livemirror.execution.scheduler.QueryTask;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Tests stages: which rows move, and that each arrives once despite faults and a low memory limit. */
final class ExchangeTest extends QueryTestBase {
    private static final int ROW_COUNT = 30_000;
    private static final int PAYLOAD_LENGTH = 200;
    private static final List<Integer> ID = List.of(0);
    private static final Join HASH_JOIN = createSelfJoin(0, List.of(), 0);
    private static final PlanNode HASH_STAGE = new Gather(HASH_JOIN, null, false);

    @BeforeEach
    void insertRows() {
        cluster.insertRows(1000, ROW_COUNT, PAYLOAD_LENGTH);
    }

    @Test
    void movesRowsUnlessOneNodeHasTheirShardKey() {
        assertThat(countSentRows(HASH_JOIN)).isBetween(3L * ROW_COUNT, 5L * ROW_COUNT);
        assertThat(countSentRows(createSelfJoin(0, ID, 0))).isZero();
        // Every source has every payload.
        assertThat(countSentRows(createSelfJoin(1, List.of(1), 0))).isBetween(3L * ROW_COUNT, 5L * ROW_COUNT);
    }

    @Test
    void replicatesRightRowsWithinTheirLimit() {
        assertThat(countSentRows(createSelfJoin(1, List.of(), 6 * ROW_COUNT))).isEqualTo(6 * ROW_COUNT);
        assertThat(countSentRows(createSelfJoin(1, List.of(), 6 * ROW_COUNT - 1)))
                .isLessThan(5 * ROW_COUNT);
    }

    @Test
    void completesWithinLowMemoryLimit() {
        memoryLimitBytes = 2 << 20;
        assertIdRange(
                startQuery(new Gather(createJoin(HASH_JOIN, HASH_JOIN, 1, List.of(1), 0), null, false)), 3 * ROW_COUNT);
    }

    @ParameterizedTest
    @CsvSource({"1000, true", "1000000, false"})
    void exchangesOnlyManyGroups(long maxGroupCount, boolean expectsExchange) {
        PlanNode partial = new Aggregate(SCAN, Aggregate.Step.PARTIAL, ID, List.of());
        PlanNode groups = new Aggregate(
                new Exchange(partial, ID, List.of(), maxGroupCount, 0), Aggregate.Step.FINAL, ID, List.of());

        assertIdRange(startQuery(new Gather(groups, null, false)), 3 * ROW_COUNT);
        assertThat(cluster.network.sentMessages.stream()
                        .anyMatch(message -> message.type() == MessageType.EXCHANGE_DATA))
                .isEqualTo(expectsExchange);
    }

    @Test
    void restartsAfterLossOfNode() {
        AtomicInteger sliceCount = new AtomicInteger();
        assertRestarts(message -> sliceCount.addAndGet(message.type() == MessageType.EXCHANGE_DATA ? 1 : 0) > 20
                && message.involvesNode(2));
    }

    @Test
    void restartsIfTwoWorkersCannotReachEachOther() {
        assertRestarts(message -> message.involvesNode(2) && message.involvesNode(3));
    }

    @ParameterizedTest
    @EnumSource(names = {"EXCHANGE_DATA", "EXCHANGE_END", "RESULT"})
    void restartsAfterLossOfMessage(MessageType type) {
        AtomicInteger messageCount = new AtomicInteger();
        assertRestarts(message -> message.type() == type && messageCount.incrementAndGet() == 5);
    }

    @Test
    void limitEndsTheStageAndReleasesItsMemory() throws InterruptedException {
        Literal count = Literal.ofLong(DataType.BIGINT, 10);
        PlanNode stage = new Gather(new Limit(HASH_JOIN, count, null, List.of()), null, false);
        QueryResult result = startQuery(new Limit(stage, count, null, List.of()));

        assertThat(readIds(result)).hasSize(10).doesNotHaveDuplicates();
        assertThat(result.getStatistics().getCounters(stage)).doesNotContainKey("Fragments restarted");
        waitUntil(() -> cluster.services.values().stream().allMatch(service -> service.getReservedMemoryBytes() == 0));
    }

    @Test
    void replacesAnUnderestimatedBroadcastAndSwapsItsInputsDespiteLossOfNode() {
        memoryLimitBytes = 16 << 20;
        PlanNode fewRows = filterIds(SCAN, ComparisonOperator.LESS, 1000);
        Join join = createBroadcastJoin(fewRows, new PlanNode.Broadcast(ALL_ROWS, 1000, true));
        PlanNode gather = new Gather(join, null, false);
        AtomicInteger sliceCount = new AtomicInteger();
        cluster.network.dropMessages(
                message -> sliceCount.addAndGet(message.type() == MessageType.EXCHANGE_DATA ? 1 : 0) > 8
                        && message.involvesNode(2));
        QueryResult result = startQuery(gather);
        assertIdRange(result, 1000);
        assertThat(result.getStatistics().getCounters(gather))
                .containsKeys("Broadcasts replaced by exchanges", "Fragments restarted");
        assertThat(result.getStatistics().getCounters(join)).containsEntry("Nodes that swapped the inputs", 2L);
        assertThat(result.getStatistics().getCounters(join).get("Sent rows")).isLessThanOrEqualTo(2000);
    }

    @Test
    void joinsOnTheGatewayIfALargeBroadcastIsComputedThere() {
        memoryLimitBytes = 16 << 20;
        Join join = createBroadcastJoin(SCAN, new PlanNode.Broadcast(new Limit(ALL_ROWS, null, null, List.of())));
        PlanNode gather = new Gather(new Join(join, SCAN, JoinType.SEMI, join.keys(), null, null, true), null, false);
        QueryResult result = startQuery(gather);
        assertIdRange(result, 3 * ROW_COUNT);
        assertThat(result.getStatistics().getCounters(gather)).containsKey("Joins moved to the gateway");
    }

    /** Only where the upper join does not spill, its runtime filter empties the table of the lower one. */
    @Test
    void joinThatSpillsOnOneNodeSkipsNoExchange() {
        Exchange exchange = new Exchange(SCAN, ID, List.of(), 0, 0);
        Join lower = new Join(
                filterIds(exchange, ComparisonOperator.GREATER, 0),
                new PlanNode.Broadcast(new Gather(filterIds(SCAN, ComparisonOperator.LESS, 10), null, false)),
                JoinType.INNER,
                HASH_JOIN.keys(),
                null,
                List.of(2, 3),
                false);
        Join upper = createBroadcastJoin(
                lower,
                new PlanNode.Broadcast(
                        new Gather(filterIds(SCAN, ComparisonOperator.GREATER, 3 * ROW_COUNT - 5000), null, false)));
        PlanNode stage =
                new Gather(new PlanNode.UnionAll(List.of(upper, new Exchange(SCAN, ID, List.of(), 0, 0))), null, false);
        MemoryPool pool = cluster.services.get(2).getMemoryPool();
        try (MemoryReservation reservation = pool.createReservation()) {
            reservation.resize(pool.getLimitBytes() / 4 * 3, "a test");
            QueryResult result = startQuery(stage);
            assertIdRange(result, 3 * ROW_COUNT);
            assertThat(result.getStatistics().getCounters(upper).keySet()).anyMatch(name -> name.startsWith("Spill"));
        }
    }

    @Test
    void streamOfAnotherExchangeIsAnError() {
        QueryNode node = cluster.services.get(1).getNode();
        QueryTask task = node.scheduler().createTask(false);
        try (NodeContext context = CacheRefresher.createContext(node, task, ZoneOffset.UTC);
                ExchangeSession session = new ExchangeSession(
                        node.transport(), new Fragment.Stage(1, List.of(1, 2), false), task, context)) {
            // The message is the first of its link, and ends stream 0 of exchange 0.
            session.onMessage(MessageType.EXCHANGE_END, 2, ByteBuffer.allocate(2 * Integer.BYTES + Long.BYTES));
            assertThatThrownBy(() -> session.getPeers(1).openStream()).hasMessageContaining("different exchanges");
        }
    }

    /** No limit above the gather ends this query, and node 3 never completes. */
    @Test
    void limitEndsAStageWhoseRowsAreNotHeld() {
        cluster.setMaxHeldBytes(1, 1 << 10);
        PlanNode rows = new PlanNode.UnionAll(List.of(SCAN, new Exchange(SCAN, ID, List.of(), 0, 0)));
        PlanNode stage = new Gather(
                new Limit(rows, Literal.ofLong(DataType.BIGINT, ROW_COUNT / 2), null, List.of()), null, false);
        CompletableFuture<Boolean> stallEnd = new CompletableFuture<>();
        cluster.interceptScans(3, 3, rowGroups -> {
            stallEnd.join();
            return rowGroups;
        });
        try {
            assertThat(readIds(startQuery(stage)))
                    .hasSizeGreaterThanOrEqualTo(ROW_COUNT / 2)
                    .doesNotHaveDuplicates();
        } finally {
            stallEnd.complete(true);
        }
    }

    private static PlanNode filterIds(PlanNode input, ComparisonOperator operator, long bound) {
        return new PlanNode.Filter(
                input,
                new Expression.Comparison(
                        operator,
                        new Expression.ColumnReference(0, DataType.BIGINT),
                        Literal.ofLong(DataType.BIGINT, bound)));
    }

    private static Join createBroadcastJoin(PlanNode left, PlanNode.Broadcast right) {
        return new Join(left, right, JoinType.SEMI, HASH_JOIN.keys(), null, null, false);
    }

    private void assertRestarts(Predicate<TestNetwork.Message> dropRule) {
        cluster.network.dropMessages(dropRule);
        QueryResult result = startQuery(HASH_STAGE);
        assertIdRange(result, 3 * ROW_COUNT);
        assertThat(result.getStatistics().getCounters(HASH_STAGE)).containsKey("Fragments restarted");
    }

    private long countSentRows(Join join) {
        QueryResult result = startQuery(new Gather(join, null, false));
        assertIdRange(result, 3 * ROW_COUNT);
        return result.getStatistics().getCounters(join).getOrDefault("Sent rows", 0L);
    }

    private static Join createSelfJoin(int column, List<Integer> shardKey, long maxReplicatedRowCount) {
        return createJoin(SCAN, SCAN, column, shardKey, maxReplicatedRowCount);
    }

    private static Join createJoin(
            PlanNode left, PlanNode right, int column, List<Integer> shardKey, long maxReplicatedRowCount) {
        return new Join(
                new Exchange(left, List.of(column), shardKey, 0, 0),
                new Exchange(right, List.of(column), shardKey, 0, maxReplicatedRowCount),
                JoinType.SEMI,
                List.of(new JoinKey(column, column, JoinKey.NullMode.NO_MATCH)),
                null,
                null,
                false);
    }
}
