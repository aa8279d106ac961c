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
    /** A batch ends with this many zero bytes, so that an 8-byte load of its last value stays in bounds. */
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
        int bitWidth = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
        bitWidth = bitWidth > MAX_UNALIGNED_BIT_WIDTH ? Long.SIZE : bitWidth;
        writeSigned(minimum);
        writeUnsigned(bitWidth);
        reserve(count * Long.BYTES + Long.BYTES);
        byte[] target = bytes;
        int offset = position;
        long word = 0;
        int usedBitCount = 0;
        for (int index = 0; index < count; index++) {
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

    /** Writes the LZ4 length and bytes, or 0 and the plain bytes if compression saves less than an eighth. */
    void writeCompressed(byte[] data, int length) {
        if (length >= MIN_COMPRESSED_INPUT_BYTES) {
            if (compressed.length < COMPRESSOR.maxCompressedLength(length)) {
                compressed = new byte[COMPRESSOR.maxCompressedLength(length + length / 2)];
            }
            int compressedLength = COMPRESSOR.compress(data, 0, length, compressed, 0);
            if (compressedLength < length - length / 8) {
                writeUnsigned(compressedLength);
                writeBytes(compressed, compressedLength);
                return;
            }
        }
        writeUnsigned(0);
        writeBytes(data, length);
    }

    /** Returns what was written, padded, and starts over. */
    byte[] finish() {
        byte[] result = new byte[position + PADDING_BYTES];
        System.arraycopy(bytes, 0, result, 0, position);
        position = 0;
        return result;
    }

    private void writeBytes(byte[] data, int length) {
        reserve(length);
        System.arraycopy(data, 0, bytes, position, length);
        position += length;
    }

    private void reserve(int byteCount) {
        if (position + byteCount > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(position + byteCount, 2 * bytes.length));
        }
    }
}
