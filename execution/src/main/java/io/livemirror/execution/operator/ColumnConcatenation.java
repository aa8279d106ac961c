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
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Joins one column of many batches into one vector, on several threads if it is long. Strings with few distinct values
 * become dictionary codes, so that consumers work once per value, as they do above a scan.
 */
final class ColumnConcatenation {
    private static final int BATCHES_PER_MORSEL = 16;
    private static final int MAX_DICTIONARY_SIZE = 8192;
    private static final int MIN_ROWS_PER_ENTRY = 4;
    /** Encoding ends early if most of this many strings are distinct. */
    private static final int TRIAL_ROW_COUNT = 1024;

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

    /** Each thread encodes one range of parts with its own dictionary, whose codes are then translated. */
    private @Nullable ColumnVector tryConcatenateCodes() {
        int rangeCount = Math.min(context.getParallelism(), Math.ceilDiv(parts.size(), BATCHES_PER_MORSEL));
        int[] firstParts = IntStream.rangeClosed(0, rangeCount)
                .map(range -> (int) ((long) parts.size() * range / rangeCount))
                .toArray();
        int[][] partCodes = new int[parts.size()][];
        @Nullable StringInterner[] rangeStrings = new StringInterner[rangeCount];
        context.runInParallel(
                rangeCount,
                range -> rangeStrings[range] = tryEncodeParts(firstParts[range], firstParts[range + 1], partCodes));
        StringInterner strings = new StringInterner();
        int[][] translations = new int[parts.size()][];
        for (int range = 0; range < rangeCount; range++) {
            StringInterner entries = rangeStrings[range];
            if (entries == null || isTooLarge(strings)) {
                return null;
            }
            int[] translation = new int[Math.max(1, entries.getSize())];
            strings.internRows(entries.getValues(), entries.getSize(), translation);
            Arrays.fill(translations, firstParts[range], firstParts[range + 1], translation);
        }
        if (strings.getSize() == 0) {
            return null;
        }
        int[] codes = new int[rowCount];
        forEachPart(index -> {
            int[] translation = translations[index];
            int[] source = partCodes[index];
            int firstRow = firstRows[index];
            for (int row = 0; row < source.length; row++) {
                codes[firstRow + row] = translation[Math.max(0, source[row])];
            }
        });
        return new DictionaryVector(
                codes, concatenateNulls(), strings.getDictionary().values(), strings.getSize());
    }

    /** Stores the codes of the parts from {@code start} to before {@code end}, and returns their strings, or null if those are too many. */
    private @Nullable StringInterner tryEncodeParts(int start, int end, int[][] partCodes) {
        StringInterner strings = new StringInterner();
        for (int index = start; index < end; index++) {
            int count = getRowCount(index);
            if (getPart(index) instanceof BytesVector flat
                    && flat.sumLengths(0, count) > SplittingSink.TARGET_BATCH_BYTES) {
                return null;
            }
            partCodes[index] = new int[count];
            strings.internRows(getPart(index), count, partCodes[index]);
            int encodedCount = firstRows[index + 1] - firstRows[start];
            if (isTooLarge(strings)
                    || (encodedCount >= TRIAL_ROW_COUNT && strings.getSize() > encodedCount - encodedCount / 8)) {
                return null;
            }
            context.yieldToScheduler();
        }
        return strings;
    }

    private boolean isTooLarge(StringInterner strings) {
        return strings.getSize() > Math.min(MAX_DICTIONARY_SIZE, rowCount / MIN_ROWS_PER_ENTRY)
                || strings.getDataSize() > SplittingSink.TARGET_BATCH_BYTES / 4;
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
