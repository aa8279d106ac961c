package io.livemirror.core.file;

import io.livemirror.core.Checksums;
import io.livemirror.core.encoding.BlockEncoder.EncodedBlock;
import io.livemirror.core.encoding.BlockHeader;
import io.livemirror.core.encoding.BytesBlock;
import io.livemirror.core.encoding.Dictionary;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.StringInterner;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.file.FileFormat.Extent;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the records of a data file that has a <em>wide</em> column: one of long strings that a dictionary would not shrink. Those are
 * stored only in the records. The <em>narrow</em> columns have been written already, and the records repeat them.
 */
final class RecordAreaWriter {
    /** The mean length of a wide column's values, with 0 for a null. */
    private static final int MIN_WIDE_VALUE_BYTES = 32;

    private static final int MIN_WIDE_DISTINCT_PERCENT = 90;
    /** With more distinct bytes in its first block, a column soon fills its dictionary. */
    private static final int MAX_NARROW_DISTINCT_BYTES = 256 << 10;
    /** Bounds the dictionaries that are kept until the records are written. */
    private static final long MAX_DICTIONARY_BYTES = 4 * SourceBlock.MAX_COMPRESSED_BYTES;

    private static final int[] ALL_ROW_INDEXES = Vectors.createRange(0, EncodedColumn.BLOCK_ROW_COUNT);

    private final FileOutput output;
    private final List<WideColumn> wideColumns = new ArrayList<>();
    private final List<NarrowColumn> narrowColumns = new ArrayList<>();
    private final VectorBuffer strings = new VectorBuffer(DataType.BYTEA);
    private final VectorBuffer integers = new VectorBuffer(DataType.BIGINT);
    private long dictionaryBytes;
    /** Depends on the content, so that the pages of another file fail their checksums. */
    private int seed;

    private record WideColumn(ColumnWriter writer, List<SourceBlock> blocks) {}

    /** {@code dictionary} has the codes of the column's dictionary, if one of its entries is long. */
    private record NarrowColumn(
            RecordLayout.Field field,
            List<SourceBlock> blocks,
            @Nullable StringInterner dictionary,
            BitSet dictionaryBlockIndexes) {}

    /** A block that is in the records, whose position is not known yet. */
    private record PendingBlock(ColumnWriter writer, BlockHeader header, int plainBytes) {}

    RecordAreaWriter(FileOutput output) {
        this.output = output;
    }

    /** Takes over a column of which nothing has been written, if its first block is wide. */
    boolean tryAddWideColumn(ColumnWriter writer, DataType type, List<SourceBlock> blocks) {
        SourceBlock first = blocks.getFirst();
        try {
            if (type.getPhysicalType() == PhysicalType.LONG
                    || first.getMaxByteLength() < MIN_WIDE_VALUE_BYTES
                    || wideColumns.size() == RecordWriter.MAX_FIELD_COUNT / 4
                    || writer.isLarge(first)
                    || !isWide(first.gatherValues(strings).toVector(), first.getRowCount())) {
                return false;
            }
        } finally {
            first.releaseBlocks();
        }
        writer.encoder.closeDictionary();
        wideColumns.add(new WideColumn(writer, blocks));
        return true;
    }

    private boolean isWide(ColumnVector vector, int rowCount) {
        BytesVector values = Vectors.toBytes(vector, rowCount);
        long byteCount = 0;
        for (int row = 0; row < rowCount; row++) {
            byteCount += values.isNull(row) ? 0 : values.lengths()[row];
        }
        if (byteCount < (long) MIN_WIDE_VALUE_BYTES * rowCount) {
            return false;
        }
        StringInterner distinct = new StringInterner();
        distinct.internRows(vector, rowCount, new int[rowCount]);
        seed = 31 * seed + Checksums.computeChecksum(distinct.getValues().data(), 0, distinct.getDataSize());
        return distinct.getDataSize()
                > Math.min(MAX_NARROW_DISTINCT_BYTES, byteCount * MIN_WIDE_DISTINCT_PERCENT / 100);
    }

    /** Adds a column that {@code writer} has finished. */
    void addNarrowColumn(ColumnWriter writer, DataType type, List<SourceBlock> blocks) {
        if (narrowColumns.size() == RecordWriter.MAX_FIELD_COUNT * 3 / 4) {
            return;
        }
        seed = 31 * seed + Checksums.computeChecksum(writer.entry.duplicate().flip());
        narrowColumns.add(new NarrowColumn(
                type.getPhysicalType() == PhysicalType.LONG
                        ? RecordLayout.Field.createInteger(writer.columnId, writer.getStatistics())
                        : RecordLayout.Field.createString(writer.columnId),
                blocks,
                indexLongEntries(writer.encoder.getDictionary()),
                writer.dictionaryBlockIndexes));
    }

    private @Nullable StringInterner indexLongEntries(@Nullable Dictionary dictionary) {
        if (dictionary == null
                || dictionary.computeMaxByteLength() <= RecordWriter.MAX_COPIED_ENTRY_BYTES
                || dictionaryBytes > MAX_DICTIONARY_BYTES) {
            return null;
        }
        StringInterner interner = new StringInterner();
        BytesVector entries = dictionary.values();
        for (int code = 0; code < dictionary.size(); code++) {
            interner.internValue(entries.data(), entries.starts()[code], entries.lengths()[code]);
        }
        dictionaryBytes += interner.getRetainedBytes();
        return interner;
    }

    /** Writes the pages, and finishes the wide columns. Returns the index of the pages, or null if no column is wide. */
    byte @Nullable [] writeRecords() throws IOException {
        if (wideColumns.isEmpty()) {
            return null;
        }
        RecordLayout layout = new RecordLayout(Stream.concat(
                        wideColumns.stream().map(column -> RecordLayout.Field.createString(column.writer.columnId)),
                        narrowColumns.stream().map(NarrowColumn::field))
                .toList());
        RecordWriter records = new RecordWriter(layout, seed, output);
        long startOffset = output.getPosition();
        List<SourceBlock> blocks = wideColumns.getFirst().blocks;
        for (int blockIndex = 0; blockIndex < blocks.size(); blockIndex++) {
            records.startBlock(blocks.get(blockIndex).getRowCount());
            List<PendingBlock> pendingBlocks = new ArrayList<>();
            for (int fieldIndex = 0; fieldIndex < wideColumns.size(); fieldIndex++) {
                WideColumn column = wideColumns.get(fieldIndex);
                addWideBlock(column.writer, column.blocks.get(blockIndex), fieldIndex, records, pendingBlocks);
                column.blocks.get(blockIndex).releaseBlocks();
            }
            for (NarrowColumn column : narrowColumns) {
                addNarrowBlock(column, blockIndex, layout.findField(column.field.columnId()), records);
                column.blocks.get(blockIndex).releaseBlocks();
            }
            output.alignPosition(RecordPages.PAGE_BYTES);
            long position = output.getPosition();
            int pageBytes = Math.toIntExact(records.finishBlock(position) - position);
            for (PendingBlock block : pendingBlocks) {
                block.writer.addEntry(
                        block.header, FileFormat.IN_RECORDS, new Extent(position, pageBytes, block.plainBytes));
            }
        }
        for (WideColumn column : wideColumns) {
            column.writer.finishColumn(startOffset);
        }
        return records.encodeIndex();
    }

    /** A block that is too large for the records, or does not hold strings, is written before their pages. */
    private void addWideBlock(
            ColumnWriter writer,
            SourceBlock source,
            int fieldIndex,
            RecordWriter records,
            List<PendingBlock> pendingBlocks)
            throws IOException {
        if (records.isBlockFull() || writer.isLarge(source)) {
            writer.writeBlock(source, strings);
            records.addAbsentStrings(fieldIndex);
            return;
        }
        EncodedBlock block = writer.encodeBlock(source, strings);
        BlockHeader header = block.header();
        boolean isCompressed = header.encoding() == BlockHeader.Encoding.COMPRESSED;
        if (!isCompressed && header.encoding() != BlockHeader.Encoding.BYTES) {
            writer.writeEncodedBlock(block);
            records.addAbsentStrings(fieldIndex);
            return;
        }
        if (isCompressed) {
            strings.reset();
            new BytesBlock(
                            MemorySegment.ofArray(block.data()),
                            header.rowCount(),
                            header.width(),
                            0,
                            header.statistics())
                    .gather(ALL_ROW_INDEXES, 0, header.rowCount(), strings);
        }
        records.addStrings(
                fieldIndex,
                Vectors.toBytes(strings.toVector(), header.rowCount()),
                isCompressed ? RecordLayout.SYMBOL_CODES : RecordLayout.LITERAL,
                null);
        pendingBlocks.add(new PendingBlock(writer, header, block.size()));
    }

    private void addNarrowBlock(NarrowColumn column, int blockIndex, int fieldIndex, RecordWriter records) {
        SourceBlock source = column.blocks.get(blockIndex);
        if (!column.field.isString()) {
            records.addIntegers(
                    fieldIndex, (LongVector) source.gatherValues(integers).toVector());
        } else if (records.isBlockFull() || source.isLarge(true)) {
            records.addAbsentStrings(fieldIndex);
        } else {
            ColumnVector vector = source.gatherValues(strings).toVector();
            int rowCount = strings.getRowCount();
            int[] codes = null;
            if (column.dictionary != null && column.dictionaryBlockIndexes.get(blockIndex)) {
                codes = new int[rowCount];
                column.dictionary.internRows(vector, rowCount, codes);
            }
            records.addStrings(fieldIndex, Vectors.toBytes(vector, rowCount), RecordLayout.LITERAL, codes);
        }
    }
}
