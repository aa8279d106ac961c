package io.livemirror.cluster.identity;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.ClusterIdentity;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.objectstore.MemoryObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes keep their disks and addresses, and start on an older copy or a clone of their object store. */
class PutBackStoreTest {
    private record TestLocation(String readName, Mount findMount, boolean hasCopiedFiles) implements StoreLocation {}

    private final Set<Integer> emptyNodeIds = new HashSet<>();
    private MemoryObjectStore store = new MemoryObjectStore();
    private TestLocation location = new TestLocation("original", null, false);

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"copy, false", "copy, true", "original, false", "original, true"})
    void forkedNodeWaitsUntilItAdoptsTheStore(String storeName, boolean isDeclaredLost) throws Exception {
        putBackStore(storeName, true);
        CatalogService running = startMajority();
        running.update(editor -> createRole(editor, "other"));
        Catalog expected = running.update(editor -> recoverSources(editor, isDeclaredLost));
        StoreAdoption adoption = createAdoption(3);
        Path segment = Files.createFile(directory.resolve("log-3/segment"));

        assertThat(adoption.findWaitReason()).contains("another history", "adopt-store");
        assertThat(adoption.selectHistory(""))
                .contains("role \"later\" is only on this node", "role \"other\" is only in object_store")
                .doesNotContain("shared");
        assertThatThrownBy(() -> adoption.selectHistory("node")).hasMessageContaining("put the copy back again");
        assertThatThrownBy(() -> adoption.selectHistory("both")).hasMessageContaining("history=both");
        assertThat(running.refresh()).isEqualTo(expected);
        assertThat(segment).exists();

        adoptStore(adoption);

        assertThat(segment).doesNotExist();
        assertThat(running.refresh().identity().disks().get(3).id()).isEqualTo(ClusterIdentity.NodeDisk.LOST_ID);
        Catalog adopted = startNode(3).getCatalog();
        assertThat(adopted.roles()).isEqualTo(expected.roles());
        assertThat(adopted.nodes()).containsOnlyKeys(1, 2, 3);
        assertThat(running.refresh()).isEqualTo(adopted);
    }

    @ParameterizedTest
    @ValueSource(strings = {"disk", "address"})
    void storeOfADrillIsRefusedWithoutAChange(String difference) throws Exception {
        putBackStore("copy", true);
        CatalogService running = startMajority();
        Catalog expected = running.update(editor -> {
            for (int nodeId : List.of(1, 2)) {
                if (difference.equals("disk")) {
                    editor.updateIdentity(
                            identity -> identity.withDisk(nodeId, new ClusterIdentity.NodeDisk("drill", 0)));
                } else {
                    editor.putNode(new NodeDefinition(nodeId, "127.0.0.2", 0, 0, 0, 0, "a", false));
                }
            }
        });

        assertThatThrownBy(() -> createAdoption(3).findWaitReason()).hasMessageContaining("Correct object_store");
        assertThat(running.refresh()).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"copy", "original"})
    void detectedPutBackFencesTheSendersOnce(String storeName) throws Exception {
        putBackStore(storeName, false);
        String previousId = new CatalogService(store).getCatalog().identity().formatHistoryId();

        String historyId = startMajority().getCatalog().identity().formatHistoryId();

        assertThat(historyId).isNotEqualTo(previousId);
        assertThat(startNode(3).getCatalog().identity().formatHistoryId()).isEqualTo(historyId);
    }

    @Test
    @Timeout(60)
    void nodesWithDifferentNamesForTheStoreCountEachOther() throws Exception {
        startNode(1).update(editor -> editor.updateIdentity(identity -> identity.withStoreLocation("alias")));
        putBackStore("original", false);
        FutureTask<CatalogService> firstStart = startWaitingNode(1);
        location = new TestLocation("alias", null, false);

        startNode(2);

        assertThat(firstStart.get().getCatalog().findRole("shared")).isNotNull();
    }

    @Test
    void nodeWithoutANewerCatalogJoinsAfterItWasDeclaredLost() throws Exception {
        putBackStore("copy", false);
        startMajority().update(editor -> recoverSources(editor, true));

        assertThat(startNode(3).getCatalog().nodes()).containsOnlyKeys(1, 2, 3);
    }

    @Test
    void storeThatWasPutBackInPlaceWaitsForAMajorityOnce() throws Exception {
        putBackStore("original", true);

        FutureTask<CatalogService> staleStart = startWaitingNode(1);
        assertThat(staleStart).isNotDone();
        startNode(3);

        Catalog catalog = staleStart.get().getCatalog();
        assertThat(catalog.findRole("later")).isNotNull();
        assertThat(catalog.identity().incarnationId()).isEqualTo(catalog.clusterId());
        assertThat(new StoreProbe(store).readRollbackId()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"copy, 2", "copy, 4", "original, 2", "original, 4"})
    void nodeWithAnEmptyDiskDoesNotEndTheWait(String storeName, int emptyNodeId) throws Exception {
        putBackStore(storeName, true);
        Files.deleteIfExists(directory.resolve("catalog-" + emptyNodeId));
        emptyNodeIds.add(emptyNodeId);

        FutureTask<CatalogService> staleStart = startWaitingNode(1);
        FutureTask<CatalogService> emptyStart = startWaitingNode(emptyNodeId);
        requireWaitingNodes(List.of(staleStart, emptyStart), 7);
        startNode(3);

        assertThat(staleStart.get().getCatalog().findRole("later")).isNotNull();
        assertThat(emptyStart.get().getCatalog().findRole("later")).isNotNull();
    }

    @ParameterizedTest
    @CsvSource({"0, -60", "1, 60", "2, -60", "2, 60"})
    void dropOfAMinorityWaitsWhateverItsFileTime(int startedCount, int fileTimeOffsetSeconds) throws Exception {
        Catalog expected = putBackStoreWithoutDrop(List.of(3));
        for (int nodeId = 1; nodeId <= startedCount; nodeId++) {
            startNode(nodeId);
        }
        Files.setLastModifiedTime(
                directory.resolve("catalog-3"), FileTime.from(Instant.now().plusSeconds(fileTimeOffsetSeconds)));
        StoreAdoption adoption = createAdoption(3);

        assertThat(adoption.findWaitReason()).contains("drops data", "adopt-store");
        assertThat(adoption.selectHistory("")).contains("source \"shard\" is only in object_store");
        assertThat(new CatalogService(store).getCatalog()).isEqualTo(expected);

        adoption.selectHistory("node");

        assertThat(adoption.findWaitReason()).isNull();
        assertThat(new CatalogService(store).getCatalog().sources()).isEmpty();
    }

    @Test
    void dropThatAMajorityHoldsNeedsNoOperator() throws Exception {
        putBackStoreWithoutDrop(List.of(2, 3));
        assertThat(createAdoption(3).findWaitReason()).contains("drops data");

        FutureTask<CatalogService> secondStart = startWaitingNode(2);
        startNode(3);

        assertThat(secondStart.get().refresh().sources()).isEmpty();
        assertThat(secondStart.get().getCatalog().findRole("later")).isNotNull();
        assertThat(store.list("probes/catalog-")).isEmpty();
    }

    @Test
    void nodeThatHasRunWithoutItsCatalogIsNoLongerAHolder() throws Exception {
        putBackStoreWithoutDrop(List.of(2, 3));
        assertThat(createAdoption(3).findWaitReason()).contains("drops data");
        Files.delete(directory.resolve("catalog-3"));
        new StoreProbe(store).deleteRollback();
        startNode(3);

        assertThat(createAdoption(2).findWaitReason()).contains("drops data");
    }

    @Test
    void discardingADropNeedsARunningNodeAndFencesItsSendersAndIds() throws Exception {
        Catalog stored = putBackStoreWithoutDrop(List.of(3));
        Catalog discarded = CatalogService.readLocalCopy(directory.resolve("catalog-3"));
        StoreAdoption adoption = createAdoption(3);
        assertThatThrownBy(() -> adoption.selectHistory("store")).hasMessageContaining("start the other nodes first");
        assertThat(new CatalogService(store).getCatalog()).isEqualTo(stored);

        adoptStore(adoption);

        Catalog adopted = new CatalogService(store).getCatalog();
        assertThat(adoption.findWaitReason()).isNull();
        assertThat(adopted.sources()).isEqualTo(stored.sources());
        assertThat(adopted.nextId()).isGreaterThanOrEqualTo(discarded.nextId());
        assertThat(adopted.identity().formatHistoryId())
                .isNotEqualTo(discarded.identity().formatHistoryId());
    }

    @ParameterizedTest
    @ValueSource(strings = {"copy", "original"})
    void emptyNodeWaitsForANodeThatHoldsADrop(String storeName) throws Exception {
        putBackStoreWithoutDrop(List.of(2, 3));
        location = new TestLocation(storeName, null, false);
        assertThat(createAdoption(3).findWaitReason()).contains("drops data");
        emptyNodeIds.add(4);

        FutureTask<CatalogService> emptyStart = startWaitingNode(4);
        requireWaitingNodes(List.of(emptyStart), 3);
        createAdoption(3).selectHistory("node");
        FutureTask<CatalogService> secondStart = startWaitingNode(2);
        startNode(3);

        assertThat(secondStart.get().getCatalog().findRole("later")).isNotNull();
        assertThat(emptyStart.get().getCatalog().findRole("later")).isNotNull();
    }

    @ParameterizedTest
    @CsvSource({"a, 1, b, true", "a, 2, b, true", "a, 2, a, false", "a, 2, '', false", "'', 1, b, false"})
    void storeOnAnotherVolumeIsAClone(String previousId, String device, String volumeId, boolean isExpectedCopy)
            throws IOException {
        location = new TestLocation("original", new StoreLocation.Mount("1", "/store", previousId), false);
        startNode(1);
        location = new TestLocation("original", new StoreLocation.Mount(device, "/store", volumeId), false);

        Catalog catalog = startNode(1).getCatalog();

        assertThat(!catalog.identity().incarnationId().equals(catalog.clusterId()))
                .isEqualTo(isExpectedCopy);
        assertThat(startNode(1).getCatalog()).isEqualTo(catalog);
    }

    @Test
    void probesOfFormatVersion1AreRead() throws IOException {
        store.put("probes/arrival-1", MemorySegment.ofArray("cluster copy".getBytes(UTF_8)));
        store.put("probes/mount-1", MemorySegment.ofArray("cluster\n7\n/store".getBytes(UTF_8)));
        StoreProbe probe = new StoreProbe(store);

        assertThat(probe.findArrival(1)).isEqualTo(new StoreProbe.Arrival("cluster copy", "", false));
        assertThat(probe.findMount(1, "cluster")).isEqualTo(new StoreLocation.Mount("7", "/store"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"probes/arrival-1", "probes/mount-1"})
    void probeOfAnUnknownFormatVersionIsRefused(String key) throws IOException {
        store.put(key, MemorySegment.ofArray("format_version=3\nvalue".getBytes(UTF_8)));
        StoreProbe probe = new StoreProbe(store);

        assertThatThrownBy(() -> {
                    probe.findArrival(1);
                    probe.findMount(1, "cluster");
                })
                .hasMessageContainingAll(key, "format_version=3");
    }

    /** All nodes know one catalog version more than the copy, and node 3 another if {@code hasLateDdl}. */
    private void putBackStore(String storeName, boolean hasLateDdl) throws IOException {
        List<CatalogService> nodes = List.of(startNode(1), startNode(2), startNode(3));
        MemoryObjectStore copy = copyStore();
        nodes.getLast().update(editor -> createRole(editor, "shared"));
        nodes.forEach(CatalogService::refresh);
        if (hasLateDdl) {
            nodes.getLast().update(editor -> createRole(editor, "later"));
        }
        store = copy;
        location = new TestLocation(storeName, null, false);
    }

    /** Returns the copy's catalog. {@code holderIds} know that its source was dropped, and node 3 has one more version. */
    private Catalog putBackStoreWithoutDrop(List<Integer> holderIds) throws IOException {
        List<CatalogService> nodes = List.of(startNode(1), startNode(2), startNode(3));
        Catalog copied = nodes.getLast().update(editor -> editor.createSource("shard", false, null));
        MemoryObjectStore copy = copyStore();
        nodes.getLast()
                .update(editor -> editor.removeObject(copied.findSource("shard").id()));
        holderIds.forEach(nodeId -> nodes.get(nodeId - 1).refresh());
        nodes.getLast().update(editor -> List.of("later", "last").forEach(name -> createRole(editor, name)));
        store = copy;
        return copied;
    }

    /** Each round of a node's wait writes a request. */
    private void requireWaitingNodes(List<FutureTask<CatalogService>> starts, int requestCount) throws Exception {
        Set<String> requests = new HashSet<>();
        while (requests.size() < requestCount && starts.stream().noneMatch(FutureTask::isDone)) {
            requests.add(new StoreProbe(store).readRequest());
            Thread.sleep(10);
        }
        assertThat(starts).noneMatch(FutureTask::isDone);
    }

    private StoreAdoption createAdoption(int nodeId) throws IOException {
        Path logDirectory = Files.createDirectories(directory.resolve("log-" + nodeId));
        return new StoreAdoption(store, directory.resolve("catalog-" + nodeId), logDirectory, nodeId, location);
    }

    /** Selects the store's history while node 1 answers probes. */
    private void adoptStore(StoreAdoption adoption) throws Exception {
        FutureTask<String> selection = new FutureTask<>(() -> adoption.selectHistory("store"));
        Thread.ofPlatform().daemon().start(selection);
        while (!selection.isDone()) {
            new StoreProbe(store).writeResponse(1, 1, true);
            Thread.sleep(10);
        }
        assertThat(selection.get()).contains("has deleted its catalog and logs");
    }

    private MemoryObjectStore copyStore() throws IOException {
        MemoryObjectStore copy = new MemoryObjectStore();
        for (String key : store.list("")) {
            copy.put(key, MemorySegment.ofArray(store.get(key)));
        }
        return copy;
    }

    private CatalogService startMajority() throws Exception {
        FutureTask<CatalogService> firstStart = startWaitingNode(1);
        startNode(2);
        return firstStart.get();
    }

    /** Returns once the node probes for other nodes, or has started. */
    private FutureTask<CatalogService> startWaitingNode(int nodeId) throws Exception {
        FutureTask<CatalogService> start = new FutureTask<>(() -> startNode(nodeId));
        Thread.ofPlatform().daemon().start(start);
        while (new StoreProbe(store).readRequest().isEmpty() && !start.isDone()) {
            Thread.sleep(10);
        }
        return start;
    }

    private CatalogService startNode(int nodeId) throws IOException {
        Path localFile = directory.resolve("catalog-" + nodeId);
        assertThat(createAdoption(nodeId).findWaitReason()).isNull();
        CatalogService catalogs = NodeRegistration.openCatalog(store, localFile, nodeId, location);
        NodeDefinition node = new NodeDefinition(nodeId, "127.0.0.1", 0, 0, 0, 0, "a", false);
        boolean hasLog = !emptyNodeIds.contains(nodeId);
        try (NodeRegistration registration = new NodeRegistration(
                catalogs,
                store,
                new NodeIdentity(node, hasLog ? "disk" : "new", hasLog, location),
                StoreProbe.POLL_INTERVAL)) {
            assertThat(registration.findWaitReason()).isNull();
            registration.claimNodeId();
        }
        return catalogs;
    }

    private static void createRole(CatalogEditor editor, String name) {
        editor.putRole(new RoleDefinition(editor.allocateId(), name, false, false, null, Map.of(), List.of()));
    }

    /** Edits the catalog as {@code admin recover} does. */
    private static void recoverSources(CatalogEditor editor, boolean isNode3Lost) {
        int nextId = editor.allocateId() + 1;
        if (isNode3Lost) {
            editor.removeNode(3);
            editor.updateIdentity(identity -> identity.withDisk(3, new ClusterIdentity.NodeDisk("lost", nextId)));
        }
    }
}
