package io.livemirror.server.http;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.backup.BackupService;
import io.livemirror.cluster.identity.NodeReplacement;
import io.livemirror.cluster.identity.StoreAdoption;
import io.livemirror.cluster.placement.PlannedRestarts;
import io.livemirror.cluster.placement.RestartProgress;
import io.livemirror.cluster.recovery.PutBackRecovery;
import io.livemirror.cluster.recovery.RecoveryRequest;
import io.livemirror.cluster.recovery.SourceRecovery;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.IntConsumer;

/**
 * The actions of {@code livemirror admin} and {@code livemirror backup}.
 *
 * @param rowDiscarding discards the rows of the unreadable tables of the source with a given id
 */
public record Administration(
        CatalogService catalogs,
        SourceRecovery recovery,
        PutBackRecovery putBacks,
        NodeReplacement replacement,
        PlannedRestarts restarts,
        BackupService backups,
        IntConsumer rowDiscarding) {
    /** A message for the operator, and whether the action has taken its full effect. */
    record Outcome(String message, boolean finished) {}

    private static final int MAX_SERVING_REPLICA_COUNT = 5;

    HttpResponse respond(String action, JsonNode request) throws IOException {
        return switch (action) {
            case "backup-cut" -> HttpResponse.createJson(HTTP_OK, backups.pollCut(parseBackupId(request)));
            case "backup-read" ->
                new HttpResponse(
                        HTTP_OK,
                        "application/octet-stream",
                        backups.readChunk(
                                parseBackupId(request),
                                request.path("key").asText(),
                                request.path("offset").asLong()));
            default -> HttpResponse.createJson(HTTP_OK, performAction(action, request));
        };
    }

    private static UUID parseBackupId(JsonNode request) {
        return UUID.nameUUIDFromBytes(request.path("backup_id").asText().getBytes(UTF_8));
    }

    private Outcome performAction(String action, JsonNode request) throws IOException {
        // A waiting command must not make its request again after the operator has canceled that.
        boolean isPoll = request.path("poll").asBoolean();
        return switch (action) {
            case "drain" ->
                setDraining(
                        request.path("node_id").asInt(),
                        request.path("draining").asBoolean(true),
                        isPoll);
            case "prepare-restart" -> {
                int nodeId = request.path("node_id").asInt();
                RestartProgress progress = isPoll ? restarts.pollRestart(nodeId) : restarts.prepareRestart(nodeId);
                yield new Outcome(progress.formatMessage(), progress.isFinished());
            }
            case "replace-node" -> replaceNode(request.path("node_id").asInt());
            case "log-replicas" -> setLogReplicaCount(request.path("count").asInt());
            case "serving-replicas" ->
                setServingReplicaCount(request.path("count").asInt());
            case "discard-unreadable-rows" ->
                discardUnreadableRows(request.path("source").asText());
            case "adopt-store" -> throw StoreAdoption.createNoConflictError();
            case "backup-end" -> {
                backups.endBackup(parseBackupId(request));
                yield new Outcome("the backup has ended", true);
            }
            case "recover" -> recoverSources(HttpResponse.JSON.treeToValue(request, RecoveryRequest.class));
            default ->
                throw new LivemirrorException(
                        SqlState.UNDEFINED_OBJECT, "action \"%s\" does not exist".formatted(action));
        };
    }

    private Outcome setDraining(int nodeId, boolean isDraining, boolean isPoll) throws IOException {
        // A gateway-only node is always draining, so only its removal can tell the balancer that the operator has given
        // it up.
        NodeDefinition known = catalogs.getCatalog().nodes().get(nodeId);
        boolean isSilentGateway = isDraining
                && known != null
                && known.gatewayOnly()
                && !recovery.members().describeLogs().containsKey(nodeId);
        Catalog updated = catalogs.update(editor -> {
            NodeDefinition node = editor.getCatalog().nodes().get(nodeId);
            if (node == null) {
                // The balancer removes a silent node as soon as it is empty, which can be between two polls of a drain.
                if (isDraining && editor.getCatalog().identity().disks().containsKey(nodeId)) {
                    return;
                }
                throw new LivemirrorException(SqlState.UNDEFINED_OBJECT, "node %d does not exist".formatted(nodeId));
            }
            if (isPoll && !node.draining()) {
                throw new LivemirrorException(
                        SqlState.QUERY_CANCELED, "the drain of node %d was canceled".formatted(nodeId));
            }
            if (isSilentGateway
                    && node.gatewayOnly()
                    && editor.getCatalog().sources().values().stream()
                            .noneMatch(source -> source.placement().logNodeIds().contains(nodeId))) {
                editor.removeNode(nodeId);
                return;
            }
            if (!isPoll) {
                editor.putNode(node.withDraining(isDraining));
            }
            if (isDraining) {
                checkRemainingNodes(editor.getCatalog(), nodeId);
            }
        });
        if (!updated.nodes().containsKey(nodeId)) {
            return new Outcome("node %d has left the cluster".formatted(nodeId), true);
        }
        long replicaCount = updated.sources().values().stream()
                .filter(source -> source.placement().logNodeIds().contains(nodeId))
                .count();
        return new Outcome(
                "node %d is %s and holds %d replicas"
                        .formatted(nodeId, isDraining ? "draining" : "in service", replicaCount),
                !isDraining || replicaCount == 0);
    }

    private static void checkRemainingNodes(Catalog catalog, int nodeId) {
        long remainingCount = catalog.nodes().values().stream()
                .filter(node -> !node.draining())
                .count();
        if (remainingCount < catalog.getLogReplicaCount()) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "draining node %d would leave %d nodes for %d copies of each log; add a node first"
                            .formatted(nodeId, remainingCount, catalog.getLogReplicaCount()));
        }
    }

    private Outcome replaceNode(int nodeId) throws IOException {
        // A node that has lost the object store answers no probe, but still answers its peers.
        if (recovery.members().describeLogs().containsKey(nodeId)) {
            throw NodeReplacement.createRunningException(nodeId);
        }
        return new Outcome(replacement.replaceNode(nodeId), true);
    }

    private Outcome setServingReplicaCount(int count) {
        if (count < 1 || count > MAX_SERVING_REPLICA_COUNT) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "count=%d is not from 1 to %d".formatted(count, MAX_SERVING_REPLICA_COUNT));
        }
        catalogs.update(editor -> editor.setServingReplicaCount(count));
        return new Outcome("each source will have %d serving replicas".formatted(count), false);
    }

    private Outcome setLogReplicaCount(int count) {
        if (count != 3 && count != 5) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE, "count=%d is neither 3 nor 5".formatted(count));
        }
        Catalog catalog = catalogs.update(editor -> {
            if (!editor.getCatalog().features().hasLevel5()) {
                throw new LivemirrorException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "log-replicas needs feature level 5; upgrade every node first");
            }
            editor.setMinLogReplicaCount(count);
        });
        long nodeCount = catalog.nodes().values().stream()
                .filter(node -> !node.draining())
                .count();
        return new Outcome(
                "each source's log will have %d members%s%s"
                        .formatted(
                                catalog.getLogReplicaCount(),
                                catalog.getLogReplicaCount() > count ? ", because each serving replica is one" : "",
                                nodeCount < catalog.getLogReplicaCount()
                                        ? ", once that many nodes can hold replicas; %d can now".formatted(nodeCount)
                                        : ""),
                false);
    }

    private Outcome recoverSources(RecoveryRequest request) throws IOException {
        List<String> lines = recovery.recoverWithRetries(request);
        String heading = request.dryRun() ? "Nothing was changed. Without --dry-run:\n" : "";
        List<String> obstacles =
                request.fromCheckpoint() ? List.of() : recovery.describeMissingCheckpoints(request.sourceNames());
        List<String> paragraphs = new ArrayList<>(obstacles);
        if (!lines.isEmpty()) {
            paragraphs.add(heading + String.join("\n", lines));
        } else if (obstacles.isEmpty()) {
            paragraphs.add("no source needs recovery");
        }
        putBacks.reconcileCatalog();
        List<String> losses = putBacks.readReports();
        if (!losses.isEmpty()) {
            paragraphs.add("object_store was put back, so:\n" + String.join("\n", losses));
        }
        if (!obstacles.isEmpty()) {
            throw new LivemirrorException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, String.join("\n", paragraphs));
        }
        if (!request.dryRun()) {
            putBacks.deleteReports();
        }
        return new Outcome(String.join("\n", paragraphs), true);
    }

    private Outcome discardUnreadableRows(String name) {
        SourceDefinition source = catalogs.getCatalog().findSource(name);
        if (source == null) {
            throw new LivemirrorException(SqlState.UNDEFINED_OBJECT, "source \"%s\" does not exist".formatted(name));
        }
        if (source.finished()) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "source \"%s\" is finished, so its tables could not be reloaded; put the unreadable object back from a backup, or run DROP SOURCE"
                            .formatted(name));
        }
        rowDiscarding.accept(source.id());
        return new Outcome(
                "source \"%s\" continues without the rows of its unreadable tables; reload those tables"
                        .formatted(name),
                true);
    }
}
