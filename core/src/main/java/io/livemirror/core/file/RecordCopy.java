package io.livemirror.core.file;

import io.livemirror.core.Checksums;
import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.file.FileFormat.Extent;
import io.livemirror.core.io.ReadableFile;
import io.livemirror.core.memory.Layouts;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Objects;

/** The {@link RowRecords} of some columns of a data file that has none, in a local file: the pages, their index and a trailer. */
public final class RecordCopy {
    /** "LMR2". Another version has another magic number, and is discarded like any damaged copy. */
    private static final int MAGIC = 0x32524D4C;

    private static final int TRAILER_SIZE = FileFormat.EXTENT_SIZE + Integer.BYTES;

    private RecordCopy() {}

    /** Copies those of {@code columnIds} that {@code file} has. */
    public static void writeCopy(DataFile file, BufferPool pool, Collection<Integer> columnIds, OutputStream output)
            throws IOException {
        List<FileColumn> columns = columnIds.stream()
                .map(file::findColumn)
                .filter(Objects::nonNull)
                .limit(RecordWriter.MAX_FIELD_COUNT)
                .toList();
        // Dashboards wait for the copy, so its reads do not queue behind their scans.
        columns.forEach(
                column -> column.file.file().requestRange(column.startOffset, column.dictionaryExtent.offset()));
        RecordLayout layout = new RecordLayout(columns.stream()
                .map(column -> column.type.getPhysicalType() == PhysicalType.LONG
                        ? RecordLayout.Field.createInteger(column.columnId, column.statistics)
                        : RecordLayout.Field.createString(column.columnId))
                .toList());
        RecordWriter writer = new RecordWriter(layout, file.getFooterChecksum(), output);
        VectorBuffer integers = new VectorBuffer(DataType.BIGINT);
        VectorBuffer strings = new VectorBuffer(DataType.BYTEA);
        long position = 0;
        for (int start = 0; start < file.getRowCount(); start += EncodedColumn.BLOCK_ROW_COUNT) {
            int rowCount = Math.min(EncodedColumn.BLOCK_ROW_COUNT, file.getRowCount() - start);
            writer.startBlock(rowCount);
            for (FileColumn column : columns) {
                FileColumnReader reader = new FileColumnReader(column, pool);
                int fieldIndex = layout.findField(column.columnId);
                try {
                    copyField(reader, start, fieldIndex, fieldIndex < layout.stringCount ? strings : integers, writer);
                } finally {
                    reader.releaseBlocks();
                }
            }
            position = writer.finishBlock(position);
        }
        byte[] index = writer.encodeIndex();
        output.write(index);
        byte[] trailer = new byte[TRAILER_SIZE];
        ByteBuffer trailerBuffer = ByteBuffer.wrap(trailer).order(Layouts.ORDER);
        new Extent(position, index.length, Checksums.computeChecksum(index)).writeTo(trailerBuffer);
        trailerBuffer.putInt(MAGIC);
        output.write(trailer);
    }

    private static void copyField(
            FileColumnReader reader, int start, int fieldIndex, VectorBuffer values, RecordWriter writer) {
        int rowCount = reader.readHeader(start >>> EncodedColumn.BLOCK_SHIFT).rowCount();
        if (reader.getType().getPhysicalType() != PhysicalType.LONG
                && (writer.isBlockFull()
                        || new SourceBlock(List.of(new SourceBlock.Range(
                                        reader, Vectors.createRange(start, rowCount), 0, rowCount)))
                                .isLarge(true))) {
            writer.addAbsentStrings(fieldIndex);
            return;
        }
        values.reset();
        reader.decodeRange(start, rowCount, values);
        ColumnVector vector = values.toVector();
        if (vector instanceof LongVector longs) {
            writer.addIntegers(fieldIndex, longs);
        } else if (vector instanceof DictionaryVector coded) {
            writer.addCodes(fieldIndex, coded);
        } else {
            writer.addStrings(fieldIndex, Vectors.toBytes(vector, rowCount), RecordLayout.LITERAL, null);
        }
    }

    /** Throws {@link UnreadableFileException} unless {@code copy} is a copy of {@code file}. The caller closes both. */
    public static RowRecords openCopy(DataFile file, BufferPool pool, ReadableFile copy) {
        CheckedFile content = new CheckedFile(copy, "a row copy");
        Extent index = Extent.readFrom(content.readTrailer(TRAILER_SIZE, MAGIC));
        if (index.offset() < 0 || index.size() < 0 || index.getEndOffset() != copy.getByteSize() - TRAILER_SIZE) {
            throw content.createCorruptionError("the index does not end at the trailer");
        }
        RowRecords records = new RowRecords(
                file,
                pool,
                content,
                new PagedRange(content, pool, index.offset(), index.size(), true, index.checksum(), "the index"),
                new PooledPages(pool, index.offset()));
        if (records.seed != file.getFooterChecksum()) {
            records.releasePages();
            throw content.createCorruptionError("it belongs to another data file");
        }
        return records;
    }
}
