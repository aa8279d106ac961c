package io.livemirror.core.file;

import io.livemirror.core.encoding.BlockEncoder;
import io.livemirror.core.encoding.BlockEncoder.EncodedBlock;
import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.encoding.Dictionary;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.file.FileFormat.Extent;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.BytesVector;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Streams one data file, a column at a time, in constant memory. The layout is in docs/data-files.md. */
public final class DataFileWriter {
    private static final int OUTPUT_BUFFER_SIZE = 1 << 17;
    /** Blocks start on a cache line, so that no vector load spans two. */
    private static final int ALIGNMENT = 64;

    private static final byte[] ZEROS = new byte[ALIGNMENT];

    private final OutputStream output;
    private final int rowCount;
    private final List<ByteBuffer> columnEntries = new ArrayList<>();
    private final Map<Integer, Extent> sections = new TreeMap<>();
    private long position;

    /** Creates a writer of {@code rowCount} rows. It never closes {@code output}. */
    public DataFileWriter(OutputStream output, int rowCount) {
        this.output = new BufferedOutputStream(output, OUTPUT_BUFFER_SIZE);
        this.rowCount = rowCount;
    }

    /** Writes the rows of {@code slices} in order. Their columns must have the stored representation of {@code type}. */
    public void writeColumn(int columnId, DataType type, List<ColumnSlice> slices) throws IOException {
        long sliceRowCount = slices.stream().mapToLong(ColumnSlice::count).sum();
        if (sliceRowCount != rowCount) {
            throw new IllegalArgumentException("columnId=%d has %d rows, but the file has rowCount=%d"
                    .formatted(columnId, sliceRowCount, rowCount));
        }
        BlockEncoder encoder = new BlockEncoder();
        VectorBuffer buffer = new VectorBuffer(type);
        ByteBuffer directory =
                FileFormat.allocateBuffer(EncodedColumn.countBlocks(rowCount) * FileFormat.DIRECTORY_ENTRY_SIZE);
        ColumnStatistics statistics = ColumnStatistics.EMPTY;
        for (ColumnSlice slice : slices) {
            int from = 0;
            while (from < slice.count()) {
                int to = Math.min(slice.count(), from + EncodedColumn.BLOCK_ROW_COUNT - buffer.getRowCount());
                slice.column().gather(slice.rowIndexes(), from, to, buffer);
                if (buffer.getRowCount() == EncodedColumn.BLOCK_ROW_COUNT) {
                    statistics = statistics.merge(writeBlock(encoder, buffer, directory));
                }
                from = to;
            }
        }
        if (buffer.getRowCount() > 0) {
            statistics = statistics.merge(writeBlock(encoder, buffer, directory));
        }
        ByteBuffer entry = FileFormat.allocateBuffer(FileFormat.COLUMN_ENTRY_SIZE);
        entry.putInt(columnId)
                .putInt(type.kind().getOid())
                .putInt(type.precision())
                .putInt(type.scale());
        entry.putLong(statistics.minimum()).putLong(statistics.maximum()).put((byte) (statistics.hasNulls() ? 1 : 0));
        writeExtent(serializeDictionary(encoder.getDictionary())).writeTo(entry);
        writeExtent(directory).writeTo(entry);
        columnEntries.add(entry.flip());
    }

    /** Writes bytes that {@link DataFile#readSection} returns unchanged. */
    public void writeSection(int sectionId, byte[] content) throws IOException {
        sections.put(sectionId, writeExtent(content, content.length));
    }

    /** Writes the footer, flushes the output and returns the size of the file. */
    public long finish() throws IOException {
        ByteBuffer footer = FileFormat.allocateBuffer(3 * Integer.BYTES
                + columnEntries.size() * FileFormat.COLUMN_ENTRY_SIZE
                + sections.size() * (Integer.BYTES + FileFormat.EXTENT_SIZE));
        footer.putInt(rowCount).putInt(columnEntries.size());
        columnEntries.forEach(footer::put);
        footer.putInt(sections.size());
        sections.forEach((sectionId, extent) -> extent.writeTo(footer.putInt(sectionId)));
        ByteBuffer trailer = FileFormat.allocateBuffer(FileFormat.TRAILER_SIZE);
        writeExtent(footer).writeTo(trailer);
        writeExtent(trailer.putInt(FileFormat.VERSION).putInt(FileFormat.MAGIC));
        output.flush();
        return position;
    }

    private ColumnStatistics writeBlock(BlockEncoder encoder, VectorBuffer buffer, ByteBuffer directory)
            throws IOException {
        EncodedBlock block = encoder.encodeBlock(buffer.toVector(), buffer.getRowCount());
        buffer.reset();
        int padding = (int) (-position & (ALIGNMENT - 1));
        output.write(ZEROS, 0, padding);
        position += padding;
        FileFormat.writeDirectoryEntry(directory, block.header(), writeExtent(block.data(), block.size()));
        return block.header().statistics();
    }

    private static ByteBuffer serializeDictionary(@Nullable Dictionary dictionary) {
        if (dictionary == null) {
            return FileFormat.allocateBuffer(0);
        }
        BytesVector values = dictionary.values();
        int lastCode = dictionary.size() - 1;
        int byteCount = values.starts()[lastCode] + values.lengths()[lastCode];
        ByteBuffer buffer = FileFormat.allocateBuffer((1 + dictionary.size()) * Integer.BYTES + byteCount);
        buffer.putInt(dictionary.size());
        for (int code = 0; code <= lastCode; code++) {
            buffer.putInt(values.lengths()[code]);
        }
        return buffer.put(values.data(), 0, byteCount);
    }

    @SuppressWarnings("ByteBufferBackingArray")
    private Extent writeExtent(ByteBuffer buffer) throws IOException {
        return writeExtent(buffer.array(), buffer.position());
    }

    private Extent writeExtent(byte[] data, int size) throws IOException {
        Extent extent = new Extent(position, size, FileFormat.computeChecksum(data, size));
        output.write(data, 0, size);
        position += size;
        return extent;
    }
}
