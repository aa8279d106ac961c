package io.livemirror.core.file;

import io.livemirror.core.encoding.SymbolTable;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.file.FileFormat.Extent;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Streams one data file, a column at a time, in constant memory. The layout is in docs/internals/data-files.md. */
public final class DataFileWriter {
    /** In place of a table's symbols, makes a file choose its own. Those of other files have fragments of their values. */
    public static final Map<Integer, SymbolTable> NEW_SYMBOLS = Collections.unmodifiableMap(new HashMap<>());

    private static final int OUTPUT_BUFFER_SIZE = 1 << 17;
    private static final int SMALL_OUTPUT_BUFFER_SIZE = 1 << 13;
    private static final int MAX_SMALL_ROW_COUNT = 256;

    private final FileOutput output;
    private final int rowCount;
    private final @Nullable Map<Integer, SymbolTable> symbolsByColumnId;
    private final List<ByteBuffer> columnEntries = new ArrayList<>();
    private final Map<Integer, Extent> sections = new TreeMap<>();
    /** For a small file, in which allocating a column's buffer would cost more than writing it. */
    private final Map<DataType, VectorBuffer> buffersByType = new HashMap<>();

    private @Nullable RecordAreaWriter records;
    private byte @Nullable [] recordIndex;

    /** Creates a writer of {@code rowCount} rows. It never closes {@code output}. */
    public DataFileWriter(OutputStream output, int rowCount) {
        this(output, rowCount, new HashMap<>());
    }

    /**
     * Like the above, but prefers the symbols of the table's earlier files, and adds its own to {@code symbolsByColumnId}. If that is
     * null, it compresses no text.
     */
    public DataFileWriter(OutputStream output, int rowCount, @Nullable Map<Integer, SymbolTable> symbolsByColumnId) {
        this.symbolsByColumnId = symbolsByColumnId;
        this.output = new FileOutput(
                output, Math.clamp((long) Integer.BYTES * rowCount, SMALL_OUTPUT_BUFFER_SIZE, OUTPUT_BUFFER_SIZE));
        this.rowCount = rowCount;
    }

    /**
     * Gives the file {@link RowRecords} if it has a wide column, which needs feature level 5. The slices of all columns
     * must then stay readable until the first section or the footer is written.
     */
    public void enableRecords() {
        records = rowCount > 0 ? new RecordAreaWriter(output) : null;
    }

    /** Writes the rows of {@code slices} in order. Their columns must have the stored representation of {@code type}. */
    public void writeColumn(int columnId, DataType type, List<ColumnSlice> slices) throws IOException {
        long sliceRowCount = slices.stream().mapToLong(ColumnSlice::count).sum();
        if (sliceRowCount != rowCount) {
            throw new IllegalArgumentException("columnId=%d has %d rows, but the file has rowCount=%d"
                    .formatted(columnId, sliceRowCount, rowCount));
        }
        ColumnWriter column = new ColumnWriter(output, columnId, type, rowCount, symbolsByColumnId);
        columnEntries.add(column.entry);
        List<SourceBlock> blocks = SourceBlock.splitIntoBlocks(slices);
        if (records != null && records.tryAddWideColumn(column, type, blocks)) {
            return;
        }
        VectorBuffer buffer = rowCount <= MAX_SMALL_ROW_COUNT
                ? buffersByType.computeIfAbsent(
                        type.getPhysicalType() == PhysicalType.LONG ? type : DataType.BYTEA, VectorBuffer::new)
                : new VectorBuffer(type);
        long startOffset = output.getPosition();
        for (SourceBlock block : blocks) {
            column.writeBlock(block, buffer);
            block.releaseBlocks();
        }
        column.finishColumn(startOffset);
        if (records != null) {
            records.addNarrowColumn(column, type, blocks);
        }
    }

    private void finishColumns() throws IOException {
        if (records != null) {
            recordIndex = records.writeRecords();
            records = null;
        }
    }

    /** Writes bytes that {@link DataFile#readSection} returns unchanged. Sections follow all columns. */
    public void writeSection(int sectionId, byte[] content) throws IOException {
        finishColumns();
        sections.put(sectionId, output.writeExtent(content, content.length));
    }

    /** Writes the footer, flushes the output and returns the size of the file. */
    public long finish() throws IOException {
        finishColumns();
        if (recordIndex != null) {
            writeSection(FileFormat.RECORD_INDEX_SECTION, recordIndex);
        }
        int version = recordIndex == null ? FileFormat.COLUMNAR_VERSION : FileFormat.VERSION;
        int entrySize = FileFormat.getColumnEntrySize(version);
        ByteBuffer footer = FileFormat.allocateBuffer(3 * Integer.BYTES
                + columnEntries.size() * entrySize
                + sections.size() * (Integer.BYTES + FileFormat.EXTENT_SIZE));
        footer.putInt(rowCount).putInt(columnEntries.size());
        columnEntries.forEach(entry -> footer.put(entry.slice(0, entrySize)));
        footer.putInt(sections.size());
        sections.forEach((sectionId, extent) -> extent.writeTo(footer.putInt(sectionId)));

        ByteBuffer trailer = FileFormat.allocateBuffer(FileFormat.TRAILER_SIZE);
        output.writeExtent(footer).writeTo(trailer);
        output.writeExtent(trailer.putInt(version).putInt(FileFormat.MAGIC));
        output.flush();
        return output.getPosition();
    }
}
