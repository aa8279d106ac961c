package io.livemirror.cluster.source.simulation;

import static io.livemirror.cluster.source.simulation.Scheduler.SECOND;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.CatalogExchange;
import io.livemirror.catalog.ClusterIdentity;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.source.simulation.CatalogProcess.PortState;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.objectstore.MemoryObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One seeded run of node registration and catalog propagation. Nodes run DDL while they are killed, paused, cut off and replaced,
 * and while their store gets another endpoint or is put back. Three nodes hold data, and the others are gateways.
 */
final class CatalogSimulation {
    private static final int DATA_NODE_COUNT = 3;
    /** Exceeds the number of version ids in a catalog. */
    private static final int BURST_VERSION_COUNT = 260;

    final Scheduler scheduler;
    final CatalogChecker checker;
    Bucket bucket = new Bucket("bucket");

    private final int nodeCount;
    private final List<CatalogProcess> processes = new ArrayList<>();
    /** The last process on each disk. */
    private final SortedMap<String, CatalogProcess> processesByDiskId = new TreeMap<>();

    private final Map<CatalogProcess, String> runningDrops = new HashMap<>();
    private boolean isOperatorActive;
    private int nameCount;
    private int confirmationCount;

    static final class Bucket {
        final String name;
        MemoryObjectStore objects = new MemoryObjectStore();
        int endpoint;

        Bucket(String name) {
            this.name = name;
        }
    }

    record Summary(long eventCount, int conflictCount, int confirmationCount, long takeoverCount) {}

    private CatalogSimulation(long seed) {
        scheduler = new Scheduler(seed);
        checker = new CatalogChecker(scheduler);
        nodeCount = DATA_NODE_COUNT + scheduler.random.nextInt(3);
    }

    /** With {@code replacesNode}, the run ends with the replacement of a paused node, which few seeds reach by chance. */
    static Summary runSeed(long seed, boolean replacesNode) throws IOException {
        CatalogSimulation simulation = new CatalogSimulation(seed);
        try {
            return simulation.runPhases(replacesNode);
        } finally {
            simulation.listProcesses().forEach(process -> process.threads.killProcess());
        }
    }

    /** Returns the processes that have not ended. */
    List<CatalogProcess> listProcesses() {
        processes.removeIf(process -> process.threads.hasEnded());
        return List.copyOf(processes);
    }

    /** Returns the operator's argument of {@code admin adopt-store}. */
    String chooseHistory() {
        if (!isOperatorActive) {
            return "";
        }
        return checker.hasSavedData() || listProcesses().stream().anyMatch(CatalogProcess::isServing)
                ? "store"
                : "node";
    }

    private Summary runPhases(boolean replacesNode) throws IOException {
        for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
            startEmptyNode(nodeId);
        }
        waitForConvergence();
        runStatement(process -> process.catalogs.update(this::createSource));
        scheduler.runFor(2 * SECOND);
        scheduler.repeat(SECOND / 2, this::saveTransaction);
        scheduler.repeat(SECOND, this::checkRights);
        scheduler.repeat(SECOND / 50, this::requestNewerCatalogs);
        for (int round = 0; round < 2; round++) {
            switch (scheduler.random.nextInt(5)) {
                case 0 -> changeEndpoint();
                case 1 -> injectFaults(true);
                default -> putBackStore();
            }
            waitForConvergence();
        }
        if (scheduler.drawChance(0.25)) {
            injectFaults(true);
            waitForConvergence();
        }
        if (replacesNode) {
            replaceNode();
            scheduler.runFor(20 * SECOND);
            waitForConvergence();
        }
        long takeoverCount = listProcesses().stream()
                .filter(process -> process.node.peerPort() >= nodeCount)
                .count();
        return new Summary(scheduler.getEventCount(), checker.conflictCount, confirmationCount, takeoverCount);
    }

    private void injectFaults(boolean replacesDisks) {
        for (int step = scheduler.random.nextInt(20); step > 0; step--) {
            switch (scheduler.random.nextInt(12)) {
                case 0 -> changeProcess("is killed", process -> process.threads.killProcess());
                case 1 -> changeProcess("is paused", process -> process.threads.pauseProcess());
                case 2 -> changeProcess("loses the store", process -> process.hasStoreOutage = true);
                case 3 -> changeProcess("changes its port", process -> process.portState = drawPortState());
                case 4 -> changeProcess("is healed", CatalogSimulation::healProcess);
                case 5 -> restartNodes();
                case 6, 7 -> {
                    if (replacesDisks) {
                        replaceNode();
                    }
                }
                default -> runStatement(this::executeRandomDdl);
            }
            scheduler.runFor(scheduler.random.nextLong(scheduler.drawChance(0.3) ? SECOND / 10 : 3 * SECOND));
        }
    }

    private void replaceNode() {
        changeProcess("gets a replacement", process -> {
            process.portState = drawPortState();
            process.threads.pauseProcess();
            startEmptyNode(process.node.id());
        });
    }

    private void putBackStore() throws IOException {
        MemoryObjectStore copy = new MemoryObjectStore();
        for (String key : bucket.objects.list("")) {
            copy.put(key, MemorySegment.ofArray(bucket.objects.get(key)));
        }
        // These nodes have no newer catalog than the copy.
        listProcesses().stream()
                .filter(_ -> scheduler.drawChance(0.6))
                .forEach(process -> process.threads.killProcess());
        runStatement(this::executeRandomDdl);
        scheduler.runFor(scheduler.random.nextLong(SECOND / 2));
        if (scheduler.drawChance(0.4)) {
            runBurst();
            injectFaults(false);
        }
        for (CatalogProcess process : listProcesses()) {
            if (process.isRegistered && scheduler.drawChance(0.6)) {
                process.threads.pauseProcess();
                process.portState = drawPortState();
            } else {
                process.threads.killProcess();
            }
        }
        if (listProcesses().size() == nodeCount) {
            changeProcess("is killed", process -> process.threads.killProcess());
        }
        checker.recordPutBack();
        runningDrops.values().forEach(checker::recordDrop);
        bucket = scheduler.drawChance(0.7) ? bucket : new Bucket("copy" + checker.generation);
        bucket.objects = copy;
        scheduler.trace(() -> "put back as %s, with paused %s".formatted(bucket.name, listProcesses()));
        restartNodes();
        scheduler.runFor(scheduler.random.nextLong(25 * SECOND));
        runBurst();
        if (scheduler.drawChance(0.5)) {
            injectFaults(false);
        }
    }

    /** The old endpoint fails, and some nodes restart with a new one. */
    private void changeEndpoint() {
        String expectedId = checker.findNewestCatalog().identity().incarnationId();
        CatalogProcess survivor = scheduler.drawElement(listProcesses());
        for (CatalogProcess process : listProcesses()) {
            process.hasStoreOutage = true;
            process.portState = drawPortState();
            if (process != survivor && scheduler.drawChance(0.8)) {
                process.threads.killProcess();
            }
        }
        bucket.endpoint++;
        restartNodes();
        scheduler.runFor(20 * SECOND);
        Invariant.RUNNING_CLUSTER_KEEPS_ITS_INCARNATION.check(
                checker.findNewestCatalog().identity().incarnationId().equals(expectedId),
                () -> "%s runs with portState=%s".formatted(survivor, survivor.portState));
    }

    private void waitForConvergence() {
        scheduler.trace(() -> "all faults end");
        listProcesses().forEach(CatalogSimulation::healProcess);
        for (int seconds = 0; seconds < 12 || !hasConverged(); seconds++) {
            Invariant.CLUSTER_CONVERGES.check(
                    seconds < 150, () -> "only %s serve".formatted(listProcesses(CatalogProcess::isServing)));
            isOperatorActive = seconds >= 30;
            scheduler.runFor(SECOND);
            restartNodes();
        }
        isOperatorActive = false;
        listProcesses().forEach(process -> process.generation = checker.generation);
    }

    private boolean hasConverged() {
        return listProcesses().size() == nodeCount
                && listProcesses().stream()
                        .allMatch(process -> process.isServing()
                                && process.catalogs.getCatalog().equals(checker.findNewestCatalog()));
    }

    /** Starts each node that has no process on its registered disk. */
    private void restartNodes() {
        if (isOperatorActive) {
            listProcesses(process -> process.bucket != bucket).forEach(process -> process.threads.killProcess());
        }
        processesByDiskId.values().removeIf(process -> process.threads.hasEnded() && isReplaced(process));
        for (CatalogProcess process : List.copyOf(processesByDiskId.values())) {
            if (process.threads.hasEnded()) {
                startProcess(process.node, process.disk);
            }
        }
    }

    /** Returns whether another disk has the id of {@code process}, and has served since. */
    private boolean isReplaced(CatalogProcess process) {
        return !hasRegisteredDisk(process)
                && listProcesses().stream()
                        .anyMatch(other -> other.node.id() == process.node.id()
                                && other.isServing()
                                && hasRegisteredDisk(other)
                                && bucket.objects.list("catalog/").size()
                                        == other.catalogs.getCatalog().version());
    }

    private boolean hasRegisteredDisk(CatalogProcess process) {
        Catalog catalog = checker.findNewestCatalog();
        ClusterIdentity.NodeDisk disk =
                catalog == null ? null : catalog.identity().disks().get(process.node.id());
        return disk != null && disk.id().equals(process.disk.id());
    }

    private void startEmptyNode(int nodeId) {
        int peerPort = nameCount++;
        startProcess(
                new NodeDefinition(
                        nodeId, "localhost", 0, 0, 0, peerPort, "", nodeId > DATA_NODE_COUNT, nodeId > DATA_NODE_COUNT),
                checker.createDisk());
    }

    private void startProcess(NodeDefinition node, CatalogChecker.DataDisk disk) {
        CatalogProcess process = new CatalogProcess(this, node, disk);
        scheduler.trace(() -> process + " starts");
        processes.add(process);
        processesByDiskId.put(disk.id(), process);
    }

    private static void healProcess(CatalogProcess process) {
        process.hasStoreOutage = false;
        process.portState = PortState.OPEN;
        process.threads.resumeProcess();
    }

    private void saveTransaction() {
        checker.saveTransaction(listProcesses(process -> isCurrent(process)
                && !process.node.gatewayOnly()
                && process.portState == PortState.OPEN
                && hasRegisteredDisk(process)));
    }

    /** Models the watermark reports, which name their sender's catalog version. */
    private void requestNewerCatalogs() {
        List<CatalogProcess> connected =
                listProcesses(process -> process.isServing() && process.portState == PortState.OPEN);
        for (CatalogProcess process : connected) {
            long version = process.catalogs.getCatalog().version();
            connected.stream()
                    .filter(peer -> peer.node.id() != process.node.id()
                            && peer.catalogs.getCatalog().version() > version)
                    .forEach(peer -> CatalogExchange.requestCatalog(process, peer.node.id(), version));
        }
    }

    private void checkRights() {
        List<CatalogProcess> candidates = listProcesses(this::isCurrent);
        long version = checker.revocationVersion;
        if (version > 0 && !candidates.isEmpty()) {
            CatalogProcess process = scheduler.drawElement(candidates);
            process.threads.startThread(() -> {
                if (process.propagator.tryConfirmRights(Duration.ofMillis(200))) {
                    confirmationCount++;
                    Invariant.REVOKED_RIGHT_IS_NOT_APPLIED.check(
                            process.catalogs.getCatalog().version() >= version,
                            () -> "%s lacks version=%d".formatted(process, version));
                }
            });
        }
    }

    private void executeRandomDdl(CatalogProcess process) {
        switch (scheduler.random.nextInt(4)) {
            case 0 -> process.catalogs.update(this::createSource);
            case 1 -> revokePassword(process);
            default -> dropSource(process);
        }
    }

    private void createSource(CatalogEditor editor) {
        editor.createSource("source" + nameCount++, false, null);
    }

    private void dropSource(CatalogProcess process) {
        try {
            process.catalogs.update(editor -> {
                SourceDefinition source = editor.getCatalog().sources().values().stream()
                        .findFirst()
                        .orElse(null);
                if (source == null) {
                    createSource(editor);
                } else {
                    runningDrops.put(process, source.name());
                    checker.recordDrop(source.name());
                    editor.removeObject(source.id());
                }
            });
        } finally {
            runningDrops.remove(process);
        }
    }

    private void revokePassword(CatalogProcess process) {
        long version = process.catalogs
                .update(editor ->
                        editor.putRole(editor.getCatalog().roles().get(1).withScramVerifier("password" + nameCount++)))
                .version();
        process.propagator.requireRevocations(version - 1);
        if (isCurrent(process)) {
            checker.revocationVersion = Math.max(checker.revocationVersion, version);
        }
    }

    /** Sometimes commits many versions that allocate no id, as the commits to a writable table do. */
    private void runBurst() {
        if (scheduler.drawChance(0.25)) {
            runStatement(process -> {
                for (int count = 0; count < BURST_VERSION_COUNT; count++) {
                    process.catalogs.update(editor ->
                            editor.updateIdentity(identity -> identity.withRestorePending(!identity.restorePending())));
                }
            });
            scheduler.runUntil(
                    () -> listProcesses(process -> process.isEditing && process.isServing())
                            .isEmpty(),
                    60 * SECOND);
        }
    }

    /** A process runs one statement at a time, because a second would block on a lock that the scheduler does not control. */
    private void runStatement(Consumer<CatalogProcess> statement) {
        List<CatalogProcess> candidates = listProcesses(process -> process.isServing() && !process.isEditing);
        if (candidates.isEmpty()) {
            return;
        }
        CatalogProcess process = scheduler.drawElement(candidates);
        process.isEditing = true;
        process.threads.startThread(() -> {
            try {
                statement.accept(process);
            } catch (LivemirrorException e) {
                scheduler.trace(() -> process + " statement failed: " + e.getMessage());
            }
            process.isEditing = false;
        });
    }

    private void changeProcess(String description, Consumer<CatalogProcess> change) {
        if (!listProcesses().isEmpty()) {
            CatalogProcess process = scheduler.drawElement(listProcesses());
            change.accept(process);
            scheduler.trace(() -> "%s %s, portState=%s".formatted(process, description, process.portState));
        }
    }

    private boolean isCurrent(CatalogProcess process) {
        return process.isServing() && process.generation == checker.generation;
    }

    private PortState drawPortState() {
        return scheduler.drawElement(List.of(PortState.values()));
    }

    private List<CatalogProcess> listProcesses(Predicate<CatalogProcess> filter) {
        return listProcesses().stream().filter(filter).toList();
    }
}
