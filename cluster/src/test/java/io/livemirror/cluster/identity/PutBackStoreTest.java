package io.livemirror.cluster.identity;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.CatalogEditor;
import io.livemirror.cluster.catalog.CatalogService;
import io.livemirror.cluster.catalog.ClusterIdentity;
import io.livemirror.cluster.catalog.NodeDefinition;
import io.livemirror.cluster.catalog.RoleDefinition;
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
    void lateNodeJoinsAfterDdlAndRecovery(String storeName, boolean isDeclaredLost) throws Exception {
        putBackStore(storeName, true);
        CatalogService running = startMajority();
        running.update(editor -> createRole(editor, "other"));
        running.update(editor -> recoverSources(editor, isDeclaredLost));

        Catalog merged = startNode(3).getCatalog();

        assertThat(merged.roles().values())
                .map(RoleDefinition::name)
                .containsExactly("livemirror", "shared", "other", "later");
        assertThat(merged.nodes()).containsOnlyKeys(1, 2, 3);
        assertThat(running.refresh()).isEqualTo(merged);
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
        // Each round of either node's wait writes a request.
        Set<String> requests = new HashSet<>();
        while (requests.size() < 7 && !staleStart.isDone() && !emptyStart.isDone()) {
            requests.add(new StoreProbe(store).readRequest());
            Thread.sleep(10);
        }
        assertThat(List.of(staleStart, emptyStart)).noneMatch(FutureTask::isDone);
        startNode(3);

        assertThat(staleStart.get().getCatalog().findRole("later")).isNotNull();
        assertThat(emptyStart.get().getCatalog().findRole("later")).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void dropIsNotRestoredAfterAMajorityHasRunWithoutIt(int startedCount) throws Exception {
        startNode(1);
        startNode(2);
        CatalogService late = startNode(3);
        Catalog expected = late.update(editor -> editor.createSource("shard", false, null));
        MemoryObjectStore copy = copyStore();
        late.update(editor -> editor.removeObject(expected.findSource("shard").id()));
        Path localFile = directory.resolve("catalog-3");
        // The file system's clock is coarse.
        Files.setLastModifiedTime(localFile, FileTime.from(Instant.now()));
        store = copy;
        for (int nodeId = 1; nodeId <= startedCount; nodeId++) {
            startNode(nodeId);
        }

        if (startedCount == 2) {
            assertThatThrownBy(() -> NodeRegistration.openCatalog(store, localFile, 3, location))
                    .hasMessageContainingAll("nodes [1, 2]", "source \"shard\"", "probes/start-");
            assertThat(new CatalogService(store).getCatalog()).isEqualTo(expected);
            store.delete("probes/start-1");
            store.delete("probes/start-2");
        }
        assertThat(NodeRegistration.openCatalog(store, localFile, 3, location)
                        .getCatalog()
                        .sources())
                .isEmpty();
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
        LateArrival.mergeCatalog(store, localFile, location);
        CatalogService catalogs = NodeRegistration.openCatalog(store, localFile, nodeId, location);
        NodeDefinition node = new NodeDefinition(nodeId, "127.0.0.1", 0, 0, 0, 0, "a", false);
        boolean hasLog = !emptyNodeIds.contains(nodeId);
        try (NodeRegistration registration = new NodeRegistration(
                catalogs,
                store,
                new NodeIdentity(node, hasLog ? "disk" : "new", hasLog, location),
                StoreProbe.POLL_INTERVAL)) {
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
