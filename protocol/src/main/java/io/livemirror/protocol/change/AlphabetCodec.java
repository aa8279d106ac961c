package io.livemirror.protocol.change;

import static io.livemirror.protocol.change.BatchInput.createMalformed;

import io.livemirror.core.memory.ByteArrays;
import java.util.Arrays;

/**
 * Encodes strings of one length and few distinct bytes, such as postcodes and hexadecimal ids.
 *
 * <pre>
 * length, length of the common prefix, prefix, symbol set, the bit-packed index in that set of each other byte
 * </pre>
 */
final class AlphabetCodec {
    private static final int MAX_LENGTH = 64;
    private static final int MAX_PREFIX_LENGTH = Long.BYTES;
    private static final int MAX_BIT_WIDTH = 6;
    private static final int TYPICAL_HEADER_BYTES = 12;

    private final int[] codes = new int[SymbolSet.MAX_SIZE];
    private final SymbolSet alphabet = new SymbolSet();
    private byte[] suffixes = {};
    private int length;
    private int prefixLength;
    private int symbolCount;

    /** Returns whether this encoding suits the {@code count} strings of {@code valueLength} bytes in the padded {@code data}. */
    boolean analyzeValues(byte[] data, int valueLength, int count) {
        if (valueLength > MAX_LENGTH || valueLength * count < 2 * TYPICAL_HEADER_BYTES) {
            return false;
        }
        length = valueLength;
        long firstWord = ByteArrays.getLong(data, 0);
        long differences = 0;
        for (int index = 1; index < count; index++) {
            differences |= firstWord ^ ByteArrays.getLong(data, index * length);
        }
        prefixLength = Math.min(length, Long.numberOfTrailingZeros(differences) / Byte.SIZE);
        int suffixLength = length - prefixLength;
        symbolCount = suffixLength * count;
        if (suffixes.length < symbolCount + ByteArrays.COPY_PADDING) {
            suffixes = new byte[2 * symbolCount + ByteArrays.COPY_PADDING];
        }
        for (int index = 0; index < count; index++) {
            ByteArrays.copyPadded(data, index * length + prefixLength, suffixes, index * suffixLength, suffixLength);
        }
        Arrays.fill(codes, 0);
        for (int index = 0; index < symbolCount; index++) {
            codes[suffixes[index] & 0xFF] = 1;
        }
        alphabet.collectSymbols(codes);
        int bitWidth = computeBitWidth(alphabet);
        return bitWidth <= MAX_BIT_WIDTH && symbolCount * bitWidth / 8 + TYPICAL_HEADER_BYTES < length * count;
    }

    void writeValues(BatchOutput output, byte[] data) {
        output.writeUnsigned(length);
        output.writeUnsigned(prefixLength);
        output.writeBytes(data, 0, prefixLength);
        alphabet.writeSymbols(output);
        for (int code = 0; code < alphabet.size; code++) {
            codes[alphabet.getSymbol(code)] = code;
        }
        int bitWidth = computeBitWidth(alphabet);
        int position = output.advance((symbolCount * bitWidth + 7) / 8);
        byte[] target = output.getBytes();
        Arrays.fill(suffixes, symbolCount, symbolCount + Long.BYTES, alphabet.symbols[0]);
        for (int index = 0; index < symbolCount; index += Long.BYTES, position += bitWidth) {
            long symbols = ByteArrays.getLong(suffixes, index);
            long word = 0;
            for (int shift = Long.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
                word = (word << bitWidth) | codes[(int) (symbols >>> shift) & 0xFF];
            }
            ByteArrays.putLong(target, position, word);
        }
    }

    static int readLength(BatchInput input) {
        return input.readBounded("valueLength", MAX_LENGTH);
    }

    /** Reads what follows the length into the padded {@code target}. */
    static void readValues(BatchInput input, int length, int count, byte[] target) {
        int prefixLength = input.readBounded("prefixLength", Math.min(length, MAX_PREFIX_LENGTH));
        byte[] source = input.getBytes();
        long prefix = ByteArrays.getLong(source, input.advance(prefixLength));
        SymbolSet alphabet = SymbolSet.readSymbols(input);
        int bitWidth = computeBitWidth(alphabet);
        if (bitWidth > MAX_BIT_WIDTH) {
            throw createMalformed("an alphabet has %d symbols".formatted(alphabet.size));
        }
        int suffixLength = length - prefixLength;
        int symbolCount = suffixLength * count;
        int position = input.advance((symbolCount * bitWidth + 7) / 8);
        byte[] suffixes = prefixLength == 0 ? target : input.allocatePaddedBytes(symbolCount);
        byte[] symbols = alphabet.symbols;
        int mask = (1 << bitWidth) - 1;
        for (int index = 0; index < symbolCount; index += Long.BYTES, position += bitWidth) {
            long word = ByteArrays.getLong(source, position);
            long decoded = 0;
            for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE, word >>>= bitWidth) {
                decoded |= (symbols[(int) word & mask] & 0xFFL) << shift;
            }
            ByteArrays.putLong(suffixes, index, decoded);
        }
        for (int index = 0; index < count && prefixLength > 0; index++) {
            ByteArrays.putLong(target, index * length, prefix);
            ByteArrays.copyPadded(suffixes, index * suffixLength, target, index * length + prefixLength, suffixLength);
        }
    }

    private static int computeBitWidth(SymbolSet alphabet) {
        return BatchOutput.computeBitWidth(Math.max(0, alphabet.size - 1));
    }
}
