package io.livemirror.log.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EventLoopTest {
    private static final long NO_DEADLINE_NANOS = TimeUnit.HOURS.toNanos(1);

    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

    @Test
    void everyTaskWakesAnIdleLoop() throws Exception {
        try (EventLoop loop = new EventLoop("test", failure::complete)) {
            loop.start(() -> NO_DEADLINE_NANOS);
            for (int iteration = 0; iteration < 5_000; iteration++) {
                CompletableFuture.runAsync(() -> {}, loop).get(30, TimeUnit.SECONDS);
            }
        }
        assertThat(failure).isNotDone();
    }

    @Test
    void failingTaskStopsTheLoop() throws Exception {
        AtomicBoolean ranLaterTask = new AtomicBoolean();
        try (EventLoop loop = new EventLoop("test", failure::complete)) {
            loop.execute(() -> {
                throw new IllegalStateException("expected");
            });
            loop.execute(() -> ranLaterTask.set(true));
            loop.start(() -> NO_DEADLINE_NANOS);
            assertThat(failure.get(30, TimeUnit.SECONDS)).hasMessage("expected");
        }
        assertThat(ranLaterTask).isFalse();
    }

    @Test
    void serialExecutorKeepsOrderOnASharedPool() throws Exception {
        List<Integer> order = new ArrayList<>();
        try (ExecutorService pool = Executors.newFixedThreadPool(4)) {
            Executor serial = new SerialExecutor(pool);
            IntStream.range(0, 20_000).forEach(value -> serial.execute(() -> order.add(value)));
            CompletableFuture.runAsync(() -> {}, serial).get(30, TimeUnit.SECONDS);
        }
        assertThat(order).hasSize(20_000).isSorted();
    }
}
