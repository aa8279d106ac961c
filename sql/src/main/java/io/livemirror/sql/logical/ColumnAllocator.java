package io.livemirror.sql.logical;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.ColumnReference;

/** Allocates the column ids of one query. */
public final class ColumnAllocator {
    /** Bounds planning time and memory, which nested views can otherwise multiply. */
    public static final int MAX_COLUMN_COUNT = 100_000;

    private static final int COLUMN_SETS_PER_RELATION = 4;

    private int nextId;

    public int allocateId() {
        if (nextId == MAX_COLUMN_COUNT) {
            throw new LivemirrorException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "query exceeds the limit of " + MAX_COLUMN_COUNT + " columns in all its tables and subqueries");
        }
        return nextId++;
    }

    /** Reserves the column sets of one more relation's plan nodes. Each has a bit for every id so far. */
    public void reserveColumnSets() {
        ThreadBudget.holdBytes((long) COLUMN_SETS_PER_RELATION * nextId / Byte.SIZE);
        ThreadBudget.checkCancellation();
    }

    public ColumnReference allocateColumn(DataType type) {
        return new ColumnReference(allocateId(), type);
    }

    /** Assigns {@code value} to a new column. */
    public Assignment createAssignment(Expression value) {
        return new Assignment(allocateColumn(value.type()), value);
    }

    /** Returns a grouping key for {@code value}. A key that is a column keeps its id. */
    public Assignment createKey(Expression value) {
        return value instanceof ColumnReference column ? new Assignment(column, column) : createAssignment(value);
    }
}
