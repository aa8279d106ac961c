package io.livemirror.core.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IoQueueTest {
    private static final int MAX_BYTES = 1024;

    private final IoQueue queue = new IoQueue(MAX_BYTES, 4);
    private final List<IoClass> startedClasses = new CopyOnWriteArrayList<>();

    @Test
    void replayNeverWaitsAndFreshQueriesPassScansWithoutStarvingThem() throws IOException {
        List<CompletableFuture<Void>> requests = new ArrayList<>();
        IoClass.MAINTENANCE.runAction(() -> queue.runRequest(MAX_BYTES, () -> {
            for (int index = 0; index < 43; index++) {
                requests.add(startRequest(index < 3 ? IoClass.SCAN : IoClass.FRESH_QUERY));
            }
            while (queue.countWaitingRequests() < requests.size()) {
                Thread.onSpinWait();
            }
            startRequest(IoClass.REPLAY).join();
            assertThat(startedClasses).containsExactly(IoClass.REPLAY);
        }));
        requests.forEach(CompletableFuture::join);

        assertThat(IntStream.range(0, startedClasses.size()).filter(index -> startedClasses.get(index) == IoClass.SCAN))
                .containsExactly(2, 19, 36);
    }

    @Test
    void failedRequestReturnsItsBytes() {
        assertThatThrownBy(() -> IoClass.SCAN.runAction(() -> queue.runRequest(10 * MAX_BYTES, () -> {
                    throw new IOException("the test failed the request");
                })))
                .isInstanceOf(IOException.class);
        startRequest(IoClass.SCAN).join();
        assertThat(startedClasses).containsExactly(IoClass.SCAN);
    }

    private CompletableFuture<Void> startRequest(IoClass ioClass) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        ioClass.runAction(() -> queue.runRequest(MAX_BYTES, () -> startedClasses.add(ioClass)));
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                task -> new Thread(task).start());
    }
}
