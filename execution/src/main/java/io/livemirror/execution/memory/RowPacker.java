package io.livemirror.execution.memory;

import io.livemirror.core.batch.BatchBuilder;
import io.livemirror.core.batch.TransferBuffer;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Packs rows of a batch from a {@link BatchBuilder} or a {@link TransferBuffer} in the order of a permutation, either into
 * native memory or into a message that another node copies there unchanged.
 */
public final class RowPacker {
    private final ColumnVector[] vectors;
    private final int[] permutation;
    private final PackedColumn[] columns;

    /** The packed values of each column of longs, in the order of the permutation. */
    private final byte[][] packedLongs;

    public RowPacker(Batch rows, int[] permutation) {
        this(rows, permutation, new byte[rows.columns().length][0]);
    }

    /** {@code buffers} has an array for each column. The packer replaces those that are too short, and a later packer can reuse them. */
    public RowPacker(Batch rows, int[] permutation, byte[][] buffers) {
        this.permutation = permutation;
        vectors = rows.columns();
        columns = new PackedColumn[vectors.length];
        packedLongs = buffers;
        for (int index = 0; index < columns.length; index++) {
            columns[index] = PackedColumn.of(vectors[index], rows.rowCount());
            // The search for the column's range has just loaded it into the cache, which does not hold all columns.
            if (vectors[index] instanceof LongVector longs) {
                buffers[index] = columns[index].packLongs(longs.values(), permutation, rows.rowCount(), buffers[index]);
            }
        }
    }

    /** Copies the rows of the permutation from {@code start} to before {@code end}, or returns null if memory is short. */
    public @Nullable NativeRows tryCopyRows(int start, int end, LongFunction<@Nullable MemorySegment> allocator) {
        long[] offsets = computeOffsets(start, end);
        MemorySegment target = allocator.apply(offsets[columns.length]);
        if (target == null) {
            return null;
        }
        writeColumns(start, end, offsets, null, target.address());
        return new NativeRows(columns, offsets, end - start, target.address());
    }

    /** Returns a message of {@code headerLength} unspecified bytes and such a range of rows. It uses {@code reused} if that is long enough. */
    public ByteBuffer encodeRows(int start, int end, int headerLength, ByteBuffer reused) {
        long[] offsets = computeOffsets(start, end);
        List<byte[]> layouts = Arrays.stream(columns).map(PackedColumn::toBytes).toList();
        int dataStart = headerLength
                + Integer.BYTES
                + layouts.stream()
                        .mapToInt(layout -> layout.length + Long.BYTES)
                        .sum();
        int length = Math.toIntExact(dataStart + offsets[columns.length]);
        ThreadBudget.reserveForVector(length, 1);
        ByteBuffer message =
                reused.capacity() >= length ? reused : ByteBuffer.allocate(Math.max(length, length + length / 8));
        message.limit(length).position(headerLength).putInt(end - start);
        for (int index = 0; index < columns.length; index++) {
            message.put(layouts.get(index)).putLong(offsets[index + 1]);
        }
        writeColumns(
                start, end, offsets, message.array(), PackedColumn.BYTES_OFFSET + message.arrayOffset() + dataStart);
        return message.position(0);
    }

    /** Copies the rows at the position of a {@code message} of {@link #encodeRows} to {@code target}, which has at least their size. */
    public static NativeRows decodeRows(ByteBuffer message, int columnCount, MemorySegment target) {
        int rowCount = message.getInt();
        PackedColumn[] columns = new PackedColumn[columnCount];
        long[] offsets = new long[columnCount + 1];
        for (int index = 0; index < columnCount; index++) {
            columns[index] = PackedColumn.readFrom(message);
            offsets[index + 1] = message.getLong();
        }
        target.copyFrom(MemorySegment.ofBuffer(message).asSlice(0, offsets[columnCount]));
        return new NativeRows(columns, offsets, rowCount, target.address());
    }

    /** Returns the start of each column, and the end of the last. */
    private long[] computeOffsets(int start, int end) {
        long[] offsets = new long[columns.length + 1];
        for (int index = 0; index < columns.length; index++) {
            offsets[index + 1] = offsets[index] + columns[index].measureRows(vectors[index], permutation, start, end);
        }
        return offsets;
    }

    private void writeColumns(int start, int end, long[] offsets, byte @Nullable [] array, long base) {
        for (int index = 0; index < columns.length; index++) {
            columns[index].writeRows(
                    vectors[index], packedLongs[index], permutation, start, end, array, base + offsets[index]);
        }
    }
}
