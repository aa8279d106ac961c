package io.livemirror.execution.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.io.DiskSpace;
import io.livemirror.core.memory.Layouts;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueryQuotaTest {
    private static final Batch BATCH = new Batch(
            new ColumnVector[] {new LongVector(new Random(1).longs(1000).toArray(), null)}, 1000);

    @TempDir
    Path directory;

    private static void assertFails(Runnable action, SqlState expected) {
        assertThatThrownBy(action::run)
                .isInstanceOfSatisfying(
                        LivemirrorException.class,
                        error -> assertThat(error.getSqlState()).isEqualTo(expected));
    }

    @Test
    void sharesTheSpillLimitBetweenFilesAndReturnsItOnClose() {
        SpillSpace space = new SpillSpace(directory, 20_000, DiskSpace.UNLIMITED);
        try (SpillFile first = new SpillFile(space)) {
            try (SpillFile second = new SpillFile(space)) {
                first.appendBatch(BATCH);
                second.appendBatch(BATCH);
                assertFails(() -> first.appendBatch(BATCH), SqlState.CONFIGURATION_LIMIT_EXCEEDED);
            }
            assertThat(first.appendBatch(BATCH)).isEqualTo(1);
        }
        assertThat(space.getUsedBytes()).isZero();
    }

    @Test
    void stopsSpillsBeforeChangesAsTheDiskFills() {
        AtomicLong freeBytes = new AtomicLong(50L << 30);
        DiskSpace disk = new DiskSpace(100L << 30, freeBytes::get);
        try (SpillFile file = new SpillFile(new SpillSpace(directory, Long.MAX_VALUE, disk))) {
            file.appendBatch(BATCH);
            freeBytes.set(4L << 30);
            disk.refreshFreeBytes();
            assertFails(() -> file.appendBatch(BATCH), SqlState.DISK_FULL);
            assertThat(disk.hasRoomForChanges(0)).isTrue();
            assertThat(disk.hasRoomForChanges(1L << 30))
                    .as("with a log that storage has yet to write")
                    .isFalse();
        }
    }

    @Test
    void keepsTheLastOfTheBudgetForSmallReservations() {
        MemoryPool node = new MemoryPool(100 << 20);
        node.createReservation().resize(89 << 20, "a scan");
        assertFails(() -> node.createReservation().resize(2 << 20, "another scan"), SqlState.OUT_OF_MEMORY);
        IntStream.range(0, 11).forEach(_ -> node.createReservation().resize(1 << 20, "a probe"));
        assertThat(node.getReservedBytes()).isEqualTo(node.getLimitBytes());
    }

    @Test
    void reservesNativeBuffersAgainstTheQuerysShare() {
        MemoryPool node = new MemoryPool(1 << 20, 4 << 20);
        try (MemoryReservation reservation = node.createChild(1 << 19).createReservation()) {
            NativeBuffer buffer = reservation.createNativeBuffer();
            buffer.resize(8, "a test");
            buffer.getSegment().set(Layouts.LONG, 0, 42);
            assertThat(buffer.tryResize(1 << 20)).isTrue();
            assertThat(buffer.tryResize(2 << 20)).isFalse();
            assertFails(() -> buffer.resize(3 << 20, "a test"), SqlState.OUT_OF_MEMORY);
            assertThat(Arrays.stream(buffer.getSegment().toArray(Layouts.LONG)).sum())
                    .isEqualTo(42);
            assertThat(node.getNativePool().getReservedBytes()).isEqualTo(1 << 20);
            assertThat(node.getReservedBytes()).isZero();
        }
        assertThat(node.getNativePool().getReservedBytes()).isZero();
    }
}
