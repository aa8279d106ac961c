package io.livemirror.server.http;

import static java.net.HttpURLConnection.HTTP_ACCEPTED;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Executes a request that has an id at most once, however often a client or a proxy sends it. Thread-safe.
 *
 * <p>An id names the process that issued it, and only that process accepts it. So a duplicate that reaches another node, or this one
 * after a restart or after its record was evicted, is refused instead of executed.
 */
final class RequestDeduplicator {
    static final String ID_PATH = "/api/request-id";
    /** Precedes the path of a request with an id. Release 0.5.0 ignores ids, and answers such a path with 404 instead of executing it. */
    static final String PATH_PREFIX = "/api/once";

    static final String ID_HEADER = "Idempotency-Key";
    static final int HTTP_MISDIRECTED = 421;
    static final int MAX_RECORD_COUNT = 1024;
    static final int MAX_RETAINED_BODY_BYTES = 8 << 10;

    private static final Pattern ID_PATTERN = Pattern.compile("([0-9a-f-]{36}):(\\d{1,18})");
    private static final HttpResponse RUNNING_RESPONSE =
            HttpResponse.createJson(HTTP_ACCEPTED, Map.of("running", true));
    private static final HttpResponse DISCARDED_RESPONSE = HttpResponse.createError(
            HTTP_CONFLICT,
            "the request was executed, but its response exceeded %d bytes and was not retained"
                    .formatted(MAX_RETAINED_BODY_BYTES));

    interface Execution {
        HttpResponse executeRequest(BooleanSupplier isAbandoned) throws IOException;
    }

    /** {@code digest} covers the credentials, so that no client can read another's response or use up its id. */
    private record Key(long sequence, String digest) {}

    private final String processId = UUID.randomUUID().toString();
    private final Duration duplicateTimeout;
    private final Duration reconnectTimeout;
    private final Map<Key, CompletableFuture<HttpResponse>> responses = new HashMap<>();
    /** When each running request last had a connected client. */
    private final Map<Key, Long> contactNanosByKey = new HashMap<>();

    private final Queue<Key> finishedKeys = new ArrayDeque<>();
    private long issuedSequence;
    private long evictedSequence;

    /**
     * A duplicate waits up to {@code duplicateTimeout} for the response of the running request, and then gets status 202. A request is
     * abandoned after {@code reconnectTimeout} with neither its connection nor a duplicate.
     */
    RequestDeduplicator(Duration duplicateTimeout, Duration reconnectTimeout) {
        this.reconnectTimeout = reconnectTimeout;
        this.duplicateTimeout = duplicateTimeout;
    }

    /** This stores nothing, so it needs no login. */
    synchronized HttpResponse issueId() {
        return HttpResponse.createJson(HTTP_OK, Map.of("request_id", processId + ":" + ++issuedSequence));
    }

    HttpResponse executeOnce(
            String id,
            String path,
            @Nullable String authorization,
            byte[] body,
            BooleanSupplier isDisconnected,
            Execution execution)
            throws IOException {
        Matcher matcher = ID_PATTERN.matcher(id);
        if (!matcher.matches()) {
            return HttpResponse.createError(
                    HTTP_BAD_REQUEST, "the header %s is not a request_id from %s".formatted(ID_HEADER, ID_PATH));
        }
        Key key =
                new Key(Long.parseLong(matcher.group(2)), computeDigest(id + "\n" + authorization + "\n" + path, body));
        CompletableFuture<HttpResponse> pending = new CompletableFuture<>();
        CompletableFuture<HttpResponse> earlier;
        synchronized (this) {
            earlier = responses.get(key);
            if (earlier == null) {
                if (!matcher.group(1).equals(processId)
                        || key.sequence <= evictedSequence
                        || key.sequence > issuedSequence) {
                    return HttpResponse.createError(
                            HTTP_MISDIRECTED,
                            "request_id=%s has expired or belongs to another process, so it is unknown whether the request was executed"
                                    .formatted(id));
                }
                responses.put(key, pending);
            }
            if (earlier == null || contactNanosByKey.containsKey(key)) {
                contactNanosByKey.put(key, System.nanoTime());
            }
        }
        if (earlier != null) {
            return earlier.copy()
                    .completeOnTimeout(RUNNING_RESPONSE, duplicateTimeout.toNanos(), TimeUnit.NANOSECONDS)
                    .join();
        }
        HttpResponse response = HttpResponse.createError(HTTP_INTERNAL_ERROR, "internal error; see the node's log");
        try {
            response = execution.executeRequest(() -> checkAbandoned(key, isDisconnected.getAsBoolean()));
            return response;
        } finally {
            recordResponse(key, response);
            pending.complete(response);
        }
    }

    private synchronized boolean checkAbandoned(Key key, boolean isDisconnected) {
        long nowNanos = System.nanoTime();
        if (!isDisconnected) {
            contactNanosByKey.replace(key, nowNanos);
        }
        return nowNanos - contactNanosByKey.getOrDefault(key, nowNanos) > reconnectTimeout.toNanos();
    }

    private synchronized void recordResponse(Key key, HttpResponse response) {
        contactNanosByKey.remove(key);
        // A refused login has executed nothing, and must not evict other clients' records.
        if (response.status() == HTTP_UNAUTHORIZED) {
            responses.remove(key);
            return;
        }
        boolean isRetained = response.body().length <= MAX_RETAINED_BODY_BYTES;
        responses.put(key, CompletableFuture.completedFuture(isRetained ? response : DISCARDED_RESPONSE));
        finishedKeys.add(key);
        if (finishedKeys.size() > MAX_RECORD_COUNT) {
            Key evicted = finishedKeys.remove();
            responses.remove(evicted);
            evictedSequence = Math.max(evictedSequence, evicted.sequence);
        }
    }

    private static String computeDigest(String head, byte[] body) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update((head + "\n").getBytes(UTF_8));
            return HexFormat.of().formatHex(digest.digest(body));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
