package io.livemirror.storage.index;

import io.livemirror.core.Checksums;
import io.livemirror.core.file.PagedRange;
import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.memory.Layouts;
import io.livemirror.storage.object.ObjectOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.agrona.collections.IntArrayList;

/** Streams a {@link RunFile}, holding the entries of one partition in memory, and the filters and directories of all. */
public final class IndexRunWriter {
    /** For a partition without inline keys. Its table is small, or mostly inserts codes that are beyond its runs' bounds. */
    private static final int DEFAULT_FILTER_BITS = 11;

    private static final int CHUNK_ENTRY_COUNT = 1024;

    private final ObjectOutput output;
    private final long firstRowId;
    private final long endRowId;
    private final int keyedFilterBits;
    private final RunEntries pending;
    private final List<RunPartition> partitions = new ArrayList<>();
    /** For each partition, its filter and its directory. */
    private final List<byte[]> filters = new ArrayList<>();

    private final IntArrayList pageChecksums = new IntArrayList();
    private final CRC32C pageChecksum = new CRC32C();

    /**
     * @param maxEntryCount bounds the entries of the run, in all its files
     * @param tableRowCount the live rows of the table
     */
    public IndexRunWriter(ObjectOutput output, long firstRowId, long endRowId, long maxEntryCount, long tableRowCount) {
        this.output = output;
        this.firstRowId = firstRowId;
        this.endRowId = endRowId;
        pending = new RunEntries((int) Math.min(maxEntryCount, RunPartition.MAX_ENTRY_COUNT));
        // Each run's filter causes as many reads, but nearly all of the memory is that of the largest runs.
        keyedFilterBits = 5 * maxEntryCount > tableRowCount ? 10 : 20 * maxEntryCount > tableRowCount ? 13 : 16;
    }

    long getFirstRowId() {
        return firstRowId;
    }

    long getEndRowId() {
        return endRowId;
    }

    /** Sorts and writes {@code entries}, which must be the only ones of the run. */
    public void writeEntries(RunEntries entries) throws IOException {
        entries.sortByCode();
        for (int index = 0; index < entries.getSize(); index++) {
            addEntry(entries, index);
        }
    }

    /** The codes must not descend. */
    void addEntry(RunEntries source, int index) throws IOException {
        pending.copyEntry(source, index);
        if (pending.getSize() == RunPartition.MAX_ENTRY_COUNT) {
            writePartition();
        }
    }

    public void finishRun() throws IOException {
        if (pending.getSize() > 0) {
            writePartition();
        }

        writePadding();
        for (byte[] filter : filters) {
            writePagedBytes(filter, filter.length);
            writePadding();
        }
        writeMetadata();
        output.writeTrailer(RunFile.VERSION);
    }

    private void writePadding() throws IOException {
        int byteCount = (int) (RunFile.padOffset(output.getPosition()) - output.getPosition());
        writePagedBytes(new byte[byteCount], byteCount);
    }

    private void writePagedBytes(byte[] bytes, int byteCount) throws IOException {
        for (int start = 0; start < byteCount; ) {
            int freeBytes = PagedRange.PAGE_BYTES - (int) ((output.getPosition() + start) % PagedRange.PAGE_BYTES);
            int length = Math.min(byteCount - start, freeBytes);
            pageChecksum.update(bytes, start, length);
            if (length == freeBytes) {
                endPage();
            }
            start += length;
        }
        output.write(bytes, 0, byteCount);
    }

    private void endPage() {
        pageChecksums.addInt((int) pageChecksum.getValue());
        pageChecksum.reset();
    }

    private void writeMetadata() throws IOException {
        long pagedBytes = output.getPosition();
        if (pagedBytes % PagedRange.PAGE_BYTES != 0) {
            endPage();
        }
        byte[] checksums = new byte[PagedRange.computeChecksumBytes(pagedBytes)];
        ByteBuffer.wrap(checksums).order(Layouts.ORDER).asIntBuffer().put(pageChecksums.toIntArray());
        output.write(checksums);
        byte[] metadata = new byte[partitions.size() * RunFile.RECORD_BYTES + RunFile.SUMMARY_BYTES];
        ByteBuffer buffer = ByteBuffer.wrap(metadata).order(Layouts.ORDER);
        partitions.forEach(partition -> RunFile.writeRecord(partition, buffer));
        buffer.putLong(firstRowId).putLong(endRowId).putLong(pagedBytes).putInt(Checksums.computeChecksum(checksums));
        output.write(metadata);
        output.writeInteger(metadata.length, Integer.BYTES);
        output.writeInteger(Checksums.computeChecksum(metadata), Integer.BYTES);
    }

    private void writePartition() throws IOException {
        RunPartition partition = describePartition();
        filters.add(encodeFilterAndDirectory(partition));
        byte[] chunk = new byte[Math.min(partition.entryCount, CHUNK_ENTRY_COUNT) * partition.entryBytes + Long.BYTES];
        for (int start = 0; start < partition.entryCount; start += CHUNK_ENTRY_COUNT) {
            int count = Math.min(CHUNK_ENTRY_COUNT, partition.entryCount - start);
            encodeEntries(partition, start, count, chunk);
            writePagedBytes(chunk, count * partition.entryBytes);
        }
        partitions.add(partition);
        pending.clear();
    }

    private RunPartition describePartition() {
        int entryCount = pending.getSize();
        long minCode = pending.getCode(0);
        long maxCode = pending.getCode(entryCount - 1);
        long minRowId = Long.MAX_VALUE;
        long maxRowId = 0;
        for (int index = 0; index < entryCount; index++) {
            minRowId = Math.min(minRowId, pending.getRowId(index));
            maxRowId = Math.max(maxRowId, pending.getRowId(index));
        }
        int keyBytes = pending.computeKeyBytes();
        int filterBits = entryCount * (keyBytes > 0 ? keyedFilterBits : DEFAULT_FILTER_BITS);
        return new RunPartition(
                minCode,
                maxCode,
                entryCount,
                minRowId,
                Math.max(1, RunPartition.countBits(maxRowId - minRowId)),
                keyBytes,
                Math.ceilDiv(filterBits, CodeFilter.LINE.getBlockBytes() * Byte.SIZE));
    }

    private byte[] encodeFilterAndDirectory(RunPartition partition) {
        CodeFilter filter = CodeFilter.LINE;
        long[] words = new long[partition.filterBlockCount * filter.blockWordCount];
        char[] bucketStarts = new char[partition.getBucketCount() + 1];
        for (int index = 0; index < partition.entryCount; index++) {
            filter.addHash(words, partition.filterBlockCount, CodeHashes.computeHash(pending.getCode(index)));
            bucketStarts[partition.getBucket(pending.getCode(index)) + 1]++;
        }
        for (int bucket = 1; bucket < bucketStarts.length; bucket++) {
            bucketStarts[bucket] += bucketStarts[bucket - 1];
        }
        byte[] bytes = new byte[words.length * Long.BYTES + partition.getDirectoryBytes()];
        ByteBuffer buffer = ByteBuffer.wrap(bytes).order(Layouts.ORDER);
        buffer.asLongBuffer().put(words);
        buffer.position(words.length * Long.BYTES).asCharBuffer().put(bucketStarts);
        return bytes;
    }

    /** Each field is stored as 8 bytes, whose excess the next field overwrites. */
    private void encodeEntries(RunPartition partition, int start, int count, byte[] target) {
        int sharedBitCount = partition.codeBits % Byte.SIZE;
        for (int index = start, offset = 0; index < start + count; index++) {
            long codeOffset = partition.getCodeOffset(pending.getCode(index));
            long rowIdOffset = pending.getRowId(index) - partition.minRowId;
            ByteArrays.putLong(target, offset, codeOffset);
            int rowIdStart = offset + partition.codeBits / Byte.SIZE;
            ByteArrays.putLong(
                    target,
                    rowIdStart,
                    rowIdOffset << sharedBitCount | (target[rowIdStart] & ((1 << sharedBitCount) - 1)));
            offset += partition.entryBytes;
            for (int wordIndex = 0; wordIndex < partition.getKeyWordCount(); wordIndex++) {
                ByteArrays.putLong(
                        target,
                        offset - partition.keyBytes + wordIndex * Long.BYTES,
                        pending.getKeyWord(index, wordIndex));
            }
        }
    }
}
