package io.livemirror.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.cluster.snapshot.SnapshotOptions;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.DeferredEffects;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.memory.HeapGuard;
import io.livemirror.execution.plan.PlanNode;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Queries whose estimate is 0 compute without end. */
final class UnderestimatedQueryTest extends QueryTestBase {
    @Test
    void surplusQueriesAreSuspendedOnTheirNodeAndACheapOneRuns() throws InterruptedException {
        cluster.raiseFeatureLevel();
        cluster.insertRows(1000, 10, 1);
        // Class loading could take the cheap query into the full class. This copy of its plan has a separate cost.
        assertIdRange(startQuery(new PlanNode.Gather(SCAN, null, false)), 30);
        // A full collection in an earlier test lowers the limits.
        waitUntil(() -> !HeapGuard.SYSTEM.isUnderPressure());
        List<QueryResult> results = Stream.generate(
                        () -> startQuery(createEndlessPlan(), selectSources("source_2"), null))
                .limit(2 * MAX_RUNNING_QUERIES + 2)
                .toList();
        List<Thread> sessions = results.stream()
                .map(result -> Thread.ofPlatform().start(new FutureTask<>(result::waitForSnapshot)))
                .toList();
        try {
            QueryService gateway = cluster.services.get(1);
            waitUntil(() -> gateway.getQueuedQueryCount() >= 2);
            assertIdRange(startQuery(ALL_ROWS), 30);

            waitUntil(() -> countMessages(MessageType.SUSPEND) >= 2);

            assertThat(cluster.network.sentMessages)
                    .noneMatch(message -> message.type() == MessageType.CANCEL && message.receiverId() == 2);
            results.subList(MAX_RUNNING_QUERIES, results.size()).forEach(QueryResult::close);
            waitUntil(() -> gateway.getQueuedQueryCount() == 0);
            assertThat(results.subList(0, MAX_RUNNING_QUERIES))
                    .allMatch(result -> result.findUnreadRunNanos().isPresent());
        } finally {
            results.forEach(
                    result -> result.cancel(new LivemirrorException(SqlState.QUERY_CANCELED, "the test has ended")));
            for (Thread session : sessions) {
                session.join();
            }
            results.forEach(QueryResult::close);
        }
    }

    /** No session waits for these results, so a query that had to start again would stay cancelled. */
    @Test
    void queryWithASideEffectDoesNotStartAgain() throws InterruptedException {
        cluster.insertRows(1000, 10, 1);
        Expression sideEffect = new Expression.Call(
                DeferredEffects.FUNCTION_NAME, List.of(Literal.ofNull(DataType.INTEGER)), DataType.BOOLEAN);
        Expression isNegative = new Expression.Comparison(
                ComparisonOperator.LESS,
                new Expression.ColumnReference(0, DataType.BIGINT),
                Literal.ofLong(DataType.BIGINT, 0));
        List<QueryResult> results = Stream.generate(() -> startQuery(new PlanNode.Filter(
                        new PlanNode.Filter(createEndlessSeries(ALL_ROWS), isNegative), sideEffect)))
                .limit(2 * MAX_RUNNING_QUERIES + 2)
                .toList();
        try {
            for (QueryResult result : results) {
                long cpuNanos = 0;
                while (cpuNanos < TimeUnit.MILLISECONDS.toNanos(300)) {
                    Thread.sleep(5);
                    cpuNanos += result.takeUsage().cpuNanos();
                    assertThat(result.findUnreadRunNanos()).isPresent();
                }
            }
        } finally {
            results.forEach(QueryResult::close);
        }
    }

    /** Source 1 fills the result on the gateway, while source 2 computes on node 3 without any output. */
    @Test
    void remoteComputationCountsWhileTheGatewayWaitsForItsClient() throws InterruptedException {
        cluster.raiseFeatureLevel();
        cluster.insertRows(1000, 10, 1);
        cluster.unreachableNodeIds.add(2);
        try (QueryResult cursor = startQuery(createEndlessPlan(), selectSources("source_1", "source_2"), null)) {
            cursor.waitForSnapshot();
            waitUntil(() -> cursor.findUnreadRunNanos().orElseThrow() >= TimeUnit.SECONDS.toNanos(1));
        }
    }

    private long countMessages(MessageType type) {
        return cluster.network.sentMessages.stream()
                .filter(message -> message.type() == type)
                .count();
    }

    private static SnapshotOptions selectSources(String... names) {
        return new SnapshotOptions(
                SnapshotOptions.NO_STALENESS_LIMIT, 0, SnapshotOptions.NO_MIN_TIMESTAMP, List.of(names), List.of());
    }

    /** Repeats each row without end, and outputs only the one with id 0, which source 1 has. */
    private static PlanNode createEndlessPlan() {
        Literal one = Literal.ofLong(DataType.BIGINT, 1);
        return new PlanNode.Gather(
                new PlanNode.Filter(
                        createEndlessSeries(SCAN),
                        new Expression.Comparison(
                                ComparisonOperator.LESS, new Expression.ColumnReference(0, DataType.BIGINT), one)),
                null,
                false);
    }

    private static PlanNode createEndlessSeries(PlanNode input) {
        Expression.Call series = new Expression.Call(
                "generate_series",
                List.of(Literal.ofLong(DataType.BIGINT, 1), Literal.ofLong(DataType.BIGINT, 1L << 60)),
                DataType.BIGINT);
        return new PlanNode.TableFunction(input, series, List.of(DataType.BIGINT), false);
    }
}
