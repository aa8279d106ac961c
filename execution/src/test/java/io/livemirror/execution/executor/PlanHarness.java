package io.livemirror.execution.executor;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.execution.memory.SpillSpace;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.Gather;
import io.livemirror.execution.plan.PlanNode.VirtualScan;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.scheduler.QueryScheduler;
import io.livemirror.execution.scheduler.QueryTask;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Runs plans over tables of boxed rows, on four query threads, and checks that they release their memory. */
final class PlanHarness implements AutoCloseable, GatewayServices {
    private static final int BATCH_ROW_COUNT = 700;

    private final QueryScheduler scheduler = new QueryScheduler(4, new MemoryPool(32 << 20));
    private final Map<String, List<Batch>> tables = new HashMap<>();
    private final Path spillDirectory;
    private long memoryLimitBytes = 1L << 30;
    private PlanCounters counters = new PlanCounters();

    PlanHarness(Path spillDirectory) {
        this.spillDirectory = spillDirectory;
    }

    static List<Object> createRow(Object... values) {
        return Arrays.asList(values);
    }

    static List<List<Object>> createRows(int rowCount, IntFunction<List<Object>> rowFactory) {
        return IntStream.range(0, rowCount).mapToObj(rowFactory).toList();
    }

    /** Returns the rows in a form that is equal exactly if the multisets are. */
    static List<String> toMultiset(List<List<Object>> rows) {
        return rows.stream().map(Object::toString).sorted().toList();
    }

    static Literal toBigint(long value) {
        return Literal.ofLong(DataType.BIGINT, value);
    }

    static ColumnReference referToBigint(int column) {
        return new ColumnReference(column, DataType.BIGINT);
    }

    void setMemoryLimit(long limitBytes) {
        memoryLimitBytes = limitBytes;
    }

    long getCounter(PlanNode node, String name) {
        return counters.getCounters(node).getOrDefault(name, 0L);
    }

    PlanNode createTable(List<DataType> types, List<List<Object>> rows) {
        List<Batch> batches = new ArrayList<>();
        for (int start = 0; start < rows.size(); start += BATCH_ROW_COUNT) {
            List<List<Object>> part = rows.subList(start, Math.min(start + BATCH_ROW_COUNT, rows.size()));
            ColumnVector[] columns = new ColumnVector[types.size()];
            Arrays.setAll(
                    columns,
                    column -> Values.createVector(
                            types.get(column),
                            part.stream().map(row -> row.get(column)).toArray(),
                            part.size()));
            batches.add(new Batch(columns, part.size()));
        }
        String name = "table_" + tables.size();
        tables.put(name, batches);
        return new VirtualScan(name, types);
    }

    List<List<Object>> runPlan(PlanNode plan) {
        List<DataType> types = PlanNodes.getOutputTypes(plan);
        List<List<Object>> rows = Collections.synchronizedList(new ArrayList<>());
        BatchSink sink = batch -> {
            assertThat(batch.rowCount()).isPositive();
            assertThat(batch.columns()).hasSize(types.size());
            rows.addAll(createRows(
                    batch.rowCount(),
                    row -> IntStream.range(0, types.size())
                            .mapToObj(column -> Values.readNullable(types.get(column), batch.columns()[column], row))
                            .toList()));
        };
        QueryTask task = scheduler.createTask(false);
        MemoryPool memory = new MemoryPool(memoryLimitBytes);
        counters = new PlanCounters();
        QueryRuntime runtime = new QueryRuntime(
                task,
                memory,
                SpillSpace.createUnlimited(spillDirectory),
                EvaluationContext.UTC,
                false,
                _ -> {},
                counters);
        Throwable failure = CompletableFuture.runAsync(
                        () -> PlanExecutor.executePlan(plan, runtime, this, () -> sink), task::start)
                .handle((_, error) -> error)
                .join();
        assertThat(memory.getReservedBytes()).isZero();
        if (failure != null) {
            throw QueryTask.convertFailure(failure.getCause());
        }
        return rows;
    }

    @Override
    public List<Batch> readVirtualTable(String qualifiedName) {
        return tables.get(qualifiedName);
    }

    @Override
    public List<String> listSourceNames() {
        return List.of();
    }

    @Override
    public void runFragment(
            Gather gather, Fragment fragment, OperatorContext context, Supplier<BatchSink> sinkFactory) {
        throw new AssertionError("these plans have no Gather");
    }

    @Override
    public void close() {
        scheduler.close();
    }
}
