package io.livemirror.execution.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.io.DiskSpace;
import io.livemirror.core.thread.ResourceShare;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.memory.QueryOwner;
import io.livemirror.execution.memory.RoleMemories;
import io.livemirror.execution.memory.SpillFile;
import io.livemirror.execution.memory.SpillSpace;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How roles share a node's CPU time and query memory. */
@Timeout(120)
final class RoleSharingTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final MemoryPool memory = new MemoryPool(100 << 20);
    private final QueryScheduler scheduler = new QueryScheduler(1, memory);
    private final List<QueryTask> tasks = new ArrayList<>();

    @AfterEach
    void checkForLeaks() {
        tasks.forEach(task -> task.cancel(new LivemirrorException(SqlState.QUERY_CANCELED, "the test has ended")));
        waitUntil(() -> memory.getReservedBytes() == 0);
        scheduler.close();
    }

    private static void waitUntil(BooleanSupplier condition) {
        for (long startNanos = System.nanoTime(); !condition.getAsBoolean(); LockSupport.parkNanos(1_000_000)) {
            assertThat(System.nanoTime() - startNanos).isLessThan(TIMEOUT.toNanos());
        }
    }

    /** A query with a higher {@code roleId} is younger. */
    private static QueryOwner createOwner(int roleId) {
        return new QueryOwner(new ResourceShare(1, 0, 100, roleId), 100, true, roleId, 0);
    }

    private QueryTask createTask(int roleId) {
        tasks.add(scheduler.createTask(false, createOwner(roleId)));
        return tasks.getLast();
    }

    /** Returns once the task holds {@code mebibytes}, which it keeps while it runs {@code body}. */
    private static CompletableFuture<Void> startHolding(
            QueryTask task, int mebibytes, Consumer<MemoryReservation> body) {
        CompletableFuture<Void> isHolding = new CompletableFuture<>();
        CompletableFuture<Void> result = CompletableFuture.runAsync(
                () -> {
                    try (MemoryReservation reservation = task.getMemory().createReservation()) {
                        reservation.resize(mebibytes << 20, "a test");
                        isHolding.complete(null);
                        body.accept(reservation);
                    }
                },
                task::start);
        assertThat(isHolding).succeedsWithin(TIMEOUT);
        return result;
    }

    @Test
    void roleWithOneQueryGetsAsMuchCpuTimeAsRoleWithEight() {
        for (int index = 0; index < 9; index++) {
            QueryTask task = createTask(index == 0 ? 1 : 2);
            var _ = CompletableFuture.runAsync(
                    () -> {
                        while (true) {
                            task.yieldSlot();
                        }
                    },
                    task::start);
        }
        waitUntil(() -> sumCostNanos(tasks) > TimeUnit.MILLISECONDS.toNanos(800));
        assertThat((double) tasks.getFirst().getLocalCostNanos() / sumCostNanos(tasks))
                .isBetween(0.3, 0.7);
    }

    private static long sumCostNanos(List<QueryTask> tasks) {
        return tasks.stream().mapToLong(QueryTask::getLocalCostNanos).sum();
    }

    @Test
    void spillingRolesConvergeToEqualShares() {
        MemoryReservation first = createTask(1).getMemory().createReservation();
        MemoryReservation second = createTask(2).getMemory().createReservation();
        try (first;
                second) {
            for (int round = 0; round < 20; round++) {
                MemoryReservation reservation = round % 2 == 0 ? first : second;
                long byteCount = 0;
                while (reservation.tryResize(byteCount)) {
                    byteCount += 1 << 16;
                }
            }
            assertThat(List.of(first.getReservedBytes() >> 20, second.getReservedBytes() >> 20))
                    .containsOnly(41L);
        }
    }

    @Test
    void largerRoleWaitsForSmallerOneAndCanBeCancelled() {
        QueryTask small = createTask(1);
        CompletableFuture<Void> mayEnd = new CompletableFuture<>();
        CompletableFuture<Void> smallResult = startHolding(small, 30, _ -> small.callBlocking(mayEnd::join));
        QueryTask cancelled = createTask(2);
        CompletableFuture<Void> cancelledResult = startHolding(cancelled, 0, held -> held.resize(70 << 20, "a test"));
        CompletableFuture<Void> result = startHolding(createTask(3), 0, _ -> ThreadBudget.holdBytes(70 << 20));
        waitUntil(() -> scheduler.memoryWaiterCount.get() == 2);
        cancelled.cancel(new LivemirrorException(SqlState.QUERY_CANCELED, "cancelled"));
        assertThatThrownBy(cancelledResult::join).hasRootCauseMessage("cancelled");
        mayEnd.complete(null);
        assertThat(CompletableFuture.allOf(smallResult, result)).succeedsWithin(TIMEOUT);
    }

    @Test
    void smallerRolePreemptsLargerOne() {
        QueryTask large = createTask(1);
        CompletableFuture<Void> largeResult = startHolding(large, 80, _ -> large.waitUntil(() -> false));
        assertThat(startHolding(createTask(2), 30, _ -> {})).succeedsWithin(TIMEOUT);
        assertThatThrownBy(largeResult::join).hasMessageContaining("more than its share");
    }

    @Test
    void roleFailsOnlyIfItsOwnSpillFilesExceedTheLimit(@TempDir Path directory) {
        SpillSpace space = new SpillSpace(directory, 100_000, DiskSpace.UNLIMITED);
        try (QueryScheduler spilling = new QueryScheduler(1, memory, space.getPool())) {
            CompletableFuture<Void> largeResult = startSpilling(spilling, space, 1, 95_000);
            waitUntil(() -> space.getUsedBytes() == 95_000);
            CompletableFuture<Void> smallResult = startSpilling(spilling, space, 2, 30_000);
            assertThatThrownBy(largeResult::join).hasMessageContaining("more than its share");
            waitUntil(() -> space.getUsedBytes() == 30_000);
            assertThatThrownBy(startSpilling(spilling, space, 2, 80_000)::join).hasMessageContaining("spill_limit");
            CompletableFuture<Void> waitingResult = startSpilling(spilling, space, 3, 80_000);
            waitUntil(() -> spilling.memoryWaiterCount.get() == 1);
            assertThat(List.of(smallResult, waitingResult)).noneMatch(CompletableFuture::isDone);
            tasks.get(1).cancel(new LivemirrorException(SqlState.QUERY_CANCELED, "cancelled"));
            waitUntil(() -> space.getUsedBytes() == 80_000);
        }
    }

    /** Starts a task that keeps a spill file of {@code byteCount} bytes until it is cancelled. */
    private CompletableFuture<Void> startSpilling(
            QueryScheduler spilling, SpillSpace space, int roleId, int byteCount) {
        QueryTask task = spilling.createTask(false, createOwner(roleId));
        tasks.add(task);
        return startHolding(task, 0, _ -> {
            try (SpillFile file = new SpillFile(space, task.getSpillPool())) {
                file.appendBytes(new byte[byteCount]);
                task.waitUntil(() -> false);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void greedyRolesLeaveRoomForAnotherRolesCursorsAndSessions(boolean isCursor) {
        List<MemoryReservation> reservations = new ArrayList<>();
        IntConsumer reserveMore = roleId -> {
            RoleMemories.RoleMemory role = scheduler.getRoleMemory(createOwner(roleId));
            reservations.add(
                    isCursor ? role.createSuspendedReservation(role.getPool()) : role.createSessionReservation());
            reservations.getLast().resize(320 << 10, "a test");
        };
        for (int roleId : List.of(1, 2, 3)) {
            assertThatThrownBy(() -> IntStream.generate(() -> roleId).forEach(reserveMore))
                    .hasMessageContaining("out of memory");
        }
        assertThatNoException().isThrownBy(() -> reserveMore.accept(4));
        reservations.forEach(MemoryReservation::close);
    }

    @Test
    void onlyQueryOfLargerRolePreemptsAdditionalQueryOfSmallerOne() {
        CompletableFuture<Void> oldestResult = startComputing(1, 0, 20);
        CompletableFuture<Void> additionalResult = startComputing(1, 1, 15);
        assertThat(startHolding(createTask(2), 65, _ -> {})).succeedsWithin(TIMEOUT);
        assertThatThrownBy(additionalResult::join).hasMessageContaining("more than its share");
        assertThat(oldestResult).isNotDone();
    }

    @Test
    void preemptedQueryCanStillPreemptLargerRole() {
        CompletableFuture<Void> largeResult = startComputing(1, 0, 80);
        tasks.add(scheduler.createTask(false, createOwner(2).withNextPreemption()));
        assertThat(startHolding(tasks.getLast(), 30, _ -> {})).succeedsWithin(TIMEOUT);
        assertThatThrownBy(largeResult::join).hasMessageContaining("more than its share");
    }

    /** Starts a task that holds {@code mebibytes} and uses CPU time until it is cancelled. */
    private CompletableFuture<Void> startComputing(int roleId, long startMicros, int mebibytes) {
        QueryTask task =
                scheduler.createTask(false, new QueryOwner(createOwner(roleId).share(), 100, true, startMicros, 0));
        tasks.add(task);
        return startHolding(task, mebibytes, _ -> {
            while (true) {
                task.yieldSlot();
            }
        });
    }

    /** No role holds more than the waiting ones would, so only age gives them a claim. */
    @Test
    void youngerQueryCannotTakeWhatTheOldestWaiterNeeds() {
        QueryTask holder = createTask(1);
        CompletableFuture<Void> mayEnd = new CompletableFuture<>();
        var _ = startHolding(holder, 40, _ -> holder.callBlocking(mayEnd::join));
        QueryTask youngerTask = createTask(4);
        try (MemoryReservation younger = youngerTask.getMemory().createReservation()) {
            younger.resize(2 << 20, "a test");
            CompletableFuture<Void> oldestResult =
                    startHolding(createTask(2), 0, held -> held.resize(55 << 20, "a test"));
            CompletableFuture<Void> otherResult =
                    startHolding(createTask(3), 0, held -> held.resize(55 << 20, "a test"));
            waitUntil(() -> {
                try (MemoryReservation small = youngerTask.getMemory().createReservation()) {
                    return !small.tryResize(1 << 10);
                }
            });
            try (MemoryReservation cheap = createTask(5).getMemory().createReservation()) {
                assertThat(cheap.tryResize(1 << 10)).isTrue();
            }
            mayEnd.complete(null);
            assertThat(oldestResult).succeedsWithin(TIMEOUT);
            assertThat(otherResult).succeedsWithin(TIMEOUT);
        }
    }

    @Test
    void queryWaitsForACancelledOneOfItsOwnRole() {
        QueryTask blocked = createTask(1);
        CompletableFuture<Void> mayEnd = new CompletableFuture<>();
        var _ = startHolding(blocked, 60, _ -> blocked.callBlocking(mayEnd::join));
        blocked.cancel(new LivemirrorException(SqlState.QUERY_CANCELED, "the query has started again"));
        CompletableFuture<Void> result = startHolding(createTask(1), 0, held -> held.resize(60 << 20, "a test"));
        waitUntil(() -> scheduler.memoryWaiterCount.get() > 0 || result.isDone());
        mayEnd.complete(null);
        assertThat(result).succeedsWithin(TIMEOUT);
    }

    /** All roles are in one group, whose pool is below the node's. */
    @Test
    void refusedRequestsDoNotMakeOthersSpill() {
        try (MemoryReservation held = createTask(1).getMemory().createReservation();
                MemoryReservation small = createTask(2).getMemory().createReservation();
                MemoryReservation unowned = memory.createReservation()) {
            held.resize(10 << 20, "a test");
            unowned.resize(40 << 20, "a test");
            MemoryReservation large = createTask(3).getMemory().createReservation();
            CompletableFuture<Void> refusals = CompletableFuture.runAsync(() -> IntStream.range(0, 1_000_000)
                    .forEach(_ -> assertThat(large.tryResize(62 << 20)).isFalse()));
            while (!refusals.isDone()) {
                assertThat(small.tryResize(20 << 20) && small.tryResize(0)).isTrue();
            }
            assertThat(refusals).isCompleted();
        }
    }

    @Test
    void youngerOfTwoDeadlockedQueriesThatCannotRestartFails() {
        CompletableFuture<Void> mayGrow = new CompletableFuture<>();
        List<CompletableFuture<Void>> results = new ArrayList<>();
        for (int roleId : List.of(1, 2)) {
            QueryTask task = createTask(roleId);
            task.setReleaseHandler(_ -> {});
            results.add(startHolding(task, 40, held -> {
                task.callBlocking(mayGrow::join);
                held.resize(60 << 20, "a test");
            }));
        }
        mayGrow.complete(null);
        assertThat(results.getFirst()).succeedsWithin(TIMEOUT);
        assertThatThrownBy(results.getLast()::join).hasMessageContaining("more than its share");
    }

    @Test
    void roleFailsAtItsOwnLimitsWithoutWaiting() {
        QueryOwner limited = new QueryOwner(new ResourceShare(1, 5, 100, 2), 30, true, 0, 0);
        MemoryPool groupPool = scheduler.getRoleMemory(limited).getPool();
        try (MemoryReservation reservation = groupPool.createReservation()) {
            reservation.resize(20 << 20, "a test");
            assertThatThrownBy(() -> groupPool.createReservation().resize(11 << 20, "a test"))
                    .hasMessageContaining("limit_bytes=%d in its share".formatted(30 << 20));
            assertThat(groupPool.getNativePool().getLimitBytes()).isEqualTo(30 << 20);
        }
    }

    @Test
    void olderQueryResolvesDeadlockAcrossNodes() {
        try (QueryScheduler otherScheduler = new QueryScheduler(1, new MemoryPool(100 << 20))) {
            QueryTask older = createTask(1);
            QueryTask younger = otherScheduler.createTask(false, createOwner(2));
            var _ = startHolding(older, 50, _ -> older.waitUntil(() -> false));
            CompletableFuture<Void> youngerResult = startHolding(younger, 50, _ -> younger.waitUntil(() -> false));
            var _ = startHolding(createTask(2), 0, held -> held.resize(50 << 20, "a test"));
            assertThat(startHolding(
                            otherScheduler.createTask(false, createOwner(1)),
                            0,
                            held -> held.resize(50 << 20, "a test")))
                    .succeedsWithin(TIMEOUT);
            assertThatThrownBy(youngerResult::join).hasMessageContaining("more than its share");
            assertThat(older.isCancelled()).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void threadThatWaitsForALockLeavesItsSlotToOtherQueries(boolean isMonitor) {
        ReentrantLock lock = new ReentrantLock();
        Object monitor = new Object();
        synchronized (monitor) {
            lock.lock();
            try {
                var _ = startHolding(createTask(1), 0, _ -> {
                    synchronized (isMonitor ? monitor : new Object()) {
                        passLock(lock);
                    }
                });
                CompletableFuture<Void> result = CompletableFuture.runAsync(() -> {}, createTask(2)::start);
                waitUntil(() -> {
                    scheduler.adjustSlotCounts(0);
                    return result.isDone();
                });
            } finally {
                lock.unlock();
            }
        }
    }

    private static void passLock(ReentrantLock lock) {
        lock.lock();
        try {
            assertThat(lock.isHeldByCurrentThread()).isTrue();
        } finally {
            lock.unlock();
        }
    }

    /** The only slot is taken by a thread that needs the waiter's lock. */
    @Test
    void waitInsideLockLetsTheHolderFinish() {
        Object lock = new Object();
        QueryTask holder = createTask(1);
        CompletableFuture<Void> mayEnd = new CompletableFuture<>();
        var _ = startHolding(holder, 30, _ -> holder.callBlocking(mayEnd::join));
        Consumer<MemoryReservation> growInsideLock = held -> {
            synchronized (lock) {
                held.resize(70 << 20, "a test");
                held.close();
            }
        };
        var _ = startHolding(createTask(2), 0, growInsideLock);
        waitUntil(() -> scheduler.memoryWaiterCount.get() == 1);
        CompletableFuture<Void> blockedResult = startHolding(createTask(2), 0, growInsideLock);
        mayEnd.complete(null);
        waitUntil(() -> {
            scheduler.adjustSlotCounts(0);
            return blockedResult.isDone();
        });
        assertThat(blockedResult).isCompleted();
    }
}
