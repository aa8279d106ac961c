package io.livemirror.core.encoding;

import java.lang.foreign.MemorySegment;
import java.util.function.Supplier;

/**
 * Describes the bytes of an encoded block. They begin with a bitmap of the null rows if there are any.
 *
 * @param width the bytes per packed value, dictionary code or string offset: 0, 1, 2, 4 or 8
 * @param prefixLength the length of the prefix that all strings of a {@link Encoding#BYTES} block share
 * @param statistics bounds of the values, of the dictionary codes, or of the string lengths after the prefix
 */
public record BlockHeader(Encoding encoding, int rowCount, int width, int prefixLength, ColumnStatistics statistics) {
    /** Data files store the ordinal, so new constants go last. */
    public enum Encoding {
        PACKED,
        DICTIONARY,
        BYTES
    }

    /** Returns a view of {@code data}. {@code dictionary} is called only for a dictionary block. */
    public ColumnBlock openBlock(MemorySegment data, Supplier<Dictionary> dictionary) {
        return switch (encoding) {
            case PACKED -> new PackedBlock(data, rowCount, width, statistics);
            case DICTIONARY ->
                new DictionaryBlock(new PackedBlock(data, rowCount, width, statistics), dictionary.get());
            case BYTES -> new BytesBlock(data, rowCount, width, prefixLength, statistics);
        };
    }
}
