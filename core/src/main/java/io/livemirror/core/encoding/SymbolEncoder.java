package io.livemirror.core.encoding;

import static io.livemirror.core.encoding.SymbolTable.ESCAPE;
import static io.livemirror.core.encoding.SymbolTable.LENGTH_SHIFT;
import static io.livemirror.core.encoding.SymbolTable.MAX_SYMBOL_LENGTH;

import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.vector.BytesVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongCounterMap;

/** Chooses the symbols of a {@link SymbolTable}, and compresses values with them. A match is a length above a code. */
final class SymbolEncoder {
    private static final int HASH_BITS = 11;
    private static final int ESCAPE_MATCH = 1 << Byte.SIZE | ESCAPE;
    private static final int SAMPLE_BYTES = 16 << 10;
    private static final int GENERATION_COUNT = 5;

    /** A byte without a symbol takes two bytes and a mispredicted branch. */
    private static final int SINGLE_BYTE_GAIN = 6;

    /** This many bytes, their codes and their positions stay in the processor's cache. */
    private static final int ROUND_BYTES = 8 << 10;

    private final SymbolTable table;

    /** Follows each value of a round. No symbol of several bytes that the encoder uses has it, so no match crosses it. */
    private final byte separator;

    private byte[] roundBytes = {};

    /** For each of {@link #roundBytes} at which a match starts, the position of its code. */
    private int[] codePositions = {};

    /** At most one symbol of 3 or more bytes per hash of its first 3. */
    private final long[] longSymbols = new long[1 << HASH_BITS];

    private final short[] longMatches = new short[1 << HASH_BITS];
    private final short[] pairMatches = new short[1 << Short.SIZE];
    private final short[] byteMatches = new short[1 << Byte.SIZE];

    SymbolEncoder(SymbolTable table) {
        this.table = table;
        separator = chooseSeparator(table);
        Arrays.fill(byteMatches, (short) ESCAPE_MATCH);
        addSymbols(1, 1);
        for (int start = 0; start < pairMatches.length; start += byteMatches.length) {
            System.arraycopy(byteMatches, 0, pairMatches, start, byteMatches.length);
        }
        // An empty slot matches only a word of zeros.
        Arrays.fill(longMatches, byteMatches[0]);
        addSymbols(2, MAX_SYMBOL_LENGTH);
    }

    /** Returns the byte that the fewest symbols have. */
    private static byte chooseSeparator(SymbolTable table) {
        int[] counts = new int[1 << Byte.SIZE];
        for (int code = 0; code < ESCAPE; code++) {
            streamBytes(table.getSymbol(code)).forEach(value -> counts[value]++);
        }
        int rarestValue = 0;
        for (int value = 1; value < counts.length; value++) {
            rarestValue = counts[value] < counts[rarestValue] ? value : rarestValue;
        }
        return (byte) rarestValue;
    }

    private static IntStream streamBytes(long symbol) {
        return IntStream.range(0, getLength(symbol)).map(index -> (int) (symbol >>> (index * Byte.SIZE)) & 0xFF);
    }

    private void addSymbols(int minLength, int maxLength) {
        for (int code = 0; code < ESCAPE; code++) {
            long symbol = table.getSymbol(code);
            int length = getLength(symbol);
            short match = (short) (length << Byte.SIZE | code);
            if (length < minLength
                    || length > maxLength
                    || (length > 1 && streamBytes(symbol).anyMatch(value -> (byte) value == separator))) {
                continue;
            }
            if (length > 2) {
                longSymbols[findSlot(symbol)] = symbol;
                longMatches[findSlot(symbol)] = match;
            } else {
                (length == 1 ? byteMatches : pairMatches)[(int) symbol] = match;
            }
        }
    }

    SymbolTable getTable() {
        return table;
    }

    /** Each generation parses a sample with the previous one's symbols, and keeps the best of them and of their pairs. */
    static SymbolTable chooseSymbols(BytesVector values, int rowCount) {
        long byteCount = values.sumLengths(0, rowCount);
        int stride = (int) Math.max(1, byteCount / SAMPLE_BYTES);
        SymbolTable table = new SymbolTable(new long[0], 0);
        Long2LongCounterMap gains = new Long2LongCounterMap(4 * (int) Math.min(byteCount, SAMPLE_BYTES), 0.6f, 0);
        for (int generation = 0; generation < GENERATION_COUNT; generation++) {
            SymbolEncoder encoder = new SymbolEncoder(table);
            gains.clear();
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex += stride) {
                if (!values.isNull(rowIndex)) {
                    int start = values.starts()[rowIndex];
                    encoder.addGains(
                            values.data(),
                            start,
                            start + Math.min(SAMPLE_BYTES, values.lengths()[rowIndex]),
                            generation < GENERATION_COUNT - 1,
                            gains);
                }
            }
            table = selectSymbols(gains);
        }
        return table;
    }

    private void addGains(byte[] data, int start, int end, boolean joinsSymbols, Long2LongCounterMap gains) {
        int previousLength = 0;
        for (int position = start; position < end; ) {
            int length =
                    findMatch(ByteArrays.getPartialLong(data, position, end - position), end - position) >> Byte.SIZE;
            addGain(data, position, length, gains);
            if (length > 1) {
                addGain(data, position, 1, gains);
            }
            if (joinsSymbols && previousLength > 0 && previousLength < MAX_SYMBOL_LENGTH) {
                addGain(data, position - previousLength, Math.min(MAX_SYMBOL_LENGTH, previousLength + length), gains);
                if (length > 1) {
                    addGain(data, position - previousLength, previousLength + 1, gains);
                }
            }
            previousLength = length;
            position += length;
        }
    }

    private static void addGain(byte[] data, int start, int length, Long2LongCounterMap gains) {
        gains.addAndGet(
                ByteArrays.getPartialLong(data, start, length) | (long) length << LENGTH_SHIFT,
                length == 1 ? SINGLE_BYTE_GAIN : length);
    }

    private static SymbolTable selectSymbols(Long2LongCounterMap gains) {
        record Candidate(long symbol, long gain) {}
        List<Candidate> candidates = new ArrayList<>();
        gains.forEach((symbol, gain) -> {
            if (gain > 2L * getLength(symbol)) {
                candidates.add(new Candidate(symbol, gain));
            }
        });
        candidates.sort(Comparator.comparingLong(Candidate::gain).reversed().thenComparingLong(Candidate::symbol));
        long[] symbols = new long[ESCAPE];
        int count = 0;
        Set<Integer> usedSlots = new HashSet<>();
        for (int index = 0; index < candidates.size() && count < symbols.length; index++) {
            long symbol = candidates.get(index).symbol();
            if (getLength(symbol) <= 2 || usedSlots.add(findSlot(symbol))) {
                symbols[count++] = symbol;
            }
        }
        return new SymbolTable(symbols, 0);
    }

    /** Returns the codes of each value, in the arrays of {@code buffer}. */
    BytesVector encodeValues(BytesVector values, int rowCount, VectorBuffer buffer) {
        buffer.reset();
        BytesVector codes = buffer.extendBytes(rowCount, 2 * (values.sumLengths(0, rowCount) + rowCount));
        int codeStart = 0;
        for (int from = 0; from < rowCount; ) {
            int to = copyRound(values, from, rowCount, codes);
            int byteCount = codes.starts()[to - 1] + codes.lengths()[to - 1] + 1;
            encodeRound(codes, from, to, byteCount, codeStart);
            for (; from < to; from++) {
                int start = codes.starts()[from];
                codes.starts()[from] = codePositions[start];
                codes.lengths()[from] = codePositions[start + codes.lengths()[from]] - codePositions[start];
            }
            codeStart += 2 * byteCount;
        }
        return new BytesVector(codes.data(), codes.starts(), codes.lengths(), values.nulls());
    }

    /** Copies values to {@link #roundBytes}, stores their bounds there in {@code bounds}, and returns the end of their rows. */
    private int copyRound(BytesVector values, int from, int rowCount, BytesVector bounds) {
        int rowIndex = from;
        for (int position = 0; rowIndex < rowCount && position < ROUND_BYTES; rowIndex++) {
            int length = values.isNull(rowIndex) ? 0 : values.lengths()[rowIndex];
            if (position + length + ByteArrays.COPY_PADDING > roundBytes.length) {
                roundBytes = Arrays.copyOf(roundBytes, ROUND_BYTES + ROUND_BYTES / 8 + length);
                codePositions = new int[roundBytes.length];
            }
            ByteArrays.copyPadded(
                    values.data(), length == 0 ? 0 : values.starts()[rowIndex], roundBytes, position, length);
            bounds.starts()[rowIndex] = position;
            bounds.lengths()[rowIndex] = length;
            position += length;
            roundBytes[position++] = separator;
        }
        return rowIndex;
    }

    /** Each match waits about 25 cycles for the previous one's length, so four parts of the round advance together. */
    private void encodeRound(BytesVector codes, int from, int to, int byteCount, int codeStart) {
        int end1 = findValueStart(codes.starts(), from, to, byteCount / 4);
        int end2 = findValueStart(codes.starts(), from, to, byteCount / 2);
        int end3 = findValueStart(codes.starts(), from, to, byteCount / 4 * 3);
        byte[] target = codes.data();
        long cursor1 = createCursor(0, codeStart);
        long cursor2 = createCursor(end1, codeStart);
        long cursor3 = createCursor(end2, codeStart);
        long cursor4 = createCursor(end3, codeStart);
        while ((int) cursor1 < end1 && (int) cursor2 < end2 && (int) cursor3 < end3 && (int) cursor4 < byteCount) {
            cursor1 = encodeMatch(cursor1, target);
            cursor2 = encodeMatch(cursor2, target);
            cursor3 = encodeMatch(cursor3, target);
            cursor4 = encodeMatch(cursor4, target);
        }
        encodeRest(cursor1, end1, target);
        encodeRest(cursor2, end2, target);
        encodeRest(cursor3, end3, target);
        encodeRest(cursor4, byteCount, target);
    }

    private static int findValueStart(int[] starts, int from, int to, int position) {
        int index = Arrays.binarySearch(starts, from, to, position);
        return starts[index < 0 ? -index - 2 : index];
    }

    /** A cursor is the position of the next code above that of the next byte. A byte takes at most two bytes of codes. */
    private static long createCursor(int position, int codeStart) {
        return (codeStart + 2L * position) << Integer.SIZE | position;
    }

    private void encodeRest(long startCursor, int end, byte[] target) {
        long cursor = startCursor;
        while ((int) cursor < end) {
            cursor = encodeMatch(cursor, target);
        }
    }

    private long encodeMatch(long cursor, byte[] target) {
        int codePosition = (int) (cursor >>> Integer.SIZE);
        long word = ByteArrays.getLong(roundBytes, (int) cursor);
        int match = findLongestMatch(word);
        int code = match & 0xFF;
        codePositions[(int) cursor] = codePosition;
        ByteArrays.putShort(target, codePosition, (short) ((int) word << Byte.SIZE | code));
        return cursor + (match >> Byte.SIZE) + ((1L + ((code + 1) >> Byte.SIZE)) << Integer.SIZE);
    }

    private int findMatch(long word, int maxLength) {
        int match = findLongestMatch(word);
        if (match >> Byte.SIZE > maxLength) {
            return maxLength > 1 ? pairMatches[(int) word & 0xFFFF] : byteMatches[(int) word & 0xFF];
        }
        return match;
    }

    private int findLongestMatch(long word) {
        int slot = findSlot(word);
        long symbol = longSymbols[slot];
        long difference = (word ^ symbol) << (-Byte.SIZE * getLength(symbol));
        int pairMatch = pairMatches[(int) word & 0xFFFF];
        // A branch on the difference would often be mispredicted.
        return longMatches[slot] ^ ((longMatches[slot] ^ pairMatch) & (int) ((difference | -difference) >> 63));
    }

    private static int findSlot(long word) {
        return (((int) word << Byte.SIZE) * 0x9E3779B1) >>> (Integer.SIZE - HASH_BITS);
    }

    private static int getLength(long symbol) {
        return (int) (symbol >>> LENGTH_SHIFT);
    }
}
