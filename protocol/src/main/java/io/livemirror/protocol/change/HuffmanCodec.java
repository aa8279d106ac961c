package io.livemirror.protocol.change;

import io.livemirror.core.memory.ByteArrays;
import java.util.Arrays;

/**
 * Encodes text with one {@link HuffmanCode}, or with one for each <em>context</em>, which is the class of the previous byte. A
 * few kilobytes of text have too few repeats for LZ4. {@link HuffmanDecoder} reads the four streams at once, so that its
 * table lookups overlap. Each stream starts in context 0.
 *
 * <pre>
 * 0, plain bytes | code count, codes, the bit offset at which each stream ends, streams
 * </pre>
 */
final class HuffmanCodec {
    static final int CONTEXT_COUNT = 4;
    static final int STREAM_COUNT = 4;

    /** The symbols that are read or written with one word. */
    static final int GROUP_SIZE = Integer.BYTES;

    private static final int MIN_ENCODED_BYTES = 256;

    /** In a shorter text, the further codes take about what they save. */
    private static final int MIN_CONTEXT_BYTES = 2048;

    /** A longer text is sampled first, because counting and encoding it without contexts takes half of the time. */
    private static final int MIN_SAMPLED_BYTES = 1 << 16;

    private static final int SAMPLE_COUNT = 32;
    private static final int SAMPLE_BYTES = 256;

    private static final byte[] CONTEXTS = new byte[SymbolSet.MAX_SIZE];

    /** A symbol after which the context is 0. */
    private static final int FIRST_CONTEXT_SYMBOL = 'a';

    static {
        for (int symbol = 0; symbol < CONTEXTS.length; symbol++) {
            CONTEXTS[symbol] = (byte) computeContext(symbol);
        }
    }

    private final int[] contextCounts = new int[CONTEXT_COUNT * SymbolSet.MAX_SIZE];
    private final int[] counts = new int[SymbolSet.MAX_SIZE];
    private final HuffmanCode[] singleCode = {new HuffmanCode()};
    private final HuffmanCode[] contextCodes = new HuffmanCode[CONTEXT_COUNT];

    /** By context and symbol, its bits above the 8 bits of their length. */
    private final int[] symbolCodes = new int[CONTEXT_COUNT * SymbolSet.MAX_SIZE];

    HuffmanCodec() {
        Arrays.setAll(contextCodes, _ -> new HuffmanCode());
    }

    /**
     * Returns the context after {@code symbol}, which is part of the format: 0 for a vowel or the first byte of a UTF-8 sequence,
     * 1 for another letter or a later byte of one, 2 for a space, and otherwise 3.
     */
    static int computeContext(int symbol) {
        if (symbol >= 0xC0 || "aeiouAEIOU".indexOf(symbol) >= 0) {
            return 0;
        }
        return symbol >= 0x80 || Character.isLetter(symbol) ? 1 : symbol == ' ' ? 2 : 3;
    }

    void writeText(BatchOutput output, byte[] text, int length) {
        if (length < MIN_ENCODED_BYTES || !tryEncodeText(output, text, length)) {
            output.writeUnsigned(0);
            output.writeBytes(text, 0, length);
        }
    }

    /** Writes nothing unless that saves an eighth. */
    private boolean tryEncodeText(BatchOutput output, byte[] text, int length) {
        boolean mayUseContexts =
                length >= MIN_CONTEXT_BYTES && (length < MIN_SAMPLED_BYTES || sampleGainsFromContexts(text, length));
        if (mayUseContexts) {
            countSymbols(text, length);
        } else {
            countWithoutContexts(text, length);
        }
        HuffmanCode[] codes = singleCode;
        int bitCount = singleCode[0].buildCode(counts);
        if (mayUseContexts) {
            int contextBitCount = buildContextCodes();
            if (estimateBytes(contextCodes, contextBitCount) < estimateBytes(codes, bitCount)) {
                codes = contextCodes;
                bitCount = contextBitCount;
            }
        }
        if (estimateBytes(codes, bitCount) > length - length / 8) {
            return false;
        }
        output.writeUnsigned(codes.length);
        for (int context = 0; context < codes.length; context++) {
            codes[context].writeCode(output, symbolCodes, context * SymbolSet.MAX_SIZE);
        }

        int directoryStart = output.advance(STREAM_COUNT * Integer.BYTES);
        int start = output.advance((bitCount + 7) / 8);
        for (int stream = 0, bitOffset = 0; stream < STREAM_COUNT; stream++) {
            int end = computeStreamStart(stream + 1, length);
            bitOffset = encodeStream(
                    text,
                    computeStreamStart(stream, length),
                    end,
                    codes.length > 1,
                    output.getBytes(),
                    start,
                    bitOffset);
            ByteArrays.putInt(output.getBytes(), directoryStart + stream * Integer.BYTES, bitOffset);
        }
        return true;
    }

    private int buildContextCodes() {
        int bitCount = 0;
        for (int context = 0; context < CONTEXT_COUNT; context++) {
            System.arraycopy(contextCounts, context * counts.length, counts, 0, counts.length);
            bitCount += contextCodes[context].buildCode(counts);
        }
        return bitCount;
    }

    /** Returns whether contexts save a 32nd of a sample's bits. */
    private boolean sampleGainsFromContexts(byte[] text, int length) {
        Arrays.fill(contextCounts, 0);
        for (int sampleIndex = 0; sampleIndex < SAMPLE_COUNT; sampleIndex++) {
            int start = length / SAMPLE_COUNT * sampleIndex;
            countStream(text, start, start + SAMPLE_BYTES);
        }
        sumContextCounts();
        int bitCount = singleCode[0].buildCode(counts);
        return buildContextCodes() < bitCount - bitCount / 32;
    }

    /** Consecutive bytes use the counters of different contexts, so that equal ones do not wait for each other. */
    private void countWithoutContexts(byte[] text, int length) {
        int[] target = contextCounts;
        Arrays.fill(target, 0);
        int index = 0;
        for (; index <= length - CONTEXT_COUNT; index += CONTEXT_COUNT) {
            target[text[index] & 0xFF]++;
            target[SymbolSet.MAX_SIZE + (text[index + 1] & 0xFF)]++;
            target[2 * SymbolSet.MAX_SIZE + (text[index + 2] & 0xFF)]++;
            target[3 * SymbolSet.MAX_SIZE + (text[index + 3] & 0xFF)]++;
        }
        for (; index < length; index++) {
            target[text[index] & 0xFF]++;
        }
        sumContextCounts();
    }

    private void countSymbols(byte[] text, int length) {
        Arrays.fill(contextCounts, 0);
        for (int stream = 0; stream < STREAM_COUNT; stream++) {
            countStream(text, computeStreamStart(stream, length), computeStreamStart(stream + 1, length));
        }
        sumContextCounts();
    }

    private void sumContextCounts() {
        Arrays.fill(counts, 0);
        for (int offset = 0; offset < contextCounts.length; offset += counts.length) {
            for (int symbol = 0; symbol < counts.length; symbol++) {
                counts[symbol] += contextCounts[offset + symbol];
            }
        }
    }

    private void countStream(byte[] text, int from, int to) {
        int[] target = contextCounts;
        target[text[from] & 0xFF]++;
        for (int index = from + 1; index < to; index++) {
            target[(CONTEXTS[text[index - 1] & 0xFF] << Byte.SIZE | (text[index] & 0xFF)) & (target.length - 1)]++;
        }
    }

    private static int estimateBytes(HuffmanCode[] codes, int bitCount) {
        int byteCount = bitCount / Byte.SIZE + STREAM_COUNT * Integer.BYTES;
        for (HuffmanCode code : codes) {
            byteCount += code.estimateStoredBytes();
        }
        return byteCount;
    }

    /** Returns the bit offset after the codes. */
    private int encodeStream(
            byte[] text, int from, int to, boolean hasContexts, byte[] target, int start, int bitOffset) {
        int position = start + (bitOffset >>> 3);
        int usedBitCount = bitOffset & 7;
        long word = target[position] & ((1 << usedBitCount) - 1);
        int[] codes = symbolCodes;
        int previous = FIRST_CONTEXT_SYMBOL;
        int index = from;
        for (; index <= to - GROUP_SIZE; index += GROUP_SIZE) {
            int first = findCode(codes, hasContexts, previous, text[index]);
            int second = findCode(codes, hasContexts, text[index], text[index + 1]);
            int third = findCode(codes, hasContexts, text[index + 1], text[index + 2]);
            previous = text[index + 3];
            int fourth = findCode(codes, hasContexts, text[index + 2], previous);
            // A shift uses only the low bits of a code, or of a sum of codes, which are its length.
            long firstPair = first >>> Byte.SIZE | (long) (second >>> Byte.SIZE) << first;
            long secondPair = third >>> Byte.SIZE | (long) (fourth >>> Byte.SIZE) << third;
            word |= (firstPair | secondPair << (first + second)) << usedBitCount;
            usedBitCount += (first + second + third + fourth) & 0xFF;
            ByteArrays.putLong(target, position, word);
            position += usedBitCount >>> 3;
            word >>>= usedBitCount & ~7;
            usedBitCount &= 7;
        }
        for (; index < to; index++) {
            int code = findCode(codes, hasContexts, previous, text[index]);
            previous = text[index];
            word |= (long) (code >>> Byte.SIZE) << usedBitCount;
            usedBitCount += code & 0xFF;
        }
        ByteArrays.putLong(target, position, word);
        return (position - start) * Byte.SIZE + usedBitCount;
    }

    /** The last mask only spares the bounds check. */
    private static int findCode(int[] codes, boolean hasContexts, int previous, int symbol) {
        int context = hasContexts ? CONTEXTS[previous & 0xFF] : 0;
        return codes[(context << Byte.SIZE | (symbol & 0xFF)) & (codes.length - 1)];
    }

    private static int computeStreamStart(int stream, int length) {
        return stream == STREAM_COUNT ? length : stream * computeStreamLength(length);
    }

    /** The last stream also has the remaining symbols. */
    static int computeStreamLength(int length) {
        return length / (STREAM_COUNT * GROUP_SIZE) * GROUP_SIZE;
    }
}
