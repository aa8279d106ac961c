package io.livemirror.storage.index;

import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.file.CheckedFile;
import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.core.file.PagedRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * One open file of an {@link IndexRun}; docs/internals/formats.md has its layouts. Opening a file of {@link #VERSION} reads
 * only its footer and its partitions' records. An earlier one has no checksums of its pages, so all of it is read.
 *
 * @param pages the entries, filters and directories
 */
record RunFile(
        CheckedFile content,
        PagedRange pages,
        CodeFilter filter,
        long firstRowId,
        long endRowId,
        List<RunPartition> partitions) {
    static final int VERSION = ObjectEnvelope.PAGED_RUN_VERSION;

    static final int RECORD_BYTES = 3 * Long.BYTES + 2 * Short.BYTES + 2;

    /** The row id range, the size of the pages and the checksum of their checksums. */
    static final int SUMMARY_BYTES = 3 * Long.BYTES + Integer.BYTES;

    /** The size and the checksum of the records and the summary. */
    static final int FOOTER_BYTES = 2 * Integer.BYTES;

    private static final int LEGACY_RECORD_BYTES = 3 * Long.BYTES;

    static RunFile openFile(CheckedFile file, BufferPool pool) {
        file.file().retainFrom(0);
        ByteBuffer footer = ObjectEnvelope.findFooter(file, VERSION, FOOTER_BYTES);
        return footer == null
                ? openLegacyFile(file, pool)
                : openPagedFile(file, pool, footer.getInt(), footer.getInt());
    }

    /** Returns the offset of the next filter, or the end of the pages. The padding also covers reads beyond the last entry. */
    static long padOffset(long offset) {
        int blockBytes = CodeFilter.LINE.getBlockBytes();
        return (offset + Long.BYTES + blockBytes - 1) & -blockBytes;
    }

    private static RunFile openPagedFile(CheckedFile file, BufferPool pool, int metadataBytes, int checksum) {
        long metadataOffset = file.file().getByteSize() - ObjectEnvelope.TRAILER_BYTES - FOOTER_BYTES - metadataBytes;
        if (metadataBytes < SUMMARY_BYTES || (metadataBytes - SUMMARY_BYTES) % RECORD_BYTES != 0) {
            throw file.createCorruptionError(
                    "metadataBytes=%d is not the size of whole records".formatted(metadataBytes));
        }
        ByteBuffer metadata = file.readRange(metadataOffset, metadataBytes, checksum, "its metadata");
        List<RunPartition> partitions = new ArrayList<>();
        long offset = 0;
        while (metadata.remaining() > SUMMARY_BYTES) {
            RunPartition partition =
                    readPartition(file, metadata, partitions.isEmpty() ? Long.MIN_VALUE : partitions.getLast().maxCode);
            partition.entriesOffset = offset;
            offset = partition.getEntryOffset(partition.entryCount);
            partitions.add(partition);
        }
        long entriesEnd = offset;
        for (RunPartition partition : partitions) {
            offset = assignFilterOffset(partition, CodeFilter.LINE, padOffset(offset));
        }
        long firstRowId = metadata.getLong();
        long endRowId = metadata.getLong();
        long pagedBytes = metadata.getLong();
        if (pagedBytes != padOffset(offset)
                || pagedBytes + PagedRange.computeChecksumBytes(pagedBytes) != metadataOffset
                || firstRowId < 0
                || endRowId < firstRowId) {
            throw file.createCorruptionError("pagedBytes=%d, firstRowId=%d or endRowId=%d is not valid"
                    .formatted(pagedBytes, firstRowId, endRowId));
        }
        PagedRange pages = new PagedRange(file, pool, pagedBytes, entriesEnd, metadata.getInt());
        return new RunFile(file, pages, CodeFilter.LINE, firstRowId, endRowId, partitions);
    }

    static void writeRecord(RunPartition partition, ByteBuffer target) {
        target.putLong(partition.minCode).putLong(partition.maxCode).putLong(partition.minRowId);
        target.putChar((char) partition.entryCount).putChar((char) partition.filterBlockCount);
        target.put((byte) partition.rowIdBits).put((byte) partition.keyBytes);
    }

    private static RunPartition readPartition(CheckedFile file, ByteBuffer records, long previousMaxCode) {
        long minCode = records.getLong();
        long maxCode = records.getLong();
        long minRowId = records.getLong();
        int entryCount = records.getChar();
        int filterBlockCount = records.getChar();
        int rowIdBits = records.get();
        int keyBytes = records.get();
        if (minCode < previousMaxCode
                || maxCode < minCode
                || minRowId < 0
                || filterBlockCount == 0
                || entryCount != Math.clamp(entryCount, 1, RunPartition.MAX_ENTRY_COUNT)
                || rowIdBits != Math.clamp(rowIdBits, 1, RunPartition.MAX_ROW_ID_BITS)
                || keyBytes != Math.clamp(keyBytes, 0, InlineKey.MAX_BYTES)) {
            throw file.createCorruptionError(
                    "the record of partition %d is not valid".formatted(records.position() / RECORD_BYTES - 1));
        }
        return new RunPartition(minCode, maxCode, entryCount, minRowId, rowIdBits, keyBytes, filterBlockCount);
    }

    /** Sets the offsets of the filter and of the directory that follows it, and returns the end of that. */
    private static long assignFilterOffset(RunPartition partition, CodeFilter filter, long offset) {
        partition.filterOffset = offset;
        partition.directoryOffset = offset + (long) partition.filterBlockCount * filter.getBlockBytes();
        return partition.directoryOffset + partition.getDirectoryBytes();
    }

    private static RunFile openLegacyFile(CheckedFile file, BufferPool pool) {
        PagedRange payload = ObjectEnvelope.openPayload(file, pool);
        long footerOffset = payload.getByteSize() - LEGACY_RECORD_BYTES;
        long firstRowId = payload.readLong(footerOffset);
        long endRowId = payload.readLong(footerOffset + Long.BYTES);
        long partitionCount = payload.readLong(footerOffset + 2 * Long.BYTES);
        List<RunPartition> partitions = new ArrayList<>();
        long offset = 0;
        for (long position = footerOffset - partitionCount * LEGACY_RECORD_BYTES;
                position < footerOffset;
                position += LEGACY_RECORD_BYTES) {
            RunPartition partition = RunPartition.createLegacy(
                    payload.readLong(position),
                    payload.readLong(position + Long.BYTES),
                    (int) payload.readLong(position + 2 * Long.BYTES),
                    firstRowId,
                    endRowId);
            partition.entriesOffset = assignFilterOffset(partition, CodeFilter.WORD, offset);
            offset = partition.getEntryOffset(partition.entryCount);
            partitions.add(partition);
        }
        return new RunFile(file, payload, CodeFilter.WORD, firstRowId, endRowId, partitions);
    }

    boolean isLegacy() {
        return filter == CodeFilter.WORD;
    }

    void closeFile() {
        pages.releasePages();
        content.close();
    }
}
