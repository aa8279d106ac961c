package io.livemirror.execution.aggregate;

import io.livemirror.core.encoding.ColumnAdapter;
import io.livemirror.core.encoding.Dictionary;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.StringInterner;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.NumericVectors;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.storage.RowGroupReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Copies scattered values of one column into vectors. While a text column has few distinct values, those vectors share one
 * dictionary, whichever row groups their rows are from. Thread-safe.
 */
final class ColumnCopier {
    private static final int MAX_AVERAGE_VALUE_BYTES = 128;

    private final ColumnSchema schema;
    private volatile @Nullable StringInterner interner;

    ColumnCopier(ColumnSchema schema) {
        this.schema = schema;
        interner = schema.type().getStoredType().kind().isString() ? new StringInterner() : null;
    }

    ColumnSchema getSchema() {
        return schema;
    }

    Copy startCopy(int maxRowCount) {
        return new Copy(maxRowCount);
    }

    /** One vector that is being filled, by one thread. */
    final class Copy {
        private final DataType type = schema.type().getStoredType();
        private final VectorBuffer buffer = new VectorBuffer(type);
        private final @Nullable StringInterner strings = interner;
        private final int[] codes;
        private int codeCount;

        private Copy(int maxRowCount) {
            codes = new int[strings == null ? 0 : maxRowCount];
        }

        /** Returns false if the values are too long to be worth a copy. */
        boolean tryAppendRows(RowGroupReader reader, int[] ascendingRowIndexes) {
            int rowCount = ascendingRowIndexes.length;
            EncodedColumn column = ColumnAdapter.adaptColumn(
                    reader.findColumn(schema.id()), schema, ascendingRowIndexes[rowCount - 1] + 1);
            if (type.getPhysicalType() != PhysicalType.LONG
                    && column.getMaxByteLength() > MAX_AVERAGE_VALUE_BYTES
                    && column.sumByteLengths(ascendingRowIndexes, 0, rowCount)
                            > (long) MAX_AVERAGE_VALUE_BYTES * rowCount) {
                return false;
            }
            column.gather(ascendingRowIndexes, 0, rowCount, buffer);
            column.releaseBlocks();
            if (strings != null) {
                int[] newCodes = new int[rowCount];
                synchronized (strings) {
                    strings.internRows(buffer.toVector(), rowCount, newCodes);
                    if (strings.getSize() > DictionaryVector.MAX_SMALL_SIZE) {
                        interner = null;
                    }
                }
                System.arraycopy(newCodes, 0, codes, codeCount, rowCount);
                codeCount += rowCount;
                buffer.reset();
            }
            return true;
        }

        ColumnVector buildVector() {
            int rowCount = buffer.getRowCount();
            if (strings != null) {
                synchronized (strings) {
                    return buildDictionaryVector(strings.getDictionary());
                }
            }
            ColumnVector vector = type.kind() == TypeKind.NUMERIC
                    ? NumericVectors.narrowVector(buffer.toNarrowVector(), rowCount)
                    : buffer.toVector();
            // The buffer's arrays have spare capacity.
            return vector instanceof LongVector longs
                    ? new LongVector(Arrays.copyOf(longs.values(), rowCount), longs.nulls(), longs.scale())
                    : vector;
        }

        private ColumnVector buildDictionaryVector(Dictionary dictionary) {
            if (dictionary.size() == 0) {
                return Values.createNulls(type, codeCount);
            }
            boolean[] nulls = null;
            for (int index = 0; index < codeCount; index++) {
                if (codes[index] == StringInterner.NULL_CODE) {
                    nulls = nulls == null ? new boolean[codeCount] : nulls;
                    nulls[index] = true;
                    codes[index] = 0;
                }
            }
            return new DictionaryVector(codes, nulls, dictionary.values(), dictionary.size());
        }
    }
}
