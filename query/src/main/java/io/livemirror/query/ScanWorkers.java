package io.livemirror.query;

import io.livemirror.catalog.GatewayCatalogs;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.SourceDefinition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** The scan workers that a gateway can use. One counts from its first answer, because it registers before it runs queries. Thread-safe. */
final class ScanWorkers {
    private static final int MAX_CACHED_OWNERS_COUNT = 4;

    private final GatewayCatalogs catalogs;
    private final RemoteFragments remoteFragments;
    /** The most recently used comes first. A query that has lost a worker needs other owners than the rest. */
    private final Deque<StripeOwners> cachedOwners = new ArrayDeque<>();

    private volatile List<Integer> probedWorkerIds = List.of();

    ScanWorkers(GatewayCatalogs catalogs, RemoteFragments remoteFragments) {
        this.catalogs = catalogs;
        this.remoteFragments = remoteFragments;
    }

    void onTick() {
        List<Integer> workerIds = catalogs.getCatalog().nodes().values().stream()
                .filter(NodeDefinition::scanWorker)
                .map(NodeDefinition::id)
                .toList();
        workerIds.stream()
                .filter(workerId -> !probedWorkerIds.contains(workerId))
                .forEach(remoteFragments::recordSilence);
        probedWorkerIds = workerIds;
    }

    void onDisconnected(int nodeId) {
        if (probedWorkerIds.contains(nodeId)) {
            remoteFragments.recordSilence(nodeId);
        }
    }

    List<Integer> listWorkerIds(Predicate<Integer> isExcluded) {
        return probedWorkerIds.stream()
                .filter(workerId -> !remoteFragments.isSilent(workerId) && !isExcluded.test(workerId))
                .toList();
    }

    /** Returns the owners for the catalog's sources and {@code sources}, which an old snapshot can have beyond those. */
    synchronized StripeOwners getOwners(List<SourceDefinition> sources, List<Integer> workerIds) {
        Set<Integer> sourceIds = new HashSet<>(catalogs.getCatalog().sources().keySet());
        sources.forEach(source -> sourceIds.add(source.id()));
        StripeOwners owners = cachedOwners.stream()
                .filter(cached -> cached.isComputedFor(sourceIds, workerIds))
                .findFirst()
                .orElseGet(() -> new StripeOwners(sourceIds, workerIds));
        cachedOwners.remove(owners);
        cachedOwners.addFirst(owners);
        if (cachedOwners.size() > MAX_CACHED_OWNERS_COUNT) {
            cachedOwners.removeLast();
        }
        return owners;
    }
}
