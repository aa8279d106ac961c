package io.livemirror.log.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BatchingPoolTest {
    @Test
    void blockedThreadHoldsUpNoOtherTask() throws Exception {
        try (BatchingPool pool = startPool()) {
            CompletableFuture<Thread> second = new CompletableFuture<>();
            CompletableFuture<Thread> first = CompletableFuture.supplyAsync(
                    () -> {
                        second.join();
                        return Thread.currentThread();
                    },
                    pool);
            pool.execute(() -> second.complete(Thread.currentThread()));

            while (!second.isDone()) {
                pool.wakeThreads();
            }

            assertThat(first.get(30, TimeUnit.SECONDS)).isNotEqualTo(second.get());
        }
    }

    @Test
    void everyTaskWakesAnIdlePool() throws Exception {
        try (BatchingPool pool = startPool()) {
            for (int iteration = 0; iteration < 5_000; iteration++) {
                CompletableFuture.runAsync(() -> {}, pool).get(30, TimeUnit.SECONDS);
            }
            assertThat(pool.wakeThreads()).isEqualTo(Long.MAX_VALUE);
        }
    }

    @Test
    void serialTasksRunInOrderOnAnyThread() {
        List<List<Integer>> orders =
                Stream.<List<Integer>>generate(ArrayList::new).limit(8).toList();
        try (BatchingPool pool = startPool()) {
            List<Executor> clients = Stream.<Executor>generate(() -> new SerialExecutor(pool))
                    .limit(8)
                    .toList();
            IntStream.range(0, 40_000).forEach(value -> {
                clients.get(value % 8).execute(() -> orders.get(value % 8).add(value));
                pool.wakeThreads();
            });
            clients.forEach(
                    client -> CompletableFuture.runAsync(() -> {}, client).join());
        }
        assertThat(orders).allSatisfy(order -> assertThat(order).hasSize(5_000).isSorted());
    }

    private static BatchingPool startPool() {
        return new BatchingPool(3, 1, Thread.ofPlatform().factory());
    }
}
