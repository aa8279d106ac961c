package io.livemirror.storage.secondary;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.KeyHashes;
import io.livemirror.core.vector.LongVector;
import io.livemirror.storage.ColumnCondition;
import io.livemirror.storage.memory.PairArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The codes of a secondary index. A single integer, time or short numeric is its own code, so the index also finds ranges. Otherwise a code
 * joins hashes of the columns, the first in the highest bits, so the rows with given leading columns are one range of codes.
 */
public record ColumnCoder(List<ColumnSchema> columns) implements RowCoder {
    private static final int MAX_COLUMN_COUNT = 3;
    private static final int MAX_COLUMN_BITS = 36;
    private static final int MAX_CODE_BITS = 63;

    /** Keeps only what decides the stored values, so that a renamed column keeps its runs. */
    public static ColumnCoder create(TableSchema table, List<Integer> columnIds) {
        return new ColumnCoder(columnIds.stream()
                .limit(MAX_COLUMN_COUNT)
                .map(id -> removeName(table.columns().get(table.findColumnIndex(id))))
                .toList());
    }

    private static ColumnSchema removeName(ColumnSchema column) {
        return new ColumnSchema(
                column.id(),
                "",
                ValueOrder.getPrimaryKeyType(column.type()),
                true,
                column.defaultText(),
                column.formerScale());
    }

    /** Returns inclusive bounds of the codes of the rows that satisfy {@code conditions}, or null if those do not restrict them. */
    public @Nullable PairArray findCodeRanges(TableSchema table, Map<Integer, ColumnCondition> conditions) {
        ColumnCondition first = conditions.get(columns.getFirst().id());
        if (first == null || !matchesTable(table)) {
            return null;
        }
        PairArray ranges = new PairArray(1);
        if (first instanceof ColumnCondition.Between(long lower, long upper) && isOrdered()) {
            ranges.addPair(lower, upper);
            return ranges;
        }
        List<ColumnCondition.OneOf> leading = new ArrayList<>();
        while (leading.size() < columns.size()
                && conditions.get(columns.get(leading.size()).id()) instanceof ColumnCondition.OneOf values) {
            leading.add(values);
        }
        for (; !leading.isEmpty(); leading.removeLast()) {
            Batch keys = ColumnCondition.OneOf.combineValues(leading);
            if (keys != null) {
                for (long code : computeCodes(keys.columns(), keys.rowCount())) {
                    ranges.addPair(code, code | ((1L << countTrailingBits(leading.size())) - 1));
                }
                return ranges;
            }
        }
        return null;
    }

    /** Returns whether {@code table} reads the same values from these columns. */
    private boolean matchesTable(TableSchema table) {
        for (ColumnSchema column : columns) {
            int index = table.findColumnIndex(column.id());
            if (index < 0 || !removeName(table.columns().get(index)).equals(column)) {
                return false;
            }
        }
        return true;
    }

    private boolean isOrdered() {
        DataType type = columns.getFirst().type();
        return columns.size() == 1 && type.getPhysicalType() == PhysicalType.LONG && ValueOrder.isIdentity(type);
    }

    /** With only leading columns, it returns the lowest code of their rows. */
    @Override
    public long[] computeCodes(ColumnVector[] values, int rowCount) {
        if (isOrdered()) {
            return Arrays.copyOf(((LongVector) values[0]).values(), rowCount);
        }
        long[] codes = new long[rowCount];
        long[] hashes = new long[rowCount];
        for (int index = 0; index < values.length; index++) {
            DataType type = columns.get(index).type();
            // A literal of type char has no padding, or another.
            ColumnVector keys = ValueOrder.toKeyVector(
                    type.kind() == TypeKind.CHAR ? type.removeModifiers() : type, values[index], rowCount);
            KeyHashes.hashRows(new ColumnVector[] {keys}, rowCount, hashes);
            int droppedBits = Long.SIZE - countColumnBits();
            int shift = countTrailingBits(index + 1);
            for (int row = 0; row < rowCount; row++) {
                codes[row] |= hashes[row] >>> droppedBits << shift;
            }
        }
        return codes;
    }

    /** Returns the bits of a code that follow those of its first {@code columnCount} columns. */
    private int countTrailingBits(int columnCount) {
        return (columns.size() - columnCount) * countColumnBits();
    }

    private int countColumnBits() {
        return Math.min(MAX_COLUMN_BITS, MAX_CODE_BITS / columns.size());
    }
}
