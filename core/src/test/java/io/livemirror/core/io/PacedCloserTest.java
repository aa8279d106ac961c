package io.livemirror.core.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PacedCloserTest {
    @Test
    void repeatsAFailedClose() {
        AtomicInteger attemptCount = new AtomicInteger();
        CompletableFuture<Integer> closed = new CompletableFuture<>();

        new PacedCloser("closer", 2).scheduleClose(() -> {
            if (attemptCount.incrementAndGet() == 1) {
                throw new IOException("No space left on device");
            }
            closed.complete(attemptCount.get());
        });

        assertThat(closed).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(2);
    }

    @Test
    void closesOneResourceAtATimeAndNeverOnTheCallingThread() {
        PacedCloser closer = new PacedCloser("closer", 2);
        List<String> closedNames = new CopyOnWriteArrayList<>();
        CompletableFuture<Boolean> firstStarted = new CompletableFuture<>();
        CompletableFuture<Boolean> firstReleased = new CompletableFuture<>();
        CompletableFuture<Boolean> lastClosed = new CompletableFuture<>();
        closer.scheduleClose(() -> {
            firstStarted.complete(true);
            firstReleased.join();
            closedNames.add("first");
        });
        firstStarted.join();

        closer.scheduleClose(() -> closedNames.add("second"));
        closer.scheduleClose(() -> closedNames.add("third"));
        closer.scheduleClose(() -> closedNames.add("overflow"));
        closer.scheduleClose(() -> lastClosed.complete(true));
        assertThat(closedNames).isEmpty();

        firstReleased.complete(true);
        lastClosed.join();
        assertThat(closedNames).containsExactly("first", "second", "third", "overflow");
    }
}
