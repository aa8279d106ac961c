package io.livemirror.protocol.change;

import static io.livemirror.protocol.change.BatchInput.createMalformed;
import static io.livemirror.protocol.change.HuffmanCode.MAX_CODE_LENGTH;
import static io.livemirror.protocol.change.HuffmanCodec.CONTEXT_COUNT;
import static io.livemirror.protocol.change.HuffmanCodec.GROUP_SIZE;
import static io.livemirror.protocol.change.HuffmanCodec.STREAM_COUNT;

import io.livemirror.core.memory.ByteArrays;

/**
 * Reads what {@link HuffmanCodec} wrote.
 *
 * <pre>
 * entry: symbol: 8 bits | the next context: 2 bits | the length of the code: 6 bits
 * </pre>
 */
final class HuffmanDecoder {
    private static final int CONTEXT_SHIFT = 6;
    private static final int LENGTH_MASK = (1 << CONTEXT_SHIFT) - 1;
    private static final int TABLE_SIZE = CONTEXT_COUNT << MAX_CODE_LENGTH;
    private static final char[] SINGLE_ENTRIES = createEntries(false);
    private static final char[] CONTEXT_ENTRIES = createEntries(true);
    private static final ThreadLocal<HuffmanDecoder> INSTANCES = ThreadLocal.withInitial(HuffmanDecoder::new);

    private final HuffmanCode code = new HuffmanCode();

    /** The entries by context and the next bits of a stream. */
    private final char[] entries = new char[TABLE_SIZE];

    private static char[] createEntries(boolean hasContexts) {
        char[] entries = new char[SymbolSet.MAX_SIZE];
        for (int symbol = 0; symbol < entries.length; symbol++) {
            entries[symbol] = (char)
                    (symbol << Byte.SIZE | (hasContexts ? HuffmanCodec.computeContext(symbol) : 0) << CONTEXT_SHIFT);
        }
        return entries;
    }

    static void readText(BatchInput input, byte[] text, int length) {
        int codeCount = input.readBounded("huffmanCodeCount", CONTEXT_COUNT);
        switch (codeCount) {
            case 0 -> System.arraycopy(input.getBytes(), input.advance(length), text, 0, length);
            case 1, CONTEXT_COUNT -> readStreams(input, INSTANCES.get().readCodes(input, codeCount), text, length);
            default ->
                throw createMalformed("huffmanCodeCount=%d is not 0, 1 or %d".formatted(codeCount, CONTEXT_COUNT));
        }
    }

    private char[] readCodes(BatchInput input, int codeCount) {
        for (int context = 0; context < codeCount; context++) {
            code.readCode(
                    input, codeCount == 1 ? SINGLE_ENTRIES : CONTEXT_ENTRIES, entries, context << MAX_CODE_LENGTH);
        }
        return entries;
    }

    private static void readStreams(BatchInput input, char[] table, byte[] text, int length) {
        byte[] source = input.getBytes();
        int[] endOffsets = new int[STREAM_COUNT];
        for (int stream = 0; stream < STREAM_COUNT; stream++) {
            endOffsets[stream] = (int) ByteArrays.getLong(source, input.advance(Integer.BYTES));
            if (endOffsets[stream] < (stream == 0 ? 0 : endOffsets[stream - 1])) {
                throw createMalformed("a Huffman stream has a negative length");
            }
        }
        int bitCount = endOffsets[3];
        int start = input.advance(Math.ceilDiv(bitCount, 8));
        int streamLength = HuffmanCodec.computeStreamLength(length);
        int offset0 = 0;
        int offset1 = endOffsets[0];
        int offset2 = endOffsets[1];
        int offset3 = endOffsets[2];
        int entry0 = 0;
        int entry1 = 0;
        int entry2 = 0;
        int entry3 = 0;
        int index = 0;
        for (;
                index < streamLength && Math.max(Math.max(offset0, offset1), Math.max(offset2, offset3)) <= bitCount;
                index += GROUP_SIZE) {
            // The position of the highest set bit counts the consumed bits.
            long bits0 = loadBits(source, start, offset0) | Long.MIN_VALUE;
            long bits1 = loadBits(source, start, offset1) | Long.MIN_VALUE;
            long bits2 = loadBits(source, start, offset2) | Long.MIN_VALUE;
            long bits3 = loadBits(source, start, offset3) | Long.MIN_VALUE;
            // The streams alternate after each symbol. A shift uses only the 6 bits of an entry's length.
            for (int step = 0; step < GROUP_SIZE; step++) {
                int position = index + step;
                entry0 = findEntry(table, entry0, bits0);
                entry1 = findEntry(table, entry1, bits1);
                entry2 = findEntry(table, entry2, bits2);
                entry3 = findEntry(table, entry3, bits3);
                bits0 >>>= entry0;
                bits1 >>>= entry1;
                bits2 >>>= entry2;
                bits3 >>>= entry3;
                text[position] = (byte) (entry0 >> Byte.SIZE);
                text[position + streamLength] = (byte) (entry1 >> Byte.SIZE);
                text[position + 2 * streamLength] = (byte) (entry2 >> Byte.SIZE);
                text[position + 3 * streamLength] = (byte) (entry3 >> Byte.SIZE);
            }
            offset0 += Long.numberOfLeadingZeros(bits0);
            offset1 += Long.numberOfLeadingZeros(bits1);
            offset2 += Long.numberOfLeadingZeros(bits2);
            offset3 += Long.numberOfLeadingZeros(bits3);
        }
        for (index += 3 * streamLength; index < length && offset3 <= bitCount; index++) {
            entry3 = findEntry(table, entry3, loadBits(source, start, offset3));
            text[index] = (byte) (entry3 >> Byte.SIZE);
            offset3 += entry3 & LENGTH_MASK;
        }
        if (offset0 != endOffsets[0] || offset1 != endOffsets[1] || offset2 != endOffsets[2] || offset3 != bitCount) {
            throw createMalformed("a Huffman stream does not have its declared length");
        }
    }

    private static int findEntry(char[] table, int previousEntry, long bits) {
        int contextBits = previousEntry & ((CONTEXT_COUNT - 1) << CONTEXT_SHIFT);
        return table[contextBits << (MAX_CODE_LENGTH - CONTEXT_SHIFT) | ((int) bits & ((1 << MAX_CODE_LENGTH) - 1))];
    }

    private static long loadBits(byte[] source, int start, int bitOffset) {
        return ByteArrays.getLong(source, start + (bitOffset >>> 3)) >>> (bitOffset & 7);
    }
}
