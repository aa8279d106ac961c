package io.livemirror.core.file;

import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.Layouts;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.file.FileFormat.Extent;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A data file that is read in place. Opening it reads only the footer; every other part is verified against its
 * checksum before its first use, and a mismatch throws {@link SqlState#DATA_CORRUPTED}. Thread-safe.
 */
public final class DataFile {
    private final FileContent content;
    private final int rowCount;
    private final byte[] footer;
    private final int[] columnIds;
    /** Created on first use, because a node has a file per 100,000 rows and reads few columns of most. */
    private final AtomicReferenceArray<@Nullable FileColumn> columns;

    @SuppressWarnings("ByteBufferBackingArray")
    private DataFile(FileContent content, ByteBuffer footer) {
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
                Extent.readFrom(entry));
    }

    /** Opens the file that fills {@code segment}. {@code name} identifies it in error messages. */
    public static DataFile open(MemorySegment segment, String name) {
        return open(segment, RangeLoader.COMPLETE, name, _ -> {});
    }

    /** Opens a file whose bytes {@code loader} fetches on demand. The footer and the sections must not be evicted. */
    public static DataFile open(
            MemorySegment segment, RangeLoader loader, String name, Consumer<UnreadableFileException> damageListener) {
        // A mapped segment has its own class. One class for files and write buffers keeps the kernels monomorphic.
        FileContent content = new FileContent(
                segment.isMapped() ? segment.reinterpret(segment.byteSize()) : segment, loader, name, damageListener);
        if (segment.byteSize() < FileFormat.TRAILER_SIZE) {
            throw content.createCorruptionError("its %d bytes cannot hold a trailer".formatted(segment.byteSize()));
        }
        content.loadRange(segment.byteSize() - FileFormat.TRAILER_SIZE, segment.byteSize(), 0);
        ByteBuffer trailer = copyToBuffer(segment.asSlice(segment.byteSize() - FileFormat.TRAILER_SIZE));
        Extent footer = Extent.readFrom(trailer);
        int version = trailer.getInt();
        int magic = trailer.getInt();
        if (magic != FileFormat.MAGIC) {
            throw content.createCorruptionError("magic=%08x, expected %08x".formatted(magic, FileFormat.MAGIC));
        }
        if (version != FileFormat.VERSION) {
            throw new UnreadableFileException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    name,
                    "data file %s has format version %d, but this release reads version %d"
                            .formatted(name, version, FileFormat.VERSION));
        }
        if (footer.offset() + footer.size() != segment.byteSize() - FileFormat.TRAILER_SIZE) {
            throw content.createCorruptionError("the footer does not end at the trailer");
        }
        return new DataFile(content, copyToBuffer(content.verifyExtent(footer, "the footer")));
    }

    public int getRowCount() {
        return rowCount;
    }

    public long getByteSize() {
        return content.segment().byteSize();
    }

    /** Returns the column with {@code columnId}, or null if the file was written without it. */
    public @Nullable EncodedColumn findColumn(int columnId) {
        int index = findColumnIndex(columnId);
        if (index >= 0 && columns.get(index) == null) {
            columns.compareAndSet(index, null, createColumn(index));
        }
        return index < 0 ? null : columns.get(index);
    }

    /** Like {@link #findColumn}, but leaves nothing on the heap, for a caller that reads only the type and statistics. */
    public @Nullable EncodedColumn peekColumn(int columnId) {
        int index = findColumnIndex(columnId);
        return index < 0 ? null : createColumn(index);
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

    /** Verifies every column and section, which reads otherwise do block by block. */
    public void verifyChecksums() {
        for (int index = 0; index < columnIds.length; index++) {
            createColumn(index).verifyChecksums();
        }
        ByteBuffer entries = readFooterAt(columnIds.length);
        for (int remainingCount = entries.getInt(); remainingCount > 0; remainingCount--) {
            int sectionId = entries.getInt();
            content.verifyExtent(Extent.readFrom(entries), "section " + sectionId);
        }
    }

    /** Verifies and returns the content of a section. */
    public MemorySegment readSection(int sectionId) {
        return content.verifyExtent(getSectionExtent(sectionId), "section " + sectionId);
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

    static ByteBuffer copyToBuffer(MemorySegment segment) {
        return ByteBuffer.wrap(segment.toArray(Layouts.BYTE)).order(Layouts.ORDER);
    }

    private TypeKind findTypeKind(int oid) {
        return Arrays.stream(TypeKind.values())
                .filter(kind -> kind.getOid() == oid)
                .findFirst()
                .orElseThrow(() -> content.createCorruptionError("a column has the unknown type OID " + oid));
    }
}
