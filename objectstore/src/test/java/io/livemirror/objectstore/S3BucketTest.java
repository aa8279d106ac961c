package io.livemirror.objectstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class S3BucketTest {
    /** More than the sockets' buffers hold. */
    private static final int OBJECT_BYTES = 15 << 20;

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void uploadIsRetriedWhenTheServerStopsReading() throws Exception {
        AtomicInteger attemptCount = new AtomicInteger();
        AtomicLong receivedBytes = new AtomicLong();
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    if (attemptCount.incrementAndGet() > 1) {
                        receivedBytes.set(exchange.getRequestBody().transferTo(OutputStream.nullOutputStream()));
                        exchange.sendResponseHeaders(200, -1);
                        exchange.close();
                    }
                });
        server.start();
        long previousPutCount = S3RequestCounter.getCountsByMethod().getOrDefault("PUT", 0L);
        URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        try (S3Bucket bucket = new S3Bucket(
                new S3Settings("mirror", "", "us-east-1", endpoint, "test", "secret", 0), Duration.ofSeconds(2))) {
            bucket.put("object", MemorySegment.ofArray(new byte[OBJECT_BYTES]));
        } finally {
            server.stop(0);
        }
        assertThat(receivedBytes).hasValueGreaterThanOrEqualTo(OBJECT_BYTES);
        assertThat(S3RequestCounter.getCountsByMethod().get("PUT")).isGreaterThanOrEqualTo(previousPutCount + 2);
    }

    /** The default credential chain loads this class by name. */
    @Test
    void webIdentityProviderIsOnTheClassPath() throws Exception {
        assertThat(Class.forName(
                        "software.amazon.awssdk.services.sts.internal.StsWebIdentityCredentialsProviderFactory"))
                .isAssignableTo(
                        software.amazon.awssdk.auth.credentials.WebIdentityTokenCredentialsProviderFactory.class);
    }
}
