package io.livemirror.execution.memory;

import io.livemirror.core.batch.BatchBuilder;
import io.livemirror.core.batch.TransferBuffer;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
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

    public RowPacker(Batch rows, int[] permutation) {
        this.permutation = permutation;
        vectors = rows.columns();
        columns = new PackedColumn[vectors.length];
        Arrays.setAll(columns, index -> PackedColumn.of(vectors[index], rows.rowCount()));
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
            columns[index].writeRows(vectors[index], permutation, start, end, array, base + offsets[index]);
        }
    }
}
