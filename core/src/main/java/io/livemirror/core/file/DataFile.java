package io.livemirror.core.file;

import io.livemirror.core.encoding.ColumnStatistics;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.Layouts;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.file.FileFormat.Extent;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A data file that is read in place. Opening it reads only the footer; every other part is verified against its
 * checksum before its first use, and a mismatch throws {@link SqlState#DATA_CORRUPTED}. Thread-safe.
 */
public final class DataFile {
    private final FileContent content;
    private final int rowCount;
    private final Int2ObjectHashMap<EncodedColumn> columns = new Int2ObjectHashMap<>();

    private final Map<Integer, Extent> sections = new HashMap<>();

    private DataFile(FileContent content, ByteBuffer footer) {
        this.content = content;
        rowCount = footer.getInt();
        for (int remainingCount = footer.getInt(); remainingCount > 0; remainingCount--) {
            int columnId = footer.getInt();
            DataType type = new DataType(findTypeKind(footer.getInt()), footer.getInt(), footer.getInt());
            ColumnStatistics statistics = new ColumnStatistics(footer.getLong(), footer.getLong(), footer.get() != 0);
            Extent dictionary = Extent.readFrom(footer);
            Extent directory = Extent.readFrom(footer);
            columns.put(columnId, new FileColumn(content, columnId, type, rowCount, statistics, dictionary, directory));
        }
        for (int remainingCount = footer.getInt(); remainingCount > 0; remainingCount--) {
            sections.put(footer.getInt(), Extent.readFrom(footer));
        }
    }

    /** Opens the file that fills {@code segment}. {@code name} identifies it in error messages. */
    public static DataFile open(MemorySegment segment, String name) {
        // A mapped segment has its own class. One class for files and write buffers keeps the kernels monomorphic.
        FileContent content =
                new FileContent(segment.isMapped() ? segment.reinterpret(segment.byteSize()) : segment, name);
        if (segment.byteSize() < FileFormat.TRAILER_SIZE) {
            throw content.createCorruptionError("its %d bytes cannot hold a trailer".formatted(segment.byteSize()));
        }
        ByteBuffer trailer = copyToBuffer(segment.asSlice(segment.byteSize() - FileFormat.TRAILER_SIZE));
        Extent footer = Extent.readFrom(trailer);
        int version = trailer.getInt();
        int magic = trailer.getInt();
        if (magic != FileFormat.MAGIC) {
            throw content.createCorruptionError("magic=%08x, expected %08x".formatted(magic, FileFormat.MAGIC));
        }
        if (version != FileFormat.VERSION) {
            throw new LivemirrorException(
                    SqlState.FEATURE_NOT_SUPPORTED,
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
        return columns.get(columnId);
    }

    /** Verifies and returns the content of a section. */
    public MemorySegment readSection(int sectionId) {
        Extent extent = sections.get(sectionId);
        if (extent == null) {
            throw content.createCorruptionError("it has no section " + sectionId);
        }
        return content.verifyExtent(extent, "section " + sectionId);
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
