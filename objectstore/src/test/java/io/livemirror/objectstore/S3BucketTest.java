package io.livemirror.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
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

    /** The SDK's default quota allows at most 100 retries. */
    @Test
    void eachRequestIsTriedFourTimesUnderSustainedErrors() throws Exception {
        int requestCount = 40;
        AtomicInteger attemptCount = new AtomicInteger();
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    attemptCount.incrementAndGet();
                    exchange.sendResponseHeaders(500, -1);
                    exchange.close();
                });
        server.start();
        URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        try (S3Bucket bucket = new S3Bucket(new S3Settings("mirror", "", "us-east-1", endpoint, "test", "secret", 0));
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<byte[]> request : executor.invokeAll(
                    Collections.<Callable<byte[]>>nCopies(requestCount, () -> bucket.get("object")))) {
                assertThat(request.exceptionNow()).hasMessageContaining("Status Code: 500");
            }
        } finally {
            server.stop(0);
        }
        assertThat(attemptCount).hasValue(4 * requestCount);
    }

    @Test
    @Timeout(120)
    void throttledReadOutlastsTheAttemptsOfOneCallAndAnAbsentKeyIsDeleted() throws Exception {
        AtomicInteger readCount = new AtomicInteger();
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    boolean isDeletion = exchange.getRequestMethod().equals("DELETE");
                    int status = isDeletion ? 404 : readCount.incrementAndGet() <= 4 ? 503 : 206;
                    String response = status == 206
                            ? "data"
                            : "<Error><Code>%s</Code></Error>".formatted(isDeletion ? "NoSuchKey" : "SlowDown");
                    exchange.sendResponseHeaders(status, response.length());
                    exchange.getResponseBody().write(response.getBytes(UTF_8));
                    exchange.close();
                });
        server.start();
        URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        try (S3Bucket bucket = new S3Bucket(new S3Settings("mirror", "", "us-east-1", endpoint, "test", "secret", 0))) {
            assertThat(bucket.getRange("object", 0, 4)).asString(UTF_8).isEqualTo("data");
            bucket.delete("absent");
        } finally {
            server.stop(0);
        }

        assertThat(readCount).hasValue(5);
    }

    /** The server applies each request, and the response to its first attempt is lost. */
    @Test
    void multipartUploadWithLostResponsesStoresTheWholeObject() throws Exception {
        Set<String> attemptedRequests = ConcurrentHashMap.newKeySet();
        List<String> completions = new CopyOnWriteArrayList<>();
        AtomicInteger uploadCount = new AtomicInteger();
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    String query = exchange.getRequestURI().getQuery();
                    String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
                    String method = exchange.getRequestMethod();
                    boolean isLost = attemptedRequests.add(method + query.replaceAll("uploadId=\\d+", ""));
                    String response = "<Result/>";
                    if (query.startsWith("uploads")) {
                        response = "<Result><UploadId>%d</UploadId></Result>".formatted(uploadCount.incrementAndGet());
                    } else if (method.equals("PUT")) {
                        exchange.getResponseHeaders().add("ETag", query.replace('&', '-'));
                    } else if (method.equals("POST") && completions.contains(body)) {
                        response = "<Error><Code>NoSuchUpload</Code></Error>";
                    } else if (method.equals("POST")) {
                        completions.add(body);
                    }
                    if (!isLost) {
                        exchange.sendResponseHeaders(response.startsWith("<Error>") ? 404 : 200, response.length());
                        exchange.getResponseBody().write(response.getBytes(UTF_8));
                    }
                    exchange.close();
                });
        server.start();
        URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        MemorySegment content = MemorySegment.ofArray(new byte[(int) S3Bucket.PART_BYTES + 1]);
        try (S3Bucket bucket = new S3Bucket(new S3Settings("mirror", "", "us-east-1", endpoint, "test", "secret", 0))) {
            // The outcome is unknown, so the caller must repeat the put.
            assertThatThrownBy(() -> bucket.put("object", content)).isExactlyInstanceOf(IOException.class);
            bucket.put("object", content);
        } finally {
            server.stop(0);
        }
        assertThat(completions)
                .hasSize(2)
                .allSatisfy(parts ->
                        assertThat(parts).containsOnlyOnce("partNumber=1").containsOnlyOnce("partNumber=2"));
    }

    /** The response to the first attempt is lost, and status 400 for the second makes the bucket start another call. */
    @Test
    void conditionalPutRecognizesItsObjectFromAnEarlierCall() throws Exception {
        AtomicInteger attemptCount = new AtomicInteger();
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
                    if (exchange.getRequestMethod().equals("GET")) {
                        exchange.sendResponseHeaders(200, 1);
                        exchange.getResponseBody().write(7);
                    } else if (attemptCount.incrementAndGet() > 1) {
                        exchange.sendResponseHeaders(attemptCount.get() == 2 ? 400 : 412, -1);
                    }
                    exchange.close();
                });
        server.start();
        URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        try (S3Bucket bucket = new S3Bucket(new S3Settings("mirror", "", "us-east-1", endpoint, "test", "secret", 0))) {
            assertThat(bucket.putIfAbsent("object", MemorySegment.ofArray(new byte[] {7})))
                    .isTrue();
            assertThat(bucket.putIfAbsent("object", MemorySegment.ofArray(new byte[] {7})))
                    .isFalse();
        } finally {
            server.stop(0);
        }
    }

    @Test
    void incompleteUploadsAreAbortedOrReported() throws Exception {
        AtomicInteger listingStatus = new AtomicInteger(200);
        List<String> deletions = new CopyOnWriteArrayList<>();
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    if (exchange.getRequestMethod().equals("DELETE")) {
                        deletions.add(exchange.getRequestURI().toString());
                        exchange.sendResponseHeaders(204, -1);
                    } else {
                        String upload = "<Upload><Key>sources/2/1-1.flush</Key><UploadId>7</UploadId></Upload>"
                                + "<Upload><Key>other/sources/2/1-1.flush</Key><UploadId>8</UploadId></Upload>";
                        // Like MinIO, it matches no prefix that is not a whole key.
                        String response = "<Result>%s</Result>"
                                .formatted(exchange.getRequestURI().getQuery().contains("prefix") ? "" : upload);
                        exchange.sendResponseHeaders(listingStatus.get(), response.length());
                        exchange.getResponseBody().write(response.getBytes(UTF_8));
                    }
                    exchange.close();
                });
        server.start();
        URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        try (S3Bucket bucket = new S3Bucket(new S3Settings("mirror", "", "us-east-1", endpoint, "test", "secret", 0))) {
            for (ObjectStore.IncompleteUpload upload : bucket.listIncompleteUploads()) {
                upload.deleteUpload();
            }
            listingStatus.set(403);
            assertThatThrownBy(bucket::listIncompleteUploads)
                    .hasMessageContainingAll("incomplete upload", "s3:ListBucketMultipartUploads");
        } finally {
            server.stop(0);
        }
        assertThat(deletions).containsExactly("/mirror/sources/2/1-1.flush?uploadId=7");
    }

    @Test
    void bucketWithObjectLockGetsTheDigestOfEachUpload() throws Exception {
        List<String> digests = new CopyOnWriteArrayList<>();
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
                    String response = "<Result><UploadId>1</UploadId></Result>";
                    if (exchange.getRequestMethod().equals("PUT")) {
                        String digest = exchange.getRequestHeaders().getFirst("Content-MD5");
                        digests.add(digest == null ? "refused" : digest);
                        response = digest == null ? "<Error><Code>InvalidRequest</Code></Error>" : response;
                    }
                    exchange.sendResponseHeaders(response.startsWith("<Error>") ? 400 : 200, response.length());
                    exchange.getResponseBody().write(response.getBytes(UTF_8));
                    exchange.close();
                });
        server.start();
        URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        try (S3Bucket bucket = new S3Bucket(new S3Settings("mirror", "", "us-east-1", endpoint, "test", "secret", 0))) {
            assertThat(bucket.putIfAbsent("first", MemorySegment.ofArray(new byte[3])))
                    .isTrue();
            bucket.put("second", MemorySegment.ofArray(new byte[2]));
            bucket.put("parts", MemorySegment.ofArray(new byte[(int) S3Bucket.PART_BYTES + 1]));
        } finally {
            server.stop(0);
        }
        assertThat(digests)
                .containsExactly(
                        "refused",
                        computeDigest(3),
                        computeDigest(2),
                        computeDigest(S3Bucket.PART_BYTES),
                        computeDigest(1));
    }

    private static String computeDigest(long zeroCount) throws Exception {
        return Base64.getEncoder()
                .encodeToString(MessageDigest.getInstance("MD5").digest(new byte[(int) zeroCount]));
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
