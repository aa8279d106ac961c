package io.livemirror.execution.aggregate;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.VectorBuilder;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.scan.BatchFilter;
import io.livemirror.execution.scan.ColumnRange;
import io.livemirror.execution.scan.ScanFilter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.MutableInteger;
import org.jspecify.annotations.Nullable;

/** One thread's conversion of {@link JoinedRows} to batches of the output columns of their tables' scans, after the scans' filters. */
final class JoinedRowReader {
    private final List<JoinInput> inputs;
    private final List<TableFilter> filters = new ArrayList<>();

    /** The filter reads a row's index in its batch, which is its only output, and then {@code columns} of the scan. */
    private record TableFilter(List<Integer> columns, List<ColumnRange> ranges, BatchFilter filter) {}

    JoinedRowReader(List<JoinInput> inputs, EvaluationContext context) {
        this.inputs = inputs;
        for (JoinInput input : inputs) {
            TableScan scan = input.scan();
            BitSet usedColumns = scan.filter() == null ? new BitSet() : Expressions.findColumns(scan.filter());
            if (input.timeRange() != null) {
                usedColumns.set(input.timeRange().column());
            }
            List<Integer> columns = usedColumns.stream().boxed().toList();
            TableScan filterScan = new TableScan(
                    scan.table(),
                    Stream.concat(
                                    Stream.of(TableScan.SOURCE_COLUMN_ID),
                                    columns.stream().map(scan.columnIds()::get))
                            .toList(),
                    1,
                    scan.filter() == null
                            ? null
                            : Expressions.remapColumns(scan.filter(), column -> 1 + columns.indexOf(column)));
            ScanFilter filter = ScanFilter.analyzeFilter(filterScan);
            filters.add(new TableFilter(columns, filter.ranges(), new BatchFilter(filterScan, filter, context)));
        }
    }

    /** Outputs the rows that pass the filters with one of {@code timeRanges} for each table. Returns false if a column cannot be read. */
    boolean tryReadRows(
            JoinedRows rows, List<@Nullable ColumnRange> timeRanges, JoinSnapshot snapshot, BatchSink sink) {
        for (int table = 0; table < inputs.size() && rows.getRowCount() > 0; table++) {
            if (!rows.tables()
                    .get(table)
                    .tryLoadColumns(
                            inputs.get(table).scan().columnIds(),
                            snapshot.histories().get(table))) {
                return false;
            }
        }
        for (int start = 0; start < rows.getRowCount(); start += Batch.TARGET_ROW_COUNT) {
            JoinedRows accepted = rows.selectRange(start, Math.min(rows.getRowCount(), start + Batch.TARGET_ROW_COUNT));
            for (int table = 0; table < inputs.size() && accepted.getRowCount() > 0; table++) {
                accepted = filterRows(accepted, table, timeRanges.get(table), snapshot);
            }
            List<ColumnVector> columns = new ArrayList<>();
            for (int table = 0; table < inputs.size() && accepted.getRowCount() > 0; table++) {
                for (int column = 0; column < inputs.get(table).scan().outputColumnCount(); column++) {
                    columns.add(readColumn(accepted, table, column, snapshot));
                }
            }
            if (accepted.getRowCount() > 0) {
                sink.accept(new Batch(columns.toArray(ColumnVector[]::new), accepted.getRowCount()));
            }
        }
        return true;
    }

    private JoinedRows filterRows(JoinedRows rows, int table, @Nullable ColumnRange timeRange, JoinSnapshot snapshot) {
        TableFilter filter = filters.get(table);
        if (inputs.get(table).scan().filter() == null && timeRange == null) {
            return rows;
        }
        List<ColumnRange> ranges = new ArrayList<>(filter.ranges);
        if (timeRange != null) {
            ranges.add(ColumnRange.ofBounds(
                    1 + filter.columns.indexOf(timeRange.column()), timeRange.lower(), timeRange.upper()));
        }
        long[] positions = new long[rows.getRowCount()];
        Arrays.setAll(positions, index -> index);
        ColumnVector[] columns = new ColumnVector[1 + filter.columns.size()];
        Arrays.setAll(
                columns,
                index -> index == 0
                        ? new LongVector(positions, null)
                        : readColumn(rows, table, filter.columns.get(index - 1), snapshot));
        int[] selection = new int[positions.length];
        MutableInteger count = new MutableInteger();
        filter.filter.outputAcceptedRows(new Batch(columns, positions.length), ranges, accepted -> {
            long[] acceptedPositions = ((LongVector) accepted.columns()[0]).values();
            for (int index = 0; index < accepted.rowCount(); index++) {
                selection[index] = (int) acceptedPositions[index];
            }
            count.set(accepted.rowCount());
        });
        return rows.selectRows(selection, count.get());
    }

    private ColumnVector readColumn(JoinedRows rows, int table, int column, JoinSnapshot snapshot) {
        int columnId = inputs.get(table).scan().columnIds().get(column);
        if (columnId == TableScan.SOURCE_COLUMN_ID) {
            VectorBuilder name = new VectorBuilder(DataType.TEXT, 1);
            name.appendString(snapshot.source().name());
            return Vectors.repeatValue(name.build(), 0, rows.getRowCount());
        }
        return rows.tables().get(table).getColumn(columnId).select(rows.rowIndexes()[table], rows.getRowCount());
    }
}
