package io.livemirror.execution.operator.join;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.StreamingSink;
import io.livemirror.execution.plan.JoinType;
import java.util.Arrays;

/** Runs an inner or left join in which a row has at most one match and no condition, as with a dimension's primary key. */
final class UniqueKeyProbeSink extends StreamingSink {
    private final JoinDefinition definition;
    private final JoinTable table;
    private final ColumnSelector[] selectors;
    private int[] probeRows = {};
    private int[] buildRows = {};
    private boolean[] padding = {};

    UniqueKeyProbeSink(JoinDefinition definition, JoinTable table, BatchSink output) {
        super(output);
        this.definition = definition;
        this.table = table;
        selectors = new ColumnSelector[definition.outputColumns.length];
        Arrays.setAll(selectors, _ -> new ColumnSelector());
    }

    static boolean supportsJoin(JoinDefinition definition, JoinTable table) {
        return (definition.type == JoinType.INNER || definition.type == JoinType.LEFT)
                && definition.condition == null
                && table.rows.rowCount() > 0
                && table.encoding.isIdentity()
                && table.index.getKeySet().isExact()
                && !table.index.hasDuplicates();
    }

    @Override
    public void accept(Batch batch) {
        int rowCount = batch.rowCount();
        if (buildRows.length < rowCount) {
            buildRows = new int[rowCount];
            probeRows = new int[rowCount];
            padding = new boolean[rowCount];
        }
        LongVector keys = (LongVector) definition.leftKeys.computeKeys(batch)[0];
        boolean hasAllMatches = table.index.findUniqueRows(keys.values(), keys.nulls(), rowCount, buildRows);
        boolean isPadded = !hasAllMatches && definition.type == JoinType.LEFT;
        int count = hasAllMatches ? rowCount : isPadded ? padUnmatchedRows(rowCount) : removeUnmatchedRows(rowCount);
        if (count == 0) {
            return;
        }
        int leftCount = definition.leftTypes.size();
        ColumnVector[] columns = new ColumnVector[selectors.length];
        for (int index = 0; index < columns.length; index++) {
            int column = definition.outputColumns[index];
            if (column >= leftCount) {
                columns[index] = selectors[index].selectRows(
                        table.getOutputColumn(column - leftCount), buildRows, count, isPadded ? padding : null);
            } else {
                columns[index] = count == rowCount
                        ? batch.columns()[column]
                        : selectors[index].selectRows(batch.columns()[column], probeRows, count, null);
            }
        }
        output.accept(new Batch(columns, count));
    }

    private int padUnmatchedRows(int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            padding[row] = buildRows[row] < 0;
            buildRows[row] = Math.max(0, buildRows[row]);
        }
        return rowCount;
    }

    private int removeUnmatchedRows(int rowCount) {
        int[] matches = buildRows;
        int[] rows = probeRows;
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            int buildRow = matches[row];
            rows[count] = row;
            matches[count] = buildRow;
            count += ~buildRow >>> (Integer.SIZE - 1);
        }
        return count;
    }
}
