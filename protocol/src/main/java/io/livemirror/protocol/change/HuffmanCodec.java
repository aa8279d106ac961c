package io.livemirror.protocol.change;

import static io.livemirror.protocol.change.BatchInput.createMalformed;

import io.livemirror.core.memory.ByteArrays;
import java.util.Arrays;

/**
 * A canonical Huffman code of bytes. A few kilobytes of text have too few repeats for LZ4.
 * The decoder reads four streams at once, so that its table lookups overlap.
 *
 * <pre>
 * 0, plain bytes | 1, symbol set, code lengths, the bit offset at which each stream ends, codes
 * </pre>
 */
final class HuffmanCodec {
    private static final int MIN_ENCODED_BYTES = 256;
    private static final int MAX_CODE_LENGTH = 11;
    private static final int STREAM_COUNT = 4;
    /** The symbols that are read or written with one word. */
    private static final int GROUP_SIZE = Integer.BYTES;

    private final int[] counts = new int[SymbolSet.MAX_SIZE];
    private final SymbolSet symbols = new SymbolSet();
    private final long[] codeLengths = new long[SymbolSet.MAX_SIZE];
    /** By symbol, its code above the 8 bits of its length. */
    private final int[] codes = new int[SymbolSet.MAX_SIZE];

    void writeText(BatchOutput output, byte[] text, int length) {
        int bitCount = length < MIN_ENCODED_BYTES ? Integer.MAX_VALUE : buildCode(text, length);
        if (bitCount / 8 + symbols.size > length - length / 8) {
            output.writeUnsigned(0);
            output.writeBytes(text, 0, length);
            return;
        }
        output.writeUnsigned(1);
        symbols.writeSymbols(output);
        output.writePacked(codeLengths, symbols.size);
        int[] assignedCodes = assignCodes(codeLengths, symbols.size);
        for (int index = 0; index < symbols.size; index++) {
            codes[symbols.getSymbol(index)] = (assignedCodes[index] << Byte.SIZE) | (int) codeLengths[index];
        }
        int directoryStart = output.advance(STREAM_COUNT * Integer.BYTES);
        int start = output.advance((bitCount + 7) / 8);
        int streamLength = computeStreamLength(length);
        for (int stream = 0, bitOffset = 0; stream < STREAM_COUNT; stream++) {
            int end = stream == STREAM_COUNT - 1 ? length : (stream + 1) * streamLength;
            bitOffset = encodeStream(text, stream * streamLength, end, output.getBytes(), start, bitOffset);
            ByteArrays.putInt(output.getBytes(), directoryStart + stream * Integer.BYTES, bitOffset);
        }
    }

    static void readText(BatchInput input, byte[] text, int length) {
        byte[] source = input.getBytes();
        if (input.readBounded("textEncoding", 1) == 0) {
            System.arraycopy(source, input.advance(length), text, 0, length);
            return;
        }
        short[] table = readTable(input);
        int[] endOffsets = new int[STREAM_COUNT];
        for (int stream = 0; stream < STREAM_COUNT; stream++) {
            endOffsets[stream] = (int) ByteArrays.getLong(source, input.advance(Integer.BYTES));
            if (endOffsets[stream] < (stream == 0 ? 0 : endOffsets[stream - 1])) {
                throw createMalformed("a Huffman stream has a negative length");
            }
        }
        int bitCount = endOffsets[3];
        int start = input.advance(Math.ceilDiv(bitCount, 8));
        int streamLength = computeStreamLength(length);
        int offset0 = 0;
        int offset1 = endOffsets[0];
        int offset2 = endOffsets[1];
        int offset3 = endOffsets[2];
        int index = 0;
        for (;
                index < streamLength && Math.max(Math.max(offset0, offset1), Math.max(offset2, offset3)) <= bitCount;
                index += GROUP_SIZE) {
            offset0 = decodeGroup(table, source, start, offset0, text, index);
            offset1 = decodeGroup(table, source, start, offset1, text, index + streamLength);
            offset2 = decodeGroup(table, source, start, offset2, text, index + 2 * streamLength);
            offset3 = decodeGroup(table, source, start, offset3, text, index + 3 * streamLength);
        }
        for (index += 3 * streamLength; index < length && offset3 <= bitCount; index++) {
            int entry = table[(int) loadBits(source, start, offset3) & (table.length - 1)];
            text[index] = (byte) (entry >> Byte.SIZE);
            offset3 += entry & 0xFF;
        }
        if (offset0 != endOffsets[0] || offset1 != endOffsets[1] || offset2 != endOffsets[2] || offset3 != bitCount) {
            throw createMalformed("a Huffman stream does not have its declared length");
        }
    }

    /** Sets {@link #codeLengths}, and returns the bits of the encoded text. */
    private int buildCode(byte[] text, int length) {
        Arrays.fill(counts, 0);
        for (int index = 0; index < length; index++) {
            counts[text[index] & 0xFF]++;
        }
        symbols.collectSymbols(counts);
        if (symbols.size < 2) {
            return Integer.MAX_VALUE;
        }
        // Raising the weight of rare symbols shortens the longest code.
        int minWeight = 1 + (length >> MAX_CODE_LENGTH);
        while (computeCodeLengths(minWeight) > MAX_CODE_LENGTH) {
            minWeight *= 2;
        }
        int bitCount = 0;
        for (int index = 0; index < symbols.size; index++) {
            bitCount += counts[symbols.getSymbol(index)] * (int) codeLengths[index];
        }
        return bitCount;
    }

    /** Merges the sorted leaves with the queue of inner nodes, and returns the longest code's length. */
    private int computeCodeLengths(int minWeight) {
        int leafCount = symbols.size;
        long[] leaves = new long[leafCount];
        for (int index = 0; index < leafCount; index++) {
            leaves[index] = ((long) Math.max(minWeight, counts[symbols.getSymbol(index)]) << Byte.SIZE) | index;
        }
        Arrays.sort(leaves);
        long[] weights = new long[2 * leafCount - 1];
        int[] parents = new int[weights.length];
        for (int index = 0; index < leafCount; index++) {
            weights[index] = leaves[index] >>> Byte.SIZE;
        }
        for (int node = leafCount, leaf = 0, inner = leafCount; node < weights.length; node++) {
            for (int side = 0; side < 2; side++) {
                int child = leaf < leafCount && (inner == node || weights[leaf] <= weights[inner]) ? leaf++ : inner++;
                weights[node] += weights[child];
                parents[child] = node;
            }
        }
        int[] depths = new int[weights.length];
        for (int node = weights.length - 2; node >= 0; node--) {
            depths[node] = depths[parents[node]] + 1;
        }
        int maxLength = 0;
        for (int index = 0; index < leafCount; index++) {
            codeLengths[(int) leaves[index] & 0xFF] = depths[index];
            maxLength = Math.max(maxLength, depths[index]);
        }
        return maxLength;
    }

    /** Returns the canonical codes, with the first bit as the lowest. Throws unless every bit string starts with one of them. */
    private static int[] assignCodes(long[] lengths, int count) {
        int[] nextCodes = new int[MAX_CODE_LENGTH + 2];
        for (int index = 0; index < count; index++) {
            if (lengths[index] < 1 || lengths[index] > MAX_CODE_LENGTH) {
                throw createMalformed("a Huffman code has length " + lengths[index]);
            }
            nextCodes[(int) lengths[index] + 1]++;
        }
        for (int length = 2; length < nextCodes.length; length++) {
            nextCodes[length] = 2 * (nextCodes[length - 1] + nextCodes[length]);
        }
        if (nextCodes[MAX_CODE_LENGTH + 1] != 2 << MAX_CODE_LENGTH) {
            throw createMalformed("the lengths of a Huffman code do not form a complete tree");
        }
        int[] assignedCodes = new int[count];
        for (int index = 0; index < count; index++) {
            int length = (int) lengths[index];
            assignedCodes[index] = Integer.reverse(nextCodes[length]++) >>> (Integer.SIZE - length);
        }
        return assignedCodes;
    }

    /** Returns the bit offset after the codes. */
    private int encodeStream(byte[] text, int from, int to, byte[] target, int start, int bitOffset) {
        int position = start + (bitOffset >>> 3);
        int usedBitCount = bitOffset & 7;
        long word = target[position] & ((1 << usedBitCount) - 1);
        int index = from;
        for (; index + GROUP_SIZE <= to; index += GROUP_SIZE) {
            for (int offset = 0; offset < GROUP_SIZE; offset++) {
                int code = codes[text[index + offset] & 0xFF];
                word |= (long) (code >>> Byte.SIZE) << usedBitCount;
                usedBitCount += code & 0xFF;
            }
            ByteArrays.putLong(target, position, word);
            position += usedBitCount >>> 3;
            word >>>= usedBitCount & ~7;
            usedBitCount &= 7;
        }
        for (; index < to; index++) {
            int code = codes[text[index] & 0xFF];
            word |= (long) (code >>> Byte.SIZE) << usedBitCount;
            usedBitCount += code & 0xFF;
        }
        ByteArrays.putLong(target, position, word);
        return (position - start) * Byte.SIZE + usedBitCount;
    }

    /** Returns, by the next bits of a stream, the symbol above the 8 bits of its code's length. */
    private static short[] readTable(BatchInput input) {
        SymbolSet symbols = SymbolSet.readSymbols(input);
        long[] lengths = input.unpackValues(symbols.size, new long[symbols.size]);
        int[] assignedCodes = assignCodes(lengths, symbols.size);
        short[] table = new short[1 << MAX_CODE_LENGTH];
        for (int index = 0; index < symbols.size; index++) {
            int length = (int) lengths[index];
            short entry = (short) ((symbols.getSymbol(index) << Byte.SIZE) | length);
            for (int bits = assignedCodes[index]; bits < table.length; bits += 1 << length) {
                table[bits] = entry;
            }
        }
        return table;
    }

    /** Returns the bit offset after the group. */
    private static int decodeGroup(short[] table, byte[] source, int start, int bitOffset, byte[] text, int index) {
        long bits = loadBits(source, start, bitOffset);
        int entrySum = 0;
        int decoded = 0;
        for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
            int entry = table[(int) bits & (table.length - 1)] & 0xFFFF;
            decoded |= (entry >>> Byte.SIZE) << shift;
            bits >>>= entry;
            entrySum += entry;
        }
        ByteArrays.putInt(text, index, decoded);
        return bitOffset + (entrySum & 0xFF);
    }

    private static long loadBits(byte[] source, int start, int bitOffset) {
        return ByteArrays.getLong(source, start + (bitOffset >>> 3)) >>> (bitOffset & 7);
    }

    /** The last stream also has the remaining symbols. */
    private static int computeStreamLength(int length) {
        return length / (STREAM_COUNT * GROUP_SIZE) * GROUP_SIZE;
    }
}
