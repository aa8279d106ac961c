package io.livemirror.protocol.change;

import static io.livemirror.protocol.change.BatchInput.createMalformed;

import java.util.Arrays;

/** A canonical Huffman code of bytes, which is stored as its symbol set and its code lengths. Reusable. */
final class HuffmanCode {
    static final int MAX_CODE_LENGTH = 11;

    private static final int TYPICAL_SYMBOL_SET_BYTES = 16;

    private final long[] codeLengths = new long[SymbolSet.MAX_SIZE];
    private SymbolSet symbols = new SymbolSet();

    /**
     * Chooses the lengths for a text with {@code counts} of each symbol, and returns the bits of that text. It may change
     * {@code counts}.
     */
    int buildCode(int[] counts) {
        symbols.collectSymbols(counts);
        int length = 0;
        for (int index = 0; index < symbols.size; index++) {
            length += counts[symbols.getSymbol(index)];
        }
        if (symbols.size < 2) {
            // A complete tree needs two leaves.
            int symbol = symbols.size == 0 ? 0 : symbols.getSymbol(0);
            counts[symbol] = 1;
            counts[symbol ^ 1] = 1;
            symbols.collectSymbols(counts);
            Arrays.fill(codeLengths, 0, 2, 1);
            return length;
        }
        // Raising the weight of rare symbols shortens the longest code.
        int minWeight = 1 + (length >> MAX_CODE_LENGTH);
        while (computeCodeLengths(counts, minWeight) > MAX_CODE_LENGTH) {
            minWeight *= 2;
        }
        int bitCount = 0;
        for (int index = 0; index < symbols.size; index++) {
            bitCount += counts[symbols.getSymbol(index)] * (int) codeLengths[index];
        }
        return bitCount;
    }

    /** Merges the sorted leaves with the queue of inner nodes, and returns the longest code's length. */
    private int computeCodeLengths(int[] counts, int minWeight) {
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

    int estimateStoredBytes() {
        return TYPICAL_SYMBOL_SET_BYTES + symbols.size / 2;
    }

    /** Writes the code, and stores each symbol's bits above the 8 bits of their length in {@code codes} from {@code offset}. */
    void writeCode(BatchOutput output, int[] codes, int offset) {
        symbols.writeSymbols(output);
        output.writePacked(codeLengths, symbols.size);
        int[] assignedCodes = assignCodes(codeLengths, symbols.size);
        for (int index = 0; index < symbols.size; index++) {
            codes[offset + symbols.getSymbol(index)] = (assignedCodes[index] << Byte.SIZE) | (int) codeLengths[index];
        }
    }

    /**
     * Reads a code. For each value of a stream's next {@link #MAX_CODE_LENGTH} bits, it stores the symbol's element of {@code
     * symbolEntries} plus the length of its code in {@code table} from {@code offset}.
     */
    void readCode(BatchInput input, char[] symbolEntries, char[] table, int offset) {
        symbols = SymbolSet.readSymbols(input);
        int[] assignedCodes = assignCodes(input.unpackValues(symbols.size, codeLengths), symbols.size);
        // One linked list of symbol indexes per length, in which an index is stored plus 1.
        int[] heads = new int[MAX_CODE_LENGTH + 1];
        int[] successors = new int[symbols.size];
        for (int index = 0; index < symbols.size; index++) {
            successors[index] = heads[(int) codeLengths[index]];
            heads[(int) codeLengths[index]] = index + 1;
        }
        for (int length = 1; length <= MAX_CODE_LENGTH; length++) {
            int filledCount = 1 << (length - 1);
            System.arraycopy(table, offset, table, offset + filledCount, filledCount);
            for (int index = heads[length] - 1; index >= 0; index = successors[index] - 1) {
                table[offset + assignedCodes[index]] = (char) (symbolEntries[symbols.getSymbol(index)] + length);
            }
        }
    }
}
