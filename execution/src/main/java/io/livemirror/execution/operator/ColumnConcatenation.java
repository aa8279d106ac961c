package io.livemirror.execution.operator;

import io.livemirror.core.encoding.StringInterner;
import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.VectorBuilder;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Joins one column of many batches into one vector, on several threads if it is long. */
final class ColumnConcatenation {
    private static final int BATCHES_PER_MORSEL = 16;
    /** A column stays dictionary codes if at most one in this many of its rows is flat. */
    private static final int FLAT_ROW_DIVISOR = 8;

    private static final int MAX_DICTIONARY_SIZE = 1024;

    private final List<Batch> parts;
    private final int column;
    private final OperatorContext context;
    /** The first row of each part, and then the number of all rows. */
    private final int[] firstRows;

    private final int rowCount;

    ColumnConcatenation(List<Batch> parts, int column, OperatorContext context) {
        this.parts = parts;
        this.column = column;
        this.context = context;
        firstRows = new int[parts.size() + 1];
        for (int index = 0; index < parts.size(); index++) {
            firstRows[index + 1] = Math.addExact(firstRows[index], getRowCount(index));
        }
        rowCount = firstRows[parts.size()];
    }

    ColumnVector concatenateColumn(DataType type) {
        boolean isString = type.getPhysicalType() == PhysicalType.BYTES && type.kind() != TypeKind.NUMERIC;
        if (rowCount > 0 && isString) {
            ColumnVector coded = tryConcatenateCodes();
            return coded == null ? concatenateStrings() : coded;
        }
        if (rowCount > 0
                && getPart(0) instanceof LongVector first
                && IntStream.range(0, parts.size())
                        .allMatch(index ->
                                getPart(index) instanceof LongVector longs && longs.scale() == first.scale())) {
            long[] values = new long[rowCount];
            forEachPart(index -> System.arraycopy(
                    ((LongVector) getPart(index)).values(), 0, values, firstRows[index], getRowCount(index)));
            return new LongVector(values, concatenateNulls(), first.scale());
        }
        VectorBuilder builder = new VectorBuilder(type, rowCount);
        for (int index = 0; index < parts.size(); index++) {
            builder.appendAll(getPart(index), getRowCount(index));
            context.yieldToScheduler();
        }
        return builder.build();
    }

    private @Nullable ColumnVector tryConcatenateCodes() {
        if (IntStream.range(0, parts.size())
                        .filter(index -> getPart(index) instanceof BytesVector)
                        .map(this::getRowCount)
                        .sum()
                > rowCount / FLAT_ROW_DIVISOR) {
            return null;
        }
        StringInterner strings = new StringInterner();
        IdentityHashMap<BytesVector, int[]> translations = new IdentityHashMap<>();
        int[][] partTranslations = new int[parts.size()][];
        for (int index = 0; index < parts.size(); index++) {
            int size = getPart(index) instanceof DictionaryVector coded ? coded.dictionarySize() : getRowCount(index);
            BytesVector entries = getPart(index) instanceof DictionaryVector coded
                    ? coded.dictionary()
                    : (BytesVector) getPart(index);
            int[] translation = translations.get(entries);
            if (translation == null || translation.length < size) {
                translation = new int[size];
                strings.internRows(entries, size, translation);
                translations.put(entries, translation);
                context.yieldToScheduler();
            }
            partTranslations[index] = translation;
            if (strings.getSize() > MAX_DICTIONARY_SIZE) {
                return null;
            }
        }
        int[] codes = new int[rowCount];
        forEachPart(index -> {
            int[] translation = partTranslations[index];
            int[] partCodes = getPart(index) instanceof DictionaryVector coded ? coded.codes() : null;
            int count = getRowCount(index);
            int firstRow = firstRows[index];
            for (int row = 0; row < count; row++) {
                codes[firstRow + row] = Math.max(0, translation[partCodes == null ? row : partCodes[row]]);
            }
        });
        return new DictionaryVector(
                codes, concatenateNulls(), strings.getDictionary().values(), strings.getSize());
    }

    private BytesVector concatenateStrings() {
        int[] lengths = new int[rowCount];
        long[] dataStarts = new long[parts.size() + 1];
        forEachPart(index -> {
            int count = getRowCount(index);
            BytesVector part = Vectors.toBytes(getPart(index), count);
            long byteCount = 0;
            for (int row = 0; row < count; row++) {
                lengths[firstRows[index] + row] = part.isNull(row) ? 0 : part.lengths()[row];
                byteCount += lengths[firstRows[index] + row];
            }
            dataStarts[index + 1] = byteCount;
        });
        for (int index = 1; index < dataStarts.length; index++) {
            dataStarts[index] += dataStarts[index - 1];
        }
        byte[] data = new byte[Math.toIntExact(dataStarts[parts.size()] + ByteArrays.COPY_PADDING)];
        int[] starts = new int[rowCount];
        forEachPart(index -> {
            int position = (int) dataStarts[index];
            Vectors.copyValues(
                    Vectors.toBytes(getPart(index), getRowCount(index)),
                    lengths,
                    firstRows[index],
                    getRowCount(index),
                    data,
                    position,
                    (int) dataStarts[index + 1]);
            for (int row = firstRows[index]; row < firstRows[index + 1]; row++) {
                starts[row] = position;
                position += lengths[row];
            }
        });
        return new BytesVector(data, starts, lengths, concatenateNulls());
    }

    private boolean @Nullable [] concatenateNulls() {
        boolean[] nulls = null;
        for (int index = 0; index < parts.size(); index++) {
            boolean[] partNulls = getPart(index).nulls();
            if (partNulls != null) {
                nulls = nulls == null ? new boolean[rowCount] : nulls;
                System.arraycopy(partNulls, 0, nulls, firstRows[index], getRowCount(index));
            }
        }
        return nulls;
    }

    private void forEachPart(IntConsumer action) {
        context.runInParallel(
                Math.ceilDiv(parts.size(), BATCHES_PER_MORSEL),
                morsel -> IntStream.range(
                                morsel * BATCHES_PER_MORSEL, Math.min(parts.size(), (morsel + 1) * BATCHES_PER_MORSEL))
                        .forEach(action));
    }

    private ColumnVector getPart(int index) {
        return parts.get(index).columns()[column];
    }

    private int getRowCount(int index) {
        return parts.get(index).rowCount();
    }
}
