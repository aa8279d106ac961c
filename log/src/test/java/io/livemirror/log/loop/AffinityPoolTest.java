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

class AffinityPoolTest {
    @Test
    void clientMovesAwayFromABlockedThread() throws Exception {
        try (AffinityPool pool = new AffinityPool(2, 0, Thread.ofPlatform().factory())) {
            CompletableFuture<Thread> second = new CompletableFuture<>();
            CompletableFuture<Thread> first = CompletableFuture.supplyAsync(
                    () -> {
                        second.join();
                        return Thread.currentThread();
                    },
                    pool.createSerialExecutor());
            pool.createSerialExecutor().execute(() -> second.complete(Thread.currentThread()));

            while (!second.isDone()) {
                pool.wakeHelper();
            }

            assertThat(first.get(30, TimeUnit.SECONDS)).isNotEqualTo(second.get());
        }
    }

    @Test
    void eachClientsTasksRunInOrderWhileClientsMove() {
        List<List<Integer>> orders =
                Stream.<List<Integer>>generate(ArrayList::new).limit(8).toList();
        try (AffinityPool pool = new AffinityPool(3, 0, Thread.ofPlatform().factory())) {
            List<Executor> clients =
                    Stream.generate(pool::createSerialExecutor).limit(8).toList();
            IntStream.range(0, 40_000).forEach(value -> {
                clients.get(value % 8).execute(() -> orders.get(value % 8).add(value));
                pool.wakeHelper();
            });
            clients.forEach(
                    client -> CompletableFuture.runAsync(() -> {}, client).join());
        }
        assertThat(orders).allSatisfy(order -> assertThat(order).hasSize(5_000).isSorted());
    }
}
