package io.livemirror.cluster.erasure;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.recovery.PeerCalls;
import io.livemirror.cluster.source.ClusterWatermarks;
import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.cluster.source.WatermarkView;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.storage.PurgeProgress;
import io.livemirror.storage.object.ObjectName;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One VACUUM FULL on its gateway. It repeats a request to all nodes, which do the work and say what remains. Nothing is stored, so a node that
 * restarts begins its part again.
 *
 * <p>It covers the sources up to the last transaction in any log, which is later than the newest snapshot while another source is late. A staged
 * source holds no snapshot back, so it must reach only its own last transaction, or the start of the statement if it follows a database.
 */
public final class Erasure {
    /** In order. Each starts when all nodes have completed the previous one in the same round. */
    enum Phase {
        OBJECTS,
        LOCAL_COPIES
    }

    /**
     * @param cleanNames the highest {@link PurgeProgress#firstCleanName} of each source
     * @param stagedTimestamps by source id, the timestamp up to which a staged source must erase
     */
    record Request(
            long id,
            Phase phase,
            ErasureScope scope,
            Map<Integer, String> cleanNames,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Long> stagedTimestamps) {
        Request {
            stagedTimestamps = stagedTimestamps == null ? Map.of() : stagedTimestamps;
        }

        long getStagedTimestamp(int sourceId) {
            return stagedTimestamps.getOrDefault(sourceId, Long.MIN_VALUE);
        }
    }

    /**
     * One node's progress.
     *
     * @param erasedSourceIds the sources that it leads, and whose obsolete objects are deleted or held
     * @param snapshotNames the snapshots that hold some
     */
    record Response(
            @Nullable String obstacle,
            Map<Integer, String> cleanNames,
            Set<Integer> erasedSourceIds,
            boolean hasHeldObjects,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> snapshotNames) {
        Response {
            snapshotNames = snapshotNames == null ? Set.of() : snapshotNames;
        }

        static Response ofObstacle(@Nullable String obstacle) {
            return new Response(obstacle, Map.of(), Set.of(), false, Set.of());
        }
    }

    /** Asks for the highest commit timestamp in each of a node's logs. */
    record CommitQuery(long erasureId) {}

    record LastCommits(Map<Integer, Long> microsBySourceId) {}

    private final long id = ThreadLocalRandom.current().nextLong();
    private final CatalogService catalogs;
    private final PeerCalls.Endpoint<Request, Response> endpoint;
    private final PeerCalls.Endpoint<CommitQuery, LastCommits> commitQueries;
    private final ObjectStore objectStore;
    private final ClusterWatermarks watermarks;
    private final Map<Integer, String> cleanNames = new HashMap<>();

    /** By source id, the timestamp up to which the source may have deleted rows before the statement. */
    private final Map<Integer, Long> lastDeleteMicros = new HashMap<>();

    /** The nodes that have yet to report their last transaction. */
    private final SortedSet<Integer> unreportedNodeIds = new TreeSet<>();

    private ErasureScope scope;
    private Phase phase = Phase.OBJECTS;
    private long lastLoggedCommitMicros = Long.MIN_VALUE;
    private List<String> snapshotNames = List.of();

    /** Those after the first phase. In the second each node waits for its running ones, so the rest were abandoned. */
    private List<ObjectStore.IncompleteUpload> uploads = List.of();

    Erasure(
            CatalogService catalogs,
            ObjectStore objectStore,
            ClusterWatermarks watermarks,
            PeerCalls.Endpoint<Request, Response> endpoint,
            PeerCalls.Endpoint<CommitQuery, LastCommits> commitQueries,
            ErasureScope scope) {
        this.catalogs = catalogs;
        this.objectStore = objectStore;
        this.watermarks = watermarks;
        this.endpoint = endpoint;
        this.commitQueries = commitQueries;
        this.scope = scope;
        Catalog catalog = catalogs.getCatalog();
        if (scope.coversSources()) {
            WatermarkView view = watermarks.getView();
            for (SourceDefinition source : catalog.sources().values()) {
                SourceWatermark applied = view.findSource(source.id());
                raiseTimestamp(source.id(), applied == null ? Long.MIN_VALUE : applied.commitMicros());
                // Its database can have committed a delete that has yet to arrive.
                raiseTimestamp(
                        source.id(),
                        source.origin() != null && !source.finished() ? view.getClusterMicros() : Long.MIN_VALUE);
            }
            unreportedNodeIds.addAll(catalog.nodes().keySet());
        }
    }

    /** Returns the timestamp up to which the deletes of the sources are erased, once {@link #pollNodes} has returned null. */
    public long getTimestampMicros() {
        return scope.timestampMicros();
    }

    /** Asks the nodes once, and returns what still has rows, or null at the end. It fails then if a named snapshot has some. */
    public @Nullable String pollNodes() throws IOException {
        Catalog catalog = catalogs.getCatalog();
        String delay = phase == Phase.OBJECTS && scope.coversSources() ? findTimestampObstacle(catalog) : null;
        if (delay != null) {
            return delay;
        }
        Request request = new Request(
                id,
                phase,
                scope.coversSources() ? limitScope(catalog) : scope,
                Map.copyOf(cleanNames),
                selectStagedTimestamps(catalog));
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
            uploads = listUploads();
            phase = Phase.LOCAL_COPIES;
            return "the nodes have yet to erase their logs and caches";
        }
        for (ObjectStore.IncompleteUpload upload : uploads) {
            upload.deleteUpload();
        }
        if (!snapshotNames.isEmpty()) {
            throw new LivemirrorException(
                    SqlState.OBJECT_IN_USE,
                    "the deleted rows are erased, except in the files that named snapshots keep; drop %s, and run VACUUM FULL again"
                            .formatted(String.join(", ", snapshotNames)));
        }
        return null;
    }

    /** A refused listing fails the statement only after everything else is erased. */
    private List<ObjectStore.IncompleteUpload> listUploads() throws IOException {
        try {
            return objectStore.listIncompleteUploads();
        } catch (LivemirrorException refusal) {
            return List.of(() -> {
                throw refusal;
            });
        }
    }

    /** Returns null once the timestamp is final, and every source has reached it. */
    private @Nullable String findTimestampObstacle(Catalog catalog) throws IOException {
        unreportedNodeIds.retainAll(catalog.nodes().keySet());
        Map<Integer, LastCommits> commits = commitQueries.callNodes(unreportedNodeIds, new CommitQuery(id));
        for (LastCommits response : commits.values()) {
            lastLoggedCommitMicros =
                    response.microsBySourceId.values().stream().reduce(lastLoggedCommitMicros, Math::max);
            response.microsBySourceId.forEach(this::raiseTimestamp);
        }
        unreportedNodeIds.removeAll(commits.keySet());
        if (!unreportedNodeIds.isEmpty()) {
            return "node %d does not answer".formatted(unreportedNodeIds.first());
        }
        WatermarkView view = watermarks.getView();
        for (SourceDefinition source : catalog.sources().values()) {
            SourceWatermark applied = view.findSource(source.id());
            long watermarkMicros = applied == null ? SourceWatermark.NO_WATERMARK : applied.watermarkMicros();
            long requiredMicros = source.staged()
                    ? lastDeleteMicros.getOrDefault(source.id(), Long.MIN_VALUE)
                    : scope.timestampMicros();
            // An active source without a watermark holds the horizon back, for which the nodes wait.
            if (watermarkMicros < requiredMicros
                    && (source.staged() || watermarkMicros != SourceWatermark.NO_WATERMARK)) {
                return "source \"%s\" has not reached %s, up to which rows may have been deleted; see system.sources"
                        .formatted(source.name(), Instant.EPOCH.plus(requiredMicros, ChronoUnit.MICROS));
            }
        }
        return null;
    }

    /** While all sources are finished, the horizon does not follow the clock, and no row is deleted after their last commit. */
    private ErasureScope limitScope(Catalog catalog) {
        WatermarkView view = watermarks.getView();
        long lastCommitMicros = lastLoggedCommitMicros;
        for (SourceDefinition source : catalog.sources().values()) {
            SourceWatermark applied = view.findSource(source.id());
            if (applied == null || !(applied.finished() || source.staged())) {
                return scope;
            }
            lastCommitMicros = Math.max(lastCommitMicros, applied.commitMicros());
        }
        return scope.withTimestamp(Math.min(scope.timestampMicros(), lastCommitMicros));
    }

    private Map<Integer, Long> selectStagedTimestamps(Catalog catalog) {
        Map<Integer, Long> timestamps = new HashMap<>(lastDeleteMicros);
        timestamps
                .keySet()
                .retainAll(catalog.sources().values().stream()
                        .filter(SourceDefinition::staged)
                        .map(SourceDefinition::id)
                        .toList());
        return timestamps;
    }

    private void raiseTimestamp(int sourceId, long timestampMicros) {
        lastDeleteMicros.merge(sourceId, timestampMicros, Math::max);
        scope = scope.withTimestamp(Math.max(scope.timestampMicros(), timestampMicros));
    }

    private @Nullable String checkSources(Catalog catalog, Collection<Response> responses) {
        for (SourceDefinition source : catalog.sources().values()) {
            if (responses.stream()
                    .noneMatch(response -> response.erasedSourceIds.contains(source.id())
                            && Objects.equals(response.cleanNames.get(source.id()), cleanNames.get(source.id())))) {
                return "source \"%s\" has no leader that has rewritten its files".formatted(source.name());
            }
        }
        boolean hasHeldObjects = responses.stream().anyMatch(Response::hasHeldObjects);
        snapshotNames = responses.stream()
                .flatMap(response -> response.snapshotNames.stream())
                .distinct()
                .sorted()
                .map(name -> '"' + name + '"')
                .toList();
        if (hasHeldObjects && snapshotNames.isEmpty()) {
            return "a running backup or a new named snapshot holds replaced files";
        }
        return null;
    }
}
