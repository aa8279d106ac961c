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
import org.jspecify.annotations.Nullable;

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

    /** Records that {@code nodeId} has put its catalog, if that is newer, in the copy that {@code copyId} names. */
    void writeArrival(int nodeId, String copyId) throws IOException {
        objectStore.put(KEY_PREFIX + "arrival-" + nodeId, MemorySegment.ofArray(copyId.getBytes(UTF_8)));
    }

    boolean hasArrived(int nodeId, String copyId) throws IOException {
        return readValue(KEY_PREFIX + "arrival-" + nodeId).equals(copyId);
    }

    void writeMount(int nodeId, String incarnationId, StoreLocation.Mount mount) throws IOException {
        String content = String.join("\n", incarnationId, mount.device(), mount.path());
        if (!readValue(KEY_PREFIX + "mount-" + nodeId).equals(content)) {
            // Unlike put, these work on a disk that is nearly full.
            objectStore.delete(KEY_PREFIX + "mount-" + nodeId);
            objectStore.putIfAbsent(KEY_PREFIX + "mount-" + nodeId, MemorySegment.ofArray(content.getBytes(UTF_8)));
        }
    }

    /** Returns where {@code nodeId} last had the store of {@code incarnationId} mounted, or null. */
    StoreLocation.@Nullable Mount findMount(int nodeId, String incarnationId) throws IOException {
        String[] lines = readValue(KEY_PREFIX + "mount-" + nodeId).split("\n", 3);
        return lines.length == 3 && lines[0].equals(incarnationId) ? new StoreLocation.Mount(lines[1], lines[2]) : null;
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
