package io.livemirror.storage.index;

import io.livemirror.core.file.SequentialReader;
import io.livemirror.storage.memory.PairArray;
import io.livemirror.storage.object.ObjectOutput;
import java.io.IOException;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/** Streams an {@link IndexRun}, holding one partition in memory. */
public final class IndexRunWriter {
    private final ObjectOutput output;
    private final long firstRowId;
    private final long endRowId;
    private final PairArray pending = new PairArray(1024);
    private final LongStream.Builder partitionRecords = LongStream.builder();
    private int partitionCount;

    public IndexRunWriter(ObjectOutput output, long firstRowId, long endRowId) {
        this.output = output;
        this.firstRowId = firstRowId;
        this.endRowId = endRowId;
    }

    /** Sorts and writes (code, row id) pairs, which must be the only entries of the run. */
    public void writeEntries(PairArray entries) throws IOException {
        entries.sortByKey();
        for (int index = 0; index < entries.getSize(); index++) {
            addEntry(entries.getKey(index), entries.getValue(index));
        }
    }

    /**
     * Writes the merged entries of {@code runs} from {@code minCode}, which must be the only entries of the file. It
     * stops between two codes once it has read {@code maxEntryCount} entries.
     *
     * @param runs ordered by row id; where their ranges overlap, the entries of the earlier one are used
     * @param filter selects the row ids to keep
     * @return the last code that the file covers, which is {@link Long#MAX_VALUE} if no entry remains
     */
    public long mergeRuns(List<IndexRun> runs, long minCode, int maxEntryCount, LongPredicate filter)
            throws IOException {
        RunCursor[] cursors = new RunCursor[runs.size()];
        int cursorCount = 0;
        long minRowId = firstRowId;
        for (IndexRun run : runs) {
            RunCursor cursor = new RunCursor(run, minRowId);
            if (cursor.seekCode(minCode)) {
                cursors[cursorCount++] = cursor;
            }
            minRowId = Math.max(minRowId, run.getEndRowId());
        }
        long lastCode = minCode;
        for (long readCount = 0; cursorCount > 0; readCount++) {
            int lowest = 0;
            for (int index = 1; index < cursorCount; index++) {
                lowest = cursors[index].code < cursors[lowest].code ? index : lowest;
            }
            RunCursor cursor = cursors[lowest];
            if (readCount >= maxEntryCount && cursor.code != lastCode) {
                return lastCode;
            }
            lastCode = cursor.code;
            if (cursor.rowId >= cursor.minRowId && cursor.rowId < endRowId && filter.test(cursor.rowId)) {
                addEntry(cursor.code, cursor.rowId);
            }
            if (!cursor.advanceEntry()) {
                cursors[lowest] = cursors[--cursorCount];
            }
        }
        return Long.MAX_VALUE;
    }

    private void addEntry(long code, long rowId) throws IOException {
        pending.addPair(code, rowId);
        if (pending.getSize() == RunPartition.MAX_ENTRY_COUNT) {
            writePartition();
        }
    }

    public void finishRun(int formatVersion) throws IOException {
        if (pending.getSize() > 0) {
            writePartition();
        }
        addRecord(firstRowId, endRowId, partitionCount);
        for (long value : partitionRecords.build().toArray()) {
            output.writeInteger(value, Long.BYTES);
        }
        output.writeTrailer(formatVersion);
    }

    private void writePartition() throws IOException {
        int entryCount = pending.getSize();
        RunPartition partition = new RunPartition(
                pending.getKey(0), pending.getKey(entryCount - 1), entryCount, firstRowId, endRowId, 0);
        long[] filter = new long[partition.filterWordCount];
        int[] bucketSizes = new int[partition.getBucketCount()];
        for (int index = 0; index < entryCount; index++) {
            long hash = CodeHashes.computeHash(pending.getKey(index));
            filter[CodeHashes.getFilterWordIndex(hash, filter.length)] |= CodeHashes.getFilterMask(hash);
            bucketSizes[partition.getBucket(pending.getKey(index))]++;
        }
        for (long word : filter) {
            output.writeInteger(word, Long.BYTES);
        }
        int bucketStart = 0;
        for (int bucketSize : bucketSizes) {
            output.writeInteger(bucketStart, Short.BYTES);
            bucketStart += bucketSize;
        }
        output.writeInteger(entryCount, Short.BYTES);
        for (int index = 0; index < entryCount; index++) {
            output.writeInteger(partition.getCodeOffset(pending.getKey(index)), partition.codeBytes);
            output.writeInteger(pending.getValue(index) - firstRowId, partition.rowIdBytes);
        }
        addRecord(partition.minCode, partition.maxCode, entryCount);
        partitionCount++;
        pending.clear();
    }

    private void addRecord(long first, long second, long third) {
        partitionRecords.add(first).add(second).add(third);
    }

    /** Iterates over the entries of one run. */
    private static final class RunCursor {
        private final IndexRun run;
        private final long minRowId;
        private final PairArray entries = new PairArray(1024);
        private int nextPartitionIndex;
        private int nextEntryIndex;
        private long code;
        private long rowId;

        RunCursor(IndexRun run, long minRowId) {
            this.run = run;
            this.minRowId = minRowId;
        }

        /** Moves to the first entry whose code is at least {@code minCode}, and returns whether there is one. */
        boolean seekCode(long minCode) {
            int[] partitionIndexes = new int[1];
            run.findPartitionIndexes(new long[] {minCode}, new int[1], 1, partitionIndexes);
            nextPartitionIndex = partitionIndexes[0];
            while (advanceEntry()) {
                if (code >= minCode) {
                    return true;
                }
            }
            return false;
        }

        boolean advanceEntry() {
            if (nextEntryIndex == entries.getSize()) {
                if (nextPartitionIndex == run.getPartitions().length) {
                    return false;
                }
                entries.clear();
                try (SequentialReader reader = new SequentialReader(run.getPayload(nextPartitionIndex))) {
                    run.getPartitions()[nextPartitionIndex++].decodeEntries(reader, entries);
                }
                nextEntryIndex = 0;
            }
            code = entries.getKey(nextEntryIndex);
            rowId = entries.getValue(nextEntryIndex++);
            return true;
        }
    }
}
