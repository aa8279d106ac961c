package io.livemirror.cluster.recovery;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.InitialPlacement;
import io.livemirror.catalog.Placement;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.source.host.MemberReport;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Recovers all sources that cannot continue by themselves, from the longest reachable log or else from a checkpoint. */
public record SourceRecovery(CatalogService catalogs, StoredSnapshots snapshots, RecoveryMembers members) {
    private static final int MAX_ATTEMPT_COUNT = 5;

    /** Like {@link #recoverSources}, but compares the logs again if the members change meanwhile. */
    public List<String> recoverWithRetries(RecoveryRequest request) throws IOException {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return recoverSources(request);
            } catch (LivemirrorException e) {
                // Members that have just started are still joining their groups. Nothing has been changed yet.
                if (attemptCount == MAX_ATTEMPT_COUNT
                        || !e.getMessage().equals(createMembersChanged().getMessage())) {
                    throw e;
                }
                members.waitForElections();
            }
        }
    }

    /**
     * Returns one line for each source that needed recovery, which says what may be lost. If a source cannot be recovered,
     * the others still are, and the exception has the lines of all.
     */
    public synchronized List<String> recoverSources(RecoveryRequest request) throws IOException {
        Catalog catalog = catalogs.refresh();
        boolean isRestore = catalog.identity().restorePending();
        SortedMap<Integer, String> failures = new TreeMap<>();
        List<SourceDefinition> sources = selectSources(catalog, isRestore ? List.of() : request.sourceNames());
        // Followers take an election timeout to notice the loss of their leader, so at first only its own report
        // counts.
        List<RecoveryPlan> plans =
                planSources(sources, request, reports -> reports.stream().anyMatch(MemberReport::hasQuorum), failures);
        if (!isRestore && !(plans.isEmpty() && failures.isEmpty())) {
            members.waitForElections();
            Set<Integer> sourceIds = new HashSet<>(failures.keySet());
            plans.forEach(plan -> sourceIds.add(plan.source().id()));
            failures.clear();
            plans = planSources(
                    sources.stream()
                            .filter(source -> sourceIds.contains(source.id()))
                            .toList(),
                    request,
                    RecoveryPlan::hasQuorum,
                    failures);
        }
        if (!request.dryRun() && !plans.isEmpty()) {
            plans = applyPlans(plans, request, isRestore, failures);
        }
        List<String> outcomes = plans.stream()
                .filter(plan -> !failures.containsKey(plan.source().id()))
                .map(RecoveryPlan::describeOutcome)
                .toList();
        if (!failures.isEmpty()) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    Stream.concat(
                                    failures.values().stream(),
                                    outcomes.stream()
                                            .map(line -> request.dryRun() ? "Without --dry-run, " + line : line))
                            .collect(Collectors.joining("\n")));
        }
        if (!request.dryRun() && isRestore) {
            catalogs.update(editor -> editor.updateIdentity(identity -> identity.withRestorePending(false)));
        }
        return outcomes;
    }

    /** Returns a line for each source that only {@link RecoveryRequest#fromCheckpoint} recovers, because its log needs a checkpoint that the store lacks. */
    public List<String> describeMissingCheckpoints(List<String> sourceNames) throws IOException {
        Map<Integer, List<MemberReport>> reports = members.describeLogs();
        List<String> lines = new ArrayList<>();
        for (SourceDefinition source : selectSources(catalogs.refresh(), sourceNames)) {
            if (RecoveryPlan.needsRollback(source, selectReports(reports, source), snapshots)) {
                lines.add(
                        ("source \"%s\" cannot serve, because its log needs a checkpoint that object_store lacks. Put those objects back,"
                                        + " or add --from-checkpoint to continue from the store's newest checkpoint, without the later transactions.")
                                .formatted(source.name()));
            }
        }
        return lines;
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

    private List<RecoveryPlan> planSources(
            List<SourceDefinition> sources,
            RecoveryRequest request,
            Predicate<List<MemberReport>> hasQuorum,
            Map<Integer, String> failures)
            throws IOException {
        Map<Integer, List<MemberReport>> reports = members.describeLogs();
        List<RecoveryPlan> plans = new ArrayList<>();
        for (SourceDefinition source : sources) {
            List<MemberReport> sourceReports = selectReports(reports, source);
            try {
                RecoveryPlan plan = RecoveryPlan.create(
                        source,
                        sourceReports,
                        reports.keySet(),
                        snapshots,
                        request.fromCheckpoint(),
                        hasQuorum.test(sourceReports));
                if (plan != null) {
                    plans.add(plan);
                }
            } catch (LivemirrorException e) {
                failures.put(source.id(), e.getMessage());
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

    /** Returns the plans as they are once the members are fenced. */
    private List<RecoveryPlan> applyPlans(
            List<RecoveryPlan> provisionalPlans,
            RecoveryRequest request,
            boolean isRestore,
            Map<Integer, String> failures)
            throws IOException {
        List<Integer> lostNodeIds = request.lostNodeIds();
        Map<Integer, Long> fenceTerms = new TreeMap<>();
        if (!isRestore) {
            checkNeededNodesAreLost(provisionalPlans, lostNodeIds);
            provisionalPlans.forEach(plan -> fenceTerms.put(plan.source().id(), plan.computeFenceTerm()));
            fenceTerms.values().removeIf(term -> term == 0);
        }
        checkUnchanged(provisionalPlans);
        List<RecoveryPlan> plans =
                fenceTerms.isEmpty() ? provisionalPlans : fenceMembers(provisionalPlans, fenceTerms, request);
        Set<Integer> reachableNodeIds = plans.getFirst().reachableNodeIds();
        Catalog placed = catalogs.update(editor -> {
            editor.allocateId();
            for (int nodeId : lostNodeIds) {
                if (!reachableNodeIds.contains(nodeId)) {
                    editor.removeNode(nodeId);
                    int nextId = editor.getCatalog().nextId();
                    editor.updateIdentity(identity -> identity.withLostDisk(nodeId, nextId));
                }
            }
            editor.raiseFeatureLevel();
            placeSources(editor, plans, reachableNodeIds);
        });
        for (RecoveryPlan plan : plans) {
            SourceDefinition source = placed.sources().get(plan.source().id());
            if (source == null) {
                continue;
            }
            int leaderId = source.placement().preferredLeaderId();
            // Without any log, the source moves to nodes that may have had no member to fence.
            long fenceTerm = plan.findPlacement(1) == null ? 0 : fenceTerms.getOrDefault(source.id(), 0L);
            if (!members.sendOrder(leaderId, plan.createOrder(placed), fenceTerm)) {
                failures.put(
                        source.id(),
                        "node %d did not confirm the recovery of source \"%s\"; run the command again. If the node has applied it, %s"
                                .formatted(leaderId, source.name(), plan.describeOutcome()));
            }
        }
        return plans;
    }

    /** Stops the members from saving more, which their earlier reports do not rule out, and compares their logs again. */
    private List<RecoveryPlan> fenceMembers(
            List<RecoveryPlan> plans, Map<Integer, Long> fenceTerms, RecoveryRequest request) throws IOException {
        Map<Integer, List<MemberReport>> reports =
                members.fenceMembers(plans.getFirst().reachableNodeIds(), fenceTerms);
        List<RecoveryPlan> fencedPlans = new ArrayList<>();
        for (RecoveryPlan plan : plans) {
            if (!fenceTerms.containsKey(plan.source().id())) {
                fencedPlans.add(plan);
                continue;
            }
            List<MemberReport> fenced = selectReports(reports, plan.source());
            if (!listNodeIds(fenced).containsAll(listNodeIds(plan.reports()))) {
                throw createMembersChanged();
            }
            fencedPlans.add(Objects.requireNonNull(RecoveryPlan.create(
                    plan.source(), fenced, plan.reachableNodeIds(), snapshots, request.fromCheckpoint(), false)));
        }
        checkNeededNodesAreLost(fencedPlans, request.lostNodeIds());
        return fencedPlans;
    }

    private static List<Integer> listNodeIds(List<MemberReport> reports) {
        return reports.stream().map(MemberReport::nodeId).toList();
    }

    private static LivemirrorException createMembersChanged() {
        return new LivemirrorException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "nothing was recovered: nodes started or stopped while their logs were compared; run the command again");
    }

    /** Planning reads the object store, which can take so long that a node with a longer log has returned. */
    private void checkUnchanged(List<RecoveryPlan> plans) throws IOException {
        Map<Integer, List<MemberReport>> reports = members.describeLogs();
        for (RecoveryPlan plan : plans) {
            if (!reports.keySet().equals(plan.reachableNodeIds())
                    || RecoveryPlan.hasQuorum(selectReports(reports, plan.source()))
                            != RecoveryPlan.hasQuorum(plan.reports())) {
                throw createMembersChanged();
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
                SourceDefinition moved = (isReopened ? source.withLostFinish() : source)
                        .withPlacement(
                                chosen.withInitialNodeIds(source.placement().initialNodeIds()));
                reachable.putSource(moved);
                editor.putSource(moved);
            }
        }
    }
}
