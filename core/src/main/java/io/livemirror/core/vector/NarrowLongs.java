package io.livemirror.core.vector;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Longs as unsigned offsets of {@code width} bytes from {@code base}. */
record NarrowLongs(long base, int width) {
    private static final VarHandle SHORTS =
            MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    /** Returns the narrowest form of the first {@code count} values, or null if they need all their bytes. */
    static @Nullable NarrowLongs tryCreate(long[] values, int count) {
        long minimum = Long.MAX_VALUE;
        for (int index = 0; index < count; index++) {
            minimum = Math.min(minimum, values[index]);
        }
        long offsetBits = 0;
        for (int index = 0; index < count; index++) {
            offsetBits |= values[index] - minimum;
        }
        int width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(offsetBits), Byte.SIZE);
        return width > Integer.BYTES ? null : new NarrowLongs(minimum, width > Short.BYTES ? Integer.BYTES : width);
    }

    static void readValues(ByteBuffer buffer, long[] values) {
        long base = buffer.getLong();
        int width = buffer.get();
        byte[] data = buffer.array();
        int start = buffer.arrayOffset() + buffer.position();
        buffer.position(buffer.position() + width * values.length);
        switch (width) {
            case Byte.BYTES -> {
                for (int index = 0; index < values.length; index++) {
                    values[index] = base + Byte.toUnsignedLong(data[start + index]);
                }
            }
            case Short.BYTES -> {
                for (int index = 0; index < values.length; index++) {
                    values[index] = base + Short.toUnsignedLong((short) SHORTS.get(data, start + Short.BYTES * index));
                }
            }
            case Integer.BYTES -> {
                for (int index = 0; index < values.length; index++) {
                    values[index] = base + Integer.toUnsignedLong((int) INTS.get(data, start + Integer.BYTES * index));
                }
            }
            default -> Arrays.fill(values, base);
        }
    }

    long measureValues(int count) {
        return Long.BYTES + 1L + (long) width * count;
    }

    void writeValues(long[] values, int count, ByteBuffer buffer) {
        buffer.putLong(base).put((byte) width);
        byte[] data = buffer.array();
        int start = buffer.arrayOffset() + buffer.position();
        buffer.position(buffer.position() + width * count);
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
            default -> {}
        }
    }
}
