package io.livemirror.storage.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.io.Disk;
import io.livemirror.storage.object.ObjectOutput;
import io.livemirror.storage.object.SpillDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SpilledHistoryTest {
    private static final int ROW_COUNT = 1 << 15;

    @TempDir
    Path directory;

    @Test
    void packsEveryWidth() {
        Random random = new Random(1);
        for (int width = 0; width <= Long.SIZE; width++) {
            for (int count : new int[] {1, 7, 1024}) {
                long[] entries = new long[2 * count];
                long base = random.nextLong();
                for (int index = 0; index < entries.length; index++) {
                    entries[index] = base + (width == 0 ? 0 : random.nextLong() >>> -width);
                }
                byte[] buffer = new byte[PackedEntries.computeMaxBytes(count)];
                random.nextBytes(buffer);
                byte[] packed = Arrays.copyOf(buffer, PackedEntries.packEntries(entries, count, buffer));
                assertThat(PackedEntries.unpackEntries(packed, count, entries[0]))
                        .isEqualTo(entries);
            }
        }
    }

    @Test
    void spilledChainUndoesTheSameDeletionsInAQuarterOfTheBytes() throws IOException {
        Random random = new Random(2);
        long[] timestamps = random.longs(20_000, 0, 3_000).sorted().toArray();
        int[] rowIndexes = random.ints(timestamps.length, 0, ROW_COUNT).toArray();
        DeletionChain chain = new DeletionChain();
        long byteCount = 0;
        try (SpillDirectory spills = new SpillDirectory(Disk.LOCAL, directory, 1 << 16)) {
            for (int index = 0; index < timestamps.length; index++) {
                chain.appendDeletion(timestamps[index], rowIndexes[index]);
                byteCount += index % 6_000 == 5_999 ? spillChunks(chain, spills, new ArrayList<>()) : 0;
            }
        }
        assertThat(byteCount).isBetween(18_000L, 4 * 18_000L);
        for (long timestamp = -1; timestamp <= 3_000; timestamp++) {
            BitSet expectedRows = new BitSet();
            int expectedCount = 0;
            for (int index = timestamps.length - 1; index >= 0 && timestamps[index] > timestamp; index--) {
                expectedRows.set(rowIndexes[index]);
                expectedCount++;
            }
            long[] words = new long[ROW_COUNT / 2 / Long.SIZE];
            chain.undoDeletions(timestamp, ROW_COUNT / 4, ROW_COUNT / 2, words);
            assertThat(BitSet.valueOf(words)).isEqualTo(expectedRows.get(ROW_COUNT / 4, 3 * ROW_COUNT / 4));
            try (HistorySnapshot entries = chain.openSnapshot()) {
                BitSet listedRows = new BitSet();
                entries.forEachEntry(timestamp, Long.MAX_VALUE, (_, rowIndex) -> listedRows.set((int) rowIndex));
                assertThat(listedRows).isEqualTo(expectedRows);
                assertThat(entries.countNewerEntries(timestamp)).isEqualTo(expectedCount);
            }
        }
    }

    @Test
    @Timeout(60)
    void fileIsDeletedOnceItsChunksAreTrimmedAndTheLastSnapshotIsClosed() throws Exception {
        DeletionLog log = new DeletionLog();
        IntStream.range(0, 5_000).forEach(index -> log.appendDeletion(index, index));
        List<HistoryChunk> chunks = new ArrayList<>();
        try (SpillDirectory spills = new SpillDirectory(Disk.LOCAL, directory, 1 << 16)) {
            spillChunks(log, spills, chunks);
        }
        try (HistorySnapshot entries = log.openSnapshot()) {
            log.trimEntries(Long.MAX_VALUE, Long.MAX_VALUE);
            // Files are deleted in the background.
            Thread.sleep(200);
            assertThat(Disk.LOCAL.listFiles(directory)).hasSize(1);
            assertThat(entries.countNewerEntries(999)).isEqualTo(4_000);
        }
        while (!Disk.LOCAL.listFiles(directory).isEmpty()) {
            Thread.sleep(10);
        }
        // This keeps the file reachable, so the garbage collector has not deleted it.
        assertThat(chunks).allMatch(chunk -> chunk.getHeapBytes() == 0);
    }

    private static long spillChunks(HistoryLog log, SpillDirectory spills, List<HistoryChunk> chunks)
            throws IOException {
        log.collectHeapChunks(chunks);
        try (ObjectOutput output = spills.createOutput()) {
            List<HistoryFile.Range> ranges = HistoryFile.writeChunks(chunks, output, "history");
            IntStream.range(0, chunks.size()).forEach(index -> chunks.get(index).moveTo(ranges.get(index)));
            return output.getPosition();
        }
    }
}
