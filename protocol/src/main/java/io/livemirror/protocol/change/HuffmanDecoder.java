package io.livemirror.protocol.change;

import static io.livemirror.protocol.change.BatchInput.createMalformed;
import static io.livemirror.protocol.change.HuffmanCode.MAX_CODE_LENGTH;
import static io.livemirror.protocol.change.HuffmanCodec.CONTEXT_COUNT;
import static io.livemirror.protocol.change.HuffmanCodec.GROUP_SIZE;
import static io.livemirror.protocol.change.HuffmanCodec.STREAM_COUNT;

import io.livemirror.core.memory.ByteArrays;

/**
 * Reads what {@link HuffmanCodec} wrote. A stream's <em>cursor</em> is its last table entry above its bit offset.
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
        long cursor0 = 0;
        long cursor1 = endOffsets[0];
        long cursor2 = endOffsets[1];
        long cursor3 = endOffsets[2];
        int index = 0;
        for (;
                index < streamLength
                        && Math.max(Math.max((int) cursor0, (int) cursor1), Math.max((int) cursor2, (int) cursor3))
                                <= bitCount;
                index += GROUP_SIZE) {
            cursor0 = decodeGroup(table, source, start, cursor0, text, index);
            cursor1 = decodeGroup(table, source, start, cursor1, text, index + streamLength);
            cursor2 = decodeGroup(table, source, start, cursor2, text, index + 2 * streamLength);
            cursor3 = decodeGroup(table, source, start, cursor3, text, index + 3 * streamLength);
        }
        int bitOffset = (int) cursor3;
        int entry = (int) (cursor3 >>> Integer.SIZE);
        for (index += 3 * streamLength; index < length && bitOffset <= bitCount; index++) {
            entry = findEntry(table, entry, loadBits(source, start, bitOffset));
            text[index] = (byte) (entry >> Byte.SIZE);
            bitOffset += entry & LENGTH_MASK;
        }
        if ((int) cursor0 != endOffsets[0]
                || (int) cursor1 != endOffsets[1]
                || (int) cursor2 != endOffsets[2]
                || bitOffset != bitCount) {
            throw createMalformed("a Huffman stream does not have its declared length");
        }
    }

    /** Returns the cursor after the group. A shift uses only the 6 bits of an entry's length. */
    private static long decodeGroup(char[] table, byte[] source, int start, long cursor, byte[] text, int index) {
        long bits = loadBits(source, start, (int) cursor);
        int first = findEntry(table, (int) (cursor >>> Integer.SIZE), bits);
        bits >>>= first;
        int second = findEntry(table, first, bits);
        bits >>>= second;
        int third = findEntry(table, second, bits);
        int fourth = findEntry(table, third, bits >>> third);
        ByteArrays.putInt(
                text, index, first >>> 8 | (second & 0xFF00) | (third & 0xFF00) << 8 | (fourth & 0xFF00) << 16);
        return (long) fourth << Integer.SIZE | ((int) cursor + ((first + second + third + fourth) & LENGTH_MASK));
    }

    private static int findEntry(char[] table, int previousEntry, long bits) {
        int contextBits = previousEntry & ((CONTEXT_COUNT - 1) << CONTEXT_SHIFT);
        return table[contextBits << (MAX_CODE_LENGTH - CONTEXT_SHIFT) | ((int) bits & ((1 << MAX_CODE_LENGTH) - 1))];
    }

    private static long loadBits(byte[] source, int start, int bitOffset) {
        return ByteArrays.getLong(source, start + (bitOffset >>> 3)) >>> (bitOffset & 7);
    }
}
