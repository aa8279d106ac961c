package io.livemirror.protocol.change;

/** How version 4 stores the present values of a column. The codes are part of the stored log format. */
final class ColumnEncoding {
    /** One run of {@link IntegerCodec}. In a column of wide numerics it has their digits, after their common scale. */
    static final int ONE_RUN = 0;

    static final int TWO_RUNS = 1;
    /** See {@link DictionaryCodec}. */
    static final int DICTIONARY = 2;
    /** See {@link AlphabetCodec}. */
    static final int ALPHABET = 3;
    /** The lengths, and then plain or LZ4 bytes. */
    static final int BYTES = 4;
    /** The lengths. The bytes of all such columns follow the last column, as one text of {@link HuffmanCodec}. */
    static final int SHARED_TEXT = 5;

    /** The lengths, and then LZ4 bytes as a text of {@link HuffmanCodec}. */
    static final int REPETITIVE_TEXT = 6;

    /** A column's header has its encoding above the union of its rows' states. */
    static final int STATE_BITS = 2;

    private ColumnEncoding() {}
}
