package io.livemirror.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.schema.ViewBinding;
import io.livemirror.core.type.EnumType;
import io.livemirror.objectstore.InterceptedObjectStore;
import io.livemirror.objectstore.MemoryObjectStore;
import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.FeatureRange;
import io.livemirror.protocol.transport.MessageReceiver;
import io.livemirror.protocol.transport.Transport;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three nodes, of which the third can lose the object store and its peers. */
class CatalogConfirmationTest {
    private final MemoryObjectStore objects = new MemoryObjectStore();
    private final InterceptedObjectStore thirdStore = new InterceptedObjectStore(objects, "catalog/");
    private final Map<Integer, MessageReceiver> receivers = new ConcurrentHashMap<>();
    private final List<CatalogPropagator> propagators = new ArrayList<>();
    private final Set<Integer> reconnectedNodeIds = ConcurrentHashMap.newKeySet();
    private volatile boolean isThirdConnected = true;
    private CatalogService first;

    @BeforeEach
    void startNodes() throws IOException {
        first = new CatalogService(objects);
        first.update(editor -> {
            for (int nodeId = 1; nodeId <= 3; nodeId++) {
                editor.putNode(new NodeDefinition(nodeId, "localhost", 1, 2, 3, 4, "", false));
            }
        });
        for (CatalogService catalogs : List.of(first, new CatalogService(objects), new CatalogService(thirdStore))) {
            propagators.add(CatalogPropagator.start(catalogs, new DirectTransport(propagators.size() + 1)));
        }
    }

    @AfterEach
    void stopNodes() {
        propagators.forEach(CatalogPropagator::close);
    }

    @Test
    void isolatedNodeAppliesNoRevokedRightAndCatchesUpFromItsPeers() {
        CatalogPropagator third = propagators.getLast();
        third.confirmRights();
        isThirdConnected = false;
        thirdStore.isAvailable = false;
        Catalog revoked = first.update(
                editor -> editor.putRole(editor.getCatalog().roles().get(1).withScramVerifier("another password")));

        assertThatThrownBy(third::confirmRights).hasMessageContaining("cannot confirm");

        isThirdConnected = true;
        assertThat(third.confirmCatalog()).isEqualTo(revoked);
    }

    @ParameterizedTest
    @ValueSource(strings = {"connected", "lost", "reading"})
    void revocationFailsWhileAMajorityMayLackIt(String peerState) {
        CatalogPropagator third = propagators.getLast();
        isThirdConnected = false;
        long baseVersion = first.getCatalog().version();
        first.update(
                editor -> editor.putRole(editor.getCatalog().roles().get(1).withScramVerifier("another password")));
        third.confirmCatalog();
        List.of(1, 2).forEach(receivers.get(3)::onRefused);

        assertThatThrownBy(() -> third.requireRevocations(baseVersion, Duration.ofMillis(50)))
                .hasMessageContaining("unknown whether it applies on nodes [1, 2]");
        third.requireRevocations(baseVersion + 1, Duration.ZERO);

        switch (peerState) {
            case "connected" -> isThirdConnected = true;
            case "lost" -> declareNodeLost(2);
            default -> third.setStoreReaderProbe((nodeIds, _) -> nodeIds);
        }
        third.requireRevocations(baseVersion);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stoppedGatewaysAndDrainedNodesDoNotCountInAnOutageOfTheStore(boolean isGateway) {
        first.update(editor -> List.of(4, 5, 6)
                .forEach(nodeId ->
                        editor.putNode(new NodeDefinition(nodeId, "localhost", 1, 2, 3, 4, "", true, isGateway))));
        thirdStore.isAvailable = false;

        assertThat(propagators.getLast().confirmCatalog()).isEqualTo(first.getCatalog());
    }

    @Test
    void revocationCountsTheMajorityOfAnOlderCatalogUntilItIsDeclaredLost() {
        CatalogPropagator third = propagators.getLast();
        long baseVersion = first.update(CatalogEditor::allocateId).version();
        for (int nodeId : List.of(1, 2)) {
            CatalogExchange.requestCatalog(new DirectTransport(nodeId), 3, baseVersion);
        }
        isThirdConnected = false;
        first.update(editor -> {
            editor.putNode(new NodeDefinition(4, "localhost", 1, 2, 3, 4, "", false));
            editor.putRole(editor.getCatalog().roles().get(1).withScramVerifier("another password"));
        });
        third.confirmCatalog();
        acknowledgeCatalog(4);

        assertThatThrownBy(() -> third.requireRevocations(baseVersion, Duration.ofMillis(50)))
                .hasMessageContaining("nodes [1, 2]");

        declareNodeLost(2);
        third.requireRevocations(baseVersion);
    }

    @Test
    void revocationCountsAFormerlySoleVoterThatItsNodeNeverSawAlone() throws IOException {
        propagators.forEach(CatalogPropagator::close);
        propagators.clear();
        receivers.clear();
        MemoryObjectStore store = new MemoryObjectStore();
        CatalogService catalogs = new CatalogService(store);
        for (int nodeId : List.of(1, 2, 3)) {
            catalogs.update(editor -> {
                editor.putNode(new NodeDefinition(nodeId, "localhost", 1, 2, 3, 4, "", false));
                editor.registerFeatures(nodeId, nodeId == 1 ? new FeatureRange(4, 4) : FeatureRange.SUPPORTED);
            });
        }
        long baseVersion = catalogs.getCatalog().version();
        first = new CatalogService(store);
        propagators.add(CatalogPropagator.start(new CatalogService(store), new DirectTransport(2)));
        propagators.add(CatalogPropagator.start(first, new DirectTransport(3)));
        CatalogPropagator third = propagators.getLast();
        first.update(
                editor -> editor.putRole(editor.getCatalog().roles().get(1).withScramVerifier("another password")));

        assertThatThrownBy(() -> third.requireRevocations(baseVersion, Duration.ofMillis(50)))
                .hasMessageMatching(".*nodes \\[1[],].*");

        declareNodeLost(1);
        third.requireRevocations(baseVersion);
        assertThat(first.update(CatalogEditor::allocateId).identity().formerVoterSets())
                .isEmpty();
    }

    @Test
    void revocationCountsTheMajorityOfASkippedCatalog() {
        CatalogPropagator third = propagators.getLast();
        NodeDefinition fourth = new NodeDefinition(4, "localhost", 1, 2, 3, 4, "", false);
        long baseVersion = first.update(editor -> editor.putNode(fourth)).version();
        third.confirmCatalog();
        for (int nodeId : List.of(1, 2)) {
            CatalogExchange.requestCatalog(new DirectTransport(nodeId), 3, baseVersion);
        }
        first.update(CatalogEditor::allocateId);
        third.confirmCatalog();
        isThirdConnected = false;
        thirdStore.isAvailable = false;
        first.update(editor -> editor.removeNode(4));
        first.update(editor -> {
            editor.putNode(fourth);
            editor.putRole(editor.getCatalog().roles().get(1).withScramVerifier("another password"));
        });
        thirdStore.isAvailable = true;
        third.confirmCatalog();
        acknowledgeCatalog(4);

        assertThatThrownBy(() -> third.requireRevocations(baseVersion, Duration.ofMillis(50)))
                .hasMessageContaining("nodes [1, 2]");

        acknowledgeCatalog(2);
        third.requireRevocations(baseVersion);
    }

    /** The peers do not tell the third node of their restart, so it has only the interval since its last read. */
    @ParameterizedTest
    @CsvSource({"false,true", "true,true", "false,false", "true,false"})
    void nodeThatWasPausedThroughAPutBackConfirmsNothing(boolean isForked, boolean reachesStore) throws IOException {
        propagators.forEach(CatalogPropagator::close);
        receivers.clear();
        MemoryObjectStore copy = new MemoryObjectStore();
        InterceptedObjectStore pausedStore = new InterceptedObjectStore(copy, "catalog/");
        AtomicLong pausedNanos = new AtomicLong();
        CatalogService paused = new CatalogService(pausedStore, null, new CatalogEnvironment() {
            @Override
            public long getMonotonicNanos() {
                return System.nanoTime() + pausedNanos.get();
            }
        });
        Catalog kept = paused.update(editor -> {
            for (int nodeId = 1; nodeId <= 3; nodeId++) {
                editor.putNode(new NodeDefinition(nodeId, "localhost", 1, 2, 3, 4, "", false));
                editor.registerFeatures(nodeId, FeatureRange.SUPPORTED);
            }
            editor.createSource("shard", false, null);
        });

        String keptKey = copy.list("catalog/").getLast();
        byte[] keptContent = copy.get(keptKey);
        paused.update(editor -> editor.removeObject(kept.findSource("shard").id()));
        CatalogPropagator third = CatalogPropagator.start(paused, new DirectTransport(3));
        propagators.add(third);
        third.confirmRights();

        copy.delete(copy.list("catalog/").getLast());
        copy.put(keptKey, MemorySegment.ofArray(keptContent));
        if (isForked) {
            new CatalogService(copy).update(editor -> editor.addSchema("fork"));
        }
        if (!reachesStore) {
            pausedStore.isAvailable = false;
            for (int nodeId : List.of(1, 2)) {
                propagators.add(CatalogPropagator.start(new CatalogService(copy), new DirectTransport(nodeId)));
            }
        }
        pausedNanos.set(Duration.ofMinutes(1).toNanos());

        assertThat(third.tryConfirmRights(Duration.ofMillis(300))).isFalse();
        if (reachesStore) {
            assertThatThrownBy(third::confirmCatalog).hasMessageContaining("definitions have been discarded");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void changedAnswerFailsWhileAMajorityMayLackIt(boolean replacesView) {
        CatalogPropagator third = propagators.getLast();
        long baseVersion =
                first.update(editor -> editor.putView(createView("SELECT 1"))).version();
        isThirdConnected = false;
        first.update(editor -> editor.addSchema("unused"));
        third.confirmCatalog();
        third.requireVisibility(baseVersion, baseVersion + 1, Duration.ZERO);

        first.update(editor -> {
            if (replacesView) {
                editor.putView(createView("SELECT 2"));
            } else {
                editor.updateWorkspaces(workspaces -> workspaces.withQuota("unused", 1));
            }
        });
        third.confirmCatalog();
        assertThatThrownBy(() -> third.requireVisibility(baseVersion + 1, baseVersion + 2, Duration.ofMillis(50)))
                .hasMessageContaining("unknown whether it applies on nodes [1, 2]");
        isThirdConnected = true;
        third.requireVisibility(baseVersion + 1, baseVersion + 2);
    }

    @Test
    void nodeThatCannotSaveItsStoredCommitConfirmsNoOlderVersion(@TempDir Path directory) throws IOException {
        propagators.forEach(CatalogPropagator::close);
        propagators.clear();
        receivers.clear();
        // The node is its own majority.
        MemoryObjectStore store = new MemoryObjectStore();
        Path dataDirectory = Files.createDirectory(directory.resolve("data"));
        CatalogService catalogs = new CatalogService(store, dataDirectory.resolve("catalog"));
        CatalogPropagator propagator = CatalogPropagator.start(catalogs, new DirectTransport(1));
        propagators.add(propagator);
        Files.move(dataDirectory, directory.resolve("moved"));

        assertThatThrownBy(() -> catalogs.update(
                        editor -> editor.updateWorkspaces(workspaces -> workspaces.withQuota("public", 1))))
                .hasMessageContaining("it is unknown whether");
        assertThatThrownBy(propagator::confirmCatalog).hasMessageContaining("cannot save catalog version");
        propagator.confirmRights();
        assertThat(propagator.isOutdated(Duration.ofSeconds(30))).isFalse();

        // A node that lacks a revocation refuses logins.
        CatalogService other = new CatalogService(store);
        CatalogService.Observation earlierRead = other.getObservation();
        other.update(editor -> editor.putRole(
                editor.getCatalog().findRole(Catalog.DEFAULT_NAME).withScramVerifier("changed")));
        assertThatThrownBy(catalogs::refresh).hasMessageContaining("cannot write");
        assertThat(propagator.isOutdated(Duration.ZERO)).isTrue();
        // A concurrent poll can finish later with an older version.
        assertThatThrownBy(() -> catalogs.publish(earlierRead)).hasMessageContaining("cannot write");
        assertThat(propagator.isOutdated(Duration.ZERO)).isTrue();

        Files.move(directory.resolve("moved"), dataDirectory);
        assertThat(propagator.confirmCatalog()).isEqualTo(new CatalogService(store).getCatalog());
        assertThat(propagator.isOutdated(Duration.ZERO)).isFalse();
    }

    @Test
    void bindingUpdateIsNotLeasedUnlessTheViewIsReplaced() {
        ViewBinding binding = new ViewBinding("UTC", 1, List.of()).withKnownEnums(List.of());
        ViewDefinition view = createView("SELECT 1");
        Catalog created = first.update(editor -> editor.putView(view.withBinding(binding)));
        EnumType type = new EnumType("public", "status", "status", List.of("new"));
        Catalog rebound = first.update(editor -> editor.putView(view.withBinding(binding.withAddedKnownEnum(type))));
        Catalog replaced =
                first.update(editor -> editor.putView(view.withBinding(new ViewBinding("UTC", 2, List.of()))));

        assertThat(Visibility.classifyChange(created, rebound)).isEqualTo(Visibility.EVENTUAL);
        assertThat(Visibility.classifyChange(rebound, replaced)).isEqualTo(Visibility.LEASED);
    }

    @Test
    void unchangedCommitDoesNotWaitForAnExpiredLease() throws IOException {
        propagators.forEach(CatalogPropagator::close);
        receivers.clear();
        AtomicLong leaseWaitCount = new AtomicLong();
        CatalogService catalogs = new CatalogService(objects, null, new CatalogEnvironment() {
            @Override
            public void waitForNotification(Object monitor, long timeoutNanos) throws InterruptedException {
                // The timeout of an acknowledgement is 1 s.
                leaseWaitCount.addAndGet(timeoutNanos > Duration.ofSeconds(1).toNanos() ? 1 : 0);
                CatalogEnvironment.super.waitForNotification(monitor, timeoutNanos);
            }
        });
        propagators.add(CatalogPropagator.start(new CatalogService(objects), new DirectTransport(2)));
        propagators.add(CatalogPropagator.start(catalogs, new DirectTransport(1)));
        long baseVersion = catalogs.getCatalog().version();
        catalogs.update(
                editor -> editor.putRole(editor.getCatalog().roles().get(1).withScramVerifier("another password")));
        propagators.getLast().requireRevocations(baseVersion);
        assertThat(leaseWaitCount.getAndSet(0)).isPositive();

        catalogs.update(_ -> {});

        assertThat(leaseWaitCount).hasValue(0);
    }

    @Test
    void delayedAnswerConfirmsOnlyItsOwnRequest() throws InterruptedException {
        propagators.forEach(CatalogPropagator::close);
        receivers.clear();
        first.update(
                editor -> List.of(1, 2, 3).forEach(nodeId -> editor.registerFeatures(nodeId, FeatureRange.SUPPORTED)));
        List<Runnable> delayedAnswers = new ArrayList<>();
        CatalogExchange exchange = new CatalogExchange(first, new DirectTransport(1), _ -> {}, propagators.getFirst());
        var _ = new CatalogExchange(first, new DirectTransport(2), delayedAnswers::add, propagators.getFirst());
        while (delayedAnswers.size() < 2) {
            exchange.requestVersions();
            Thread.sleep(5);
        }
        delayedAnswers.getFirst().run();
        long sinceNanos = System.nanoTime();
        while (delayedAnswers.size() < 3) {
            exchange.requestVersions();
            Thread.sleep(5);
        }
        delayedAnswers.get(1).run();
        assertThat(exchange.isConfirmedByMajority(sinceNanos)).isFalse();
        delayedAnswers.get(2).run();
        assertThat(exchange.isConfirmedByMajority(sinceNanos)).isTrue();
    }

    private static ViewDefinition createView(String queryText) {
        return new ViewDefinition(100, "public", "report", List.of("value"), queryText, List.of());
    }

    private void acknowledgeCatalog(int nodeId) {
        reconnectedNodeIds.add(nodeId);
        CatalogExchange.requestCatalog(
                new DirectTransport(nodeId), 3, first.getCatalog().version());
    }

    private void declareNodeLost(int nodeId) {
        first.update(editor -> editor.updateIdentity(identity ->
                identity.withDisk(nodeId, new ClusterIdentity.NodeDisk(ClusterIdentity.NodeDisk.LOST_ID, 0))));
        propagators.getLast().confirmCatalog();
    }

    private final class DirectTransport implements Transport {
        private final int localNodeId;

        DirectTransport(int localNodeId) {
            this.localNodeId = localNodeId;
        }

        @Override
        public int getLocalNodeId() {
            return localNodeId;
        }

        @Override
        public void send(int nodeId, Channel channel, ByteBuffer... parts) {
            if (receivers.containsKey(nodeId)
                    && (isThirdConnected
                            || reconnectedNodeIds.contains(localNodeId)
                            || (nodeId != 3 && localNodeId != 3))) {
                ByteBuffer message = ByteBuffer.allocate(
                        Arrays.stream(parts).mapToInt(ByteBuffer::remaining).sum());
                Arrays.stream(parts).forEach(part -> message.put(part.duplicate()));
                receivers.get(nodeId).onMessage(localNodeId, message.flip());
            }
        }

        @Override
        public void register(Channel channel, MessageReceiver receiver) {
            receivers.put(localNodeId, receiver);
        }
    }
}
