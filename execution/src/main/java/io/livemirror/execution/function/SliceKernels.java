package io.livemirror.execution.function;

import io.livemirror.core.encoding.SubstringSearch;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.VectorBuilder;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;

/** Builds kernels from functions that read the bytes of their first argument in place. The other arguments are constants. */
final class SliceKernels {
    /** The result of a {@link Slicer} for SQL NULL. */
    static final long NULL_SLICE = -1;
    /** The result for an unusual value, which the general kernel then computes. */
    static final long UNDECIDED = Long.MIN_VALUE;

    /** A function whose result is a part of its argument. */
    @FunctionalInterface
    interface Slicer {
        /** Returns a result of {@link #packSlice}, {@link #NULL_SLICE} or {@link #UNDECIDED}. */
        long findSlice(byte[] data, int start, int end);
    }

    /** A function whose result is a new byte string. */
    @FunctionalInterface
    interface Writer {
        void writeResult(byte[] data, int start, int end, ValueBytes output);
    }

    private SliceKernels() {}

    static long packSlice(int start, int end) {
        return (long) start << Integer.SIZE | end;
    }

    static int getStart(long slice) {
        return (int) (slice >> Integer.SIZE);
    }

    static int getEnd(long slice) {
        return (int) slice;
    }

    /** The results share the input's bytes, unless a row needs {@code general}. */
    static Kernel fromSlicer(Slicer slicer, Kernel general) {
        return fromSlicer(slicer, SubstringSearch.EMPTY, general);
    }

    /** The result is null for a row without {@code requiredText}. */
    static Kernel fromSlicer(Slicer slicer, SubstringSearch requiredText, Kernel general) {
        Kernel sliceFinder = RowKernels.fromSliceFunction(
                (data, start, length) -> slicer.findSlice(data, start, start + length), requiredText, NULL_SLICE);
        return (arguments, rowCount) -> {
            BytesVector input = Vectors.toBytes(arguments[0], rowCount);
            long[] slices = ((LongVector) sliceFinder.apply(new ColumnVector[] {input}, rowCount)).values();
            int[] starts = new int[rowCount];
            int[] lengths = new int[rowCount];
            boolean[] nulls = new boolean[rowCount];
            boolean hasNulls = false;
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                long slice = Math.max(slices[rowIndex], 0);
                starts[rowIndex] = getStart(slice);
                lengths[rowIndex] = getEnd(slice) - getStart(slice);
                nulls[rowIndex] = slices[rowIndex] < 0 || input.isNull(rowIndex);
                hasNulls |= nulls[rowIndex];
            }
            BytesVector results = new BytesVector(input.data(), starts, lengths, hasNulls ? nulls : null);
            return hasNulls ? completeResults(results, slices, general, new Batch(arguments, rowCount)) : results;
        };
    }

    /** Returns a kernel whose results are longs, of which {@code general} computes the {@link #UNDECIDED} ones. */
    static Kernel fromPartialFunction(RowKernels.SliceToLongFunction function, Kernel general) {
        Kernel partial = RowKernels.fromSliceFunction(function);
        return (arguments, rowCount) -> {
            LongVector results = (LongVector) partial.apply(arguments, rowCount);
            return completeResults(results, results.values(), general, new Batch(arguments, rowCount));
        };
    }

    static Kernel fromWriter(Writer writer) {
        return (arguments, rowCount) -> {
            BytesVector input = Vectors.toBytes(arguments[0], rowCount);
            ValueBytes output = new ValueBytes(input.sumLengths(0, rowCount));
            int[] starts = new int[rowCount];
            int[] lengths = new int[rowCount];
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                starts[rowIndex] = output.getLength();
                if (!input.isNull(rowIndex)) {
                    int start = input.starts()[rowIndex];
                    writer.writeResult(input.data(), start, start + input.lengths()[rowIndex], output);
                    lengths[rowIndex] = output.getLength() - starts[rowIndex];
                }
            }
            return new BytesVector(output.getData(), starts, lengths, input.nulls());
        };
    }

    private static ColumnVector completeResults(ColumnVector results, long[] codes, Kernel general, Batch arguments) {
        int rowCount = arguments.rowCount();
        int[] undecidedRows = new int[rowCount];
        int count = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (codes[rowIndex] == UNDECIDED) {
                undecidedRows[count++] = rowIndex;
            }
        }
        if (count == 0) {
            return results;
        }
        VectorBuilder all =
                new VectorBuilder(results instanceof LongVector ? DataType.BIGINT : DataType.BYTEA, rowCount + count);
        all.appendAll(results, rowCount);
        all.appendAll(general.apply(arguments.select(undecidedRows, count).columns(), count), count);
        int[] sourceRows = Vectors.createRange(0, rowCount);
        for (int index = 0; index < count; index++) {
            sourceRows[undecidedRows[index]] = rowCount + index;
        }
        return all.build().select(sourceRows, rowCount);
    }
}
