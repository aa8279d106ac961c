package io.livemirror.execution.expression;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.VectorBuilder;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.LongVector;
import java.util.ArrayList;
import java.util.List;

/** Collects the results of disjoint sets of rows, and returns them as one vector in row order. */
final class ResultMerger {
    private final DataType type;
    private final int rowCount;
    private final List<Part> parts = new ArrayList<>();

    /** Value {@code i} of {@code values} belongs to row {@code rowIndexes[i]}. */
    private record Part(ColumnVector values, int[] rowIndexes, int count) {}

    ResultMerger(DataType type, int rowCount) {
        this.type = type;
        this.rowCount = rowCount;
    }

    /** Keeps {@code rowIndexes}, which must be ascending and must not change afterwards. */
    void addPart(ColumnVector values, int[] rowIndexes, int count) {
        parts.add(new Part(values, rowIndexes, count));
    }

    ColumnVector mergeParts() {
        if (parts.size() == 1) {
            return parts.getFirst().values();
        }
        int scale = findCommonScale();
        if (scale >= 0) {
            return mergeLongs(scale);
        }
        VectorBuilder concatenation = new VectorBuilder(type, rowCount);
        int[] sourceIndexes = new int[rowCount];
        for (Part part : parts) {
            // A constant is copied once instead of once per row.
            boolean isConstant = part.values() instanceof DictionaryVector codes
                    && codes.dictionarySize() == 1
                    && codes.nulls() == null;
            int offset = concatenation.getRowCount();
            for (int index = 0; index < part.count(); index++) {
                sourceIndexes[part.rowIndexes()[index]] = isConstant ? offset : offset + index;
            }
            concatenation.appendAll(part.values(), isConstant ? 1 : part.count());
        }
        if (type.kind() != TypeKind.NUMERIC
                && concatenation.getRowCount() == parts.size()
                && !parts.isEmpty()
                && concatenation.build() instanceof BytesVector constants
                && constants.nulls() == null) {
            return new DictionaryVector(sourceIndexes, null, constants, parts.size());
        }
        return concatenation.build().select(sourceIndexes, rowCount);
    }

    /** Returns the scale of all the parts that have a value, or -1 if they are not longs of one scale. */
    private int findCommonScale() {
        int scale = -1;
        for (Part part : parts) {
            if (hasValue(part)) {
                if (!(part.values() instanceof LongVector longs) || (scale >= 0 && scale != longs.scale())) {
                    return -1;
                }
                scale = longs.scale();
            }
        }
        return scale;
    }

    private LongVector mergeLongs(int scale) {
        long[] results = new long[rowCount];
        boolean[] resultNulls =
                parts.stream().anyMatch(part -> part.values().nulls() != null) ? new boolean[rowCount] : null;
        for (Part part : parts) {
            long[] values = part.values() instanceof LongVector longs ? longs.values() : null;
            boolean[] nulls = part.values().nulls();
            int[] rowIndexes = part.rowIndexes();
            for (int index = 0; values != null && index < part.count(); index++) {
                results[rowIndexes[index]] = values[index];
            }
            for (int index = 0; nulls != null && resultNulls != null && index < part.count(); index++) {
                resultNulls[rowIndexes[index]] = nulls[index];
            }
        }
        return new LongVector(results, resultNulls, scale);
    }

    private static boolean hasValue(Part part) {
        boolean[] nulls = part.values().nulls();
        int index = 0;
        while (nulls != null && index < part.count() && nulls[index]) {
            index++;
        }
        return index < part.count();
    }
}
