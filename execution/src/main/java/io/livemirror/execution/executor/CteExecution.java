package io.livemirror.execution.executor;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BatchCodec;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.KeyColumns;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.RowBuffer;
import io.livemirror.execution.operator.RowProducer;
import io.livemirror.execution.operator.StreamingSink;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.RecursiveUnion;
import io.livemirror.execution.plan.PlanNode.With;
import io.livemirror.execution.plan.PlanNodes;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Runs {@link With} and {@link RecursiveUnion}, which bind a CTE id to materialized rows. */
final class CteExecution {
    private CteExecution() {}

    static void executeWith(With node, NodeRun run) {
        ExecutionScope scope = run.scope();
        if (SubqueryExecution.hasSideEffect(node.definition()) && !isJoinInput(node.body(), node.cteId(), false)) {
            DeferredSubquery<RowBuffer> rows = new DeferredSubquery<>(
                    run.executor().getRuntime().task(), () -> run.collectRows(node.definition(), run.scope()));
            run.outputInput(node.body(), scope.withDeferredCte(node.cteId(), rows));
            return;
        }
        try {
            scope = scope.withCte(node.cteId(), run.collectRows(node.definition(), scope));
        } catch (LivemirrorException error) {
            if (!SubqueryExecution.isDeferrable(error)) {
                throw error;
            }
            scope = scope.withDeferredCte(node.cteId(), () -> {
                throw error;
            });
        }
        run.outputInput(node.body(), scope);
    }

    /** A hash join can skip an input and reads its inputs in any order, so their WITH queries run first, as they are defined. */
    private static boolean isJoinInput(PlanNode node, int cteId, boolean isBelowJoin) {
        return switch (node) {
            case PlanNode.CteScan scan -> isBelowJoin && scan.cteId() == cteId;
            case PlanNode.BindReferences bind -> isJoinInput(bind.body(), cteId, isBelowJoin);
            case PlanNode.Apply apply -> isJoinInput(apply.input(), cteId, isBelowJoin);
            default -> {
                boolean isJoined = isBelowJoin || node instanceof PlanNode.Join;
                yield PlanNodes.getInputs(node).stream().anyMatch(input -> isJoinInput(input, cteId, isJoined));
            }
        };
    }

    /** Outputs each iteration before it computes the next, so that a LIMIT can end an unbounded recursion. */
    static void executeRecursiveUnion(RecursiveUnion node, NodeRun run) {
        List<DataType> types = PlanNodes.getOutputTypes(node);
        UnaryOperator<Batch> deduplicator =
                node.isAll() ? batch -> batch : new SeenRows(types, run.context())::removeSeenRows;
        BatchSink output = run.sinks().get();
        NodeContext previousContext = run.executor().createContext(node);
        try {
            RowBuffer rows = runIteration(run.getInput(node.initial()), types, deduplicator, previousContext);
            while (rows.getRowCount() > 0) {
                for (int batchIndex = 0; batchIndex < rows.getBatchCount(); batchIndex++) {
                    output.accept(rows.readBatch(batchIndex));
                }
                RowProducer step =
                        run.executor().createProducer(node.step(), run.scope().withCte(node.cteId(), rows));
                try (NodeContext _ = previousContext) {
                    previousContext = run.executor().createContext(node);
                    rows = runIteration(step, types, deduplicator, previousContext);
                }
            }
        } finally {
            previousContext.close();
        }
        output.finish();
    }

    private static RowBuffer runIteration(
            RowProducer input, List<DataType> types, UnaryOperator<Batch> deduplicator, OperatorContext context) {
        RowBuffer rows = new RowBuffer(types, context);
        input.produceRows(List.of(), StreamingSink.mapBatches(rows::createSink, deduplicator));
        return rows;
    }

    /** The keys of all rows that a recursive UNION has output. */
    private static final class SeenRows {
        private static final int BYTES_PER_ENTRY = 120;

        private final KeyColumns keyColumns;
        private final MemoryReservation reservation;
        private final Set<ByteBuffer> keys = new HashSet<>();
        private long byteCount;

        SeenRows(List<DataType> types, OperatorContext context) {
            keyColumns = KeyColumns.ofAllColumns(types);
            reservation = context.createReservation();
        }

        synchronized Batch removeSeenRows(Batch batch) {
            ColumnVector[] keyVectors = keyColumns.computeKeys(batch);
            int[] newRows = new int[batch.rowCount()];
            int count = 0;
            for (int row = 0; row < batch.rowCount(); row++) {
                byte[] key = BatchCodec.encodeBatch(new Batch(keyColumns.copyKeyRow(keyVectors, row), 1), 0);
                if (keys.add(ByteBuffer.wrap(key))) {
                    newRows[count++] = row;
                    byteCount += BYTES_PER_ENTRY + key.length;
                }
            }
            reservation.resize(byteCount, "the distinct rows of a recursive query");
            return batch.select(newRows, count);
        }
    }
}
