package io.livemirror.cluster.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.objectstore.InterceptedObjectStore;
import io.livemirror.objectstore.MemoryObjectStore;
import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts of nodes on an object store, its copies and its clones. No node keeps running. */
class NodeRegistrationTest {
    private record TestLocation(String readName, Mount findMount, boolean hasCopiedFiles) implements StoreLocation {}

    private static final StoreLocation.Mount MOUNT = new StoreLocation.Mount("1", "/original");
    private static final TestLocation ORIGINAL = new TestLocation("original", MOUNT, false);
    private static final TestLocation COPY = new TestLocation("copy", MOUNT, false);

    private final MemoryObjectStore store = new MemoryObjectStore();

    @TempDir
    Path directory;

    @Test
    void staleNodeOnACopyWaitsForTheNewerCatalog() throws Exception {
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            startNode(store, ORIGINAL, createNode(nodeId), "disk");
        }
        startNode(store, ORIGINAL, createNode(1), "disk");
        MemoryObjectStore copy = copyStore();
        startNode(store, ORIGINAL, createNode(2), "disk").update(editor -> editor.addSchema("later"));

        FutureTask<CatalogService> staleStart = new FutureTask<>(() -> startNode(copy, COPY, createNode(1), "disk"));
        Thread.ofPlatform().daemon().start(staleStart);
        Set<String> requests = new HashSet<>();
        // A second request shows that the first probe has timed out.
        while (requests.size() < 2 && !staleStart.isDone()) {
            requests.add(new StoreProbe(copy).readRequest());
            requests.remove("");
            Thread.sleep(10);
        }
        startNode(copy, COPY, createNode(2), "disk");

        assertThat(staleStart.get().refresh().schemaNames()).contains("later");
        assertThat(isCopy(startNode(copy, COPY, createNode(3), "disk"))).isTrue();
    }

    @Test
    void nodeThatAnswersProbesIsAStoreReaderOnlyOfTheVersionsThatItHasLoaded() throws IOException {
        InterceptedObjectStore nodeStore = new InterceptedObjectStore(store, "");
        CatalogService catalogs = startNode(nodeStore, ORIGINAL, createNode(1), "disk");
        try (NodeRegistration registration =
                new NodeRegistration(catalogs, store, new NodeIdentity(createNode(1), "disk", true, ORIGINAL))) {
            registration.registerNode(_ -> {});
            nodeStore.isAvailable = false;
            long version = new CatalogService(store)
                    .update(editor -> editor.addSchema("later"))
                    .version();
            waitForStoreReader(registration, version - 1);

            assertThat(registration.listStoreReaders(Set.of(1), version)).isEmpty();

            nodeStore.isAvailable = true;
            catalogs.refresh();
            waitForStoreReader(registration, version);
        }
    }

    private static void waitForStoreReader(NodeRegistration registration, long version) {
        assertThat(IntStream.range(0, 30)
                        .anyMatch(_ -> registration
                                .listStoreReaders(Set.of(1), version)
                                .contains(1)))
                .isTrue();
    }

    @Test
    void drainedNodeStaysDrainedOnACopyOfTheStore() throws IOException {
        startNode(store, ORIGINAL, createNode(1), "disk");
        startNode(store, ORIGINAL, createNode(2), "disk")
                .update(editor -> editor.putNode(createNode(2).withDraining(true)));
        MemoryObjectStore copy = copyStore();

        startNode(copy, COPY, createNode(1), "disk");
        CatalogService catalogs = startNode(copy, COPY, createNode(2), "disk");

        assertThat(isCopy(catalogs)).isTrue();
        assertThat(catalogs.getCatalog().nodes().values())
                .extracting(NodeDefinition::draining)
                .containsExactly(false, true);
        assertThat(copy.list("probes/drained-")).isEmpty();
    }

    @Test
    void newNameOfTheStoreWaitsForARunningNodeThatCannotAnswer() throws Exception {
        try (ServerSocket silentNode = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            startNode(store, ORIGINAL, createNode(1, silentNode.getLocalPort()), "disk");
            startNode(store, ORIGINAL, createNode(2), "disk");
            FutureTask<CatalogService> start = new FutureTask<>(() -> startNode(store, COPY, createNode(2), "disk"));
            Thread.ofPlatform().daemon().start(start);
            StoreProbe probe = new StoreProbe(store);
            Set<String> requests = new HashSet<>();
            while (!start.isDone()) {
                requests.add(probe.readRequest());
                requests.remove("");
                // The outage ends after the first probe has timed out.
                if (requests.size() >= 2) {
                    probe.writeResponse(1, 1, true);
                }
                Thread.sleep(10);
            }

            assertThat(isCopy(start.get())).isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({"2, false", "1, false", "2, true"})
    void emptyNodeWithANewEndpointWaitsForAnAnswerOrTheOperator(int nodeId, boolean confirmsCopy) throws Exception {
        TestLocation oldEndpoint = new TestLocation("s3://bucket/ at old", null, false);
        TestLocation newEndpoint = new TestLocation("s3://bucket/ at new", null, false);
        CatalogService catalogs = startNode(store, oldEndpoint, createNode(1), "disk");
        store.delete("probes/stop-1");
        FutureTask<Void> start = new FutureTask<>(() -> {
            new NodeRegistration(
                            new CatalogService(store),
                            store,
                            new NodeIdentity(createNode(nodeId, 1), "empty", false, newEndpoint),
                            StoreProbe.POLL_INTERVAL)
                    .close();
            return null;
        });
        Thread.ofPlatform().daemon().start(start);
        StoreProbe probe = new StoreProbe(store);
        Set<String> requests = new HashSet<>();
        while (!start.isDone()) {
            requests.add(probe.readRequest());
            requests.remove("");
            if (requests.size() >= 2 && confirmsCopy) {
                new StoreSetup(store).confirmCopy(newEndpoint, Duration.ZERO);
            } else if (requests.size() >= 2) {
                probe.writeResponse(1, 1, true);
            }
            Thread.sleep(10);
        }
        start.get();
        catalogs.refresh();

        assertThat(requests).hasSizeGreaterThan(1);
        assertThat(isCopy(catalogs)).isEqualTo(confirmsCopy);
    }

    @ParameterizedTest
    @CsvSource({"s3://b/p/ at http://h, false", "s3://b/p at http://h/, false", "s3://b/p/q at http://h, true"})
    void trailingSlashDoesNotMakeACopy(String name, boolean isExpectedCopy) throws IOException {
        startNode(store, new TestLocation("s3://b/p at http://h", null, false), createNode(1), "disk");

        assertThat(isCopy(startNode(store, new TestLocation(name, null, false), createNode(1), "disk")))
                .isEqualTo(isExpectedCopy);
    }

    @Test
    void cloneThatLooksLikeItsOriginalIsACopyOnceConfirmed() throws IOException {
        startNode(store, ORIGINAL, createNode(1), "disk");
        new StoreSetup(store).confirmCopy(ORIGINAL, Duration.ZERO);

        CatalogService clone = startNode(store, ORIGINAL, createNode(1), "disk");

        assertThat(isCopy(clone)).isTrue();
        assertThat(startNode(store, ORIGINAL, createNode(1), "disk")
                        .getCatalog()
                        .identity()
                        .incarnationId())
                .isEqualTo(clone.getCatalog().identity().incarnationId());
    }

    @Test
    void nodesOfAClusterAndOfItsCopyRefuseEachOthersStore() throws IOException {
        startNode(store, ORIGINAL, createNode(1), "disk");
        MemoryObjectStore copy = copyStore();
        startNode(copy, COPY, createNode(1), "staging").update(editor -> editor.addSchema("staging"));

        assertThatThrownBy(() -> startNode(store, ORIGINAL, createNode(1), "staging"))
                .hasMessageContaining("correct object_store");
        assertThatThrownBy(() -> startNode(copy, COPY, createNode(1), "disk"))
                .hasMessageContaining("correct object_store");
        assertThat(startNode(store, ORIGINAL, createNode(1), "disk").refresh().schemaNames())
                .containsExactly("public");
    }

    @ParameterizedTest
    @CsvSource({"1, /moved, false", "2, /original, false", "2, /clone, true"})
    void storeOnAnotherDeviceAndPathIsAClone(String device, String path, boolean isExpectedCopy) throws IOException {
        startNode(store, ORIGINAL, createNode(1), "disk");
        TestLocation location = new TestLocation("original", new StoreLocation.Mount(device, path), false);

        assertThat(isCopy(startNode(store, location, createNode(1), "disk"))).isEqualTo(isExpectedCopy);
    }

    @ParameterizedTest
    @CsvSource({"0, false, false", "1, false, true", "0, true, true"})
    void storeOfAnEarlierReleaseIsACopyIfItsAddressOrFilesShowThat(
            int peerPort, boolean hasCopiedFiles, boolean isExpectedCopy) throws IOException {
        new CatalogService(store).update(editor -> editor.putNode(createNode(1, peerPort)));
        TestLocation location = new TestLocation("original", MOUNT, hasCopiedFiles);

        assertThat(isCopy(startNode(store, location, createNode(1), "disk"))).isEqualTo(isExpectedCopy);
    }

    @Test
    void idOfASilentNodeIsFreeOnlyOnceItsPortIsClosed() throws IOException {
        try (ServerSocket pausedNode = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            startNode(store, ORIGINAL, createNode(1, pausedNode.getLocalPort()), "disk");

            assertThatThrownBy(() -> startNode(store, ORIGINAL, createNode(1), "empty"))
                    .hasMessageContaining("may be paused");
        }
        startNode(store, ORIGINAL, createNode(2), "disk");

        CatalogService replacement = startNode(store, ORIGINAL, createNode(2, 1), "empty");
        assertThat(replacement.getCatalog().identity().disks().get(2).id()).isEqualTo("empty");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void portForwarderWithoutItsNodeDoesNotHoldTheId(boolean resetsConnection) throws Exception {
        try (ServerSocket forwarder = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Thread.ofPlatform().daemon().start(new FutureTask<>(() -> {
                while (true) {
                    try (Socket connection = forwarder.accept()) {
                        connection.setSoLinger(resetsConnection, 0);
                    }
                }
            }));
            NodeDefinition node = createNode(1, forwarder.getLocalPort());
            startNode(store, ORIGINAL, node, "disk");

            CatalogService replacement = startNode(store, ORIGINAL, node, "empty");

            assertThat(replacement.getCatalog().identity().disks().get(1).id()).isEqualTo("empty");
        }
    }

    @ParameterizedTest
    @CsvSource({"1, disk, false", "2, empty, false", "2, disk, true"})
    void diskOnAnotherDeviceAndAddressIsAClone(String device, String diskId, boolean isExpectedCopy)
            throws IOException {
        startNode(store, ORIGINAL, createNode(1), "disk");
        TestLocation location = new TestLocation("original", new StoreLocation.Mount(device, MOUNT.path()), false);

        assertThat(isCopy(startNode(store, location, createNode(1, 1), diskId))).isEqualTo(isExpectedCopy);
    }

    @Test
    void storeWithAReusedDeviceNumberIsACloneIfTheOriginalStillExists() throws IOException {
        for (String name : new String[] {"original", "clone"}) {
            Path path = Files.createDirectories(directory.resolve(name).resolve("owner"))
                    .getParent();
            TestLocation location = new TestLocation("original", new StoreLocation.Mount("1", path.toString()), false);

            assertThat(isCopy(startNode(store, location, createNode(1), "disk")))
                    .isEqualTo(name.equals("clone"));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void idOfAnUnreachableMachineIsFreeOnlyIfItHasNoOnlyCopy(boolean hasSource) throws IOException {
        try (ServerSocket frozenNode = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            CatalogService original = startNode(store, ORIGINAL, createNode(1, frozenNode.getLocalPort()), "disk");
            // A full accept queue drops connection attempts.
            assertThatThrownBy(() -> {
                        for (int index = 0; index < 100; index++) {
                            try (Socket socket = new Socket()) {
                                socket.connect(frozenNode.getLocalSocketAddress(), 500);
                            }
                        }
                    })
                    .isInstanceOf(SocketTimeoutException.class);

            if (hasSource) {
                original.update(editor -> editor.createSource("shard", false, null));
                store.delete("probes/stop-1");
                assertThatThrownBy(() -> startNode(store, ORIGINAL, createNode(1), "empty"))
                        .hasMessageContaining("admin replace-node 1");
            } else {
                startNode(store, ORIGINAL, createNode(1), "empty");
            }
            assertThat(original.refresh().identity().disks().get(1).id()).isEqualTo(hasSource ? "disk" : "empty");
        }
    }

    private CatalogService startNode(ObjectStore objects, StoreLocation location, NodeDefinition node, String diskId)
            throws IOException {
        CatalogService catalogs =
                NodeRegistration.openCatalog(objects, directory.resolve(diskId + node.id()), node.id(), location);
        try (NodeRegistration registration = new NodeRegistration(
                catalogs, objects, new NodeIdentity(node, diskId, true, location), StoreProbe.POLL_INTERVAL)) {
            String waitReason = registration.findWaitReason();
            if (waitReason != null) {
                throw new IllegalStateException(waitReason);
            }
            registration.claimNodeId();
        }
        return catalogs;
    }

    private static boolean isCopy(CatalogService catalogs) {
        Catalog catalog = catalogs.getCatalog();
        return !catalog.identity().incarnationId().equals(catalog.clusterId());
    }

    private MemoryObjectStore copyStore() throws IOException {
        MemoryObjectStore copy = new MemoryObjectStore();
        for (String key : store.list("")) {
            copy.put(key, MemorySegment.ofArray(store.get(key)));
        }
        return copy;
    }

    private static NodeDefinition createNode(int nodeId) {
        return createNode(nodeId, 0);
    }

    private static NodeDefinition createNode(int nodeId, int peerPort) {
        return new NodeDefinition(nodeId, "127.0.0.1", 0, 0, 0, peerPort, "a", false);
    }
}
