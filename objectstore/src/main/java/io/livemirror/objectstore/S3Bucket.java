package io.livemirror.objectstore;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.io.DetachedTransfers;
import io.livemirror.core.io.DiskFile;
import io.livemirror.core.io.IoClass;
import io.livemirror.core.io.IoScheduler;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.net.HttpURLConnection;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.io.DirectBufferInputStream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.NoSuchUploadException;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;
import software.amazon.awssdk.utils.Md5Utils;

/** The S3 requests of the object store, with the SDK's retries and errors as {@link IOException}s. */
final class S3Bucket implements AutoCloseable {
    private static final int COPY_BUFFER_BYTES = 1 << 17;
    /** A larger object is uploaded in parts, of which S3 allows 10,000. A retry repeats only one part. */
    static final long PART_BYTES = 16 << 20;

    private static final int MAX_ATTEMPT_COUNT = 4;
    private static final int MAX_CONNECTION_COUNT = 64;
    private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration THROTTLING_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);
    private static final int BAD_REQUEST = 400;
    private static final int CONFLICT = 409;
    private static final int PRECONDITION_FAILED = 412;
    private static final int RANGE_NOT_SATISFIABLE = 416;

    final RunningUploads runningUploads = new RunningUploads();

    private final S3Settings settings;
    private final String keyPrefix;
    private final S3Client client;

    private final Duration socketTimeout;
    private final StallWatchdog watchdog = new StallWatchdog(STALL_TIMEOUT, this::sendProbe);
    private volatile boolean requiresContentMd5;
    volatile boolean isSuspended;

    S3Bucket(S3Settings settings) {
        this(settings, SOCKET_TIMEOUT);
    }

    S3Bucket(S3Settings settings, Duration socketTimeout) {
        if (settings.bucket().endsWith("--x-s3")) {
            throw new LivemirrorException(
                    SqlState.CONFIG_FILE_ERROR,
                    "%s is a directory bucket, which cannot list keys in order; use a general purpose bucket"
                            .formatted(settings));
        }
        this.socketTimeout = socketTimeout;
        this.settings = settings;
        keyPrefix = settings.prefix().isEmpty() || settings.prefix().endsWith("/")
                ? settings.prefix()
                : settings.prefix() + "/";
        S3ClientBuilder builder = S3Client.builder()
                .region(Region.of(settings.region()))
                .httpClientBuilder(Apache5HttpClient.builder()
                        .maxConnections(MAX_CONNECTION_COUNT)
                        .socketTimeout(socketTimeout))
                // Every stored format has its own checksums, and some compatible servers reject the SDK's.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .overrideConfiguration(configuration -> configuration
                        .addExecutionInterceptor(new S3RequestCounter())
                        .retryStrategy(AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                .maxAttempts(MAX_ATTEMPT_COUNT)
                                // After an outage, its empty quota would turn each sporadic error into a failure.
                                .circuitBreakerEnabled(false)
                                // S3 asks for a retry of a conditional write that raced with another one.
                                .retryOnException(error -> error instanceof S3Exception e && e.statusCode() == CONFLICT)
                                .build()));
        if (settings.endpoint() != null) {
            builder.endpointOverride(settings.endpoint()).forcePathStyle(true);
        }
        if (settings.accessKeyId() != null) {
            builder.credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create(
                    settings.accessKeyId(), Objects.requireNonNull(settings.secretAccessKey()))));
        }
        client = builder.build();
    }

    void put(String key, MemorySegment content) throws IOException {
        if (content.byteSize() > PART_BYTES) {
            try (var _ = runningUploads.startUpload()) {
                callUpload(key, () -> putParts(keyPrefix + key, content));
            }
            return;
        }
        callUpload(key, () -> putObject(key, content, null));
    }

    private PutObjectResponse putObject(String key, MemorySegment content, @Nullable String ifNoneMatch) {
        return sendContent(
                content,
                md5 -> client.putObject(
                        request -> request.bucket(settings.bucket())
                                .key(keyPrefix + key)
                                .ifNoneMatch(ifNoneMatch)
                                .contentMD5(md5)
                                .overrideConfiguration(limitUploadTime(content)),
                        createBody(content)));
    }

    /** A bucket with Object Lock refuses an upload without {@code Content-MD5}. For other buckets, it would only cost CPU time. */
    private <T> T sendContent(MemorySegment content, Function<@Nullable String, T> request) {
        S3Exception firstRefusal = null;
        if (!requiresContentMd5) {
            try {
                return request.apply(null);
            } catch (S3Exception e) {
                if (e.statusCode() != BAD_REQUEST) {
                    throw e;
                }
                firstRefusal = e;
            }
        }
        try {
            T response = request.apply(Md5Utils.md5AsBase64(createStream(content)));
            requiresContentMd5 = true;
            return response;
        } catch (S3Exception e) {
            if (firstRefusal != null) {
                e.addSuppressed(firstRefusal);
            }
            throw e;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private CompleteMultipartUploadResponse putParts(String fullKey, MemorySegment content) {
        String uploadId = client.createMultipartUpload(
                        request -> request.bucket(settings.bucket()).key(fullKey))
                .uploadId();
        try {
            List<CompletedPart> parts = new ArrayList<>();
            for (long offset = 0; offset < content.byteSize(); offset += PART_BYTES) {
                int partNumber = parts.size() + 1;
                MemorySegment part = content.asSlice(offset, Math.min(PART_BYTES, content.byteSize() - offset));
                UploadPartResponse response = sendContent(
                        part,
                        md5 -> client.uploadPart(
                                request -> request.bucket(settings.bucket())
                                        .key(fullKey)
                                        .uploadId(uploadId)
                                        .partNumber(partNumber)
                                        .contentMD5(md5)
                                        .overrideConfiguration(limitUploadTime(part)),
                                createBody(part)));
                parts.add(CompletedPart.builder()
                        .partNumber(partNumber)
                        .eTag(response.eTag())
                        .build());
            }
            return client.completeMultipartUpload(request -> request.bucket(settings.bucket())
                    .key(fullKey)
                    .uploadId(uploadId)
                    .multipartUpload(upload -> upload.parts(parts)));
        } catch (SdkException e) {
            try {
                client.abortMultipartUpload(request ->
                        request.bucket(settings.bucket()).key(fullKey).uploadId(uploadId));
            } catch (SdkException abortFailure) {
                e.addSuppressed(abortFailure);
            }
            throw e;
        }
    }

    boolean putIfAbsent(String key, MemorySegment content) throws IOException {
        try {
            callUpload(key, () -> putObject(key, content, "*"));
            return true;
        } catch (IOException e) {
            if (!(e.getCause() instanceof S3Exception refusal) || refusal.statusCode() != PRECONDITION_FAILED) {
                throw e;
            }
            // A retry is refused when the first attempt succeeded and only its response was lost.
            return Stream.concat(Stream.of(refusal), Arrays.stream(refusal.getSuppressed()))
                            .anyMatch(failure -> failure instanceof S3Exception call
                                    && Objects.requireNonNullElse(call.numAttempts(), 1) > 1)
                    && Arrays.equals(get(key), content.toArray(ValueLayout.JAVA_BYTE));
        }
    }

    byte[] get(String key) throws IOException {
        return callRead(
                        key,
                        0,
                        () -> client.getObjectAsBytes(
                                request -> request.bucket(settings.bucket()).key(keyPrefix + key)))
                .asByteArrayUnsafe();
    }

    byte[] getRange(String key, long offset, int maxByteCount) throws IOException {
        String range = "bytes=%d-%d".formatted(offset, offset + maxByteCount - 1);
        try {
            return callDataRead(
                            key,
                            maxByteCount,
                            () -> client.getObjectAsBytes(request -> request.bucket(settings.bucket())
                                    .key(keyPrefix + key)
                                    .range(range)))
                    .asByteArrayUnsafe();
        } catch (IOException e) {
            if (e.getCause() instanceof S3Exception refusal && refusal.statusCode() == RANGE_NOT_SATISFIABLE) {
                return new byte[0];
            }
            throw e;
        }
    }

    /** Writes the bytes from {@code start} to {@code end} of an object to the same positions of {@code target}. */
    void copyRange(String key, long start, long end, DiskFile target) throws IOException {
        copyBytes(key, "bytes=%d-%d".formatted(start, end - 1), start, end - start, target);
    }

    /** Writes the whole chunks among an object's last {@code byteCount} bytes to their positions, and returns the object's size. */
    long copyTail(String key, long byteCount, DiskFile target) throws IOException {
        try {
            return copyBytes(key, "bytes=-" + byteCount, -1, byteCount, target);
        } catch (IOException e) {
            if (e.getCause() instanceof S3Exception refusal && refusal.statusCode() == RANGE_NOT_SATISFIABLE) {
                return 0;
            }
            throw e;
        }
    }

    /** A negative {@code start} stands for the object's end. */
    private long copyBytes(String key, String range, long start, long byteCount, DiskFile target) throws IOException {
        return callDataRead(
                key,
                byteCount,
                () -> client.getObject(
                        request -> request.bucket(settings.bucket())
                                .key(keyPrefix + key)
                                .range(range),
                        (response, body) -> {
                            String served = response.contentRange();
                            long size = served == null
                                    ? response.contentLength()
                                    : Long.parseLong(served.substring(served.indexOf('/') + 1));
                            long expectedCount = start < 0 ? Math.min(size, byteCount) : byteCount;
                            if (response.contentLength() != expectedCount) {
                                throw new IOException("the response to range=%s has %d bytes"
                                        .formatted(range, response.contentLength()));
                            }
                            long first = start < 0 ? size - expectedCount : start;
                            long skippedCount = start < 0 ? -first & (CachedObject.CHUNK_BYTES - 1) : 0;
                            copyBody(body, skippedCount, first + skippedCount, expectedCount - skippedCount, target);
                            return size;
                        }));
    }

    private static void copyBody(InputStream body, long skippedCount, long start, long byteCount, DiskFile target)
            throws IOException {
        byte[] buffer = new byte[COPY_BUFFER_BYTES];
        for (long copiedCount = 0; copiedCount < byteCount; copiedCount += buffer.length) {
            ByteBuffer piece = ByteBuffer.wrap(buffer, 0, (int) Math.min(buffer.length, byteCount - copiedCount));
            try {
                body.skipNBytes(copiedCount == 0 ? skippedCount : 0);
                new DataInputStream(body).readFully(buffer, 0, piece.limit());
            } catch (IOException e) {
                throw RetryableException.create("the response ended after %d bytes".formatted(copiedCount), e);
            }
            target.write(start + copiedCount, piece);
        }
    }

    long getSize(String key) throws IOException {
        return callDataRead(
                        key,
                        0,
                        () -> client.headObject(
                                request -> request.bucket(settings.bucket()).key(keyPrefix + key)))
                .contentLength();
    }

    List<String> list(String prefix) throws IOException {
        return callRead(
                prefix,
                0,
                () -> client
                        .listObjectsV2Paginator(
                                request -> request.bucket(settings.bucket()).prefix(keyPrefix + prefix))
                        .contents()
                        .stream()
                        .map(object -> object.key().substring(keyPrefix.length()))
                        .sorted()
                        .toList());
    }

    List<String> listDirectories(String prefix) throws IOException {
        return callRead(
                prefix,
                0,
                () -> client
                        .listObjectsV2Paginator(request -> request.bucket(settings.bucket())
                                .prefix(keyPrefix + prefix)
                                .delimiter("/"))
                        .commonPrefixes()
                        .stream()
                        .map(common -> common.prefix()
                                .substring(
                                        keyPrefix.length() + prefix.length(),
                                        common.prefix().length() - 1))
                        .toList());
    }

    ObjectStore.KeyPage listPage(String prefix, String startKey) throws IOException {
        return callRead(prefix, 0, () -> {
            List<String> keys = new ArrayList<>();
            // A server may truncate a page before its first key.
            for (ListObjectsV2Response page : client.listObjectsV2Paginator(request -> request.bucket(settings.bucket())
                    .prefix(keyPrefix + prefix)
                    .startAfter(startKey.isEmpty() ? null : keyPrefix + startKey))) {
                page.contents().forEach(object -> keys.add(object.key().substring(keyPrefix.length())));
                if (!keys.isEmpty()) {
                    return new ObjectStore.KeyPage(
                            keys.stream().sorted().toList(), Boolean.TRUE.equals(page.isTruncated()));
                }
            }
            return new ObjectStore.KeyPage(keys, false);
        });
    }

    /** Throws a {@link LivemirrorException} if the credentials or the server do not allow the listing. */
    List<ObjectStore.IncompleteUpload> listIncompleteUploads() throws IOException {
        try {
            // MinIO matches a prefix only if it is a whole key. Other programs can have uploads in the bucket.
            return call(
                    "",
                    () ->
                            client
                                    .listMultipartUploadsPaginator(request -> request.bucket(settings.bucket()))
                                    .uploads()
                                    .stream()
                                    .filter(upload -> upload.key().startsWith(keyPrefix + "sources/")
                                            || upload.key().startsWith(keyPrefix + "workspaces/"))
                                    .<ObjectStore.IncompleteUpload>map(upload -> () -> abortUpload(upload))
                                    .toList());
        } catch (IOException e) {
            throwIfRefused(e, "s3:ListBucketMultipartUploads");
            throw e;
        }
    }

    private static void throwIfRefused(IOException failure, String permission) {
        if (failure.getCause() instanceof S3Exception refusal
                && List.of(HttpURLConnection.HTTP_FORBIDDEN, HttpURLConnection.HTTP_NOT_IMPLEMENTED)
                        .contains(refusal.statusCode())) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "an incomplete upload can still hold deleted rows, because the object store refuses %s: %s"
                            .formatted(permission, failure.getMessage()),
                    failure);
        }
    }

    private void abortUpload(MultipartUpload upload) throws IOException {
        try {
            call(
                    upload.key(),
                    () -> client.abortMultipartUpload(request ->
                            request.bucket(settings.bucket()).key(upload.key()).uploadId(upload.uploadId())));
        } catch (IOException e) {
            throwIfRefused(e, "s3:AbortMultipartUpload");
            // An upload can end after the listing.
            if (!(e.getCause() instanceof NoSuchUploadException)) {
                throw e;
            }
        }
    }

    void delete(String key) throws IOException {
        try {
            call(
                    key,
                    () -> client.deleteObject(
                            request -> request.bucket(settings.bucket()).key(keyPrefix + key)));
        } catch (NoSuchFileException _) {
            // Google Cloud Storage reports an absent key, unlike S3.
        }
    }

    @Override
    public void close() {
        client.close();
    }

    /** Each read of objects or keys passes here, so a query's is always cancellable, holds no slot and counts as a download. */
    private <T> T callRead(String key, long byteCount, Supplier<T> request) throws IOException {
        return DetachedTransfers.callTransfer(() -> {
            AtomicReference<T> response = new AtomicReference<>();
            IoScheduler.DOWNLOADS.runRequest(byteCount, () -> response.set(call(key, request)));
            return Objects.requireNonNull(response.get());
        });
    }

    /** A background job holds its write buffers until it ends. Once it has failed, they move to the local disk, and it is retried. */
    private <T> void callUpload(String key, Supplier<T> request) throws IOException {
        var _ = IoClass.getCurrent() == IoClass.MAINTENANCE
                ? watchdog.callRequest(() -> call(key, request))
                : call(key, request);
    }

    /** The probe gets no second attempt after a timeout, so its latency is never that of a past outage. */
    private boolean sendProbe() {
        try {
            client.listObjectsV2(request -> request.bucket(settings.bucket())
                    .prefix(keyPrefix + "probes/")
                    .maxKeys(1)
                    .overrideConfiguration(configuration -> configuration.apiCallTimeout(socketTimeout)));
            return true;
        } catch (SdkException | IllegalStateException _) {
            return false;
        }
    }

    static boolean isPermanentFailure(IOException failure) {
        return !(failure.getCause() instanceof SdkException cause)
                || (cause instanceof S3Exception refusal
                        && !refusal.isThrottlingException()
                        && refusal.statusCode() < HttpURLConnection.HTTP_INTERNAL_ERROR);
    }

    /** A scan makes thousands of requests, of which some would exhaust the SDK's attempts whenever the store throttles. */
    private <T> T callDataRead(String key, long byteCount, Supplier<T> request) throws IOException {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return callRead(key, byteCount, request);
            } catch (IOException e) {
                if (!(e.getCause() instanceof S3Exception refusal)
                        || !refusal.isThrottlingException()
                        || System.nanoTime() - startNanos > THROTTLING_TIMEOUT.toNanos()) {
                    throw e;
                }
            }
        }
    }

    private <T> T call(String key, Supplier<T> request) throws IOException {
        if (isSuspended) {
            throw new IOException(
                    "%s has not answered since this node started, so it cannot request %s".formatted(settings, key));
        }
        try {
            T response = request.get();
            watchdog.recordResponse();
            return response;
        } catch (NoSuchKeyException e) {
            throw new NoSuchFileException(key, null, e.getMessage());
        } catch (SdkException e) {
            throw new IOException("a request for %s in %s failed: %s".formatted(key, settings, e.getMessage()), e);
        }
    }

    /** The socket timeout covers only reads, so without this a write to a server that stops reading blocks forever. */
    private AwsRequestOverrideConfiguration limitUploadTime(MemorySegment content) {
        return AwsRequestOverrideConfiguration.builder()
                .apiCallAttemptTimeout(socketTimeout.plus(
                        socketTimeout.multipliedBy(content.byteSize()).dividedBy(PART_BYTES)))
                .build();
    }

    private static RequestBody createBody(MemorySegment content) {
        return RequestBody.fromContentProvider(
                () -> createStream(content), content.byteSize(), "application/octet-stream");
    }

    private static InputStream createStream(MemorySegment content) {
        return new DirectBufferInputStream(new UnsafeBuffer(content.asByteBuffer()));
    }
}
