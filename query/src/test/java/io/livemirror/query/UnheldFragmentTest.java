package io.livemirror.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionResolver;
import io.livemirror.execution.plan.PlanNode;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 2 fails after its fragment has returned more than the gateway holds. */
final class UnheldFragmentTest extends QueryTestBase {
    private static final int ROW_COUNT = 30_000;
    private static final int PAYLOAD_LENGTH = 400;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void otherReplicaDeliversExactlyTheRemainingRows(boolean isStage) {
        PlanNode rows = isStage ? new PlanNode.Exchange(SCAN, List.of(0), List.of(), 0, 0) : SCAN;
        PlanNode plan = new PlanNode.Gather(new PlanNode.UnionAll(List.of(rows, SCAN)), null, false);
        QueryResult result = startFailingQuery(plan);

        assertThat(readIds(result))
                .isEqualTo(LongStream.range(0, 6 * ROW_COUNT)
                        .map(index -> index / 2)
                        .toArray());
        assertThat(result.getStatistics().getCounters(plan)).containsKey("Fragments restarted");
    }

    @Test
    void queryFailsIfTheOtherReplicaComputesOtherRows() {
        PlanNode rows = new PlanNode.Project(
                new PlanNode.UnionAll(List.of(SCAN, SCAN)),
                List.of(
                        new Expression.ColumnReference(0, DataType.BIGINT),
                        new Expression.ColumnReference(1, DataType.TEXT),
                        ExpressionResolver.resolveFunction("random", List.of())));

        assertFails(
                startFailingQuery(new PlanNode.Gather(rows, null, false)),
                SqlState.SERIALIZATION_FAILURE,
                "node 2",
                "other rows");
    }

    private QueryResult startFailingQuery(PlanNode plan) {
        cluster.setMaxHeldBytes(1, 64 << 10);
        cluster.insertRows(1000, ROW_COUNT, PAYLOAD_LENGTH);
        AtomicLong resultBytes = new AtomicLong();
        cluster.network.dropMessages(message -> message.senderId() == 2
                && resultBytes.addAndGet(message.type() == MessageType.RESULT ? message.length() : 0)
                        > (long) ROW_COUNT * PAYLOAD_LENGTH * 3 / 2);
        return startQuery(plan);
    }
}
