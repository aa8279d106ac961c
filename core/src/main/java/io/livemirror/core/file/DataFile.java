package io.livemirror.core.file;

import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.file.FileFormat.Extent;
import io.livemirror.core.memory.Layouts;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * An open data file. Opening it reads only the footer. Every other part is verified each time that it is loaded, and a
 * mismatch throws {@link UnreadableFileException}. Thread-safe.
 */
public final class DataFile {
    private final CheckedFile content;
    private final int rowCount;
    private final byte[] footer;
    private final byte[] trailer;
    private final int[] columnIds;
    private final BlockRemovalListener removalListener;
    /** Created on first use, because a node has a file per 100,000 rows and reads few columns of most. */
    private final AtomicReferenceArray<@Nullable FileColumn> columns;

    @SuppressWarnings("ByteBufferBackingArray")
    private DataFile(CheckedFile content, ByteBuffer footer, ByteBuffer trailer, BlockRemovalListener removalListener) {
        this.removalListener = removalListener;
        this.trailer = trailer.array();
        this.content = content;
        this.footer = footer.array();
        rowCount = footer.getInt();
        columnIds = new int[footer.getInt()];
        Arrays.setAll(columnIds, index -> readFooterAt(index).getInt());
        columns = new AtomicReferenceArray<>(columnIds.length);
    }

    /** Returns the footer from a column's entry, or from the end of the last one. */
    private ByteBuffer readFooterAt(int columnIndex) {
        return ByteBuffer.wrap(footer)
                .order(Layouts.ORDER)
                .position(2 * Integer.BYTES + columnIndex * FileFormat.COLUMN_ENTRY_SIZE);
    }

    private FileColumn createColumn(int columnIndex) {
        ByteBuffer entry = readFooterAt(columnIndex);
        int columnId = entry.getInt();
        DataType type = new DataType(findTypeKind(entry.getInt()), entry.getInt(), entry.getInt());
        ColumnStatistics statistics = new ColumnStatistics(entry.getLong(), entry.getLong(), entry.get() != 0);
        Extent dictionary = Extent.readFrom(entry);
        // A column follows the directory of the previous one, whose extent ends that one's entry.
        Extent previousDirectory = columnIndex == 0
                ? new Extent(0, 0, 0)
                : Extent.readFrom(
                        readFooterAt(columnIndex - 1).position(entry.position() - FileFormat.COLUMN_ENTRY_SIZE));
        return new FileColumn(
                content,
                columnId,
                type,
                rowCount,
                statistics,
                previousDirectory.offset() + previousDirectory.size(),
                dictionary,
                Extent.readFrom(entry),
                removalListener);
    }

    /** Reads the footer. The caller closes {@code file}. */
    public static DataFile open(CheckedFile file) {
        return open(file, (_, _) -> {});
    }

    public static DataFile open(CheckedFile file, BlockRemovalListener removalListener) {
        ByteBuffer trailer = file.readTrailer(FileFormat.TRAILER_SIZE, FileFormat.MAGIC);
        Extent footer = Extent.readFrom(trailer);
        int version = trailer.getInt();
        if (version < 1 || version > FileFormat.VERSION) {
            throw file.createVersionError(version, FileFormat.VERSION);
        }
        if (footer.getEndOffset() != file.file().getByteSize() - FileFormat.TRAILER_SIZE) {
            throw file.createCorruptionError("the footer does not end at the trailer");
        }
        return new DataFile(file, footer.readContent(file, "the footer"), trailer, removalListener);
    }

    public int getRowCount() {
        return rowCount;
    }

    public long getByteSize() {
        return content.file().getByteSize();
    }

    /** Returns a new reader of the column with {@code columnId}, or null if the file was written without it. */
    public @Nullable FileColumnReader openColumn(int columnId, BufferPool pool) {
        FileColumn column = findColumn(columnId);
        return column == null ? null : new FileColumnReader(column, pool);
    }

    public boolean hasColumn(int columnId, DataType type) {
        FileColumn column = findColumn(columnId);
        return column != null && column.type.equals(type);
    }

    public List<Integer> listColumnIds() {
        return Arrays.stream(columnIds).boxed().toList();
    }

    @Nullable
    FileColumn findColumn(int columnId) {
        int index = findColumnIndex(columnId);
        if (index >= 0 && columns.get(index) == null) {
            columns.compareAndSet(index, null, createColumn(index));
        }
        return index < 0 ? null : columns.get(index);
    }

    /** Like {@link #openColumn}, but leaves nothing on the heap, for a caller that reads only the type and statistics. */
    public @Nullable EncodedColumn peekColumn(int columnId, BufferPool pool) {
        int index = findColumnIndex(columnId);
        return index < 0 ? null : new FileColumnReader(createColumn(index), pool);
    }

    private int findColumnIndex(int columnId) {
        // Ids count from 1 until a column is dropped.
        int index =
                columnId >= 1 && columnId <= columnIds.length && columnIds[columnId - 1] == columnId ? columnId - 1 : 0;
        while (index < columnIds.length && columnIds[index] != columnId) {
            index++;
        }
        return index == columnIds.length ? -1 : index;
    }

    /** Returns the bytes of a column that have been read from the disk, divided by its size. */
    public double computeDiskReadFactor(int columnId) {
        int index = findColumnIndex(columnId);
        FileColumn column = index < 0 ? null : columns.get(index);
        return column == null
                ? 0
                : (double) column.diskReadBytes.get()
                        / Math.max(1, column.directoryExtent.getEndOffset() - column.startOffset);
    }

    /** Verifies every column and section, which reads otherwise do block by block. */
    public void verifyChecksums() {
        for (int index = 0; index < columnIds.length; index++) {
            createColumn(index).verifyChecksums();
        }
        ByteBuffer entries = readFooterAt(columnIds.length);
        for (int remainingCount = entries.getInt(); remainingCount > 0; remainingCount--) {
            int sectionId = entries.getInt();
            Extent.readFrom(entries).verifyContent(content, "section " + sectionId);
        }
    }

    /** Verifies a section, and returns a copy of it. */
    public ByteBuffer readSection(int sectionId) {
        return getSectionExtent(sectionId).readContent(content, "section " + sectionId);
    }

    /** Verifies a section, and opens it for reads through {@code pool}. */
    public PagedRange openSection(int sectionId, BufferPool pool) {
        Extent extent = getSectionExtent(sectionId);
        return new PagedRange(content, pool, extent.offset(), extent.size(), extent.checksum(), "section " + sectionId);
    }

    /** Overwrites {@code target}, which has the stored bytes from {@code position}, with the verified parts that are in memory. */
    public void copyVerifiedBytes(long position, MemorySegment target, BufferPool pool) {
        long trailerOffset = getByteSize() - trailer.length;
        copyOverlap(MemorySegment.ofArray(trailer), trailerOffset, target, position);
        copyOverlap(MemorySegment.ofArray(footer), trailerOffset - footer.length, target, position);
        for (int columnId : columnIds) {
            FileColumnReader reader = Objects.requireNonNull(openColumn(columnId, pool));
            try {
                reader.copyPooledBytes(position, target);
            } finally {
                reader.releaseBlocks();
            }
        }
    }

    /** Copies the bytes that two parts of the file, at the given positions, have in common. */
    static void copyOverlap(MemorySegment source, long sourcePosition, MemorySegment target, long targetPosition) {
        long start = Math.max(sourcePosition, targetPosition);
        long end = Math.min(sourcePosition + source.byteSize(), targetPosition + target.byteSize());
        if (start < end) {
            MemorySegment.copy(source, start - sourcePosition, target, start - targetPosition, end - start);
        }
    }

    /** Lets the pool reuse the memory of the columns. */
    public void releaseBuffers() {
        for (int index = 0; index < columnIds.length; index++) {
            FileColumn column = columns.get(index);
            if (column != null) {
                column.releaseBuffers();
            }
        }
    }

    /** Returns the offset of a section, without reading it. */
    public long getSectionOffset(int sectionId) {
        return getSectionExtent(sectionId).offset();
    }

    private Extent getSectionExtent(int sectionId) {
        ByteBuffer entries = readFooterAt(columnIds.length);
        for (int remainingCount = entries.getInt(); remainingCount > 0; remainingCount--) {
            boolean isMatch = entries.getInt() == sectionId;
            Extent extent = Extent.readFrom(entries);
            if (isMatch) {
                return extent;
            }
        }
        throw content.createCorruptionError("it has no section " + sectionId);
    }

    private TypeKind findTypeKind(int oid) {
        return Arrays.stream(TypeKind.values())
                .filter(kind -> kind.getOid() == oid)
                .findFirst()
                .orElseThrow(() -> content.createCorruptionError("a column has the unknown type OID " + oid));
    }
}
