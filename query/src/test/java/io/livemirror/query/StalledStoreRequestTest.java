package io.livemirror.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.io.IoClass;
import io.livemirror.core.io.IoScheduler;
import io.livemirror.core.io.ReadableFile;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.execution.scheduler.QueryScheduler;
import io.livemirror.execution.scheduler.QueryTask;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.objectstore.ObjectStore.Caching;
import io.livemirror.objectstore.S3ObjectStore;
import io.livemirror.objectstore.S3Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query's request to an S3 server that does not respond must hold no slot, count as a download, and end with a cancellation. */
@Timeout(120)
final class StalledStoreRequestTest {
    private static final int OBJECT_BYTES = 1 << 20;
    /** Below the 80 s after which a request fails by itself. */
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final QueryScheduler scheduler = new QueryScheduler(1, new MemoryPool(64 << 20, 64 << 20));
    private final QueryTask task = scheduler.createTask(false);
    private final CompletableFuture<Boolean> stallStart = new CompletableFuture<>();
    private final CompletableFuture<Boolean> stallEnd = new CompletableFuture<>();
    private volatile boolean servesTail;
    private HttpServer server;
    private ObjectStore store;

    @BeforeEach
    void startServer(@TempDir Path cacheDirectory) throws IOException {
        server = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::answerRequest);
        server.start();
        URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        store = new S3ObjectStore(
                new S3Settings("mirror", "", "us-east-1", endpoint, "test", "secret", 64 << 20), cacheDirectory);
    }

    @AfterEach
    void stopServer() throws IOException, InterruptedException {
        // No remaining download can then create a file while the directory is deleted.
        store.invalidate("object");
        stallEnd.complete(true);
        QueryTestBase.waitUntil(() -> IoScheduler.DOWNLOADS.getProgressCount() < 0);
        store.close();
        server.stop(0);
        scheduler.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"open", "openUncached", "get", "getRange", "list", "listPage"})
    void queryLeavesAStalledRequest(String operation) {
        assertCancellable(() -> {
            switch (operation) {
                case "open" -> store.open("object", Caching.BACKGROUND);
                case "openUncached" -> store.open("object", Caching.NONE);
                case "get" -> store.get("object");
                case "getRange" -> store.getRange("object", 0, 1);
                case "list" -> store.list("");
                default -> store.listPage("", "");
            }
        });
    }

    /** The background fill has claimed the range, so the query sends no request of its own. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void queryLeavesTheWaitForAnotherDownload(boolean isSharedWork) throws IOException {
        servesTail = true;
        try (ReadableFile file = store.open("object", Caching.BACKGROUND)) {
            stallStart.join();
            Runnable load = () -> runUnchecked(() -> file.loadRange(0, 1));
            assertCancellable(isSharedWork ? () -> task.runSharedWork(load) : load::run);
        }
    }

    @Test
    void failedDownloadIsNoProgress() throws IOException {
        IoClass.SCAN.runAction(() -> IoScheduler.DOWNLOADS.runRequest(1, () -> {
            long progressCount = IoScheduler.DOWNLOADS.getProgressCount();
            stallEnd.complete(true);
            assertThatThrownBy(() -> store.get("object")).isInstanceOf(IOException.class);
            assertThat(IoScheduler.DOWNLOADS.getProgressCount()).isEqualTo(progressCount);
        }));
    }

    private void assertCancellable(IoClass.Action<IOException> request) {
        CompletableFuture<Boolean> queryStart = new CompletableFuture<>();
        CompletableFuture<Void> query = CompletableFuture.runAsync(
                () -> {
                    queryStart.complete(true);
                    runUnchecked(request);
                },
                task::start);
        assertThat(CompletableFuture.allOf(queryStart, stallStart)).succeedsWithin(TIMEOUT);

        assertThat(IoScheduler.DOWNLOADS.getProgressCount()).isNotNegative();
        assertThat(CompletableFuture.runAsync(() -> {}, scheduler.createTask(false)::start))
                .succeedsWithin(TIMEOUT);
        LivemirrorException cancellation = new LivemirrorException(SqlState.QUERY_CANCELED, "cancelled");
        task.cancel(cancellation);
        assertThat(query)
                .failsWithin(TIMEOUT)
                .withThrowableOfType(ExecutionException.class)
                .withCause(cancellation);
    }

    private static void runUnchecked(IoClass.Action<IOException> action) {
        try {
            action.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void answerRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            String range = String.valueOf(exchange.getRequestHeaders().getFirst("Range"));
            if (servesTail && range.startsWith("bytes=-")) {
                int byteCount = Integer.parseInt(range.substring("bytes=-".length()));
                exchange.getResponseHeaders()
                        .set(
                                "Content-Range",
                                "bytes %d-%d/%d".formatted(OBJECT_BYTES - byteCount, OBJECT_BYTES - 1, OBJECT_BYTES));
                exchange.sendResponseHeaders(206, byteCount);
                exchange.getResponseBody().write(new byte[byteCount]);
                return;
            }
            stallStart.complete(true);
            stallEnd.join();
            exchange.sendResponseHeaders(403, -1);
        }
    }
}
