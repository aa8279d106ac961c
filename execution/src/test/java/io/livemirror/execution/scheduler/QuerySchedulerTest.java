package io.livemirror.execution.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.Values;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.execution.memory.QueryOwner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Tests the slot limit, priorities, cancellation and failure of parallel loops. */
@Timeout(60)
final class QuerySchedulerTest {
    private final MemoryPool memory = new MemoryPool(64 << 20);

    @Test
    void reservesLargeBatchesUntilTheirLoopEnds() {
        try (QueryScheduler scheduler = new QueryScheduler(1, memory)) {
            QueryTask task = scheduler.createTask(false);
            Runnable query = () -> {
                task.runParallel(1, () -> _ -> {
                    Values.checkByteCount(32 << 10);
                    assertThat(memory.getReservedBytes()).isZero();
                    Values.checkByteCount(8 << 20);
                    assertThat(memory.getReservedBytes()).isEqualTo(32 << 20);
                    assertThatThrownBy(() -> Values.checkByteCount(20 << 20))
                            .hasMessageStartingWith("out of memory: a computation on long values needs 83886080 bytes");
                });
                assertThat(memory.getReservedBytes()).isZero();
            };
            CompletableFuture.runAsync(query, task::start).join();
        }
    }

    @Test
    void deferredCancellationLetsShortWorkFinishAndStopsLongWork() {
        try (QueryScheduler scheduler = new QueryScheduler(1, memory)) {
            QueryTask task = scheduler.createTask(false);
            AtomicLong yieldCount = new AtomicLong();
            Runnable work = () -> {
                task.cancel(new LivemirrorException(SqlState.QUERY_CANCELED, "cancelled by the test"));
                while (true) {
                    task.yieldSlot();
                    yieldCount.incrementAndGet();
                }
            };
            assertThatThrownBy(CompletableFuture.runAsync(() -> task.runSharedWork(work), task::start)::join)
                    .hasMessageContaining("cancelled by the test");
            assertThat(yieldCount).hasPositiveValue();
        }
    }

    @Test
    void sharedWorkTakesItsSlotBackFromARunningQuery() {
        try (QueryScheduler scheduler = new QueryScheduler(1, memory)) {
            QueryTask holder = scheduler.createTask(true);
            CompletableFuture<Boolean> hasOtherStarted = new CompletableFuture<>();
            CompletableFuture<Boolean> hasHolderResumed = new CompletableFuture<>();
            holder.start(() -> holder.runSharedWork(() -> {
                scheduler.createTask(true).start(() -> {
                    hasOtherStarted.complete(true);
                    hasHolderResumed.join();
                });
                holder.callBlocking(hasOtherStarted::join);
                hasHolderResumed.complete(true);
            }));
            assertThat(hasHolderResumed).succeedsWithin(Duration.ofSeconds(30));
        }
    }

    @Test
    void longSharedWorkYieldsOnlyAfterItsRetention() {
        try (QueryScheduler scheduler = new QueryScheduler(1, memory)) {
            QueryTask holder = scheduler.createTask(true);
            CompletableFuture<Long> holderCostNanos = new CompletableFuture<>();
            holder.start(() -> holder.runSharedWork(() -> {
                scheduler.createTask(true).start(() -> holderCostNanos.complete(holder.getLocalCostNanos()));
                while (!holderCostNanos.isDone()) {
                    holder.yieldSlot();
                }
            }));
            assertThat(holderCostNanos.join())
                    .isGreaterThanOrEqualTo(Duration.ofMillis(20).toNanos());
        }
    }

    @Test
    void processesEachItemOnceWithinTheSlotsAndExtraSlots() {
        AtomicInteger runningCount = new AtomicInteger();
        AtomicInteger peakCount = new AtomicInteger();
        AtomicLong indexSum = new AtomicLong();
        try (QueryScheduler scheduler = new QueryScheduler(3, memory)) {
            List<CompletableFuture<Void>> futures = new ArrayList<>();
            for (int taskIndex = 0; taskIndex < 10; taskIndex++) {
                QueryTask task = scheduler.createTask(taskIndex % 2 == 0);
                futures.add(CompletableFuture.runAsync(
                        () -> task.runParallel(200, () -> itemIndex -> {
                            peakCount.accumulateAndGet(runningCount.incrementAndGet(), Math::max);
                            spinBriefly();
                            indexSum.addAndGet(itemIndex);
                            runningCount.decrementAndGet();
                        }),
                        task::start));
            }
            futures.forEach(CompletableFuture::join);
        }
        assertThat(indexSum.get()).isEqualTo(10L * 199 * 200 / 2);
        assertThat(peakCount.get()).isBetween(1, 2 * 3);
    }

    @Test
    void newQueryPreemptsEndlessOneAndCancelsIt() {
        try (QueryScheduler scheduler = new QueryScheduler(1, memory)) {
            QueryTask endless = scheduler.createTask(false);
            CompletableFuture<Void> result = CompletableFuture.runAsync(
                    () -> endless.runParallel(Integer.MAX_VALUE, () -> _ -> spinBriefly()), endless::start);
            scheduler
                    .createTask(true)
                    .start(() -> endless.cancel(new LivemirrorException(SqlState.QUERY_CANCELED, "cancelled")));
            assertThatThrownBy(result::join).hasRootCauseMessage("cancelled");
        }
    }

    @Test
    void blockingCallThatYieldsNestsAndWaitsKeepsTheSlotCount() {
        try (QueryScheduler scheduler = new QueryScheduler(1, memory)) {
            for (int round = 0; round < 3; round++) {
                QueryTask task = scheduler.createTask(false);
                AtomicInteger checkCount = new AtomicInteger();
                Runnable query = () -> task.callBlocking(() -> {
                    while (!QueryThread.getCurrent().isInBackground()) {
                        spinBriefly();
                        task.yieldSlot();
                    }
                    task.waitUntil(() -> checkCount.incrementAndGet() > 1);
                    return task.callBlocking(() -> true);
                });
                assertThat(CompletableFuture.runAsync(query, task::start)).succeedsWithin(Duration.ofSeconds(30));
            }
        }
    }

    private static void spinBriefly() {
        for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < 100_000; ) {
            Thread.onSpinWait();
        }
    }

    @Test
    void longQueriesShareTheOrdinarySlots() {
        AtomicInteger runningCount = new AtomicInteger();
        AtomicInteger peakCount = new AtomicInteger();
        try (QueryScheduler scheduler = new QueryScheduler(2, memory)) {
            List<QueryTask> tasks =
                    Stream.generate(() -> scheduler.createTask(false)).limit(8).toList();
            tasks.stream()
                    .map(task -> CompletableFuture.runAsync(
                            () -> task.runParallel(400, () -> _ -> {
                                int count = QueryThread.getCurrent().isInBackground() ? 1 : 0;
                                peakCount.accumulateAndGet(runningCount.addAndGet(count), Math::max);
                                spinBriefly();
                                runningCount.addAndGet(-count);
                            }),
                            task::start))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        assertThat(peakCount.get()).isBetween(1, 2);
    }

    /** The long query keeps the only background slot, because it never yields. */
    @Test
    void shortQueryDoesNotWaitForBackgroundSlots() {
        try (QueryScheduler scheduler = new QueryScheduler(1, memory)) {
            CompletableFuture<Void> isInBackground = new CompletableFuture<>();
            CompletableFuture<Void> mayEnd = new CompletableFuture<>();
            QueryTask scan = scheduler.createTask(false);
            scan.start(() -> {
                while (!QueryThread.getCurrent().isInBackground()) {
                    scan.yieldSlot();
                }
                isInBackground.complete(null);
                mayEnd.join();
            });
            isInBackground.join();
            scheduler.createTask(true).start(() -> mayEnd.complete(null));
            assertThat(mayEnd).succeedsWithin(Duration.ofSeconds(30));
        }
    }

    @Test
    void scansOfOneRoleFinishOldestFirstAfterCheaperOnes() {
        try (QueryScheduler scheduler = new QueryScheduler(1, memory)) {
            CompletableFuture<Void> mayStart = new CompletableFuture<>();
            scheduler.createTask(false).startInBackground(mayStart::join);
            List<Long> finishedStartTimes = new CopyOnWriteArrayList<>();
            List<CompletableFuture<Void>> results = new ArrayList<>();
            for (long startMicros : List.of(3L, 1L, 5L, 4L, 2L)) {
                QueryTask task = createScan(scheduler, startMicros, Duration.ofSeconds(startMicros == 5 ? 1 : 10));
                Runnable scan = () -> {
                    task.runParallel(300, () -> _ -> spinBriefly());
                    finishedStartTimes.add(startMicros);
                };
                results.add(CompletableFuture.runAsync(scan, task::start));
            }
            mayStart.complete(null);
            results.forEach(CompletableFuture::join);
            assertThat(finishedStartTimes).containsExactly(5L, 1L, 2L, 3L, 4L);
        }
    }

    @Test
    void youngerScanProgressesBesideAnEndlessOneAndItsWaitIsRecorded() {
        try (QueryScheduler scheduler = new QueryScheduler(1, memory)) {
            QueryTask endless = createScan(scheduler, 1, Duration.ofHours(1));
            var _ = CompletableFuture.runAsync(
                    () -> endless.runParallel(Integer.MAX_VALUE, () -> _ -> spinBriefly()), endless::start);
            createScan(scheduler, 2, Duration.ofHours(1))
                    .start(() -> endless.cancel(new LivemirrorException(SqlState.QUERY_CANCELED, "cancelled")));
            while (scheduler.getHistory().listTasks().size() < 2) {
                scheduler.background.grantOverdueRequest();
                LockSupport.parkNanos(1_000_000);
            }
            assertThat(scheduler.getHistory().listTasks())
                    .filteredOn(task -> task.queryStartMicros() == 2)
                    .singleElement()
                    .matches(task ->
                            task.slotWaitNanos() >= Duration.ofMillis(500).toNanos() && !task.isCancelled());
        }
    }

    @Test
    void suspendedTaskLeavesItsSlotAndContinuesWhereItStopped() {
        try (QueryScheduler scheduler = new QueryScheduler(1, memory)) {
            QueryTask task = scheduler.createTask(false);
            AtomicInteger itemCount = new AtomicInteger();
            CompletableFuture<Void> result = CompletableFuture.runAsync(
                    () -> task.runParallel(10, () -> _ -> task.setSuspended(itemCount.incrementAndGet() == 3)),
                    task::start);
            while (!task.isWaitingForSignal()) {
                LockSupport.parkNanos(1_000_000);
            }
            CompletableFuture.runAsync(() -> {}, scheduler.createTask(false)::start)
                    .join();
            assertThat(itemCount).hasValue(3);
            task.setSuspended(false);
            result.join();
            assertThat(itemCount).hasValue(10);
        }
    }

    private static QueryTask createScan(QueryScheduler scheduler, long startMicros, Duration expectedCost) {
        QueryTask task =
                scheduler.createTask(false, new QueryOwner(QueryOwner.SYSTEM.share(), 100, true, startMicros, 0));
        task.setExpectedCost(expectedCost.toNanos());
        return task;
    }

    /** Each slot yields a third of a core, because its thread spends the rest waking up. */
    @Test
    void throttleAddsSlotsUntilIdleCoresAreUsedAndThenRemovesThem() {
        SlotThrottle throttle = new SlotThrottle(4, 1.5, 0);
        int slotCount = 4;
        for (int tick = 0; tick < 20; tick++) {
            double usedCores = Math.min(3, slotCount / 3.0);
            slotCount = computeSlotCount(throttle, slotCount, usedCores, 3 - usedCores);
        }
        assertThat(slotCount).isBetween(8, 9);
        for (int tick = 0; tick < 20; tick++) {
            slotCount = throttle.computeSlotCount(slotCount, false, 100, 3, 1);
        }
        assertThat(slotCount).isEqualTo(4);
    }

    @Test
    void delaysThatOccurWithoutScansLeaveNoCoreIdle() {
        ReplayHeadroom headroom = new ReplayHeadroom();
        double fraction = 1;
        for (int tick = 1; tick <= 100; tick++) {
            fraction = headroom.updateFraction(1000L * tick, 100L * tick, tick > 95);
        }
        assertThat(fraction).isZero();
    }

    @Test
    void throttleShrinksAtOnceAndGrowsByOneSlot() {
        SlotThrottle throttle = new SlotThrottle(16, 2, 4);
        assertThat(computeSlotCount(throttle, 16, 16, 0)).isEqualTo(12);
        assertThat(computeSlotCount(throttle, 12, 12, 4)).isEqualTo(12);
        assertThat(computeSlotCount(throttle, 12, 12, 9)).isEqualTo(13);
        assertThat(computeSlotCount(throttle, 16, 16, 9)).isEqualTo(16);
    }

    @Test
    void throttleAddsSlotsOnSaturatedMachineUntilPoolGetsItsGuaranteedCores() {
        SlotThrottle throttle = new SlotThrottle(16, 2, 4);
        int slotCount = 2;
        for (int tick = 0; tick < 20; tick++) {
            slotCount = computeSlotCount(throttle, slotCount, 0.25 * slotCount, 0);
        }
        assertThat(slotCount).isEqualTo(8);
    }

    @Test
    void poolBelowItsGuaranteeKeepsAllSlotsForBursts() {
        assertThat(new SlotThrottle(16, 2, 4).computeSlotCount(16, false, 100, 0, 1))
                .isEqualTo(16);
    }

    @Test
    void scansTakeAllIdleCoresUntilReplayIsDelayed() {
        SlotThrottle throttle = new SlotThrottle(16, 2, 4);
        ReplayHeadroom headroom = new ReplayHeadroom();
        int freeCoreCount = 10;
        int slotCount = 2;
        List<Integer> slotCounts = new ArrayList<>();

        for (int tick = 0; tick < 32; tick++) {
            double headroomFraction = headroom.updateFraction(1000L * tick, 20L * Math.max(0, tick - 29), true);
            throttle.recordUsage(100L * slotCount);
            slotCount = throttle.computeSlotCount(slotCount, true, 100, freeCoreCount - slotCount, headroomFraction);
            slotCounts.add(slotCount);
        }

        assertThat(slotCounts).endsWith(freeCoreCount, freeCoreCount - 2, freeCoreCount - 4);
    }

    private static int computeSlotCount(SlotThrottle throttle, int slotCount, double usedCores, double idleCores) {
        throttle.recordUsage((long) (100 * usedCores));
        return throttle.computeSlotCount(slotCount, true, 100, idleCores, 1);
    }

    /** The dashboard keeps the only slot of the throttled pool, because it never yields. */
    @Test
    void tinyQueryDoesNotWaitForThrottledPool() {
        try (QueryScheduler scheduler = new QueryScheduler(4, memory)) {
            scheduler.foreground.setSlotCount(1);
            CompletableFuture<Void> mayEnd = new CompletableFuture<>();
            scheduler.createTask(true).start(mayEnd::join);
            scheduler.createTask(false).start(() -> mayEnd.complete(null));
            assertThat(mayEnd).succeedsWithin(Duration.ofSeconds(30));
        }
    }

    @Test
    void longComputationLeavesTheForegroundAndCanBeCancelled() {
        try (QueryScheduler scheduler = new QueryScheduler(1, memory)) {
            QueryTask endless = scheduler.createTask(false);
            CompletableFuture<Void> result = CompletableFuture.runAsync(
                    () -> {
                        while (true) {
                            ThreadBudget.checkCancellation();
                        }
                    },
                    endless::start);
            scheduler
                    .createTask(true)
                    .start(() -> endless.cancel(new LivemirrorException(SqlState.QUERY_CANCELED, "cancelled")));
            assertThatThrownBy(result::join).hasRootCauseMessage("cancelled");
        }
    }

    @Test
    void everyQueryCompletesWhileTheSlotCountChanges() {
        AtomicLong itemCount = new AtomicLong();
        try (QueryScheduler scheduler = new QueryScheduler(4, memory)) {
            CompletableFuture<Void> completion =
                    CompletableFuture.allOf(Stream.generate(() -> scheduler.createTask(false))
                            .limit(6)
                            .map(task -> CompletableFuture.runAsync(
                                    () -> task.runParallel(400, () -> _ -> {
                                        spinBriefly();
                                        itemCount.incrementAndGet();
                                    }),
                                    task::start))
                            .toArray(CompletableFuture<?>[]::new));
            Random random = new Random(3);
            while (!completion.isDone()) {
                scheduler.background.setSlotCount(1 + random.nextInt(4));
                LockSupport.parkNanos(500_000);
            }
        }
        assertThat(itemCount.get()).isEqualTo(6 * 400);
    }

    @Test
    void waitingTaskGivesUpItsSlot() {
        try (QueryScheduler scheduler = new QueryScheduler(1, memory)) {
            AtomicBoolean isReady = new AtomicBoolean();
            QueryTask waiting = scheduler.createTask(false);
            CompletableFuture<Void> result =
                    CompletableFuture.runAsync(() -> waiting.waitUntil(isReady::get), waiting::start);
            scheduler.createTask(false).start(() -> {
                isReady.set(true);
                waiting.signalWaiters();
            });
            assertThat(result).succeedsWithin(Duration.ofSeconds(30));
        }
    }

    @Test
    void failureWakesTheOtherWorkersOfTheLoop() {
        try (QueryScheduler scheduler = new QueryScheduler(2, memory)) {
            QueryTask task = scheduler.createTask(false);
            CompletableFuture<Void> result = CompletableFuture.runAsync(
                    () -> task.runParallel(1002, () -> itemIndex -> {
                        spinBriefly();
                        if (itemIndex == 1000) {
                            task.waitUntil(() -> false);
                        } else if (itemIndex == 1001) {
                            throw new IllegalStateException("item failed");
                        }
                    }),
                    task::start);
            assertThatThrownBy(result::join).hasRootCauseMessage("item failed");
        }
    }
}
