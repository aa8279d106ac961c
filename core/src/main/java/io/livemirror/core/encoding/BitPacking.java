package io.livemirror.core.encoding;

import io.livemirror.core.encoding.BlockHeader.Encoding;
import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.memory.Layouts;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * Converts a block between its plain form, which scans read in the buffer pool, and its bit-packed form in a data file. The
 * packed elements are the block's integers, or the bytes of its strings if those have one length. docs/internals/data-files.md
 * has the layout, in which each element stays in its lane of a 64-byte line, so that a shift and a mask convert a whole word.
 *
 * @param headBytes the size of the null bitmap or the prefix before the elements
 * @param width the bytes per plain element
 * @param groupCount the number of whole groups. The remaining elements stay plain.
 */
public record BitPacking(BlockHeader header, int headBytes, int width, int groupCount, int plainBytes) {
    private static final int GROUP_ELEMENT_COUNT = 512;
    static final int LINE_BYTES = 64;
    private static final int MAX_STRING_LENGTH = 60;

    /** A block in its packed form, with {@code bitCount} bits per element. */
    public record PackedBytes(int bitCount, byte[] data) {}

    /** Returns null if blocks with {@code header} have no packed form. */
    public static @Nullable BitPacking findLayout(BlockHeader header) {
        int rowCount = header.rowCount();
        int width = header.width();
        if (header.encoding() == Encoding.BYTES || header.encoding() == Encoding.COMPRESSED) {
            long length = header.statistics().maximum();
            if (width != 0 || length <= 0 || length > MAX_STRING_LENGTH) {
                return null;
            }
            int byteCount = rowCount * (int) length;
            int headBytes = header.prefixLength();
            return new BitPacking(
                    header, headBytes, 1, byteCount / GROUP_ELEMENT_COUNT, headBytes + byteCount + Long.BYTES);
        }
        if (Integer.bitCount(width) != 1 || width > Long.BYTES) {
            return null;
        }
        int headBytes = NullBitmaps.computeByteSize(rowCount, header.statistics());
        int plainBytes = headBytes + PackedBlock.padRowCount(rowCount) * width;
        return new BitPacking(header, headBytes, width, rowCount / GROUP_ELEMENT_COUNT, plainBytes);
    }

    /** Returns the offset of a group in the packed form. The head and one 8-byte parameter precede the first. */
    public int getGroupOffset(int groupIndex, int bitCount) {
        return headBytes + Long.BYTES + groupIndex * bitCount * LINE_BYTES;
    }

    public boolean isValidSize(int bitCount, long packedBytes) {
        return bitCount > 0 && bitCount < getLaneBitCount() && packedBytes == computePackedBytes(bitCount);
    }

    private int computePackedBytes(int bitCount) {
        return getGroupOffset(groupCount, bitCount) + plainBytes - getTailOffset();
    }

    private int getTailOffset() {
        return headBytes + groupCount * GROUP_ELEMENT_COUNT * width;
    }

    private int getLaneBitCount() {
        return width * Byte.SIZE;
    }

    private boolean hasStrings() {
        return header.encoding() == Encoding.BYTES;
    }

    /** Returns a word with the value 1 in each lane. */
    private long getLaneOnes() {
        return switch (width) {
            case 1 -> 0x0101010101010101L;
            case 2 -> 0x0001000100010001L;
            case 4 -> 0x0000000100000001L;
            default -> 1;
        };
    }

    /** A plain word is {@code (packed * factor + base) ^ signBits}, and no lane carries into the next. */
    private long getBase(long parameter) {
        if (hasStrings()) {
            return parameter * getLaneOnes();
        }
        return width == Long.BYTES ? header.statistics().minimum() : 0;
    }

    private long getFactor(long parameter) {
        return hasStrings() ? 1 : parameter;
    }

    private long getSignBits() {
        return hasStrings() || width == Long.BYTES ? 0 : getLaneOnes() << (getLaneBitCount() - 1);
    }

    /**
     * Returns the packed form of {@code plain}, or null unless that saves at least 64 bytes. The result is part of the format: a
     * reader packs a pooled block again to obtain its stored bytes.
     */
    public @Nullable PackedBytes tryPackBlock(byte[] plain) {
        if (groupCount == 0) {
            return null;
        }
        long parameter;
        long maxElement;
        if (hasStrings()) {
            int minimum = 0xFF;
            int maximum = 0;
            // Random bytes, as of uuids, need all 8 bits within the first group.
            for (int start = headBytes;
                    start < getTailOffset() && maximum - minimum <= Byte.MAX_VALUE;
                    start += GROUP_ELEMENT_COUNT) {
                for (int offset = start; offset < start + GROUP_ELEMENT_COUNT; offset++) {
                    minimum = Math.min(minimum, plain[offset] & 0xFF);
                    maximum = Math.max(maximum, plain[offset] & 0xFF);
                }
            }
            parameter = minimum;
            maxElement = (long) maximum - minimum;
        } else {
            long range = header.statistics().maximum() - header.statistics().minimum();
            parameter = range <= 0 ? 1 : computeCommonDivisor(plain, range);
            maxElement = range / parameter;
        }
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(maxElement | 1);
        if (computePackedBytes(bitCount) > plainBytes - LINE_BYTES) {
            return null;
        }
        byte[] packed = new byte[computePackedBytes(bitCount)];
        System.arraycopy(plain, 0, packed, 0, headBytes);
        ByteArrays.putLong(packed, headBytes, parameter);
        packGroups(plain, bitCount, parameter, packed);
        System.arraycopy(
                plain, getTailOffset(), packed, getGroupOffset(groupCount, bitCount), plainBytes - getTailOffset());
        return new PackedBytes(bitCount, packed);
    }

    /** Ids that shards interleave, whole seconds and whole cents all differ by multiples of a constant. */
    private long computeCommonDivisor(byte[] plain, long range) {
        long base = getBase(0);
        long signBits = getSignBits();
        int laneBitCount = getLaneBitCount();
        long divisor = range;
        for (int offset = headBytes, end = getTailOffset(); offset < end && divisor > 1; offset += Long.BYTES) {
            long word = (ByteArrays.getLong(plain, offset) ^ signBits) - base;
            for (int shift = 0; shift < Long.SIZE; shift += laneBitCount) {
                long remainder = ((word >>> shift) & (-1L >>> -laneBitCount)) % divisor;
                while (remainder != 0) {
                    long next = divisor % remainder;
                    divisor = remainder;
                    remainder = next;
                }
            }
        }
        return divisor;
    }

    private void packGroups(byte[] plain, int bitCount, long parameter, byte[] packed) {
        long base = getBase(parameter);
        long signBits = getSignBits();
        // An exact division is a shift, and a multiplication by the inverse of the divisor's odd part modulo 2^64.
        int factorShift = Long.numberOfTrailingZeros(getFactor(parameter));
        long inverse = computeInverse(getFactor(parameter) >>> factorShift);
        int laneBitCount = getLaneBitCount();
        long laneOnes = getLaneOnes();
        int target = getGroupOffset(0, bitCount);
        int shift = 0;
        for (int source = headBytes, end = getTailOffset(); source < end; source += LINE_BYTES) {
            int lowBitCount = Math.min(bitCount, laneBitCount - shift);
            long lowMask = laneOnes * ((1L << lowBitCount) - 1);
            for (int offset = 0; offset < LINE_BYTES; offset += Long.BYTES) {
                long word =
                        (((ByteArrays.getLong(plain, source + offset) ^ signBits) - base) >>> factorShift) * inverse;
                int position = target + offset;
                ByteArrays.putLong(packed, position, ByteArrays.getLong(packed, position) | (word & lowMask) << shift);
                if (lowBitCount < bitCount) {
                    ByteArrays.putLong(packed, position + LINE_BYTES, (word & ~lowMask) >>> lowBitCount);
                }
            }
            target += shift + bitCount >= laneBitCount ? LINE_BYTES : 0;
            shift = (shift + bitCount) & (laneBitCount - 1);
        }
    }

    /** Each step of Newton's method doubles the correct low bits, of which an odd {@code value} has 3. */
    private static long computeInverse(long value) {
        long inverse = value;
        for (int step = 0; step < 5; step++) {
            inverse *= 2 - value * inverse;
        }
        return inverse;
    }

    /** Restores the plain form. The segments may overlap if {@code packed} does not end before {@code plain}. */
    public void unpackBlock(MemorySegment packed, int bitCount, MemorySegment plain) {
        long parameter = packed.get(Layouts.LONG, headBytes);
        MemorySegment.copy(packed, 0, plain, 0, headBytes);
        UnpackKernels kernels = new UnpackKernels(
                bitCount, getLaneBitCount(), getLaneOnes(), getFactor(parameter), getBase(parameter), getSignBits());
        MemorySegment packedLines = packed.asSlice(getGroupOffset(0, bitCount));
        MemorySegment plainLines = plain.asSlice(headBytes, getTailOffset() - headBytes);
        if (UnpackKernels.IS_VECTORIZED) {
            kernels.unpackVectors(packedLines, plainLines);
        } else {
            kernels.unpackWords(packedLines, plainLines);
        }
        MemorySegment.copy(
                packed, getGroupOffset(groupCount, bitCount), plain, getTailOffset(), plainBytes - getTailOffset());
    }

    /** Returns where the packed bytes start that hold the string bytes from {@code plainStart}. */
    public int findPackedStart(int plainStart, int bitCount) {
        return plainStart >= getTailOffset()
                ? getGroupOffset(groupCount, bitCount) + plainStart - getTailOffset()
                : getGroupOffset(0, bitCount)
                        + (plainStart - headBytes) / LINE_BYTES * bitCount / Byte.SIZE * LINE_BYTES;
    }

    /** Returns where the packed bytes end that hold the string bytes before {@code plainEnd}. */
    public int findPackedEnd(int plainEnd, int bitCount) {
        int lineCount = Math.ceilDiv(plainEnd - headBytes, LINE_BYTES);
        return plainEnd >= getTailOffset()
                ? findPackedStart(plainEnd, bitCount)
                : getGroupOffset(0, bitCount) + Math.ceilDiv(lineCount * bitCount, Byte.SIZE) * LINE_BYTES;
    }

    /** Fills {@code target} with the string bytes from {@code plainStart}. {@code packed} starts at their {@link #findPackedStart}. */
    public void unpackString(MemorySegment packed, int bitCount, long parameter, int plainStart, MemorySegment target) {
        int packedStart = findPackedStart(plainStart, bitCount);
        for (int index = 0; index < target.byteSize(); index++) {
            int plainOffset = plainStart + index;
            int offset = findPackedStart(plainOffset, bitCount) - packedStart;
            if (plainOffset >= getTailOffset()) {
                target.set(Layouts.BYTE, index, packed.get(Layouts.BYTE, offset));
                continue;
            }
            offset += (plainOffset - headBytes) % LINE_BYTES;
            int shift = (plainOffset - headBytes) / LINE_BYTES * bitCount % Byte.SIZE;
            int bits = packed.get(Layouts.BYTE, offset) & 0xFF;
            if (shift + bitCount > Byte.SIZE) {
                bits |= packed.get(Layouts.BYTE, offset + LINE_BYTES) << Byte.SIZE;
            }
            target.set(Layouts.BYTE, index, (byte) (parameter + ((bits >>> shift) & ((1 << bitCount) - 1))));
        }
    }
}
