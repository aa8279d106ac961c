package io.livemirror.cluster.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;

/**
 * Finds running nodes through the object store, which is all that two clusters on one store are sure to share. A starting
 * node writes a random value to {@code probes/request}. Each running node polls that, and answers a change by writing a
 * random value to {@code probes/NODE_ID}.
 */
record StoreProbe(ObjectStore objectStore) {
    static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final String KEY_PREFIX = "probes/";
    private static final String REQUEST_KEY = KEY_PREFIX + "request";

    void writeRequest() throws IOException {
        writeRandomValue(REQUEST_KEY);
    }

    String readRequest() throws IOException {
        return readValue(REQUEST_KEY);
    }

    void writeResponse(int nodeId) throws IOException {
        writeRandomValue(KEY_PREFIX + nodeId);
    }

    /** Returns whether any of {@code nodeIds} answers a new request within {@code timeout}. */
    boolean isAnyNodeRunning(Collection<Integer> nodeIds, Duration timeout) throws IOException {
        List<String> earlierResponses = readResponses(nodeIds);
        writeRequest();
        for (long remainingCount = timeout.dividedBy(POLL_INTERVAL); remainingCount > 0; remainingCount--) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            if (!readResponses(nodeIds).equals(earlierResponses)) {
                return true;
            }
        }
        return false;
    }

    private List<String> readResponses(Collection<Integer> nodeIds) throws IOException {
        List<String> responses = new ArrayList<>();
        for (int nodeId : nodeIds) {
            responses.add(readValue(KEY_PREFIX + nodeId));
        }
        return responses;
    }

    private String readValue(String key) throws IOException {
        try {
            return new String(objectStore.get(key), UTF_8);
        } catch (NoSuchFileException e) {
            return "";
        }
    }

    private void writeRandomValue(String key) throws IOException {
        objectStore.put(key, MemorySegment.ofArray(UUID.randomUUID().toString().getBytes(UTF_8)));
    }
}
