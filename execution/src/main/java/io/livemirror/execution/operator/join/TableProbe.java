package io.livemirror.execution.operator.join;

import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.plan.JoinType;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One pass of the left input over a {@link JoinTable}, which records the right rows that have a match. */
final class TableProbe {
    private final JoinDefinition definition;
    private final JoinTable table;
    private final OperatorContext context;
    private final boolean @Nullable [] rightMatches;

    TableProbe(JoinDefinition definition, JoinTable table, OperatorContext context) {
        this.definition = definition;
        this.table = table;
        this.context = context;
        rightMatches = definition.tracksRightMatches() ? new boolean[table.rows.rowCount()] : null;
    }

    ProbeSink createSink(BatchSink output) {
        return new ProbeSink(definition, table, rightMatches, context, output);
    }

    /** Outputs the right rows that the join type selects by their matches. All left rows must have been probed. */
    void outputRightRows(Supplier<BatchSink> sinkFactory) {
        boolean[] matches = rightMatches;
        if (matches != null) {
            context.runPipeline(
                    MorselSource.ofReader(
                            Math.ceilDiv(matches.length, Batch.TARGET_ROW_COUNT),
                            (index, sink) -> outputRightBatch(matches, index * Batch.TARGET_ROW_COUNT, sink)),
                    sinkFactory);
        }
    }

    private void outputRightBatch(boolean[] matches, int start, BatchSink sink) {
        int end = Math.min(start + Batch.TARGET_ROW_COUNT, matches.length);
        int[] rows = new int[end - start];
        int count = ProbeSink.selectFlaggedRows(matches, definition.type == JoinType.RIGHT_SEMI, start, end, rows);
        if (count > 0) {
            sink.accept(definition.assembleOutput(
                    count,
                    column -> Values.createNulls(definition.leftTypes.get(column), count),
                    column -> table.selectColumn(column, rows, count)));
        }
    }
}
