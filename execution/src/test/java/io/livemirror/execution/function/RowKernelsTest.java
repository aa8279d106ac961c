package io.livemirror.execution.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression.Call;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.execution.scheduler.QueryScheduler;
import io.livemirror.execution.scheduler.QueryTask;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

final class RowKernelsTest {
    @Test
    void rowFunctionStopsInsideABatchWhenItsQueryIsCancelled() {
        Call call = new Call("count_calls", List.of(), DataType.BIGINT);
        assertStopsAfterFirstRow(function ->
                RowKernels.fromRowFunction(_ -> function.getAsLong(), true).createKernel(call, EvaluationContext.UTC));
    }

    @Test
    void functionOfLongValuesStopsInsideABatchWhenItsQueryIsCancelled() {
        assertStopsAfterFirstRow(function -> RowKernels.fromSliceFunction((_, _, _) -> function.getAsLong()));
    }

    private static void assertStopsAfterFirstRow(Function<LongSupplier, Kernel> kernelFactory) {
        AtomicInteger callCount = new AtomicInteger();
        String value = "x".repeat(2000);
        ColumnVector[] arguments = {Values.createVector(DataType.TEXT, new Object[] {value, value}, 2)};
        try (QueryScheduler scheduler = new QueryScheduler(1, new MemoryPool(1 << 20))) {
            QueryTask task = scheduler.createTask(false);
            Kernel kernel = kernelFactory.apply(() -> {
                task.cancel(new LivemirrorException(SqlState.QUERY_CANCELED, "cancelled"));
                return callCount.incrementAndGet();
            });
            assertThatThrownBy(CompletableFuture.supplyAsync(() -> kernel.apply(arguments, 2), task::start)::join)
                    .hasRootCauseMessage("cancelled");
        }
        assertThat(callCount).hasValue(1);
    }
}
