package io.livemirror.execution.operator.sort;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.execution.plan.SortKey;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** The last candidate of a top-N, which is row {@code lastRow} of {@code candidates}. Rows are compared with it without their sort keys. */
record ValueBound(List<DataType> types, List<SortKey> keys, Batch candidates, int lastRow) {
    /** Returns whether a key is slower to compute than a comparison of two values. */
    static boolean savesKeys(List<DataType> types, List<SortKey> keys) {
        return keys.stream()
                .map(key -> types.get(key.column()))
                .anyMatch(type -> ValueOrder.needsComparator(type)
                        || (type.kind() == TypeKind.NUMERIC && type.getPhysicalType() != PhysicalType.LONG));
    }

    Batch selectEarlierRows(Batch batch) {
        IntUnaryOperator[] comparators =
                keys.stream().map(key -> createComparator(key, batch)).toArray(IntUnaryOperator[]::new);
        int[] rows = new int[batch.rowCount()];
        int count = 0;
        for (int row = 0; row < rows.length; row++) {
            int order = 0;
            for (int index = 0; order == 0 && index < comparators.length; index++) {
                order = comparators[index].applyAsInt(row);
            }
            if (order < 0) {
                rows[count++] = row;
            }
        }
        return batch.select(rows, count);
    }

    /** Returns a function from a row of {@code batch} to -1, 0 or 1, as it sorts before, with or after the bound. */
    private IntUnaryOperator createComparator(SortKey key, Batch batch) {
        DataType type = types.get(key.column());
        ColumnVector values = batch.columns()[key.column()];
        ColumnVector bounds = candidates.columns()[key.column()];
        int nullOrder = key.isNullsFirst() ? -1 : 1;
        if (bounds.isNull(lastRow)) {
            return row -> values.isNull(row) ? 0 : -nullOrder;
        }
        int sign = key.isDescending() ? -1 : 1;
        IntUnaryOperator comparator = row -> values.isNull(row)
                ? nullOrder
                : sign * Integer.signum(ValueOrder.compare(type, values, row, bounds, lastRow));
        if (!(values instanceof DictionaryVector dictionary) || dictionary.dictionarySize() >= batch.rowCount()) {
            return comparator;
        }
        // Holds each compared entry's order plus 2.
        byte[] ordersByCode = new byte[dictionary.dictionarySize()];
        return row -> {
            if (values.isNull(row)) {
                return nullOrder;
            }
            int code = dictionary.codes()[row];
            if (ordersByCode[code] == 0) {
                ordersByCode[code] = (byte) (comparator.applyAsInt(row) + 2);
            }
            return ordersByCode[code] - 2;
        };
    }
}
