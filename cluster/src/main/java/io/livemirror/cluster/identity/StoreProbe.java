package io.livemirror.cluster.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEnvironment;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds running nodes through the object store, which is all that two clusters on one store are sure to share. A starting
 * node writes a random value to {@code probes/request}. Each running node polls that, and answers a change by writing its
 * catalog version and a random value to {@code probes/NODE_ID}.
 */
record StoreProbe(ObjectStore objectStore, CatalogEnvironment environment) {
    static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final String KEY_PREFIX = "probes/";
    private static final String REQUEST_KEY = KEY_PREFIX + "request";
    private static final String ROLLBACK_KEY = KEY_PREFIX + "rollback";
    private static final String CONFIRMED_COPY_KEY = KEY_PREFIX + "copy";
    private static final String HELD_CATALOG_KEY_PREFIX = KEY_PREFIX + "catalog-";
    private static final String INCOMPLETE_SUFFIX = " incomplete";
    private static final String VERSION_PREFIX = "format_version=";
    private static final String HEADER = VERSION_PREFIX + "2\n";
    private static final Pattern RESPONSE_PATTERN = Pattern.compile(HEADER + "(\\d{1,18})\n.+");

    /**
     * A node's start on a copy of the store.
     *
     * @param rollbackId the value of {@link #readRollbackId} at that start
     * @param hasRegisteredDisk whether the node still had its catalog and its logs
     */
    record Arrival(String copyId, String rollbackId, boolean hasRegisteredDisk) {}

    /** The catalog on the disk of a node that has started on the store {@code storeName}, and has not run since. */
    record HeldCatalog(long version, String versionIds, String storeName) {}

    StoreProbe(ObjectStore objectStore) {
        this(objectStore, CatalogEnvironment.SYSTEM);
    }

    void writeRequest() throws IOException {
        objectStore.put(
                REQUEST_KEY, MemorySegment.ofArray(UUID.randomUUID().toString().getBytes(UTF_8)));
    }

    String readRequest() throws IOException {
        return readValue(REQUEST_KEY);
    }

    void writeResponse(int nodeId, long catalogVersion, boolean hasCompleteLogs) throws IOException {
        objectStore.put(
                KEY_PREFIX + nodeId,
                encodeFields(
                        String.valueOf(catalogVersion),
                        UUID.randomUUID() + (hasCompleteLogs ? "" : INCOMPLETE_SUFFIX)));
    }

    String readResponse(int nodeId) throws IOException {
        return readValue(KEY_PREFIX + nodeId);
    }

    /** Returns whether any of {@code nodeIds} answers a new request within {@code timeout}. */
    boolean isAnyNodeRunning(Collection<Integer> nodeIds, Duration timeout) throws IOException {
        List<String> earlierResponses = readResponses(nodeIds);
        writeRequest();
        for (long remainingCount = timeout.dividedBy(POLL_INTERVAL); remainingCount > 0; remainingCount--) {
            environment.parkNanos(POLL_INTERVAL.toNanos());
            if (!readResponses(nodeIds).equals(earlierResponses)) {
                return true;
            }
        }
        return false;
    }

    /** Returns those of {@code nodeIds} that answer a new request within {@code timeout}. */
    Set<Integer> listRunningNodeIds(Set<Integer> nodeIds, Duration timeout) throws IOException {
        return collectResponderIds(nodeIds, timeout, _ -> true, nodeIds::equals);
    }

    /** Like {@link #listRunningNodeIds}, for the nodes that have loaded {@code catalogVersion}. Release 0.5.0 does not report that. */
    Set<Integer> listCurrentNodeIds(Set<Integer> nodeIds, long catalogVersion, Duration timeout) throws IOException {
        return collectResponderIds(
                nodeIds,
                timeout,
                response -> {
                    Matcher matcher = RESPONSE_PATTERN.matcher(response);
                    return matcher.matches() && Long.parseLong(matcher.group(1)) >= catalogVersion;
                },
                nodeIds::equals);
    }

    /** Returns whether those of {@code nodeIds} that answer with complete logs satisfy {@code isSufficient} within {@code timeout}. */
    boolean waitForCompleteNodes(Set<Integer> nodeIds, Duration timeout, Predicate<Set<Integer>> isSufficient)
            throws IOException {
        return isSufficient.test(
                collectResponderIds(nodeIds, timeout, response -> !response.endsWith(INCOMPLETE_SUFFIX), isSufficient));
    }

    private Set<Integer> collectResponderIds(
            Set<Integer> nodeIds,
            Duration timeout,
            Predicate<String> responseFilter,
            Predicate<Set<Integer>> isSufficient)
            throws IOException {
        List<Integer> orderedIds = List.copyOf(nodeIds);
        List<String> earlierResponses = readResponses(orderedIds);
        writeRequest();
        Set<Integer> runningIds = new TreeSet<>();
        for (long remainingCount = timeout.dividedBy(POLL_INTERVAL);
                remainingCount > 0 && !isSufficient.test(runningIds);
                remainingCount--) {
            environment.parkNanos(POLL_INTERVAL.toNanos());
            List<String> responses = readResponses(orderedIds);
            for (int index = 0; index < orderedIds.size(); index++) {
                if (!responses.get(index).equals(earlierResponses.get(index))
                        && responseFilter.test(responses.get(index))) {
                    runningIds.add(orderedIds.get(index));
                }
            }
        }
        return runningIds;
    }

    /** Records that a node has found an older catalog than its own, which its repair then hides from the other nodes. */
    void writeRollback() throws IOException {
        objectStore.putIfAbsent(ROLLBACK_KEY, encodeFields(UUID.randomUUID().toString()));
    }

    /** Returns the random id of the rollback after which no node has run yet, or "". */
    String readRollbackId() throws IOException {
        return readValue(ROLLBACK_KEY).replace(HEADER, "");
    }

    void deleteRollback() throws IOException {
        objectStore.delete(ROLLBACK_KEY);
    }

    /** Identifies the store {@code storeName} for as long as it has the incarnation of {@code catalog}. */
    static String formatCopyId(Catalog catalog, String storeName) {
        return catalog.identity().incarnationId() + " " + storeName;
    }

    void writeConfirmedCopy(String copyId) throws IOException {
        objectStore.put(CONFIRMED_COPY_KEY, encodeFields(copyId));
    }

    boolean isConfirmedCopy(String copyId) throws IOException {
        return readFields(CONFIRMED_COPY_KEY, "", 1)[0].equals(copyId);
    }

    /** Records that {@code nodeId} has put its catalog, if that is newer, in the copy that {@code arrival} names. */
    void writeArrival(int nodeId, Arrival arrival) throws IOException {
        objectStore.put(
                KEY_PREFIX + "arrival-" + nodeId,
                encodeFields(arrival.rollbackId, String.valueOf(arrival.hasRegisteredDisk), arrival.copyId));
    }

    @Nullable
    Arrival findArrival(int nodeId) throws IOException {
        String[] fields = readFields(KEY_PREFIX + "arrival-" + nodeId, "\nfalse\n", 3);
        return fields.length == 3 ? new Arrival(fields[2], fields[0], Boolean.parseBoolean(fields[1])) : null;
    }

    void writeHeldCatalog(int nodeId, HeldCatalog held) throws IOException {
        objectStore.put(
                HELD_CATALOG_KEY_PREFIX + nodeId,
                encodeFields(String.valueOf(held.version), held.versionIds, held.storeName));
    }

    /** Returns null also for a damaged record. */
    @Nullable
    HeldCatalog findHeldCatalog(int nodeId) throws IOException {
        String[] fields = readFields(HELD_CATALOG_KEY_PREFIX + nodeId, "", 3);
        return fields.length == 3 && fields[0].matches("\\d{1,18}")
                ? new HeldCatalog(Long.parseLong(fields[0]), fields[1], fields[2])
                : null;
    }

    void deleteHeldCatalog(int nodeId) throws IOException {
        objectStore.delete(HELD_CATALOG_KEY_PREFIX + nodeId);
    }

    void writeMount(int nodeId, String incarnationId, StoreLocation.Mount mount) throws IOException {
        if (!mount.equals(findMount(nodeId, incarnationId))) {
            // Unlike put, these work on a disk that is nearly full.
            objectStore.delete(KEY_PREFIX + "mount-" + nodeId);
            objectStore.putIfAbsent(
                    KEY_PREFIX + "mount-" + nodeId,
                    encodeFields(mount.volumeId(), incarnationId, mount.device(), mount.path()));
        }
    }

    /** Returns where {@code nodeId} last had the store of {@code incarnationId} mounted, or null. */
    StoreLocation.@Nullable Mount findMount(int nodeId, String incarnationId) throws IOException {
        String[] fields = readFields(KEY_PREFIX + "mount-" + nodeId, "\n", 4);
        return fields.length == 4 && fields[1].equals(incarnationId)
                ? new StoreLocation.Mount(fields[2], fields[3], fields[0])
                : null;
    }

    /** Records that an operator had drained {@code nodeId} before a new incarnation removed it from the catalog. */
    void writeDrain(int nodeId) throws IOException {
        objectStore.putIfAbsent(KEY_PREFIX + "drained-" + nodeId, encodeFields());
    }

    boolean hasDrain(int nodeId) throws IOException {
        return !readValue(KEY_PREFIX + "drained-" + nodeId).isEmpty();
    }

    void deleteDrain(int nodeId) throws IOException {
        objectStore.delete(KEY_PREFIX + "drained-" + nodeId);
    }

    private static MemorySegment encodeFields(String... fields) {
        return MemorySegment.ofArray((HEADER + String.join("\n", fields)).getBytes(UTF_8));
    }

    /** Format version 1 lacks the header and the first fields, whose values are the lines of {@code defaultLines}. */
    private String[] readFields(String key, String defaultLines, int fieldCount) throws IOException {
        String content = readValue(key);
        if (content.startsWith(HEADER)) {
            return content.substring(HEADER.length()).split("\n", fieldCount);
        }
        if (content.startsWith(VERSION_PREFIX)) {
            throw new LivemirrorException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "object %s has %s, and this release reads versions 1 to 2"
                            .formatted(key, content.lines().findFirst().orElseThrow()));
        }
        return (defaultLines + content).split("\n", fieldCount);
    }

    private List<String> readResponses(Collection<Integer> nodeIds) throws IOException {
        List<String> responses = new ArrayList<>();
        for (int nodeId : nodeIds) {
            responses.add(readResponse(nodeId));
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
}
