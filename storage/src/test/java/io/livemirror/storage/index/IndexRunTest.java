package io.livemirror.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.Checksums;
import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.file.CheckedFile;
import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.core.io.Disk;
import io.livemirror.core.vector.Vectors;
import io.livemirror.storage.memory.PairArray;
import io.livemirror.storage.object.ObjectOutput;
import io.livemirror.storage.object.SpillDirectory;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class IndexRunTest {
    /** Each run has more than one partition. */
    private static final int RUN_ROW_COUNT = 50_000;

    private static final long FIRST_ROW_ID = 1L << 40;
    /** Smaller than one run. */
    private static final BufferPool POOL = new BufferPool(0, () -> 0);

    @SuppressWarnings("ImmutableEnumChecker")
    enum Codes {
        ASCENDING(index -> index * 48),
        RANDOM(CodeHashes::computeHash),
        EXTREME(index -> index % 2 == 0 ? Long.MIN_VALUE + index : Long.MAX_VALUE - index),
        /** Equal codes span the boundaries of partitions. */
        COLLIDING(index -> index % 7);

        private final LongUnaryOperator function;

        Codes(LongUnaryOperator function) {
            this.function = function;
        }
    }

    static Stream<Arguments> listCodesAndVersions() {
        return Arrays.stream(Codes.values())
                .flatMap(codes -> Stream.of(
                        Arguments.of(codes, ObjectEnvelope.BASE_VERSION),
                        Arguments.of(codes, ObjectEnvelope.VALUE_KEYS_VERSION),
                        Arguments.of(codes, RunFile.VERSION)));
    }

    @ParameterizedTest
    @MethodSource("listCodesAndVersions")
    void findsExactlyTheKeptEntriesOfOverlappingRunsAfterAMerge(Codes codes, int version, @TempDir Path directory)
            throws IOException {
        int rowCount = RUN_ROW_COUNT * 3 / 2;
        try (SpillDirectory spills = new SpillDirectory(Disk.LOCAL, directory.resolve("spill"), 1 << 16);
                IndexRun older = writeRun(spills, codes, ObjectEnvelope.BASE_VERSION, 0);
                IndexRun newer = writeRun(spills, codes, version, RUN_ROW_COUNT / 2)) {
            RunMerger.RowFilter filter = (rowIds, _) ->
                    Arrays.setAll(rowIds, index -> (rowIds[index] - FIRST_ROW_ID) % 3 == 0 ? -1 : rowIds[index]);
            List<IndexRun> segments = new ArrayList<>();
            long minCode = Long.MIN_VALUE;
            do {
                try (ObjectOutput output = spills.createOutput()) {
                    IndexRunWriter writer =
                            new IndexRunWriter(output, FIRST_ROW_ID, FIRST_ROW_ID + rowCount, rowCount, rowCount);
                    // After the last segment, the sum wraps around.
                    minCode = 1
                            + RunMerger.mergeRuns(
                                    List.of(older, newer), minCode, RUN_ROW_COUNT * 3 / 4, filter, writer);
                    writer.finishRun();
                    segments.add(openRun(output));
                }
            } while (minCode != Long.MIN_VALUE);
            try (IndexRun merged = new IndexRun(segments)) {
                assertThat(findRowOffsets(codes, rowCount + 1000, merged))
                        .isEqualTo(LongStream.range(0, rowCount)
                                .filter(offset -> offset % 3 != 0)
                                .boxed()
                                .toList());
            }
        }
    }

    @ParameterizedTest
    @MethodSource("listCodesAndVersions")
    void listsEveryEntryOfACodeInOverlappingRuns(Codes codes, int version, @TempDir Path directory) throws IOException {
        int newerOffset = RUN_ROW_COUNT / 2;
        try (SpillDirectory spills = new SpillDirectory(Disk.LOCAL, directory.resolve("spill"), 1 << 16);
                IndexRun older = writeRun(spills, codes, version, 0);
                IndexRun newer = writeRun(spills, codes, version, newerOffset)) {
            assertThat(findRowOffsets(codes, 2 * RUN_ROW_COUNT, older, newer))
                    .isEqualTo(LongStream.concat(
                                    LongStream.range(0, RUN_ROW_COUNT),
                                    LongStream.range(newerOffset, newerOffset + RUN_ROW_COUNT))
                            .sorted()
                            .boxed()
                            .toList());
        }
    }

    /** The checksums are those of the files that release 0.4.0 writes for the same entries, which the other tests therefore read. */
    @ParameterizedTest
    @CsvSource({"ASCENDING, 765794064", "RANDOM, -944473846", "EXTREME, 177543008", "COLLIDING, -1728426089"})
    void legacyWriterWritesTheFilesOfItsRelease(Codes codes, int checksum, @TempDir Path directory) throws IOException {
        try (SpillDirectory spills = new SpillDirectory(Disk.LOCAL, directory.resolve("spill"), 1 << 16);
                IndexRun run = writeRun(spills, codes, ObjectEnvelope.BASE_VERSION, 0);
                Arena arena = Arena.ofConfined()) {
            MemorySegment payload = arena.allocate(run.getPayload(0).getByteSize());
            run.getPayload(0).readPages(0, payload);
            assertThat(Checksums.computeChecksum(payload)).isEqualTo(checksum);
        }
    }

    /** Returns the sorted row offsets of all entries of the codes of the first {@code offsetCount} rows. */
    private static List<Long> findRowOffsets(Codes codes, int offsetCount, IndexRun... runs) {
        long[] probes =
                LongStream.range(0, offsetCount).map(codes.function).distinct().toArray();
        RunProber prober = new RunProber();
        prober.startSearch(probes, null);
        prober.addCodes(runs, 0, Vectors.createRange(0, probes.length), probes.length, index -> probes[index] % 3 == 0);
        List<long[]> matches = new ArrayList<>();
        while (prober.searchNextRuns()) {
            for (int index = 0; index < prober.getMatchCount(); index++) {
                matches.add(new long[] {prober.getCodeIndex(index), prober.getRowId(index)});
            }
        }
        BitSet incomplete = prober.getIncompleteCodeIndexes();
        assertThat(incomplete.isEmpty()).isEqualTo(codes != Codes.COLLIDING);
        matches.removeIf(match -> incomplete.get((int) match[0]));
        for (IndexRun run : runs) {
            incomplete.stream()
                    .forEach(index -> run.forEachRowId(probes[index], rowId -> matches.add(new long[] {index, rowId})));
        }
        assertThat(matches)
                .allMatch(match -> probes[(int) match[0]] == codes.function.applyAsLong(match[1] - FIRST_ROW_ID));
        return matches.stream().map(match -> match[1] - FIRST_ROW_ID).sorted().toList();
    }

    @Test
    void findsEveryEntryWhileAnotherThreadReusesThePagesMemory(@TempDir Path directory) throws IOException {
        try (SpillDirectory spills = new SpillDirectory(Disk.LOCAL, directory.resolve("spill"), 1 << 16);
                IndexRun run = writeRun(spills, Codes.RANDOM, RunFile.VERSION, 0)) {
            Runnable lookups = () -> {
                RunProber prober = new RunProber();
                int batchSize = 50;
                for (long firstIndex = 0; firstIndex < RUN_ROW_COUNT; firstIndex += batchSize) {
                    PairArray matches = new PairArray(batchSize);
                    long[] probes = LongStream.range(firstIndex, firstIndex + batchSize)
                            .map(Codes.RANDOM.function)
                            .toArray();
                    prober.findBoundedEntries(
                            new IndexRun[] {run}, probes, Vectors.createRange(0, batchSize), batchSize, matches);
                    assertThat(matches.getSize()).isEqualTo(batchSize);
                    matches.sortByKey();
                    for (int index = 0; index < batchSize; index++) {
                        assertThat(matches.getValue(index)).isEqualTo(FIRST_ROW_ID + firstIndex + index);
                    }
                }
            };
            CompletableFuture<Void> other = CompletableFuture.runAsync(lookups);
            lookups.run();
            other.join();
        }
    }

    private static IndexRun writeRun(SpillDirectory spills, Codes codes, int version, long firstOffset)
            throws IOException {
        RunEntries entries = new RunEntries(RUN_ROW_COUNT);
        LongStream.range(firstOffset, firstOffset + RUN_ROW_COUNT)
                .forEach(offset -> entries.addEntry(codes.function.applyAsLong(offset), FIRST_ROW_ID + offset));
        try (ObjectOutput output = spills.createOutput()) {
            long firstRowId = FIRST_ROW_ID + firstOffset;
            if (version == RunFile.VERSION) {
                IndexRunWriter writer = new IndexRunWriter(
                        output, firstRowId, firstRowId + RUN_ROW_COUNT, RUN_ROW_COUNT, RUN_ROW_COUNT);
                writer.writeEntries(entries);
                writer.finishRun();
            } else {
                LegacyRunWriter.writeRun(output, version, entries, firstRowId, firstRowId + RUN_ROW_COUNT);
            }
            return openRun(output);
        }
    }

    private static IndexRun openRun(ObjectOutput output) throws IOException {
        return new IndexRun(new CheckedFile(output.openLocalFile(), "run"), POOL, null);
    }
}
