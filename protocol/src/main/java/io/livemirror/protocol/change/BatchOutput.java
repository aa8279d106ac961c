package io.livemirror.protocol.change;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;

/** Writes the primitives of the batch format, which {@link BatchInput} reads. Reusable. */
final class BatchOutput {
    static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    /** The widest packed value that one unaligned 8-byte load always contains. Wider values take 64 bits. */
    static final int MAX_UNALIGNED_BIT_WIDTH = 56;
    /** A batch ends with this many bytes, so that an 8-byte load of its last value stays in bounds. */
    static final int PADDING_BYTES = Long.BYTES;

    private static final int MIN_COMPRESSED_INPUT_BYTES = 96;
    private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();

    private byte[] bytes = new byte[4096];
    private byte[] compressed = new byte[0];
    private int position;

    void writeUnsigned(long value) {
        reserve(10);
        long remaining = value;
        while ((remaining & ~0x7FL) != 0) {
            bytes[position++] = (byte) (remaining | 0x80);
            remaining >>>= 7;
        }
        bytes[position++] = (byte) remaining;
    }

    void writeSigned(long value) {
        writeUnsigned((value << 1) ^ (value >> 63));
    }

    /** Writes the minimum, a bit width, and each value's distance from the minimum in that many bits. */
    void writePacked(long[] values, int count) {
        if (count == 0) {
            return;
        }
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int index = 0; index < count; index++) {
            minimum = Math.min(minimum, values[index]);
            maximum = Math.max(maximum, values[index]);
        }
        int bitWidth = computeBitWidth(maximum - minimum);
        writeSigned(minimum);
        writeUnsigned(bitWidth);
        writeBits(values, 0, count, minimum, bitWidth);
    }

    /** Returns the width of packed values from 0 to the unsigned {@code range}. */
    static int computeBitWidth(long range) {
        int bitWidth = Long.SIZE - Long.numberOfLeadingZeros(range);
        return bitWidth > MAX_UNALIGNED_BIT_WIDTH ? Long.SIZE : bitWidth;
    }

    /** Writes each value's distance from {@code minimum} in {@code bitWidth} bits. */
    void writeBits(long[] values, int from, int to, long minimum, int bitWidth) {
        if (bitWidth == 0) {
            return;
        }
        reserve((to - from) * Long.BYTES + Long.BYTES);
        byte[] target = bytes;
        int offset = position;
        long word = 0;
        int usedBitCount = 0;
        for (int index = from; index < to; index++) {
            long distance = values[index] - minimum;
            word |= distance << usedBitCount;
            usedBitCount += bitWidth;
            if (usedBitCount >= Long.SIZE) {
                LONG_VIEW.set(target, offset, word);
                offset += Long.BYTES;
                usedBitCount -= Long.SIZE;
                word = usedBitCount == 0 ? 0 : distance >>> (bitWidth - usedBitCount);
            }
        }
        LONG_VIEW.set(target, offset, word);
        position = offset + (usedBitCount + 7) / 8;
    }

    /** Prepares {@link #writeCompressed}. Returns the LZ4 length, or 0 if compression saves less than an eighth. */
    int compressBytes(byte[] data, int length) {
        if (length >= MIN_COMPRESSED_INPUT_BYTES) {
            if (compressed.length < COMPRESSOR.maxCompressedLength(length)) {
                compressed = new byte[COMPRESSOR.maxCompressedLength(length + length / 2)];
            }
            int compressedLength = COMPRESSOR.compress(data, 0, length, compressed, 0);
            if (compressedLength < length - length / 8) {
                return compressedLength;
            }
        }
        return 0;
    }

    /** Returns the array with the last result of {@link #compressBytes}. */
    byte[] getCompressedBytes() {
        return compressed;
    }

    /** Writes {@code compressedLength}, and then the last result of {@link #compressBytes}, or the plain bytes if it is 0. */
    void writeCompressed(byte[] data, int length, int compressedLength) {
        writeUnsigned(compressedLength);
        if (compressedLength == 0) {
            writeBytes(data, 0, length);
        } else {
            writeBytes(compressed, 0, compressedLength);
        }
    }

    /** Returns what was written, padded, and starts over. */
    byte[] finish() {
        byte[] result = new byte[position + PADDING_BYTES];
        System.arraycopy(bytes, 0, result, 0, position);
        position = 0;
        return result;
    }

    void writeBytes(byte[] data, int start, int length) {
        reserve(length);
        System.arraycopy(data, start, bytes, position, length);
        position += length;
    }

    void writeByte(int value) {
        reserve(1);
        bytes[position++] = (byte) value;
    }

    /** Returns the position in {@link #getBytes} of {@code byteCount} bytes for the caller to fill. It may overwrite 8 more. */
    int advance(int byteCount) {
        reserve(byteCount + Long.BYTES);
        position += byteCount;
        return position - byteCount;
    }

    /** Returns the array, which any later write can replace. */
    byte[] getBytes() {
        return bytes;
    }

    private void reserve(int byteCount) {
        if (position + byteCount > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(position + byteCount, 2 * bytes.length));
        }
    }
}
