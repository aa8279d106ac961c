package io.livemirror.core.encoding;

import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.BytesVector;
import org.jspecify.annotations.Nullable;

/**
 * Compresses the blocks of one column of a data file, if its first block shrinks enough. It keeps the symbols of the
 * column's previous file while they fit the values, so that a rewrite can copy codes without decoding them.
 */
public final class TextCompressor {
    /** A smaller first block does not pay for its symbols. */
    private static final int MIN_FIRST_BLOCK_BYTES = 20 << 10;

    private static final int MAX_COMPRESSED_PERCENT = 70;

    /** New symbols are chosen when the old ones do this much worse than they did at first. */
    private static final int MAX_LOST_PERCENT = 6;

    private final VectorBuffer codeBuffer = new VectorBuffer(DataType.BYTEA);
    private @Nullable SymbolTable symbols;
    private @Nullable SymbolEncoder encoder;
    private boolean isUsed;
    private boolean isRejected;

    public TextCompressor(@Nullable SymbolTable previousSymbols) {
        symbols = previousSymbols;
    }

    /** Returns the symbols for the next file of the column. */
    public @Nullable SymbolTable getSymbols() {
        return symbols;
    }

    /** Returns the symbols of the compressed blocks, or null if there are none. */
    public @Nullable SymbolTable getUsedSymbols() {
        return isUsed ? symbols : null;
    }

    /** Returns whether codes of {@code sourceSymbols} may be passed to {@link #encodeCodes}. */
    public boolean acceptsCodes(@Nullable SymbolTable sourceSymbols) {
        symbols = symbols == null ? sourceSymbols : symbols;
        return sourceSymbols != null && sourceSymbols.equals(symbols);
    }

    /** Encodes values that are already compressed, and that have at most {@code maxLength} bytes when decoded. */
    public BlockEncoder.EncodedBlock encodeCodes(BytesVector codes, int rowCount, int maxLength) {
        isUsed = true;
        BlockEncoder.EncodedBlock block = BlockEncoder.encodeBytes(codes, rowCount, true);
        // The second bound drops that of a long value that has been deleted.
        ColumnStatistics statistics = new ColumnStatistics(
                0,
                Math.min(maxLength, block.header().statistics().maximum() * SymbolTable.MAX_SYMBOL_LENGTH),
                block.header().statistics().hasNulls());
        return new BlockEncoder.EncodedBlock(
                new BlockHeader(
                        BlockHeader.Encoding.COMPRESSED,
                        rowCount,
                        block.header().width(),
                        0,
                        statistics),
                block.data(),
                block.size());
    }

    BlockEncoder.@Nullable EncodedBlock tryCompress(BytesVector values, int rowCount) {
        long byteCount = 0;
        int maxLength = 0;
        int prefixLength = BlockEncoder.findPrefixLength(values, rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (!values.isNull(rowIndex)) {
                byteCount += values.lengths()[rowIndex] - prefixLength;
                maxLength = Math.max(maxLength, values.lengths()[rowIndex]);
            }
        }
        if (byteCount == (long) rowCount * (maxLength - prefixLength)) {
            // Values of one length need no offsets, and their codes do.
            byteCount -= (long) rowCount * Short.BYTES;
        }
        if (!isUsed && (isRejected || byteCount < MIN_FIRST_BLOCK_BYTES)) {
            return null;
        }
        SymbolTable table = symbols;
        BytesVector codes = table == null ? values : encodeValues(table, values, rowCount);
        if (table == null
                || (!isUsed
                        && computePercent(codes, rowCount, byteCount)
                                > table.getExpectedPercent() + MAX_LOST_PERCENT)) {
            table = SymbolEncoder.chooseSymbols(values, rowCount);
            codes = encodeValues(table, values, rowCount);
            symbols = table.withExpectedPercent(computePercent(codes, rowCount, byteCount));
        }
        isRejected = computePercent(codes, rowCount, byteCount) > (isUsed ? 100 : MAX_COMPRESSED_PERCENT);
        return isRejected ? null : encodeCodes(codes, rowCount, maxLength);
    }

    private BytesVector encodeValues(SymbolTable table, BytesVector values, int rowCount) {
        if (encoder == null || !encoder.getTable().equals(table)) {
            encoder = new SymbolEncoder(table);
        }
        return encoder.encodeValues(values, rowCount, codeBuffer);
    }

    private static int computePercent(BytesVector codes, int rowCount, long plainBytes) {
        return (int) Math.min(1000, 100 * codes.sumLengths(0, rowCount) / Math.max(1, plainBytes));
    }
}
