package io.livemirror.core.vector;

import org.jspecify.annotations.Nullable;

/**
 * Byte strings as indexes into a dictionary. The dictionary has no nulls and at least one entry, and is immutable, so
 * a consumer may cache per-entry results by its identity. A constant is a dictionary of one entry.
 */
public record DictionaryVector(int[] codes, boolean @Nullable [] nulls, BytesVector dictionary, int dictionarySize)
        implements ColumnVector {
    public static final int MAX_SMALL_SIZE = 256;
    /** Keeps a batch small even after its consumer has copied the strings of each row. */
    private static final int MAX_SMALL_ENTRY_BYTES = 127;

    /** Returns whether the dictionary is small enough to travel with the rows, to another node or to a partition. */
    public boolean hasSmallDictionary() {
        int lengthBits = dictionarySize <= MAX_SMALL_SIZE ? 0 : Integer.MAX_VALUE;
        for (int code = 0; code < Math.min(dictionarySize, MAX_SMALL_SIZE); code++) {
            lengthBits |= dictionary.lengths()[code];
        }
        return lengthBits <= MAX_SMALL_ENTRY_BYTES;
    }

    @Override
    public DictionaryVector select(int[] rowIndexes, int count) {
        return new DictionaryVector(
                Selections.selectInts(codes, rowIndexes, count),
                Selections.selectNulls(nulls, rowIndexes, count),
                dictionary,
                dictionarySize);
    }

    /** Returns the same values without the indirection. The bytes are shared. */
    public BytesVector flatten(int rowCount) {
        BytesVector values = dictionary.select(codes, rowCount);
        return new BytesVector(values.data(), values.starts(), values.lengths(), nulls);
    }
}
