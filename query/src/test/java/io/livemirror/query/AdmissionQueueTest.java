package io.livemirror.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.thread.ResourceShare;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionQueueTest {
    /** This class runs six queries, and four of one role. */
    private static final long SCAN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long MEMORY_BYTES = 1000;

    private final AdmissionQueue queue = new AdmissionQueue(128, 4, MEMORY_BYTES);
    private final List<CostPermit> granted = new ArrayList<>();

    private CostPermit requestPermit(int roleId, long startMicros, long costNanos, Consumer<CostPermit> editor) {
        CostPermit permit = new CostPermit(
                CostPermit.Lane.DEFAULT, new ResourceShare(1, 0, 100, roleId), startMicros, costNanos, 1);
        permit.grantListener = () -> granted.add(permit);
        editor.accept(permit);
        queue.addPermit(permit);
        return permit;
    }

    private CostPermit requestScan(int roleId) {
        return requestPermit(roleId, 0, SCAN_NANOS, _ -> {});
    }

    private void runSeconds(int seconds) {
        IntStream.range(0, seconds * QueryService.TICKS_PER_SECOND).forEach(_ -> queue.onTick());
    }

    @Test
    void fullClassKeepsOutNeitherCheaperNorMoreExpensiveQueriesNorDashboards() {
        IntStream.range(0, 50).forEach(this::requestScan);
        assertThat(granted).hasSize(6);
        for (long costNanos : List.of(0L, SCAN_NANOS / 5, SCAN_NANOS * 5, Long.MAX_VALUE)) {
            assertThat(requestPermit(0, 0, costNanos, _ -> {}).isGranted()).isTrue();
        }
        CostPermit dashboard = new CostPermit(CostPermit.Lane.FRESH, ResourceShare.SYSTEM, 0, SCAN_NANOS, 1);
        queue.addPermit(dashboard);
        assertThat(dashboard.isGranted()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"35, 160", "60, 130", "220, 900"})
    void shortQueryDoesNotWaitBehindJoinsOfItsClassOrForTheirMemory(long shortMillis, long joinMillis) {
        IntStream.range(0, 500)
                .forEach(roleId -> requestPermit(
                        roleId, 0, TimeUnit.MILLISECONDS.toNanos(joinMillis), permit -> permit.grantBytes = 200));
        for (int roleId = 500; roleId < 506; roleId++) {
            assertThat(requestPermit(
                                    roleId,
                                    0,
                                    TimeUnit.MILLISECONDS.toNanos(shortMillis),
                                    permit -> permit.grantBytes = 1)
                            .isGranted())
                    .isTrue();
        }
    }

    @Test
    void backlogOfCheaperQueriesLeavesOnePermitToTheMoreExpensiveOnesOfItsClass() {
        IntStream.range(0, 50).forEach(roleId -> requestPermit(roleId, 0, SCAN_NANOS / 2, _ -> {}));
        IntStream.range(50, 100).forEach(this::requestScan);
        for (int count = 7; count < 20; count++) {
            assertThat(granted).hasSize(count);
            assertThat(granted.getLast().costNanos).isEqualTo(SCAN_NANOS);
            queue.removePermit(granted.getLast());
        }
    }

    @Test
    void oldestQueryOfARoleGoesFirstAndARepeatedRemovalGrantsNoMore() {
        List.of(1, 2, 3, 4, 9, 7, 8).forEach(startMicros -> requestPermit(0, startMicros, SCAN_NANOS, _ -> {}));
        queue.removePermit(granted.getFirst());
        queue.removePermit(granted.getFirst());
        assertThat(granted).map(permit -> permit.queryStartMicros).containsExactly(1L, 2L, 3L, 4L, 7L);
    }

    @Test
    void admitsAnotherRoleBesideABacklog() {
        IntStream.range(0, 40).forEach(_ -> requestScan(0));
        runSeconds(60);
        assertThat(requestScan(7).isGranted()).isTrue();
    }

    @Test
    void servesEachOfManyRolesBeforeAnyRunsTwice() {
        IntStream.range(0, 1200).forEach(index -> requestScan(index % 600));
        for (int index = 0; index < 1200; index++) {
            assertThat(granted).hasSize(Math.min(1200, index + 6));
            queue.removePermit(granted.get(index));
        }
        assertThat(granted.subList(0, 600)).map(permit -> permit.share).doesNotHaveDuplicates();
    }

    @Test
    void grantsFitTheMemoryAndALargeOneIsNotOvertaken() {
        CostPermit first = requestPermit(1, 0, SCAN_NANOS, permit -> permit.grantBytes = 600);
        CostPermit large = requestPermit(2, 0, SCAN_NANOS, permit -> permit.grantBytes = 2 * MEMORY_BYTES);
        requestPermit(3, 0, SCAN_NANOS, permit -> permit.grantBytes = 100);
        assertThat(granted).containsExactly(first);
        queue.removePermit(first);
        assertThat(granted).containsExactly(first, large);
    }

    @Test
    void queriesOnAFewNodesCountAsFractions() {
        IntStream.range(0, 50).forEach(roleId -> queue.addPermit(createSmallScan(roleId)));
        assertThat(granted).hasSize(24);
    }

    private CostPermit createSmallScan(int roleId) {
        CostPermit permit =
                new CostPermit(CostPermit.Lane.DEFAULT, new ResourceShare(1, 0, 100, roleId), 0, SCAN_NANOS, 0.25f);
        permit.grantListener = () -> granted.add(permit);
        return permit;
    }

    /** With memory, the intervals are 2, 3, 4 s and so on. Without, two queries start at once, and one more every 10 s up to the limit. */
    @ParameterizedTest
    @CsvSource({"false, 6, 15", "true, 2, 7"})
    void stalledClassAdmitsMoreAtGrowingIntervals(boolean isShortOfMemory, int initialCount, int countAfterAMinute) {
        IntStream.range(0, 200)
                .forEach(roleId ->
                        requestPermit(roleId, 0, SCAN_NANOS, permit -> permit.isShortOfMemory = isShortOfMemory));
        assertThat(granted).hasSize(initialCount);
        runSeconds(60);
        assertThat(granted).hasSize(countAfterAMinute);
    }
}
