package io.livemirror.workload.query;

import io.livemirror.workload.model.Column;

/** The aggregate {@code sum} or {@code max} of a column. */
record Measure(boolean isSum, Column column) {
    static Measure ofSum(Column column) {
        return new Measure(true, column);
    }

    static Measure ofMax(Column column) {
        return new Measure(false, column);
    }

    String formatSql() {
        return (isSum ? "sum(" : "max(") + column.name() + ")";
    }

    long combineValues(long left, long right) {
        if (left == Column.NULL || right == Column.NULL) {
            return left == Column.NULL ? right : left;
        }
        return isSum ? left + right : Math.max(left, right);
    }
}
