package io.livemirror.storage.index;

import io.livemirror.core.encoding.Layouts;
import io.livemirror.storage.memory.Mapping;
import io.livemirror.storage.memory.NativeMemory;
import io.livemirror.storage.object.Envelope;
import io.livemirror.storage.object.RangeObject;
import io.livemirror.storage.object.SourceObjects;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * The immutable (key code, row id) entries of one row id range, sorted by code, in a mapped file. An entry whose row has
 * since been deleted is skipped by its reader, so runs have no tombstones.
 *
 * <p>The payload is the {@link RunPartition}s; then the minimum code, maximum code and entry count of each; then the
 * first row id, the end row id and the partition count; all as 64-bit integers.
 */
public final class IndexRun implements AutoCloseable {
    private static final int LONGS_PER_RECORD = 3;

    private final Mapping mapping;
    private final @Nullable RangeObject object;
    private final long firstRowId;
    private final long endRowId;
    private final long entryCount;
    private final RunPartition[] partitions;
    private final long[] maxCodes;
    private long firstVersionNumber;

    /** Verifies and opens the run in {@code mapping}, which it then owns. {@code object} is null for a local run. */
    public IndexRun(Mapping mapping, @Nullable RangeObject object, String description) {
        this.mapping = mapping;
        this.object = object;
        // Verification also maps the pages, so the replay thread takes no page fault for a run that is cached.
        MemorySegment payload = Envelope.readPayload(mapping.getSegment(), description);
        NativeMemory.adviseRange(payload.address(), payload.byteSize(), NativeMemory.Advice.RANDOM_ACCESS);
        long[] footer = readRecords(payload, 1);
        firstRowId = footer[0];
        endRowId = footer[1];
        partitions = new RunPartition[(int) footer[2]];
        maxCodes = new long[partitions.length];
        long[] records = readRecords(payload, partitions.length + 1);
        long address = payload.address();
        long totalCount = 0;
        for (int index = 0; index < partitions.length; index++) {
            int offset = index * LONGS_PER_RECORD;
            maxCodes[index] = records[offset + 1];
            partitions[index] = new RunPartition(
                    records[offset], maxCodes[index], (int) records[offset + 2], firstRowId, endRowId, address);
            address = partitions[index].getEndAddress();
            totalCount += partitions[index].entryCount;
        }
        entryCount = totalCount;
    }

    public static IndexRun openObject(SourceObjects objects, RangeObject object) throws IOException {
        return objects.openObject(
                object.name(), mapping -> new IndexRun(mapping, object, objects.formatKey(object.name())));
    }

    private static long[] readRecords(MemorySegment payload, int recordCount) {
        return payload.asSlice(payload.byteSize() - (long) recordCount * LONGS_PER_RECORD * Long.BYTES)
                .toArray(Layouts.LONG);
    }

    RunPartition[] getPartitions() {
        return partitions;
    }

    /** Returns the index of the first partition whose codes reach {@code code}, or the partition count. */
    int findPartitionIndex(long code) {
        if (maxCodes.length == 0 || code > maxCodes[maxCodes.length - 1]) {
            return maxCodes.length;
        }
        int low = 0;
        for (int length = maxCodes.length; length > 1; length -= length >>> 1) {
            int half = length >>> 1;
            low += maxCodes[low + half - 1] < code ? half : 0;
        }
        return low;
    }

    /** Returns the uploaded object, or null if the run is a local file. */
    public @Nullable RangeObject getObject() {
        return object;
    }

    public long getFirstRowId() {
        return firstRowId;
    }

    public long getEndRowId() {
        return endRowId;
    }

    public long getEntryCount() {
        return entryCount;
    }

    public long getByteSize() {
        return mapping.getSegment().byteSize();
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
        mapping.close();
    }
}
