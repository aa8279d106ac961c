package io.livemirror.core.encoding;

import java.lang.foreign.MemorySegment;
import java.util.function.Supplier;

/**
 * Describes the bytes of an encoded block. They begin with a bitmap of the null rows if there are any.
 *
 * @param width the bytes per packed value, dictionary code or string offset: 0, 1, 2, 4 or 8
 * @param prefixLength the length of the prefix that all strings of a {@link Encoding#BYTES} block share, or the scale of a {@link Encoding#NUMERIC} block
 * @param statistics bounds of the values, of the dictionary codes, or of the string lengths after the prefix
 */
public record BlockHeader(Encoding encoding, int rowCount, int width, int prefixLength, ColumnStatistics statistics) {
    /** Data files store the ordinal, so new constants go last. */
    public enum Encoding {
        PACKED,
        DICTIONARY,
        BYTES,
        COMPRESSED,
        NUMERIC
    }

    /** Opens a block of a write buffer, which is never compressed. */
    public ColumnBlock openBlock(MemorySegment data, Supplier<Dictionary> dictionary) {
        return openBlock(data, dictionary, () -> {
            throw new IllegalStateException("encoding=" + encoding + " needs symbols");
        });
    }

    /** Returns a view of {@code data}. A supplier is called only if the encoding needs it. */
    public ColumnBlock openBlock(MemorySegment data, Supplier<Dictionary> dictionary, Supplier<SymbolTable> symbols) {
        return switch (encoding) {
            case PACKED -> new PackedBlock(data, rowCount, width, statistics);
            case DICTIONARY ->
                new DictionaryBlock(new PackedBlock(data, rowCount, width, statistics), dictionary.get());
            case COMPRESSED -> new CompressedBlock(new BytesBlock(data, rowCount, width, 0, statistics), symbols.get());
            case NUMERIC -> new NumericBlock(new PackedBlock(data, rowCount, width, statistics), prefixLength);
            case BYTES -> new BytesBlock(data, rowCount, width, prefixLength, statistics);
        };
    }
}
