package io.livemirror.storage.index;

import io.livemirror.storage.object.ObjectOutput;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;

/** Writes index runs as release 0.4.0 did, to test their reader. */
final class LegacyRunWriter {
    private LegacyRunWriter() {}

    static void writeRun(ObjectOutput output, int version, RunEntries entries, long firstRowId, long endRowId)
            throws IOException {
        entries.sortByCode();
        List<RunPartition> partitions = new ArrayList<>();
        for (int start = 0; start < entries.getSize(); start += RunPartition.MAX_ENTRY_COUNT) {
            int end = Math.min(entries.getSize(), start + RunPartition.MAX_ENTRY_COUNT);
            partitions.add(RunPartition.createLegacy(
                    entries.getCode(start), entries.getCode(end - 1), end - start, firstRowId, endRowId));
            writeFilterAndDirectory(output, partitions.getLast(), entries, start);
            writeEntries(output, partitions.getLast(), entries, start);
        }
        for (RunPartition partition : partitions) {
            writeLongs(output, partition.minCode, partition.maxCode, partition.entryCount);
        }
        writeLongs(output, firstRowId, endRowId, partitions.size());
        output.writeTrailer(version);
    }

    private static void writeFilterAndDirectory(
            ObjectOutput output, RunPartition partition, RunEntries entries, int start) throws IOException {
        long[] words = new long[partition.filterBlockCount * CodeFilter.WORD.blockWordCount];
        int[] bucketSizes = new int[partition.getBucketCount() + 1];
        for (int index = start; index < start + partition.entryCount; index++) {
            CodeFilter.WORD.addHash(words, partition.filterBlockCount, CodeHashes.computeHash(entries.getCode(index)));
            bucketSizes[partition.getBucket(entries.getCode(index)) + 1]++;
        }
        writeLongs(output, words);
        int bucketStart = 0;
        for (int bucketSize : bucketSizes) {
            bucketStart += bucketSize;
            output.writeInteger(bucketStart, Character.BYTES);
        }
        output.write(new byte[partition.getDirectoryBytes() - bucketSizes.length * Character.BYTES]);
    }

    private static void writeEntries(ObjectOutput output, RunPartition partition, RunEntries entries, int start)
            throws IOException {
        for (int index = start; index < start + partition.entryCount; index++) {
            BigInteger entry = BigInteger.valueOf(entries.getRowId(index) - partition.minRowId)
                    .shiftLeft(partition.codeBits)
                    .or(new BigInteger(Long.toUnsignedString(partition.getCodeOffset(entries.getCode(index)))));
            for (int byteIndex = 0; byteIndex < partition.entryBytes; byteIndex++) {
                output.writeInteger(entry.shiftRight(byteIndex * Byte.SIZE).byteValue(), 1);
            }
        }
    }

    private static void writeLongs(ObjectOutput output, long... values) throws IOException {
        for (long value : values) {
            output.writeInteger(value, Long.BYTES);
        }
    }
}
