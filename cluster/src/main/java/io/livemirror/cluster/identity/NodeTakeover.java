package io.livemirror.cluster.identity;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.ClusterIdentity.NodeDisk;
import io.livemirror.catalog.Majorities;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a starting node may take its id from another disk. It never may while the id's holder is seen to run. A
 * silent holder may be paused or cut off, whatever its port does. So if it can have the only copy of saved transactions, the id
 * is free only once its process is {@linkplain ProcessRecords proven} to have ended, or the operator has {@linkplain
 * NodeReplacement fenced} its disk.
 */
final class NodeTakeover {
    /** A node that has the registered address is almost always the registered machine with a new disk. */
    private static final Duration SAME_ADDRESS_PROBE_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration WAIT_PROBE_TIMEOUT = Duration.ofSeconds(2);

    private final CatalogService catalogs;
    private final StoreProbe probe;
    private final NodeIdentity identity;
    private final int nodeId;
    private final Duration probeTimeout;
    /** The holder's last answer to any probe, or null before the first check. While it is unchanged, shorter checks suffice. */
    private @Nullable String holderResponse;
    /** The registered disk for which {@link #findWaitReason} has last found the id free. */
    private @Nullable NodeDisk replaceableDisk;
    /** By node id, the disks whose answers showed that the holder has no only copy. */
    private final Map<Integer, NodeDisk> answeringDisks = new TreeMap<>();

    NodeTakeover(CatalogService catalogs, StoreProbe probe, NodeIdentity identity, Duration probeTimeout) {
        this.catalogs = catalogs;
        this.probe = probe;
        this.identity = identity;
        this.probeTimeout = probeTimeout;
        nodeId = identity.node().id();
    }

    /** Returns null if the id is free, or else a message for the operator. Throws if the id's holder is running. */
    @Nullable
    String findWaitReason() throws IOException {
        Catalog catalog = holderResponse == null ? catalogs.getCatalog() : refreshCatalog();
        NodeDefinition holder = findHolder(catalog);
        answeringDisks.clear();
        if (holder != null) {
            String response = probe.readResponse(nodeId);
            if (response.equals(holderResponse) && needsOperator(catalog, WAIT_PROBE_TIMEOUT)) {
                return formatWaitReason(holder);
            }
            holderResponse = response;
            checkHolderIsSilent(holder);
            if (needsOperator(catalog, probeTimeout)) {
                return formatWaitReason(holder);
            }
            if (!probe.readResponse(nodeId).equals(response)) {
                throw createIdInUseException(holder, "");
            }
        }
        replaceableDisk = catalog.identity().disks().get(nodeId);
        return null;
    }

    /** Throws if another process has taken the id, or that of an answering node, in {@code catalog} since it was found free. */
    void checkIdIsStillFree(Catalog catalog) {
        NodeDefinition holder = findHolder(catalog);
        NodeDisk disk = catalog.identity().disks().get(nodeId);
        if (holder != null && disk != null && !disk.equals(replaceableDisk)) {
            throw createIdInUseException(holder, "");
        }
        if (holder != null && !catalog.identity().disks().entrySet().containsAll(answeringDisks.entrySet())) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "a disk of nodes %s was replaced while this node took over node_id=%d; start it again"
                            .formatted(answeringDisks.keySet(), nodeId));
        }
    }

    /** Reports an outage of the object store as an {@link IOException}, which a waiting node outlasts. */
    private Catalog refreshCatalog() throws IOException {
        try {
            return catalogs.refresh();
        } catch (LivemirrorException e) {
            if (e.getCause() instanceof IOException cause) {
                throw cause;
            }
            throw e;
        }
    }

    /** Returns the node that has this id with another disk, unless that disk is fenced. */
    private @Nullable NodeDefinition findHolder(Catalog catalog) {
        return identity.hasRegisteredDisk(catalog) || catalog.identity().hasLostDisk(nodeId)
                ? null
                : catalog.nodes().get(nodeId);
    }

    private void checkHolderIsSilent(NodeDefinition holder) throws IOException {
        boolean isSameAddress = holder.withDraining(false).equals(identity.node());
        if (probe.isAnyNodeRunning(List.of(nodeId), isSameAddress ? SAME_ADDRESS_PROBE_TIMEOUT : probeTimeout)) {
            throw createIdInUseException(holder, "");
        }
        if (catalogs.getEnvironment().acceptsConnection(holder)) {
            throw createIdInUseException(holder, ", although it may be paused; stop it to replace it");
        }
    }

    private boolean needsOperator(Catalog catalog, Duration timeout) throws IOException {
        NodeDisk disk = catalog.identity().disks().get(nodeId);
        boolean hasEnded = disk != null && new ProcessRecords(probe.objectStore(), nodeId).hasProcessEnded(disk.id());
        return !hasEnded && mayHaveOnlyCopy(catalog, timeout);
    }

    /** Returns whether the holder is in a majority of which no member answers with its complete logs within {@code timeout}. */
    private boolean mayHaveOnlyCopy(Catalog catalog, Duration timeout) throws IOException {
        return !catalog.sources().isEmpty()
                && !probe.waitForCompleteNodes(catalog.nodes().keySet(), timeout, completeNodeIds -> {
                    Set<Integer> unknownNodeIds = new TreeSet<>(catalog.nodes().keySet());
                    catalog.sources()
                            .values()
                            .forEach(source ->
                                    unknownNodeIds.addAll(source.placement().logNodeIds()));
                    answeringDisks.putAll(catalog.identity().disks());
                    answeringDisks.keySet().retainAll(completeNodeIds);
                    unknownNodeIds.removeAll(completeNodeIds);
                    unknownNodeIds.add(nodeId);
                    return !Majorities.formsMajorityWithAny(unknownNodeIds, Set.of(nodeId), catalog);
                });
    }

    private String formatWaitReason(NodeDefinition holder) {
        return ("node %1$d is registered with another disk, at %2$s:%3$d. It is silent, but may only be paused or cut off, and have the"
                        + " only copy of saved transactions. If that disk is lost for good, run `livemirror admin replace-node %1$d"
                        + " --server %4$s:%5$d`. A second cluster needs its own object_store")
                .formatted(
                        nodeId,
                        holder.host(),
                        holder.sqlPort(),
                        identity.node().host(),
                        identity.node().httpPort());
    }

    private LivemirrorException createIdInUseException(NodeDefinition holder, String detail) {
        return new LivemirrorException(
                SqlState.OBJECT_IN_USE,
                ("object_store belongs to a cluster whose node %d is running at %s:%d%s. To add a node to it, choose"
                                + " another node_id. A second cluster needs its own object_store")
                        .formatted(nodeId, holder.host(), holder.sqlPort(), detail));
    }
}
