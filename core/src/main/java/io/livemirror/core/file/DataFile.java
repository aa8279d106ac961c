package io.livemirror.core.file;

import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.file.FileFormat.Extent;
import io.livemirror.core.io.IoClass;
import io.livemirror.core.memory.Layouts;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import java.lang.foreign.MemorySegment;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * An open data file. Opening it reads only the footer. Every other part is verified each time that it is loaded, and a
 * mismatch throws {@link UnreadableFileException}. Thread-safe.
 */
public final class DataFile {
    /** The objects of a {@link FileColumn}. */
    private static final int COLUMN_HEAP_BYTES = 400;

    private static final int MIN_CACHED_COLUMN_COUNT = 8;
    private static final List<TypeKind> TYPE_KINDS = List.of(TypeKind.values());

    private final CheckedFile content;
    private final int rowCount;
    private final boolean hasRecords;
    private final Extent footerExtent;
    private final int version;
    private final byte[] trailer;
    private final BlockRemovalListener removalListener;

    /** Null after an eviction. A weak reference would keep the footer until the old generation is collected. */
    private volatile @Nullable Footer loadedFooter;

    private volatile @Nullable FooterBudget budget;
    private volatile @Nullable RowRecords records;

    /** The part of an open file that grows with its columns. */
    private final class Footer implements FooterBudget.Entry {
        final byte[] bytes;
        final int[] columnIds;
        /** Created on first use, because a node has a file per 100,000 rows and reads few columns of most. */
        final AtomicReferenceArray<@Nullable FileColumn> columns;

        final AtomicInteger createdCount = new AtomicInteger();
        final WeakReference<FooterBudget.Entry> reference = new WeakReference<>(this);
        volatile boolean isReferenced;

        @SuppressWarnings("ByteBufferBackingArray")
        Footer(ByteBuffer content) {
            bytes = content.array();
            columnIds = new int[content.getInt(Integer.BYTES)];
            Arrays.setAll(columnIds, index -> readAt(index).getInt());
            columns = new AtomicReferenceArray<>(columnIds.length);
        }

        /** Returns the footer from a column's entry, or from the end of the last one. */
        ByteBuffer readAt(int columnIndex) {
            return ByteBuffer.wrap(bytes)
                    .order(Layouts.ORDER)
                    .position(2 * Integer.BYTES + columnIndex * FileFormat.getColumnEntrySize(version));
        }

        int findColumnIndex(int columnId) {
            // Ids count from 1 until a column is dropped.
            int index = columnId >= 1 && columnId <= columnIds.length && columnIds[columnId - 1] == columnId
                    ? columnId - 1
                    : 0;
            while (index < columnIds.length && columnIds[index] != columnId) {
                index++;
            }
            return index == columnIds.length ? -1 : index;
        }

        @Override
        public WeakReference<FooterBudget.Entry> getReference() {
            return reference;
        }

        @Override
        public boolean clearReferenced() {
            boolean wasReferenced = isReferenced;
            isReferenced = false;
            return wasReferenced;
        }

        @Override
        public boolean isDiscarded() {
            return budget == null || !equals(loadedFooter);
        }

        @Override
        public void evictFooter() {
            loadedFooter = null;
        }

        @Override
        public long estimateHeapBytes() {
            return bytes.length
                    + (long) (Integer.BYTES + Long.BYTES) * columnIds.length
                    + (long) COLUMN_HEAP_BYTES * createdCount.get();
        }
    }

    @SuppressWarnings("ByteBufferBackingArray")
    private DataFile(
            CheckedFile content,
            Extent footerExtent,
            int version,
            ByteBuffer trailer,
            BlockRemovalListener removalListener) {
        this.version = version;
        this.removalListener = removalListener;
        this.trailer = trailer.array();
        this.content = content;
        this.footerExtent = footerExtent;
        ByteBuffer footerBytes = footerExtent.readContent(content, "the footer");
        rowCount = footerBytes.getInt(0);
        loadedFooter = new Footer(footerBytes);
        hasRecords =
                version > FileFormat.COLUMNAR_VERSION && findSectionExtent(FileFormat.RECORD_INDEX_SECTION) != null;
    }

    /** Lets {@code footerBudget} evict the footer. The caller must end with {@link #releaseBuffers}. */
    public void limitFooter(FooterBudget footerBudget) {
        budget = footerBudget;
        chargeFooter(getFooter());
    }

    private Footer getFooter() {
        Footer footer = loadedFooter;
        if (footer == null) {
            return publishFooter(new Footer(footerExtent.readContent(content, "the footer")));
        }
        if (!footer.isReferenced) {
            footer.isReferenced = true;
        }
        return footer;
    }

    private synchronized Footer publishFooter(Footer loaded) {
        Footer other = loadedFooter;
        if (other != null) {
            return other;
        }
        loadedFooter = loaded;
        chargeFooter(loaded);
        return loaded;
    }

    private void chargeFooter(Footer footer) {
        FooterBudget current = budget;
        if (current != null) {
            current.updateEntry(footer);
        }
    }

    private FileColumn createColumn(Footer footer, int columnIndex) {
        ByteBuffer entry = footer.readAt(columnIndex);
        int columnId = entry.getInt();
        DataType type = new DataType(findTypeKind(entry.getInt()), entry.getInt(), entry.getInt());
        ColumnStatistics statistics = new ColumnStatistics(entry.getLong(), entry.getLong(), entry.get() != 0);
        Extent dictionary = Extent.readFrom(entry);
        Extent directory = Extent.readFrom(entry);
        boolean isExtended = version > FileFormat.COLUMNAR_VERSION;
        long startOffset = isExtended ? entry.getLong() : getColumnarStartOffset(footer, columnIndex);
        FileColumn column = new FileColumn(
                content,
                columnId,
                type,
                rowCount,
                statistics,
                startOffset,
                dictionary,
                directory,
                removalListener,
                hasRecords ? this::getRecords : null);
        if (isExtended) {
            column.maxByteLength = entry.getInt();
        }
        return column;
    }

    /** A column follows the directory of the previous one, whose extent ends that one's entry. */
    private static long getColumnarStartOffset(Footer footer, int columnIndex) {
        ByteBuffer entry = footer.readAt(columnIndex);
        return columnIndex == 0
                ? 0
                : Extent.readFrom(entry.position(entry.position() - FileFormat.EXTENT_SIZE))
                        .getEndOffset();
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
        return new DataFile(file, footer, version, trailer, removalListener);
    }

    public int getRowCount() {
        return rowCount;
    }

    public long getByteSize() {
        return content.file().getByteSize();
    }

    int getFooterChecksum() {
        return footerExtent.checksum();
    }

    public boolean hasRecords() {
        return hasRecords;
    }

    /** Returns the records of a file that {@link #hasRecords}. The first call reads their index. */
    public RowRecords getRecords(BufferPool pool) {
        RowRecords opened = records;
        return opened != null
                ? opened
                : publishRecords(
                        new RowRecords(this, pool, content, openSection(FileFormat.RECORD_INDEX_SECTION, pool), null));
    }

    private synchronized RowRecords publishRecords(RowRecords opened) {
        RowRecords other = records;
        if (other != null) {
            opened.releasePages();
            return other;
        }
        records = opened;
        return opened;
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
        return Arrays.stream(getFooter().columnIds).boxed().toList();
    }

    @Nullable
    FileColumn findColumn(int columnId) {
        Footer footer = getFooter();
        int index = footer.findColumnIndex(columnId);
        if (index >= 0 && footer.columns.get(index) == null) {
            FileColumn column = createColumn(footer, index);
            // The columns of a wide file take six times its footer, and a file of one block is cheap to read again.
            FooterBudget current = budget;
            if (rowCount <= EncodedColumn.BLOCK_ROW_COUNT
                    && (IoClass.getCurrent() == IoClass.MAINTENANCE
                            || (footer.createdCount.get() >= MIN_CACHED_COLUMN_COUNT
                                    && current != null
                                    && current.isMostlyUsed()))) {
                return column;
            }
            if (footer.columns.compareAndSet(index, null, column)) {
                footer.createdCount.incrementAndGet();
                chargeFooter(footer);
            }
        }
        return index < 0 ? null : footer.columns.get(index);
    }

    /**
     * Like {@link #openColumn}, but leaves nothing on the heap, for a caller that reads only the type and statistics. It reads
     * nothing from the file, so it also returns null while the footer is not in memory.
     */
    public @Nullable EncodedColumn peekColumn(int columnId, BufferPool pool) {
        Footer footer = loadedFooter;
        int index = footer == null ? -1 : footer.findColumnIndex(columnId);
        return footer == null || index < 0 ? null : new FileColumnReader(createColumn(footer, index), pool);
    }

    /** Returns what loading a column has cost queries so far, in loads of all of it from the page cache. */
    public double computeLoadCost(int columnId) {
        Footer footer = loadedFooter;
        int index = footer == null ? -1 : footer.findColumnIndex(columnId);
        FileColumn column = footer == null || index < 0 ? null : footer.columns.get(index);
        return column == null
                ? 0
                : (double) column.weightedLoadBytes.get()
                        / Math.max(1, column.directoryExtent.getEndOffset() - column.startOffset);
    }

    /** Verifies every column and section, which reads otherwise do block by block. */
    public void verifyChecksums() {
        Footer footer = getFooter();
        for (int index = 0; index < footer.columnIds.length; index++) {
            createColumn(footer, index).verifyChecksums();
        }
        ByteBuffer entries = footer.readAt(footer.columnIds.length);
        for (int remainingCount = entries.getInt(); remainingCount > 0; remainingCount--) {
            int sectionId = entries.getInt();
            Extent.readFrom(entries).verifyContent(content, "section " + sectionId);
        }
        if (hasRecords) {
            RowRecords.verifyPages(content, readSection(FileFormat.RECORD_INDEX_SECTION), rowCount);
        }
    }

    /** Verifies a section, and returns a copy of it. */
    public ByteBuffer readSection(int sectionId) {
        return getSectionExtent(sectionId).readContent(content, "section " + sectionId);
    }

    /** Verifies a section, and opens it for reads through {@code pool}. */
    public PagedRange openSection(int sectionId, BufferPool pool) {
        Extent extent = getSectionExtent(sectionId);
        return new PagedRange(
                content, pool, extent.offset(), extent.size(), true, extent.checksum(), "section " + sectionId);
    }

    /** Overwrites {@code target}, which has the stored bytes from {@code position}, with the verified parts that are in memory. */
    public void copyVerifiedBytes(long position, MemorySegment target, BufferPool pool) {
        long trailerOffset = getByteSize() - trailer.length;
        copyOverlap(MemorySegment.ofArray(trailer), trailerOffset, target, position);
        Footer footer = getFooter();
        copyOverlap(MemorySegment.ofArray(footer.bytes), footerExtent.offset(), target, position);
        for (int columnId : footer.columnIds) {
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
    public synchronized void releaseBuffers() {
        RowRecords opened = records;
        if (opened != null) {
            opened.releasePages();
        }
        FooterBudget previous = budget;
        budget = null;
        Footer footer = loadedFooter;
        if (previous != null && footer != null) {
            previous.removeEntry(footer);
            // Replay's scratch space can still refer to a closed file.
            loadedFooter = null;
        }
        for (int index = 0; footer != null && index < footer.columnIds.length; index++) {
            FileColumn column = footer.columns.get(index);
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
        Extent extent = findSectionExtent(sectionId);
        if (extent == null) {
            throw content.createCorruptionError("it has no section " + sectionId);
        }
        return extent;
    }

    private @Nullable Extent findSectionExtent(int sectionId) {
        Footer footer = getFooter();
        ByteBuffer entries = footer.readAt(footer.columnIds.length);
        for (int remainingCount = entries.getInt(); remainingCount > 0; remainingCount--) {
            boolean isMatch = entries.getInt() == sectionId;
            Extent extent = Extent.readFrom(entries);
            if (isMatch) {
                return extent;
            }
        }
        return null;
    }

    private TypeKind findTypeKind(int oid) {
        for (TypeKind kind : TYPE_KINDS) {
            if (kind.getOid() == oid) {
                return kind;
            }
        }
        throw content.createCorruptionError("a column has the unknown type OID " + oid);
    }
}
