package io.livemirror.execution.operator.sort;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PartialKeys;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.KeyComparisons;
import io.livemirror.execution.operator.KeyColumns;
import io.livemirror.execution.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An order of rows. Sorting works on <em>extended</em> batches: the input columns, followed by the keys of those sort
 * columns whose representation does not compare as their type does.
 */
public final class SortOrder {
    private final List<SortKey> keys;
    private final int[] keyColumns;
    private final @Nullable PartialKeys[] partialKeys;
    private final KeyColumns convertedColumns;
    private final List<DataType> extendedTypes;

    public SortOrder(List<DataType> inputTypes, List<SortKey> keys) {
        this.keys = keys;
        keyColumns = new int[keys.size()];
        partialKeys = new PartialKeys[keys.size()];
        extendedTypes = new ArrayList<>(inputTypes);
        List<Integer> converted = new ArrayList<>();
        for (int index = 0; index < keyColumns.length; index++) {
            int column = keys.get(index).column();
            DataType type = inputTypes.get(column);
            partialKeys[index] = PartialKeys.findByType(type);
            if (ValueOrder.isIdentity(type) && type.kind() != TypeKind.NUMERIC) {
                keyColumns[index] = column;
            } else {
                keyColumns[index] = extendedTypes.size();
                extendedTypes.add(KeyColumns.getStorageType(type));
                converted.add(column);
            }
        }
        convertedColumns = KeyColumns.ofInput(inputTypes, converted);
    }

    public List<DataType> getExtendedTypes() {
        return extendedTypes;
    }

    public Batch extendBatch(Batch batch) {
        return batch.appendColumns(convertedColumns.computeOrderKeys(batch));
    }

    /** Returns the key vectors of an extended batch. */
    public ColumnVector[] getKeyVectors(Batch extended) {
        ColumnVector[] vectors = new ColumnVector[keyColumns.length];
        for (int index = 0; index < vectors.length; index++) {
            vectors[index] = extended.columns()[keyColumns[index]];
        }
        return vectors;
    }

    List<SortKey> getKeys() {
        return keys;
    }

    /** Compares two rows of key vectors by the keys from {@code firstKeyIndex} on. */
    int compareRows(ColumnVector[] left, int leftRow, ColumnVector[] right, int rightRow, int firstKeyIndex) {
        for (int index = firstKeyIndex; index < left.length; index++) {
            boolean isLeftNull = left[index].isNull(leftRow);
            if (isLeftNull != right[index].isNull(rightRow)) {
                return isLeftNull == keys.get(index).isNullsFirst() ? -1 : 1;
            }
            int order = isLeftNull ? 0 : compareKeys(index, left[index], leftRow, right[index], rightRow);
            if (order != 0) {
                return keys.get(index).isDescending() ? -order : order;
            }
        }
        return 0;
    }

    boolean hasPartialKeys(int keyIndex) {
        return partialKeys[keyIndex] != null;
    }

    private int compareKeys(int keyIndex, ColumnVector left, int leftRow, ColumnVector right, int rightRow) {
        PartialKeys partial = partialKeys[keyIndex];
        return partial == null
                ? KeyComparisons.compareValues(left, leftRow, right, rightRow)
                : partial.compareKeys(Values.copyBytes(left, leftRow), Values.copyBytes(right, rightRow));
    }
}
