package io.livemirror.core.batch;

import io.livemirror.core.encoding.StringInterner;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.VectorBuilder;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects rows on their way to another node or to a partition. Unlike a {@link BatchBuilder}, it keeps a column as
 * dictionary codes while its input has few distinct strings, so that those are not copied and hashed for each row.
 */
public final class TransferBuffer {

    private final Column[] columns;
    private int rowCount;

    public TransferBuffer(List<DataType> types) {
        columns = types.stream().map(Column::new).toArray(Column[]::new);
    }

    public int getRowCount() {
        return rowCount;
    }

    public long getRetainedBytes() {
        long byteCount = 0;
        for (Column column : columns) {
            byteCount += column.values.getRetainedBytes() + (long) Integer.BYTES * column.codes.length;
        }
        return byteCount;
    }

    /** Appends {@code batch}, and returns the bytes that it takes here. */
    public long appendAll(Batch batch) {
        long byteCount = 0;
        for (int index = 0; index < columns.length; index++) {
            byteCount += columns[index].appendAll(batch.columns()[index], batch.rowCount());
        }
        rowCount += batch.rowCount();
        return byteCount;
    }

    /** Makes room for {@code count} more rows like those so far. */
    public void reserveRows(int count) {
        for (Column column : columns) {
            if (column.codeCount == 0) {
                column.values.reserveSimilarRows(count);
            }
        }
    }

    /** Appends the rows of {@code batch} at {@code count} of {@code rowIndexes}, starting at {@code offset}, and returns their bytes. */
    public long appendSelected(Batch batch, int[] rowIndexes, int offset, int count) {
        long byteCount = 0;
        for (int index = 0; index < columns.length; index++) {
            ColumnVector vector = batch.columns()[index];
            if (vector instanceof LongVector) {
                columns[index].values.appendSelected(vector, rowIndexes, offset, count);
                byteCount += (long) Long.BYTES * count;
            } else {
                byteCount += columns[index].appendAll(
                        vector.select(Arrays.copyOfRange(rowIndexes, offset, offset + count), count), count);
            }
        }
        rowCount += count;
        return byteCount;
    }

    /** Returns the rows appended so far, which stay valid until {@link #clear}. */
    public Batch build() {
        return new Batch(Arrays.stream(columns).map(Column::build).toArray(ColumnVector[]::new), rowCount);
    }

    public void clear() {
        for (Column column : columns) {
            column.values.clear();
            column.codeCount = 0;
            column.nulls = null;
        }
        rowCount = 0;
    }

    /** Its rows are either all in {@link #codes} or all in {@link #values}. */
    private static final class Column {
        private final boolean isNumeric;
        private final VectorBuilder values;
        private @Nullable StringInterner interner;
        private int[] codes = {};
        private boolean @Nullable [] nulls;
        private int codeCount;

        Column(DataType type) {
            isNumeric = type.kind() == TypeKind.NUMERIC;
            values = new VectorBuilder(type);
        }

        long appendAll(ColumnVector vector, int count) {
            if (count == 0) {
                return 0;
            }
            if (vector instanceof DictionaryVector coded
                    && !isNumeric
                    && values.getRowCount() == 0
                    && coded.hasSmallDictionary()
                    && (interner == null || interner.getSize() <= DictionaryVector.MAX_SMALL_SIZE)
                    && tryAppendCodes(coded, count)) {
                return (long) Long.BYTES * count;
            }
            if (codeCount > 0) {
                values.appendAll(build(), codeCount);
                codeCount = 0;
            }
            values.appendAll(vector, count);
            return Vectors.measureVector(vector, count);
        }

        private boolean tryAppendCodes(DictionaryVector vector, int count) {
            interner = interner == null ? new StringInterner() : interner;
            int[] translated = new int[count];
            interner.internRows(
                    new DictionaryVector(vector.codes(), null, vector.dictionary(), vector.dictionarySize()),
                    count,
                    translated);
            if (interner.getSize() > DictionaryVector.MAX_SMALL_SIZE) {
                return false;
            }
            if (codes.length < codeCount + count) {
                codes = Arrays.copyOf(codes, 2 * codeCount + count);
                nulls = nulls == null ? null : Arrays.copyOf(nulls, codes.length);
            }
            System.arraycopy(translated, 0, codes, codeCount, count);
            boolean[] addedNulls = vector.nulls();
            if (addedNulls != null) {
                nulls = nulls == null ? new boolean[codes.length] : nulls;
                System.arraycopy(addedNulls, 0, nulls, codeCount, count);
            }
            codeCount += count;
            return true;
        }

        ColumnVector build() {
            return codeCount == 0 || interner == null
                    ? values.build()
                    : new DictionaryVector(
                            codes, nulls, interner.getDictionary().values(), interner.getSize());
        }
    }
}
