package io.livemirror.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.thread.ResourceShare;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionQueueTest {
    private static final long SCAN_NANOS = TimeUnit.SECONDS.toNanos(100);
    private static final long LARGE_BYTES = 8 << 20;

    private final AdmissionQueue queue = new AdmissionQueue(3, 1, () -> false);

    private AdmissionQueue.Permit requestPermit(long expectedNanos, long measuredNanos) {
        return queue.requestPermit(
                ResourceShare.SYSTEM,
                expectedNanos,
                () -> measuredNanos,
                () -> LARGE_BYTES,
                () -> false,
                () -> false,
                () -> {});
    }

    @Test
    void queuesScansCheapestFirstAndStillAdmitsProbes() {
        AdmissionQueue.Permit first = requestPermit(SCAN_NANOS, 0);
        requestPermit(SCAN_NANOS, 0);
        AdmissionQueue.Permit expensive = requestPermit(SCAN_NANOS, 0);
        AdmissionQueue.Permit cheaper = requestPermit(SCAN_NANOS / 2, 0);
        assertThat(queue.getWaitingCount()).isEqualTo(2);
        assertThat(requestPermit(0, 0).isGranted()).isTrue();

        first.release();
        first.release();
        assertThat(cheaper.isGranted()).isTrue();
        assertThat(expensive.isGranted()).isFalse();
    }

    @Test
    void admitsFewScansWhileQueriesWaitForMemory() {
        AtomicBoolean isUnderPressure = new AtomicBoolean(true);
        AdmissionQueue largeQueue = new AdmissionQueue(128, 32, isUnderPressure::get);
        for (int roleId = 0; roleId < 10; roleId++) {
            for (long costNanos : List.of(0L, SCAN_NANOS)) {
                largeQueue.requestPermit(
                        new ResourceShare(1, 0, 100, roleId),
                        costNanos,
                        () -> 0,
                        () -> LARGE_BYTES,
                        () -> false,
                        () -> false,
                        () -> {});
            }
        }
        assertThat(largeQueue.getWaitingCount()).isEqualTo(8);
        isUnderPressure.set(false);
        largeQueue.onTick();
        assertThat(largeQueue.getWaitingCount()).isZero();
    }

    @Test
    void admitsAnotherRoleBesideABacklog() {
        AdmissionQueue largeQueue = new AdmissionQueue(128, 1, () -> false);
        IntStream.range(0, 40)
                .forEach(_ -> largeQueue.requestPermit(
                        ResourceShare.SYSTEM,
                        SCAN_NANOS,
                        () -> 0,
                        () -> LARGE_BYTES,
                        () -> false,
                        () -> false,
                        () -> {}));
        IntStream.range(0, 600).forEach(_ -> largeQueue.onTick());
        assertThat(largeQueue
                        .requestPermit(
                                new ResourceShare(1, 0, 100, 7),
                                SCAN_NANOS,
                                () -> 0,
                                () -> LARGE_BYTES,
                                () -> false,
                                () -> false,
                                () -> {})
                        .isGranted())
                .isTrue();
    }

    @Test
    void boundsTheQueriesOfManyRolesAndServesEachBeforeAnyRunsTwice() {
        List<Integer> grantedIndexes = new ArrayList<>();
        List<AdmissionQueue.Permit> permits = IntStream.range(0, 1200)
                .mapToObj(index -> queue.requestPermit(
                        new ResourceShare(1, 0, 100, index % 600),
                        SCAN_NANOS,
                        () -> 0,
                        () -> LARGE_BYTES,
                        () -> false,
                        () -> false,
                        () -> grantedIndexes.add(index)))
                .toList();
        assertThat(grantedIndexes).hasSize(6);
        IntStream.range(0, 1200)
                .forEach(index -> permits.get(grantedIndexes.get(index)).release());
        assertThat(grantedIndexes.subList(0, 600)).allMatch(index -> index < 600);
    }

    @Test
    void admitsNoExtraQueryOfARoleThatIsShortOfMemory() {
        IntStream.range(0, 5)
                .forEach(_ -> queue.requestPermit(
                        ResourceShare.SYSTEM,
                        SCAN_NANOS,
                        () -> 0,
                        () -> LARGE_BYTES,
                        () -> true,
                        () -> false,
                        () -> {}));
        IntStream.range(0, 100).forEach(_ -> queue.onTick());
        assertThat(queue.getWaitingCount()).isEqualTo(3);
    }

    @Test
    void countsAnUnderestimatedQueryByItsMeasuredCost() {
        IntStream.range(0, 3).forEach(_ -> requestPermit(0, SCAN_NANOS));
        AdmissionQueue.Permit probe = requestPermit(0, 0);
        assertThat(probe.isGranted()).isFalse();

        queue.onTick();
        assertThat(probe.isGranted()).isTrue();
        assertThat(requestPermit(SCAN_NANOS, 0).isGranted()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"false, true, 188", "true, true, 194", "false, false, 0"})
    void restartsTheUnderestimatedQueriesThatExceedTheirClass(
            boolean isUnderPressure, boolean canRestart, int expectedCount) {
        AdmissionQueue largeQueue = new AdmissionQueue(128, 1, () -> isUnderPressure);
        AtomicInteger restartCount = new AtomicInteger();
        IntStream.range(0, 200)
                .forEach(roleId -> largeQueue.requestPermit(
                        new ResourceShare(1, 0, 100, roleId),
                        0,
                        () -> SCAN_NANOS,
                        () -> LARGE_BYTES,
                        () -> false,
                        () -> canRestart && restartCount.incrementAndGet() > 0,
                        () -> {}));
        largeQueue.onTick();
        assertThat(restartCount).hasValue(expectedCount);
    }

    @ParameterizedTest
    @ValueSource(longs = {10, 50, 100_000})
    void extraPermitsOfManyRolesBecomeRare(long costMillis) {
        AdmissionQueue largeQueue = new AdmissionQueue(128, 1, () -> false);
        IntStream.range(0, 200)
                .forEach(roleId -> largeQueue.requestPermit(
                        new ResourceShare(1, 0, 100, roleId),
                        TimeUnit.MILLISECONDS.toNanos(costMillis),
                        () -> 0,
                        () -> LARGE_BYTES,
                        () -> false,
                        () -> false,
                        () -> {}));
        int initialCount = largeQueue.getWaitingCount();
        IntStream.range(0, 120 * QueryService.TICKS_PER_SECOND).forEach(_ -> largeQueue.onTick());
        assertThat(initialCount - largeQueue.getWaitingCount()).isBetween(5, 50);
    }

    /** 12 queries start at once. In 60 s, a constant interval of 2.1 s adds 28, and a growing one 7. */
    @ParameterizedTest
    @CsvSource({"false, 28", "true, 7"})
    void longQueriesDelayExtraPermitsOnlyUnderMemoryPressure(boolean hasPressure, int expectedCount) {
        AtomicBoolean isUnderPressure = new AtomicBoolean();
        AdmissionQueue largeQueue = new AdmissionQueue(128, 1, isUnderPressure::get);
        IntStream.range(0, 200)
                .forEach(roleId -> largeQueue.requestPermit(
                        new ResourceShare(1, 0, 100, roleId),
                        SCAN_NANOS,
                        () -> SCAN_NANOS,
                        () -> LARGE_BYTES,
                        () -> false,
                        () -> false,
                        () -> {}));
        isUnderPressure.set(hasPressure);
        int initialCount = largeQueue.getWaitingCount();
        IntStream.range(0, 60 * QueryService.TICKS_PER_SECOND).forEach(_ -> largeQueue.onTick());
        assertThat(initialCount - largeQueue.getWaitingCount()).isEqualTo(expectedCount);
    }

    /** Of two queries of each of 30 roles, the last class takes 12, or 6 under pressure. */
    @ParameterizedTest
    @CsvSource({"false, 200, 30, 48", "false, 2000, 30, 30", "true, 200, 54, 54"})
    void oneQueryOfEachRoleContinuesWhileItHoldsLittleMemory(
            boolean isUnderPressure, long costMillis, int expectedCount, int expectedCountAfterGrowth) {
        AdmissionQueue largeQueue = new AdmissionQueue(128, 1, () -> isUnderPressure);
        AtomicInteger restartCount = new AtomicInteger();
        AtomicLong heldBytes = new AtomicLong();
        IntStream.range(0, 60)
                .forEach(index -> largeQueue.requestPermit(
                        new ResourceShare(1, 0, 100, index % 30),
                        0,
                        () -> TimeUnit.MILLISECONDS.toNanos(costMillis),
                        heldBytes::get,
                        () -> false,
                        () -> restartCount.incrementAndGet() > 0,
                        () -> {}));
        largeQueue.onTick();
        assertThat(restartCount).hasValue(expectedCount);

        heldBytes.set(LARGE_BYTES);
        largeQueue.onTick();
        assertThat(restartCount).hasValue(expectedCountAfterGrowth);
    }

    @Test
    void admitsMoreScansUpToTheLimitWhileNoneFinishes() {
        IntStream.range(0, 5).forEach(_ -> requestPermit(SCAN_NANOS, 0));
        assertThat(queue.getWaitingCount()).isEqualTo(3);
        IntStream.range(0, 100).forEach(_ -> queue.onTick());
        assertThat(queue.getWaitingCount()).isEqualTo(2);
    }
}
