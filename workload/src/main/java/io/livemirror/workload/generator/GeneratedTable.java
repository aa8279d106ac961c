package io.livemirror.workload.generator;

import io.livemirror.workload.model.RowDefinition;
import io.livemirror.workload.model.Table;
import io.livemirror.workload.model.Workload;

/** The live rows of one large table in one source, and their count per category. */
public final class GeneratedTable {
    private final Table table;
    private final RowDefinition rowFunction;
    private final RowPool pool;
    private final long[] rowCountByCategory = new long[RowDefinition.CATEGORY_RADIX * RowDefinition.CATEGORY_RADIX];
    private int insertedRowCount;

    GeneratedTable(Workload workload, int sourceIndex, Table table) {
        this.table = table;
        this.rowFunction = RowDefinition.create(workload, sourceIndex, table);
        double hotRowCount = table == workload.kind().getLargeTables().getFirst()
                ? workload.mix().hotRowCount() * workload.getSourceShare(sourceIndex)
                : 0;
        this.pool = new RowPool((int) Math.ceil(hotRowCount));
    }

    /** Returns the number of live rows per category, which the caller must not modify. */
    public long[] getRowCountByCategory() {
        return rowCountByCategory;
    }

    Table getTable() {
        return table;
    }

    RowDefinition getRowFunction() {
        return rowFunction;
    }

    RowPool getPool() {
        return pool;
    }

    /** Returns the number of rows that were ever inserted, which is the next row number. */
    int getInsertedRowCount() {
        return insertedRowCount;
    }

    void insertRow(long state) {
        insertedRowCount = Math.incrementExact(insertedRowCount);
        pool.addRow(state);
        rowCountByCategory[rowFunction.computeCategory(state)]++;
    }

    void updateRow(int slot, long oldState, long newState) {
        pool.setState(slot, newState);
        rowCountByCategory[rowFunction.computeCategory(oldState)]--;
        rowCountByCategory[rowFunction.computeCategory(newState)]++;
    }

    void deleteRow(int slot, long state) {
        pool.removeRow(slot);
        rowCountByCategory[rowFunction.computeCategory(state)]--;
    }
}
