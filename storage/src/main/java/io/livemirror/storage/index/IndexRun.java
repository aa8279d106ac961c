package io.livemirror.storage.index;

import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.file.CheckedFile;
import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.core.file.PagedRange;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.storage.memory.CacheLines;
import io.livemirror.storage.object.ObjectOutput;
import io.livemirror.storage.object.RangeObject;
import io.livemirror.storage.object.SourceObjects;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The immutable (key code, row id) entries of one row id range, sorted by code. An entry whose row has since been
 * deleted is skipped by its reader, so runs have no tombstones. A large run is several files, its <em>segments</em>, each
 * with a range of codes.
 */
public final class IndexRun implements AutoCloseable {
    private static final int LONGS_PER_SUMMARY = 4;

    private final List<RunFile> files;

    /** For each partition, the payload of its file. */
    private final PagedRange[] payloads;

    private final List<RangeObject> objects;

    private final long firstRowId;
    private final long endRowId;
    private final long entryCount;
    private final RunPartition[] partitions;
    private final long minCode;
    private final long maxCode;
    /** For each partition, its maximum code, minimum code, filter offset, and filter blocks above their words: half a cache line. */
    private final long[] summaries;

    private long firstVersionNumber;

    /** Opens the run in {@code content}, which it then owns. {@code object} is null for a local run. */
    IndexRun(CheckedFile content, BufferPool pool, @Nullable RangeObject object) {
        objects = object == null ? List.of() : List.of(object);
        RunFile file = RunFile.openFile(content, pool);
        files = List.of(file);
        firstRowId = file.firstRowId();
        endRowId = file.endRowId();
        partitions = file.partitions().toArray(RunPartition[]::new);
        summaries = new long[partitions.length * LONGS_PER_SUMMARY];
        payloads = new PagedRange[partitions.length];
        Arrays.fill(payloads, file.pages());
        long totalCount = 0;
        for (int index = 0; index < partitions.length; index++) {
            RunPartition partition = partitions[index];
            long filterSize = (long) partition.filterBlockCount << Integer.SIZE | file.filter().blockWordCount;
            long[] summary = {partition.maxCode, partition.minCode, partition.filterOffset, filterSize};
            System.arraycopy(summary, 0, summaries, index * LONGS_PER_SUMMARY, LONGS_PER_SUMMARY);
            totalCount += partition.entryCount;
        }
        entryCount = totalCount;
        minCode = totalCount == 0 ? Long.MAX_VALUE : partitions[0].minCode;
        maxCode = totalCount == 0 ? Long.MIN_VALUE : partitions[partitions.length - 1].maxCode;
    }

    /** Takes over the files of all {@code segments} of a run, which are ordered by code. */
    IndexRun(List<IndexRun> segments) {
        files = segments.stream().flatMap(segment -> segment.files.stream()).toList();
        objects = segments.stream().flatMap(segment -> segment.objects.stream()).toList();
        firstRowId = segments.getFirst().firstRowId;
        endRowId = segments.getFirst().endRowId;
        entryCount = segments.stream().mapToLong(IndexRun::getEntryCount).sum();
        minCode = segments.stream().mapToLong(segment -> segment.minCode).min().orElseThrow();
        maxCode = segments.stream().mapToLong(segment -> segment.maxCode).max().orElseThrow();
        partitions = new RunPartition
                [segments.stream()
                        .mapToInt(segment -> segment.partitions.length)
                        .sum()];
        payloads = new PagedRange[partitions.length];
        summaries = new long[partitions.length * LONGS_PER_SUMMARY];
        int offset = 0;
        for (IndexRun segment : segments) {
            System.arraycopy(segment.partitions, 0, partitions, offset, segment.partitions.length);
            System.arraycopy(segment.payloads, 0, payloads, offset, segment.payloads.length);
            System.arraycopy(segment.summaries, 0, summaries, offset * LONGS_PER_SUMMARY, segment.summaries.length);
            offset += segment.partitions.length;
        }
    }

    /** Unless it {@code verifiesContent}, a page is verified only when it is read. */
    public static IndexRun openObject(
            SourceObjects objects, RangeObject object, ObjectStore.Caching caching, boolean verifiesContent)
            throws IOException {
        return objects.openObject(object.name(), caching, (file, pool) -> {
            IndexRun run = new IndexRun(file, pool, object);
            if (verifiesContent && !run.files.getFirst().isLegacy()) {
                ObjectEnvelope.verifyPayload(file);
            }
            return run;
        });
    }

    /** Keeps what has been written to {@code output} on the local disk. {@code name} identifies it in errors. */
    public static IndexRun openLocally(SourceObjects objects, ObjectOutput output, String name) throws IOException {
        return objects.openLocally(output, name, (file, pool) -> new IndexRun(file, pool, null));
    }

    /** Loads the run while the pool has room, so that replay does not have to. */
    public void preloadPages() {
        files.forEach(file -> file.pages().preloadPages());
    }

    PagedRange getPayload(int partitionIndex) {
        return payloads[partitionIndex];
    }

    RunPartition[] getPartitions() {
        return partitions;
    }

    /** Returns a meaningless value that depends on the array lengths, on which {@link #touchSummaries} branches. */
    long touchArrayLengths() {
        return (long) summaries.length + partitions.length + payloads.length;
    }

    /** Returns a meaningless value that depends on the lines that a search for partitions reads. */
    long touchSummaries() {
        return CacheLines.touchArray(summaries) + (payloads.length == 0 ? 0 : payloads[0].touchPageSlot(0));
    }

    /** Stores those of the first {@code count} of {@code indexes} whose codes are in bounds, and returns how many. */
    int selectInBounds(long[] codes, int[] indexes, int count, int[] selected) {
        int selectedCount = 0;
        for (int index = 0; index < count; index++) {
            long code = codes[indexes[index]];
            selected[selectedCount] = indexes[index];
            selectedCount += 1 + (computeLessMask(code, minCode) | computeLessMask(maxCode, code));
        }
        return selectedCount;
    }

    /**
     * Stores, for each selected code, the index of the first partition whose codes reach it. The searches advance
     * together, so that none waits for its own previous load.
     */
    void findPartitionIndexes(long[] codes, int[] selected, int count, int[] partitionIndexes) {
        Arrays.fill(partitionIndexes, 0, count, 0);
        for (int length = partitions.length; length > 1; length -= length >>> 1) {
            int half = length >>> 1;
            for (int index = 0; index < count; index++) {
                long pivot = summaries[(partitionIndexes[index] + half - 1) * LONGS_PER_SUMMARY];
                partitionIndexes[index] += half & computeLessMask(pivot, codes[selected[index]]);
            }
        }
    }

    /** Returns the last partition whose bounds include {@code code}, or -1. */
    int findLastPartitionIndex(long code) {
        if (code < minCode || code > maxCode) {
            return -1;
        }
        int low = 0;
        for (int length = partitions.length; length > 1; length -= length >>> 1) {
            int half = length >>> 1;
            low += startsAtOrBefore(low + half, code) ? half : 0;
        }
        return code <= summaries[low * LONGS_PER_SUMMARY] ? low : -1;
    }

    /** Passes the row id of each entry of {@code code} to {@code consumer}, and returns their number. */
    public long forEachRowId(long code, LongConsumer consumer) {
        long count = 0;
        for (int index = findLastPartitionIndex(code); index >= 0 && partitions[index].maxCode >= code; index--) {
            RunPartition partition = partitions[index];
            PagedRange payload = payloads[index];
            long codeOffset = partition.getCodeOffset(code);
            int bounds = (int) payload.readLong(partition.getDirectoryOffset(partition.getBucket(code)));
            int end = bounds >>> Short.SIZE;
            for (int entry = partition.findFirstEntry(payload, PagedRange.NO_ORIGIN, bounds & 0xFFFF, end, codeOffset);
                    entry < end && partition.readCodeOffset(payload, PagedRange.NO_ORIGIN, entry) == codeOffset;
                    entry++, count++) {
                consumer.accept(partition.readRowId(payload, PagedRange.NO_ORIGIN, entry));
            }
        }
        return count;
    }

    /** Returns -1 if {@code left < right} and 0 otherwise, without a branch to mispredict. */
    static int computeLessMask(long left, long right) {
        long difference = left - right;
        return (int) ((difference ^ ((left ^ right) & (difference ^ left))) >> 63);
    }

    /** Returns whether a partition exists and starts at or before {@code code}. */
    boolean startsAtOrBefore(int partitionIndex, long code) {
        return partitionIndex < partitions.length && summaries[partitionIndex * LONGS_PER_SUMMARY + 1] <= code;
    }

    CodeFilter getFilter(int partitionIndex) {
        return (int) summaries[partitionIndex * LONGS_PER_SUMMARY + 3] == 1 ? CodeFilter.WORD : CodeFilter.LINE;
    }

    long getFilterBlockOffset(int partitionIndex, long hash) {
        int offset = partitionIndex * LONGS_PER_SUMMARY;
        long filterSize = summaries[offset + 3];
        long blockIndex = CodeFilter.getBlockIndex(hash, (int) (filterSize >>> Integer.SIZE));
        return summaries[offset + 2] + blockIndex * (int) filterSize * Long.BYTES;
    }

    /** Returns the uploaded objects, oldest first, or none if the run is a local file. */
    public List<RangeObject> getObjects() {
        return objects;
    }

    public long getFirstRowId() {
        return firstRowId;
    }

    public long getEndRowId() {
        return endRowId;
    }

    /** Returns whether the run stores hashed keys, although some of its entries can lack them. */
    public boolean hasInlineKeys() {
        return partitions.length > 0 && partitions[0].keyBytes > 0;
    }

    long getMinCode() {
        return minCode;
    }

    public long getEntryCount() {
        return entryCount;
    }

    public long getByteSize() {
        return files.stream()
                .mapToLong(file -> file.content().file().getByteSize())
                .sum();
    }

    /** Returns the number of the first source version that has this run. */
    public long getFirstVersionNumber() {
        return firstVersionNumber;
    }

    public void setFirstVersionNumber(long versionNumber) {
        firstVersionNumber = versionNumber;
    }

    @Override
    public void close() {
        files.forEach(RunFile::closeFile);
    }
}
