package io.livemirror.core.vector;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Longs as unsigned offsets of {@code width} bytes from {@code base}. */
public record NarrowLongs(long base, int width) {
    private static final VarHandle SHORTS =
            MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    /** Returns the narrowest form of the first {@code count} values. */
    public static NarrowLongs of(long[] values, int count) {
        LongRange range = LongRange.ofValues(values, count);
        int byteCount =
                Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(range.maximum() - range.minimum()), Byte.SIZE);
        return byteCount > Integer.BYTES
                ? new NarrowLongs(0, Long.BYTES)
                : new NarrowLongs(range.minimum(), byteCount > Short.BYTES ? Integer.BYTES : byteCount);
    }

    /** Reads the {@code count} values that {@link #writeValues} wrote into {@code values}, from {@code offset}. */
    public static void readValues(ByteBuffer buffer, long[] values, int offset, int count) {
        long base = buffer.getLong();
        int width = buffer.get();
        byte[] data = buffer.array();
        int start = buffer.arrayOffset() + buffer.position();
        switch (width) {
            case Byte.BYTES -> {
                for (int index = 0; index < count; index++) {
                    values[offset + index] = base + Byte.toUnsignedLong(data[start + index]);
                }
            }
            case Short.BYTES -> {
                for (int index = 0; index < count; index++) {
                    values[offset + index] =
                            base + Short.toUnsignedLong((short) SHORTS.get(data, start + Short.BYTES * index));
                }
            }
            case Integer.BYTES -> {
                for (int index = 0; index < count; index++) {
                    values[offset + index] =
                            base + Integer.toUnsignedLong((int) INTS.get(data, start + Integer.BYTES * index));
                }
            }
            case Long.BYTES -> buffer.asLongBuffer().get(values, offset, count);
            default -> Arrays.fill(values, offset, offset + count, base);
        }
        buffer.position(buffer.position() + width * count);
    }

    public long measureValues(int count) {
        return Long.BYTES + 1L + (long) width * count;
    }

    public void writeValues(long[] values, int count, ByteBuffer buffer) {
        buffer.putLong(base).put((byte) width);
        byte[] data = buffer.array();
        int start = buffer.arrayOffset() + buffer.position();
        switch (width) {
            case Byte.BYTES -> {
                for (int index = 0; index < count; index++) {
                    data[start + index] = (byte) (values[index] - base);
                }
            }
            case Short.BYTES -> {
                for (int index = 0; index < count; index++) {
                    SHORTS.set(data, start + Short.BYTES * index, (short) (values[index] - base));
                }
            }
            case Integer.BYTES -> {
                for (int index = 0; index < count; index++) {
                    INTS.set(data, start + Integer.BYTES * index, (int) (values[index] - base));
                }
            }
            case Long.BYTES -> buffer.asLongBuffer().put(values, 0, count);
            default -> {}
        }
        buffer.position(buffer.position() + width * count);
    }
}
