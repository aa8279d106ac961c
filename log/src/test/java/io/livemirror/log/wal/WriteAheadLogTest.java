package io.livemirror.log.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.io.Disk;
import io.livemirror.core.io.DiskFile;
import io.livemirror.core.libc.SystemErrors;
import io.livemirror.core.time.Clock;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the write-ahead log on real files, with all executors on the test's thread. */
class WriteAheadLogTest implements WriteAheadLog.Listener {
    private static final int SEGMENT_BYTES = 8 * Disk.BLOCK_BYTES;
    private static final int GROUP_ID = 7;

    @TempDir
    Path directory;

    private final Map<Long, Long> positions = new HashMap<>();
    private final RandomGenerator random = new SplittableRandom(1);
    private final FullDisk disk = new FullDisk();
    private WriteAheadLog wal;

    @BeforeEach
    void openEmptyLog() throws IOException {
        reopen(true);
        write(new WalRecord.State(GROUP_ID, new byte[] {1}, false));
    }

    @AfterEach
    void closeLog() throws IOException {
        wal.close();
    }

    @Override
    public void onEntryDurable(WalRecord.Entry record, long position) {
        positions.put(record.index(), position);
    }

    @Override
    public void onStateDurable(int groupId) {}

    @Test
    void recoversEntriesAcrossSegmentsAndReadsTheirBodies() throws IOException {
        writeEntries(1, 30, 1);
        byte[] largeBody = new byte[3 * SEGMENT_BYTES];
        random.nextBytes(largeBody);
        write(new WalRecord.Entry(GROUP_ID, 31, new LogEntry(1, false, new byte[0], largeBody), -1));

        List<RecoveredGroup.StoredEntry> entries = recover().getEntriesFrom(1);

        assertThat(entries).hasSize(31);
        assertThat(readBody(entries.get(4).position(), entries.get(4).bodyBytes()))
                .isEqualTo(createBody(5));
        assertThat(readBody(entries.getLast().position(), largeBody.length)).isEqualTo(largeBody);
    }

    @Test
    void entryOfAnotherTermRemovesTheSuffix() throws IOException {
        writeEntries(1, 5, 1);
        writeEntries(3, 3, 2);

        assertThat(recover().getEntriesFrom(1))
                .extracting(stored -> stored.entry().term())
                .containsExactly(1L, 1L, 2L);
    }

    @Test
    void reusedSegmentDoesNotReturnItsOldRecords() throws IOException {
        long firstIndex = 1;
        for (long index = 1; index <= 200; index++) {
            writeEntries(index, index, 1);
            firstIndex = index;
            wal.release(positions.get(index));
        }

        RecoveredGroup group = recover();

        assertThat(Disk.LOCAL.listFiles(directory)).hasSizeLessThan(6);
        assertThat(group.getState()).containsExactly(1);
        assertThat(group.getEntriesFrom(firstIndex)).hasSize(1);
        assertThat(readBody(positions.get(1L), createBody(1).length)).isNull();
    }

    @Test
    void tornLastFrameIsNotCorruption() throws IOException {
        writeEntries(1, 3, 1);
        flipBit(3);

        reopen(false);

        assertThat(wal.takeRecoveredGroup(GROUP_ID).getEntriesFrom(1)).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 30})
    void corruptFrameKeepsOnlyTheEarlierRecords(int entryCount) throws IOException {
        writeEntries(1, entryCount, 1);
        flipBit(3);

        assertThat(readBody(positions.get(3L), createBody(3).length)).isNull();
        assertThatThrownBy(() -> reopen(false)).hasMessageContaining("has an invalid frame at offset=16384");
        assertThat(recover().getEntriesFrom(1)).hasSize(2);
        writeEntries(3, 3, 2);
        reopen(false);
        assertThat(wal.takeRecoveredGroup(GROUP_ID).getEntriesFrom(1)).hasSize(3);
    }

    @ParameterizedTest
    @CsvSource({"3,0", "3,5", "3,9", "3,17", "3,26", "30,0", "30,9", "30,40"})
    void corruptHeaderOfTheNewestSegmentIsCorruption(int entryCount, int offset) throws IOException {
        writeEntries(1, entryCount, 1);
        overwriteByte(Disk.LOCAL.listFiles(directory).getLast(), offset);

        assertThatThrownBy(() -> reopen(false)).hasMessageContaining("has an invalid frame at offset=0");
        reopen(true);
        reopen(false);
    }

    @Test
    void tornHeaderOfAReusedFileIsNotCorruption() throws IOException {
        writeEntries(1, 30, 1);
        wal.release(positions.get(30L));
        writeEntries(31, 35, 1);
        overwriteByte(Disk.LOCAL.listFiles(directory).getFirst(), 0);

        reopen(false);
        assertThat(wal.takeRecoveredGroup(GROUP_ID).getEntriesFrom(30)).hasSize(6);
    }

    @Test
    void damagedLastEntryOfAnIdleLogIsCorruption() throws IOException {
        writeEntries(1, 3, 1);
        wal.terminateIdleLog(0);
        wal.flush(this);
        long endPosition = wal.getEndPosition();
        wal.terminateIdleLog(0);
        wal.flush(this);
        assertThat(wal.getEndPosition()).isEqualTo(endPosition);
        flipBit(3);

        assertThatThrownBy(() -> reopen(false)).hasMessageContaining("has an invalid frame");
    }

    @Test
    void damagedLastEntryOfAStoppedLogIsCorruption() throws IOException {
        writeEntries(1, 3, 1);
        wal.terminateStoppedLog();
        flipBit(3);

        assertThatThrownBy(() -> reopen(false)).hasMessageContaining("has an invalid frame");
    }

    @Test
    void missingSegmentIsCorruption() throws IOException {
        writeEntries(1, 30, 1);
        Files.delete(Disk.LOCAL.listFiles(directory).get(1));

        assertThatThrownBy(() -> reopen(false)).hasMessageContaining("no valid segment of generation=2");
    }

    @Test
    void copiesKeepLaterEntriesAndOutliveTheirOriginals() throws IOException {
        writeEntries(1, 20, 1);
        long copyStartPosition = wal.getEndPosition();
        copyEntries(1, 10);
        assertThat(recover().getEntriesFrom(1)).hasSize(20);
        writeEntries(21, 21, 1);
        copyEntries(11, 20);
        wal.release(copyStartPosition);
        wal.flush(this);
        writeEntries(22, 40, 1);

        List<RecoveredGroup.StoredEntry> entries = recover().getEntriesFrom(1);

        assertThat(entries).hasSize(40).allMatch(entry -> entry.position() >= copyStartPosition);
        assertThat(readBody(entries.get(4).position(), entries.get(4).bodyBytes()))
                .isEqualTo(createBody(5));
    }

    @Test
    void repeatsAWriteUntilTheDiskHasSpace() throws IOException {
        disk.refusedWriteCount = 2;
        writeEntries(1, 3, 1);
        assertThat(disk.refusedWriteCount).isZero();
        assertThat(recover().getEntriesFrom(1)).hasSize(3);

        disk.refusedWriteCount = 1;
        wal.stopWaitingForSpace();
        assertThatThrownBy(() -> writeEntries(4, 4, 1)).hasMessageContaining(disk.refusalMessage);
    }

    @Test
    void repeatsAWriteThatExceedsTheQuota() throws IOException {
        disk.refusalMessage = SystemErrors.listOutOfSpaceMessages().getLast();
        disk.refusedWriteCount = 1;
        writeEntries(1, 3, 1);
        assertThat(disk.refusedWriteCount).isZero();
        assertThat(recover().getEntriesFrom(1)).hasSize(3);
    }

    @Test
    void repeatsTheCreationOfASegmentUntilTheDiskHasSpace() throws IOException {
        disk.refusedCreationCount = 2;
        writeEntries(1, 100, 1);
        assertThat(disk.refusedCreationCount).isZero();
        assertThat(recover().getEntriesFrom(1)).hasSize(100);
    }

    @Test
    void deletesReleasedSegmentsAtOnceIfTheDiskIsLow() throws IOException {
        writeEntries(1, 100, 1);
        assertThat(Disk.LOCAL.listFiles(directory)).hasSizeGreaterThan(10);
        wal.setDiskLow(true);
        wal.release(positions.get(100L));
        wal.flush(this);
        assertThat(Disk.LOCAL.listFiles(directory)).hasSizeLessThan(5);
        assertThat(recover().getEntriesFrom(100)).hasSize(1);
    }

    @Test
    void droppedGroupIsNotRecovered() throws IOException {
        writeEntries(1, 3, 1);
        write(new WalRecord.Drop(GROUP_ID));

        assertThat(recover()).isNull();
    }

    private RecoveredGroup recover() throws IOException {
        reopen(true);
        return wal.takeRecoveredGroup(GROUP_ID);
    }

    private void reopen(boolean discardsCorruptSuffix) throws IOException {
        if (wal != null) {
            wal.close();
        }
        WalEnvironment environment = new WalEnvironment(
                disk.createView(), directory, Clock.SYSTEM, random, Runnable::run, Runnable::run, Runnable::run);
        wal = new WriteAheadLog(environment, SEGMENT_BYTES, discardsCorruptSuffix);
    }

    private void writeEntries(long firstIndex, long lastIndex, long term) {
        for (long index = firstIndex; index <= lastIndex; index++) {
            write(new WalRecord.Entry(GROUP_ID, index, new LogEntry(term, false, new byte[3], createBody(index)), -1));
        }
    }

    private void copyEntries(long firstIndex, long lastIndex) {
        for (long index = firstIndex; index <= lastIndex; index++) {
            LogEntry entry = new LogEntry(1, false, new byte[3], createBody(index));
            write(new WalRecord.Entry(GROUP_ID, index, entry, WalRecord.Entry.COPY_WRITE_ID));
        }
    }

    private void write(WalRecord record) {
        long recordNumber = wal.append(record);
        assertThat(wal.isDurable(recordNumber)).isFalse();
        wal.flush(this);
        assertThat(wal.isDurable(recordNumber)).isTrue();
    }

    private byte[] readBody(long position, int length) {
        byte[][] result = new byte[1][];
        wal.readBodies(new long[] {position}, new int[] {length}, bodies -> result[0] = bodies[0]);
        return result[0];
    }

    /** Damages the body of an entry in the first segment. */
    private void flipBit(long index) throws IOException {
        overwriteByte(Disk.LOCAL.listFiles(directory).getFirst(), Segment.extractOffset(positions.get(index)));
    }

    private static void overwriteByte(Path path, int offset) throws IOException {
        try (DiskFile file = Disk.LOCAL.openFile(path)) {
            file.write(offset, ByteBuffer.wrap(new byte[] {'c'}));
            file.sync();
        }
    }

    private static byte[] createBody(long index) {
        return ("body " + index).getBytes(StandardCharsets.UTF_8);
    }
}
