package io.livemirror.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.scheduler.QueryScheduler;
import io.livemirror.execution.scheduler.QueryTask;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class CallerRunChoiceTest {
    private final QueryCosts costs = new QueryCosts();

    @Test
    void choosesCheapPlansWithoutSideEffects() {
        PlanNode plan = createPlan("pi");
        assertThat(costs.mayRunOnCaller(plan, true)).isFalse();
        costs.recordCost(plan, true, 1000);
        assertThat(costs.mayRunOnCaller(plan, true)).isTrue();
        costs.recordLongRun(plan, true);
        costs.recordCost(plan, true, 1000);
        assertThat(costs.mayRunOnCaller(plan, true)).isFalse();

        PlanNode volatilePlan = createPlan("random");
        costs.recordCost(volatilePlan, true, 1000);
        assertThat(costs.mayRunOnCaller(volatilePlan, true)).isFalse();
    }

    @Test
    void recordsTheCostOfACancelledRun() throws Exception {
        PlanNode plan = createPlan("pi");
        try (QueryScheduler scheduler = new QueryScheduler(1, new MemoryPool(1 << 20, 1 << 20))) {
            QueryTask task = scheduler.createTask(false);
            task.cancel(new LivemirrorException(SqlState.QUERY_CANCELED, "cancelled"));
            FutureTask<Boolean> recording = new FutureTask<>(() -> costs.recordCost(plan, true, 1000), true);
            task.start(recording);
            recording.get();
        }
        assertThat(costs.isCheap(plan, true)).isTrue();
    }

    private static PlanNode createPlan(String functionName) {
        return new PlanNode.Values(
                List.of(DataType.DOUBLE),
                List.of(List.of(new Expression.Call(functionName, List.of(), DataType.DOUBLE))));
    }
}
