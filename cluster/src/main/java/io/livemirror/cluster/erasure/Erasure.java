package io.livemirror.cluster.erasure;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.NamedSnapshot;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.recovery.PeerCalls;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.storage.PurgeProgress;
import io.livemirror.storage.object.ObjectName;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One VACUUM FULL on its gateway. It repeats a request to all nodes, which do the work and say what remains. Nothing is stored, so a node that
 * restarts begins its part again.
 */
public final class Erasure {
    /** In order. Each starts when all nodes have completed the previous one in the same round. */
    enum Phase {
        OBJECTS,
        LOCAL_COPIES
    }

    /** {@code cleanNames} has the highest {@link PurgeProgress#firstCleanName} of each source. */
    record Request(long id, Phase phase, ErasureScope scope, Map<Integer, String> cleanNames) {}

    /**
     * One node's progress.
     *
     * @param erasedSourceIds the sources that it leads, and whose obsolete objects are deleted or held
     */
    record Response(
            @Nullable String obstacle,
            Map<Integer, String> cleanNames,
            Set<Integer> erasedSourceIds,
            boolean hasHeldObjects) {
        static Response ofObstacle(@Nullable String obstacle) {
            return new Response(obstacle, Map.of(), Set.of(), false);
        }
    }

    private final long id = ThreadLocalRandom.current().nextLong();
    private final CatalogService catalogs;
    private final PeerCalls.Endpoint<Request, Response> endpoint;
    private final ErasureScope scope;
    private final Map<Integer, String> cleanNames = new HashMap<>();
    private Phase phase = Phase.OBJECTS;
    private List<String> snapshotNames = List.of();

    Erasure(CatalogService catalogs, PeerCalls.Endpoint<Request, Response> endpoint, ErasureScope scope) {
        this.catalogs = catalogs;
        this.endpoint = endpoint;
        this.scope = scope;
    }

    /** Asks the nodes once, and returns what still has rows, or null at the end. It fails then if a named snapshot has some. */
    public @Nullable String pollNodes() throws IOException {
        Catalog catalog = catalogs.getCatalog();
        Request request = new Request(id, phase, scope, Map.copyOf(cleanNames));
        Map<Integer, Response> responses = endpoint.callNodes(catalog.nodes().keySet(), request);
        BinaryOperator<String> laterName =
                BinaryOperator.maxBy(Comparator.comparing(text -> Objects.requireNonNull(ObjectName.parseName(text))));
        responses
                .values()
                .forEach(response ->
                        response.cleanNames.forEach((sourceId, name) -> cleanNames.merge(sourceId, name, laterName)));
        for (int nodeId : catalog.nodes().keySet()) {
            if (!responses.containsKey(nodeId)) {
                return "node %d does not answer".formatted(nodeId);
            }
        }
        for (Map.Entry<Integer, Response> response : responses.entrySet()) {
            if (response.getValue().obstacle != null) {
                return "node %d: %s".formatted(response.getKey(), response.getValue().obstacle);
            }
        }
        if (phase == Phase.OBJECTS) {
            String obstacle = scope.coversSources() ? checkSources(catalog, responses.values()) : null;
            if (obstacle != null) {
                return obstacle;
            }
            phase = Phase.LOCAL_COPIES;
            return "the nodes have yet to erase their logs and caches";
        }
        if (!snapshotNames.isEmpty()) {
            throw new LivemirrorException(
                    SqlState.OBJECT_IN_USE,
                    "the deleted rows are erased, except in the files that named snapshots keep; drop %s, and run VACUUM FULL again"
                            .formatted(String.join(", ", snapshotNames)));
        }
        return null;
    }

    private @Nullable String checkSources(Catalog catalog, Collection<Response> responses) {
        for (SourceDefinition source : catalog.sources().values()) {
            if (responses.stream()
                    .noneMatch(response -> response.erasedSourceIds.contains(source.id())
                            && Objects.equals(response.cleanNames.get(source.id()), cleanNames.get(source.id())))) {
                return "source \"%s\" has no leader that has rewritten its files".formatted(source.name());
            }
        }
        if (responses.stream().anyMatch(Response::hasHeldObjects)) {
            snapshotNames = catalog.snapshots().stream()
                    .filter(snapshot -> snapshot.state() == NamedSnapshot.State.READY
                            && snapshot.timestampMicros() <= scope.timestampMicros())
                    .map(snapshot -> '"' + snapshot.name() + '"')
                    .toList();
            if (snapshotNames.isEmpty()) {
                return "a running backup or a new named snapshot holds replaced files";
            }
        }
        return null;
    }
}
