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
import org.agrona.collections.Long2LongCounterMap;

/** Chooses the symbols of a {@link SymbolTable}, and compresses values with them. A match is a length above a code. */
final class SymbolEncoder {
    private static final int HASH_BITS = 11;
    private static final int ESCAPE_MATCH = 1 << Byte.SIZE | ESCAPE;
    private static final int SAMPLE_BYTES = 16 << 10;
    private static final int GENERATION_COUNT = 5;

    /** A byte without a symbol takes two bytes and a mispredicted branch. */
    private static final int SINGLE_BYTE_GAIN = 6;

    private final SymbolTable table;

    /** At most one symbol of 3 or more bytes per hash of its first 3. */
    private final long[] longSymbols = new long[1 << HASH_BITS];

    private final short[] longMatches = new short[1 << HASH_BITS];
    private final short[] pairMatches = new short[1 << Short.SIZE];
    private final short[] byteMatches = new short[1 << Byte.SIZE];

    SymbolEncoder(SymbolTable table) {
        this.table = table;
        Arrays.fill(byteMatches, (short) ESCAPE_MATCH);
        addSymbols(1, 1);
        for (int start = 0; start < pairMatches.length; start += byteMatches.length) {
            System.arraycopy(byteMatches, 0, pairMatches, start, byteMatches.length);
        }
        // An empty slot matches only a word of zeros.
        Arrays.fill(longMatches, byteMatches[0]);
        addSymbols(2, MAX_SYMBOL_LENGTH);
    }

    private void addSymbols(int minLength, int maxLength) {
        for (int code = 0; code < ESCAPE; code++) {
            long symbol = table.getSymbol(code);
            int length = getLength(symbol);
            short match = (short) (length << Byte.SIZE | code);
            if (length < minLength || length > maxLength) {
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
        int stride = (int) Math.max(1, values.sumLengths(0, rowCount) / SAMPLE_BYTES);
        SymbolTable table = new SymbolTable(new long[0], 0);
        Long2LongCounterMap gains = new Long2LongCounterMap(SAMPLE_BYTES, 0.6f, 0);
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
        BytesVector codes = buffer.extendBytes(rowCount, 2 * values.sumLengths(0, rowCount));
        int position = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int start = values.starts()[rowIndex];
            codes.starts()[rowIndex] = position;
            if (!values.isNull(rowIndex)) {
                position =
                        encodeValue(values.data(), start, start + values.lengths()[rowIndex], codes.data(), position);
            }
            codes.lengths()[rowIndex] = position - codes.starts()[rowIndex];
        }
        return new BytesVector(codes.data(), codes.starts(), codes.lengths(), values.nulls());
    }

    private int encodeValue(byte[] data, int start, int end, byte[] target, int targetStart) {
        int targetEnd = targetStart;
        for (int position = start; position < end; ) {
            long word = position + Long.BYTES <= data.length
                    ? ByteArrays.getLong(data, position)
                    : ByteArrays.getPartialLong(data, position, end - position);
            int match = findMatch(word, end - position);
            int code = match & 0xFF;
            ByteArrays.putShort(target, targetEnd, (short) ((int) word << Byte.SIZE | code));
            targetEnd += 1 + ((code + 1) >> Byte.SIZE);
            position += match >> Byte.SIZE;
        }
        return targetEnd;
    }

    private int findMatch(long word, int maxLength) {
        int slot = findSlot(word);
        long symbol = longSymbols[slot];
        long difference = (word ^ symbol) << (-Byte.SIZE * getLength(symbol));
        int pairMatch = pairMatches[(int) word & 0xFFFF];
        // A branch on the difference would often be mispredicted.
        int match = longMatches[slot] ^ ((longMatches[slot] ^ pairMatch) & (int) ((difference | -difference) >> 63));
        if (match >> Byte.SIZE > maxLength) {
            return maxLength > 1 ? pairMatch : byteMatches[(int) word & 0xFF];
        }
        return match;
    }

    private static int findSlot(long word) {
        return (((int) word << Byte.SIZE) * 0x9E3779B1) >>> (Integer.SIZE - HASH_BITS);
    }

    private static int getLength(long symbol) {
        return (int) (symbol >>> LENGTH_SHIFT);
    }
}
