package io.livemirror.cluster.recovery;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.CatalogEditor;
import io.livemirror.cluster.catalog.CatalogService;
import io.livemirror.cluster.catalog.ClusterIdentity;
import io.livemirror.cluster.catalog.InitialPlacement;
import io.livemirror.cluster.catalog.Placement;
import io.livemirror.cluster.catalog.SourceDefinition;
import io.livemirror.cluster.source.host.MemberReport;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Recovers all sources that cannot continue by themselves, from the longest reachable log or else from a checkpoint. */
public record SourceRecovery(CatalogService catalogs, StoredSnapshots snapshots, RecoveryMembers members) {
    /** Returns one line for each source that needed recovery, which says what may be lost. */
    public synchronized List<String> recoverSources(RecoveryRequest request) throws IOException {
        Catalog catalog = catalogs.refresh();
        boolean isRestore = catalog.identity().restorePending();
        List<RecoveryPlan> plans =
                planSources(selectSources(catalog, isRestore ? List.of() : request.sourceNames()), request);
        if (!plans.isEmpty() && !isRestore) {
            members.waitForElections();
            plans = planSources(plans.stream().map(RecoveryPlan::source).toList(), request);
            if (!request.dryRun()) {
                checkNeededNodesAreLost(plans, request.lostNodeIds());
            }
        }
        if (!request.dryRun() && !plans.isEmpty()) {
            applyPlans(plans, request.lostNodeIds());
        }
        if (!request.dryRun() && isRestore) {
            catalogs.update(editor -> editor.updateIdentity(identity -> identity.withRestorePending(false)));
        }
        return plans.stream().map(RecoveryPlan::describeOutcome).toList();
    }

    private static List<SourceDefinition> selectSources(Catalog catalog, List<String> names) {
        for (String name : names) {
            if (catalog.findSource(name) == null) {
                throw new LivemirrorException(
                        SqlState.UNDEFINED_OBJECT, "source \"%s\" does not exist".formatted(name));
            }
        }
        return catalog.sources().values().stream()
                .filter(source -> names.isEmpty() || names.contains(source.name()))
                .toList();
    }

    private List<RecoveryPlan> planSources(List<SourceDefinition> sources, RecoveryRequest request) throws IOException {
        Map<Integer, List<MemberReport>> reports = members.describeLogs();
        List<RecoveryPlan> plans = new ArrayList<>();
        for (SourceDefinition source : sources) {
            RecoveryPlan plan = RecoveryPlan.create(
                    source, selectReports(reports, source), reports.keySet(), snapshots, request.fromCheckpoint());
            if (plan != null) {
                plans.add(plan);
            }
        }
        return plans;
    }

    private static List<MemberReport> selectReports(Map<Integer, List<MemberReport>> reports, SourceDefinition source) {
        return reports.values().stream()
                .flatMap(List::stream)
                .filter(report -> report.sourceId() == source.id())
                .toList();
    }

    /** A node that is only stopped looks like a lost one, and only the operator knows which it is. */
    private static void checkNeededNodesAreLost(List<RecoveryPlan> plans, List<Integer> lostNodeIds) {
        SortedSet<Integer> neededNodeIds = new TreeSet<>();
        plans.forEach(plan -> neededNodeIds.addAll(plan.listNeededNodeIds()));
        List<String> sourceNames = plans.stream()
                .filter(plan -> !lostNodeIds.containsAll(plan.listNeededNodeIds()))
                .map(plan -> plan.source().name())
                .toList();
        if (!sourceNames.isEmpty()) {
            String nodeIds = neededNodeIds.stream().map(String::valueOf).collect(Collectors.joining(","));
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    ("nothing was recovered: the unreachable nodes %s may have the only copies of saved transactions of %s."
                                    + " Start each that still has its disk, and run the command again. If all those disks are lost for good, add --lost-nodes %s")
                            .formatted(nodeIds, String.join(", ", sourceNames), nodeIds));
        }
    }

    private void applyPlans(List<RecoveryPlan> plans, List<Integer> lostNodeIds) throws IOException {
        checkUnchanged(plans);
        Set<Integer> reachableNodeIds = plans.getFirst().reachableNodeIds();
        Catalog placed = catalogs.update(editor -> {
            editor.allocateId();
            for (int nodeId : lostNodeIds) {
                if (!reachableNodeIds.contains(nodeId)) {
                    editor.removeNode(nodeId);
                    // A process that is only cut off stops when it finds that its disk is no longer registered.
                    ClusterIdentity.NodeDisk lostDisk = new ClusterIdentity.NodeDisk(
                            "lost", editor.getCatalog().nextId());
                    editor.updateIdentity(identity -> identity.withDisk(nodeId, lostDisk));
                }
            }
            placeSources(editor, plans, reachableNodeIds);
        });
        for (RecoveryPlan plan : plans) {
            SourceDefinition source = placed.sources().get(plan.source().id());
            if (source != null
                    && !members.sendOrder(
                            source.placement().preferredLeaderId(), plan.createOrder(placed.nextId() - 1))) {
                throw new LivemirrorException(
                        SqlState.IO_ERROR,
                        "node %d did not confirm the recovery of source \"%s\"; run the command again"
                                .formatted(source.placement().preferredLeaderId(), source.name()));
            }
        }
    }

    /** Planning reads the object store, which can take so long that a node with a longer log has returned. */
    private void checkUnchanged(List<RecoveryPlan> plans) throws IOException {
        Map<Integer, List<MemberReport>> reports = members.describeLogs();
        for (RecoveryPlan plan : plans) {
            if (!reports.keySet().equals(plan.reachableNodeIds())
                    || selectReports(reports, plan.source()).stream().anyMatch(MemberReport::hasQuorum)
                            != plan.reports().stream().anyMatch(MemberReport::hasQuorum)) {
                throw new LivemirrorException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "nothing was recovered: nodes started or stopped while their logs were compared; run the command again");
            }
        }
    }

    private static void placeSources(CatalogEditor editor, List<RecoveryPlan> plans, Set<Integer> reachableNodeIds) {
        Catalog catalog = editor.getCatalog();
        CatalogEditor reachable = new CatalogEditor(catalog);
        catalog.nodes().keySet().stream()
                .filter(nodeId -> !reachableNodeIds.contains(nodeId))
                .forEach(reachable::removeNode);
        plans.forEach(plan -> reachable.removeObject(plan.source().id()));
        for (RecoveryPlan plan : plans) {
            SourceDefinition source = catalog.sources().get(plan.source().id());
            if (source != null) {
                Placement chosen = Objects.requireNonNullElseGet(
                        plan.findPlacement(catalog.servingReplicaCount()),
                        () -> InitialPlacement.choose(reachable.getCatalog()));
                // A backup has every transaction of a finished source.
                boolean isReopened = plan.losesFinish() && !catalog.identity().restorePending();
                SourceDefinition moved = source.withFinished(source.finished() && !isReopened)
                        .withPlacement(
                                chosen.withInitialNodeIds(source.placement().initialNodeIds()));
                reachable.putSource(moved);
                editor.putSource(moved);
            }
        }
    }
}
