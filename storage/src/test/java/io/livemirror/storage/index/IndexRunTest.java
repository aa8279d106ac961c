package io.livemirror.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.file.CheckedFile;
import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.core.io.Disk;
import io.livemirror.core.vector.Vectors;
import io.livemirror.storage.memory.PageLoader;
import io.livemirror.storage.memory.PairArray;
import io.livemirror.storage.object.ObjectOutput;
import io.livemirror.storage.object.SpillDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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

    @ParameterizedTest
    @EnumSource
    void findsExactlyTheKeptEntriesOfOverlappingRunsAfterAMerge(Codes codes, @TempDir Path directory)
            throws IOException {
        int rowCount = RUN_ROW_COUNT * 3 / 2;
        try (SpillDirectory spills = new SpillDirectory(Disk.LOCAL, directory.resolve("spill"), 1 << 16);
                IndexRun older = writeRun(spills, codes, 0);
                IndexRun newer = writeRun(spills, codes, RUN_ROW_COUNT / 2)) {
            List<IndexRun> segments = new ArrayList<>();
            long minCode = Long.MIN_VALUE;
            do {
                try (ObjectOutput output = spills.createOutput()) {
                    IndexRunWriter writer = new IndexRunWriter(output, FIRST_ROW_ID, FIRST_ROW_ID + rowCount);
                    // After the last segment, the sum wraps around.
                    minCode = 1
                            + writer.mergeRuns(
                                    List.of(older, newer),
                                    minCode,
                                    RUN_ROW_COUNT * 3 / 4,
                                    rowId -> (rowId - FIRST_ROW_ID) % 3 != 0);
                    writer.finishRun(ObjectEnvelope.BASE_VERSION);
                    segments.add(openRun(output));
                }
            } while (minCode != Long.MIN_VALUE);

            long[] probes = LongStream.range(0, rowCount + 1000)
                    .map(codes.function)
                    .distinct()
                    .toArray();
            PairArray matches = new PairArray(1);
            try (IndexRun merged = new IndexRun(segments)) {
                new RunProber()
                        .findEntries(
                                new IndexRun[] {merged},
                                probes,
                                Vectors.createRange(0, probes.length),
                                probes.length,
                                matches);
            }

            List<Long> foundOffsets = new ArrayList<>();
            for (int index = 0; index < matches.getSize(); index++) {
                long offset = matches.getValue(index) - FIRST_ROW_ID;
                assertThat(probes[(int) matches.getKey(index)]).isEqualTo(codes.function.applyAsLong(offset));
                foundOffsets.add(offset);
            }
            foundOffsets.sort(null);
            assertThat(foundOffsets)
                    .isEqualTo(LongStream.range(0, rowCount)
                            .filter(offset -> offset % 3 != 0)
                            .boxed()
                            .toList());
        }
    }

    @ParameterizedTest
    @EnumSource
    void coldSearchListsEveryEntryOfACodeInOverlappingRuns(Codes codes, @TempDir Path directory) throws IOException {
        int newerOffset = RUN_ROW_COUNT / 2;
        try (SpillDirectory spills = new SpillDirectory(Disk.LOCAL, directory.resolve("spill"), 1 << 16);
                IndexRun older = writeRun(spills, codes, 0);
                IndexRun newer = writeRun(spills, codes, newerOffset)) {
            PageLoader pages = new PageLoader();
            List<Long> foundOffsets = new ArrayList<>();
            for (long code : LongStream.range(0, 2L * RUN_ROW_COUNT)
                    .map(codes.function)
                    .distinct()
                    .toArray()) {
                ColdRunSearch search = new ColdRunSearch(new IndexRun[] {older, newer}, code, code % 3 == 0);
                for (long rowId = search.findNextRowId(pages);
                        rowId != ColdRunSearch.FINISHED;
                        rowId = search.findNextRowId(pages)) {
                    if (rowId == ColdRunSearch.SUSPENDED) {
                        pages.waitForRanges();
                    } else {
                        assertThat(codes.function.applyAsLong(rowId - FIRST_ROW_ID))
                                .isEqualTo(code);
                        foundOffsets.add(rowId - FIRST_ROW_ID);
                    }
                }
            }
            foundOffsets.sort(null);
            assertThat(foundOffsets)
                    .isEqualTo(LongStream.concat(
                                    LongStream.range(0, RUN_ROW_COUNT),
                                    LongStream.range(newerOffset, newerOffset + RUN_ROW_COUNT))
                            .sorted()
                            .boxed()
                            .toList());
        }
    }

    @Test
    void findsEveryEntryWhileAnotherThreadReusesThePagesMemory(@TempDir Path directory) throws IOException {
        try (SpillDirectory spills = new SpillDirectory(Disk.LOCAL, directory.resolve("spill"), 1 << 16);
                IndexRun run = writeRun(spills, Codes.RANDOM, 0)) {
            Runnable lookups = () -> {
                RunProber prober = new RunProber();
                int batchSize = 50;
                for (long firstIndex = 0; firstIndex < RUN_ROW_COUNT; firstIndex += batchSize) {
                    PairArray matches = new PairArray(batchSize);
                    long[] probes = LongStream.range(firstIndex, firstIndex + batchSize)
                            .map(Codes.RANDOM.function)
                            .toArray();
                    prober.findEntries(
                            new IndexRun[] {run}, probes, Vectors.createRange(0, batchSize), batchSize, matches);
                    assertThat(matches.getSize()).isEqualTo(batchSize);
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

    private static IndexRun writeRun(SpillDirectory spills, Codes codes, long firstOffset) throws IOException {
        PairArray entries = new PairArray(1);
        LongStream.range(firstOffset, firstOffset + RUN_ROW_COUNT)
                .forEach(offset -> entries.addPair(codes.function.applyAsLong(offset), FIRST_ROW_ID + offset));
        try (ObjectOutput output = spills.createOutput()) {
            IndexRunWriter writer =
                    new IndexRunWriter(output, FIRST_ROW_ID + firstOffset, FIRST_ROW_ID + firstOffset + RUN_ROW_COUNT);
            writer.writeEntries(entries);
            writer.finishRun(ObjectEnvelope.BASE_VERSION);
            return openRun(output);
        }
    }

    private static IndexRun openRun(ObjectOutput output) throws IOException {
        return new IndexRun(new CheckedFile(output.openLocalFile(), "run"), POOL, null);
    }
}
