package io.livemirror.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.Checksums;
import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.file.CheckedFile;
import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.core.file.PagedRange;
import io.livemirror.core.io.Disk;
import io.livemirror.core.io.ReadableFile;
import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.memory.Layouts;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.storage.object.ObjectOutput;
import io.livemirror.storage.object.SpillDirectory;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunFileTest {
    private static final BufferPool POOL = new BufferPool(0, () -> 0);
    private static final List<ColumnSchema> TEXT_KEY = List.of(new ColumnSchema(1, "key", DataType.TEXT, false, null));
    private static final int ENTRY_COUNT = 600;
    private static final int FUZZ_ITERATION_COUNT = 1500;

    @TempDir
    Path directory;

    /** The keys of one code differ only in their lengths: each is a prefix of the next, and ends in zeros. */
    @Test
    void confirmsExactlyTheEqualKeysAmongCollidingCodes() throws IOException {
        assertThat(findConfirmedRows(writeRun(ENTRY_COUNT))).isEqualTo(listExpectedRows());
    }

    @Test
    void readsOnlyItsMetadataToOpenAndPassesFewAbsentCodes() throws IOException {
        int entryCount = 3 * RunPartition.MAX_ENTRY_COUNT;
        ReadableFile content = ReadableFile.wrapSegment(MemorySegment.ofArray(writeRun(entryCount)));
        long[] readBytes = {0};
        ReadableFile counted = new ReadableFile() {
            @Override
            public long getByteSize() {
                return content.getByteSize();
            }

            @Override
            public void readBytes(long position, MemorySegment target) throws IOException {
                readBytes[0] += target.byteSize();
                content.readBytes(position, target);
            }
        };
        try (IndexRun run = new IndexRun(new CheckedFile(counted, "run"), POOL, null)) {
            assertThat(readBytes[0]).isLessThan(200);
            long passedCount = LongStream.range(entryCount, 2L * entryCount)
                    .map(CodeHashes::computeHash)
                    .map(hash -> run.getFilter(1)
                            .testHash(run.getPayload(1), PagedRange.NO_ORIGIN, run.getFilterBlockOffset(1, hash), hash))
                    .sum();
            assertThat(passedCount).isLessThan(entryCount / 100);
        }
    }

    @Test
    void neverReturnsAWrongEntryOfADamagedFile() throws IOException {
        byte[] original = writeRun(ENTRY_COUNT);
        Random random = new Random(1);
        int refusalCount = 0;
        for (int iteration = 0; iteration < FUZZ_ITERATION_COUNT; iteration++) {
            byte[] damaged = Arrays.copyOf(
                    original, iteration % 10 == 0 ? 1 + random.nextInt(original.length) : original.length);
            int distance = 1 + random.nextInt(iteration % 2 == 0 ? damaged.length : 150);
            damaged[damaged.length - distance] ^= (byte) (1 + random.nextInt(255));
            try {
                assertThat(findConfirmedRows(damaged)).isEqualTo(listExpectedRows());
            } catch (UnreadableFileException _) {
                refusalCount++;
            }
        }
        assertThat(refusalCount).isGreaterThan(FUZZ_ITERATION_COUNT * 9 / 10);
    }

    /** No exception but that of an unreadable file may end the search, whatever a record with a valid checksum says. */
    @Test
    void refusesInvalidRecordsThatHaveTheirChecksum() throws IOException {
        byte[] original = writeRun(ENTRY_COUNT);
        int metadataBytes = RunFile.RECORD_BYTES + RunFile.SUMMARY_BYTES;
        int footerOffset = original.length - ObjectEnvelope.TRAILER_BYTES - RunFile.FOOTER_BYTES;
        Random random = new Random(2);
        int refusalCount = 0;
        for (int iteration = 0; iteration < FUZZ_ITERATION_COUNT; iteration++) {
            byte[] damaged = original.clone();
            damaged[footerOffset - 1 - random.nextInt(metadataBytes)] ^= (byte) (1 + random.nextInt(255));
            ByteArrays.putInt(
                    damaged,
                    footerOffset + Integer.BYTES,
                    Checksums.computeChecksum(damaged, footerOffset - metadataBytes, metadataBytes));
            try {
                findConfirmedRows(damaged);
            } catch (UnreadableFileException _) {
                refusalCount++;
            }
        }
        assertThat(refusalCount).isGreaterThan(FUZZ_ITERATION_COUNT / 4);
    }

    private static long computeCode(long rowId) {
        return CodeHashes.computeHash(rowId / 3);
    }

    private static int computeKeyLength(int rowId) {
        return 4 + rowId % 45;
    }

    private static void encodeKey(int rowId, InlineKey target) {
        byte[] value = new byte[computeKeyLength(rowId)];
        ByteArrays.putInt(value, 0, rowId / 3);
        target.encodeKey(
                TEXT_KEY, new ColumnVector[] {new BytesVector(value, new int[1], new int[] {value.length}, null)}, 0);
    }

    private static List<String> listExpectedRows() {
        return IntStream.range(0, ENTRY_COUNT)
                .filter(rowId -> computeKeyLength(rowId) < InlineKey.MAX_BYTES)
                .mapToObj(rowId -> rowId + "=" + rowId)
                .sorted()
                .toList();
    }

    private byte[] writeRun(int entryCount) throws IOException {
        RunEntries entries = new RunEntries(entryCount);
        InlineKey key = new InlineKey();
        for (int rowId = 0; rowId < entryCount; rowId++) {
            entries.addEntry(computeCode(rowId), rowId);
            encodeKey(rowId, key);
            for (int wordIndex = 0; wordIndex < key.getWordCount(); wordIndex++) {
                entries.setLastKeyWord(wordIndex, key.getWord(wordIndex));
            }
        }
        try (SpillDirectory spills = new SpillDirectory(Disk.LOCAL, directory.resolve("spill"), 1 << 16);
                ObjectOutput output = spills.createOutput();
                Arena arena = Arena.ofConfined()) {
            IndexRunWriter writer = new IndexRunWriter(output, 0, entryCount, entryCount, entryCount);
            writer.writeEntries(entries);
            writer.finishRun();
            try (ReadableFile file = output.openLocalFile()) {
                MemorySegment content = arena.allocate(file.getByteSize());
                file.readBytes(0, content);
                return content.toArray(Layouts.BYTE);
            }
        }
    }

    /** Returns {@code KEY=ROW_ID} for each match whose entry has the key. */
    private static List<String> findConfirmedRows(byte[] content) {
        List<String> rows = new ArrayList<>();
        try (IndexRun run = new IndexRun(
                new CheckedFile(ReadableFile.wrapSegment(MemorySegment.ofArray(content)), "run"), POOL, null)) {
            RunProber prober = new RunProber();
            prober.startSearch(
                    LongStream.range(0, ENTRY_COUNT)
                            .map(RunFileTest::computeCode)
                            .toArray(),
                    RunFileTest::encodeKey);
            prober.addCodes(new IndexRun[] {run}, -1, Vectors.createRange(0, ENTRY_COUNT), ENTRY_COUNT, _ -> false);
            while (prober.searchNextRuns()) {
                IntStream.range(0, prober.getMatchCount())
                        .filter(prober::hasEqualKey)
                        .forEach(index -> rows.add(prober.getCodeIndex(index) + "=" + prober.getRowId(index)));
            }
        }
        rows.sort(null);
        return rows;
    }
}
