package io.livemirror.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.livemirror.core.io.IoClass;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class StalledUploadTest {
    @Test
    void backgroundUploadFailsWhileTheStoreAnswersNothing() throws IOException {
        AtomicBoolean isStalled = new AtomicBoolean();
        AtomicLong receivedBytes = new AtomicLong();
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    if (!isStalled.get()) {
                        receivedBytes.addAndGet(exchange.getRequestBody().transferTo(OutputStream.nullOutputStream()));
                        exchange.sendResponseHeaders(200, -1);
                        exchange.close();
                    }
                });
        server.start();
        URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        try (Arena arena = Arena.ofConfined();
                S3Bucket bucket =
                        new S3Bucket(new S3Settings("mirror", "", "us-east-1", endpoint, "test", "secret", 0))) {
            MemorySegment content = arena.allocate(15 << 20);
            bucket.put("foreground", content);
            IoClass.MAINTENANCE.runAction(() -> bucket.put("background", content));
            assertThat(receivedBytes).hasValueGreaterThanOrEqualTo(2 * content.byteSize());

            isStalled.set(true);

            assertThatThrownBy(() -> IoClass.MAINTENANCE.runAction(() -> bucket.put("large", content)))
                    .hasMessageContaining("has answered no request");
            assertThatThrownBy(() ->
                            IoClass.MAINTENANCE.runAction(() -> bucket.putIfAbsent("small", content.asSlice(0, 1))))
                    .hasMessageContaining("has answered no request");
        } finally {
            server.stop(0);
        }
    }

    @Test
    void longUploadContinuesWhileProbesAreAnswered() throws IOException {
        AtomicInteger probeCount = new AtomicInteger();
        CompletableFuture<String> upload = new CompletableFuture<>();
        StallWatchdog watchdog = new StallWatchdog(
                Duration.ofSeconds(3), () -> probeCount.incrementAndGet() < 8 || upload.complete("stored"));

        assertThat(watchdog.callRequest(upload::join)).isEqualTo("stored");
    }
}
