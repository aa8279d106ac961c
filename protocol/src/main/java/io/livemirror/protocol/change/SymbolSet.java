package io.livemirror.protocol.change;

import io.livemirror.core.memory.ByteArrays;

/** The bytes that occur in a text, in ascending order. It is stored as the nonzero 32-bit words of a bitmap, after their mask. */
final class SymbolSet {
    static final int MAX_SIZE = 256;

    private static final int WORD_COUNT = MAX_SIZE / Integer.SIZE;

    final byte[] symbols = new byte[MAX_SIZE];
    int size;

    /** Takes the symbols whose element of {@code counts} is positive. */
    void collectSymbols(int[] counts) {
        int count = 0;
        for (int symbol = 0; symbol < MAX_SIZE; symbol++) {
            symbols[count] = (byte) symbol;
            count += -counts[symbol] >>> 31;
        }
        size = count;
    }

    int getSymbol(int index) {
        return symbols[index] & 0xFF;
    }

    void writeSymbols(BatchOutput output) {
        int[] words = new int[WORD_COUNT];
        int wordMask = 0;
        for (int index = 0; index < size; index++) {
            int symbol = getSymbol(index);
            words[symbol / Integer.SIZE] |= 1 << (symbol % Integer.SIZE);
            wordMask |= 1 << (symbol / Integer.SIZE);
        }
        output.writeByte(wordMask);
        for (int word : words) {
            if (word != 0) {
                int start = output.advance(Integer.BYTES);
                ByteArrays.putInt(output.getBytes(), start, word);
            }
        }
    }

    static SymbolSet readSymbols(BatchInput input) {
        SymbolSet set = new SymbolSet();
        for (int wordMask = input.readByte(); wordMask != 0; wordMask &= wordMask - 1) {
            int firstSymbol = Integer.numberOfTrailingZeros(wordMask) * Integer.SIZE;
            int word = (int) ByteArrays.getLong(input.getBytes(), input.advance(Integer.BYTES));
            for (; word != 0; word &= word - 1) {
                set.symbols[set.size++] = (byte) (firstSymbol + Integer.numberOfTrailingZeros(word));
            }
        }
        return set;
    }
}
