package io.livemirror.execution.aggregate;

import io.livemirror.core.encoding.ColumnAdapter;
import io.livemirror.core.encoding.Dictionary;
import io.livemirror.core.encoding.StringInterner;
import io.livemirror.core.encoding.ValueCollector;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.NumericVectors;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.TableHistory;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies scattered values of one column into vectors. While a text column has few distinct values, those vectors share one
 * dictionary, whichever row groups their rows are from. Thread-safe.
 */
final class ColumnCopier {

    private final ColumnSchema schema;
    private volatile @Nullable StringInterner interner;
    private volatile boolean hasLongValues;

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

    /** Returns a vector for each of {@code columns}, or null if the rows must be copied by row group. */
    static @Nullable List<@Nullable ColumnVector> tryCopyRows(
            TableHistory history, TableSchema table, List<ColumnCopier> columns, long[] rowIds) {
        List<ColumnSchema> schemas = new ArrayList<>(columns.size());
        Copy[] copies = new Copy[columns.size()];
        ValueCollector[] collectors = new ValueCollector[copies.length];
        for (int index = 0; index < copies.length; index++) {
            ColumnCopier column = columns.get(index);
            if (column.hasLongValues || !column.isColumnOf(table)) {
                return null;
            }
            schemas.add(column.schema);
            copies[index] = column.startCopy(rowIds.length);
            collectors[index] = copies[index].values;
        }
        if (!history.tryCopyRows(rowIds, table.version(), schemas, collectors)) {
            for (int index = 0; index < copies.length; index++) {
                if (collectors[index].hasLongValues()) {
                    columns.get(index).hasLongValues = true;
                }
            }
            return null;
        }
        List<@Nullable ColumnVector> vectors = new ArrayList<>(copies.length);
        for (Copy copy : copies) {

            vectors.add(copy.buildVector());
        }
        return vectors;
    }

    boolean isColumnOf(TableSchema table) {
        int index = table.findColumnIndex(schema.id());
        return index >= 0 && table.columns().get(index).equals(schema);
    }

    /** One vector that is being filled, by one thread. */
    final class Copy {
        private final DataType type = schema.type().getStoredType();
        private final @Nullable StringInterner strings = interner;
        private final ValueCollector values;

        private Copy(int maxRowCount) {
            values = new ValueCollector(type, strings, maxRowCount);
        }

        /** Returns false if the values are too long to be worth a copy. */
        boolean tryAppendRows(RowGroupReader reader, int[] ascendingRowIndexes) {
            int rowCount = ascendingRowIndexes.length;
            return values.tryAppendRows(
                    ColumnAdapter.adaptColumn(
                            reader.findColumn(schema.id()), schema, ascendingRowIndexes[rowCount - 1] + 1),
                    ascendingRowIndexes,
                    0,
                    rowCount);
        }

        ColumnVector buildVector() {
            VectorBuffer buffer = values.getBuffer();
            int rowCount = buffer.getRowCount();
            if (strings != null) {
                synchronized (strings) {
                    if (strings.getSize() > DictionaryVector.MAX_SMALL_SIZE) {
                        interner = null;
                    }
                    return buildDictionaryVector(strings.getDictionary());
                }
            }
            return type.kind() == TypeKind.NUMERIC
                    ? NumericVectors.narrowVector(buffer.toNarrowVector(), rowCount)
                    : buffer.toVector();
        }

        private ColumnVector buildDictionaryVector(Dictionary dictionary) {
            int[] codes = values.getCodes();
            int codeCount = values.getCodeCount();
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
