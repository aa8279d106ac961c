package io.livemirror.cluster.recovery;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.Placement;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.source.CommitPosition;
import io.livemirror.cluster.source.RecoveryOrder;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.cluster.source.entry.SourceSnapshot;
import io.livemirror.cluster.source.entry.UploadTerms;
import io.livemirror.cluster.source.host.MemberReport;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.log.raft.GroupRecovery;
import io.livemirror.storage.object.ObjectName;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How one source continues.
 *
 * @param reports those of the reachable members
 * @param checkpoint the snapshot that replaces the logs, or null to continue the longest log
 * @param commits what the nodes have {@linkplain CommitRecorder recorded}, for all sources
 */
record RecoveryPlan(
        SourceDefinition source,
        List<MemberReport> reports,
        Set<Integer> reachableNodeIds,
        @Nullable SourceSnapshot checkpoint,
        List<CommitPosition> commits) {
    /** Returns null if the source needs no recovery. Throws if it has neither a usable log nor a usable checkpoint. */
    static @Nullable RecoveryPlan create(
            SourceDefinition source,
            List<MemberReport> reports,
            Set<Integer> reachableNodeIds,
            StoredSnapshots snapshots,
            boolean allowsRollback,
            boolean hasQuorum)
            throws IOException {
        boolean mayRollBack = allowsRollback && reports.stream().noneMatch(MemberReport::serving);
        // An unreachable leader may be serving, so only its own report can justify a rollback.
        if (hasQuorum && (!mayRollBack || reports.stream().noneMatch(MemberReport::hasQuorum))) {
            return null;
        }
        StoredSnapshots.NewestCheckpoint newest =
                mayRollBack ? snapshots.findRollbackTarget(source) : snapshots.findNewest(source);
        MemberReport longest = findLongestLog(reports);
        boolean isLogUsable = longest != null && (hasQuorum || longest.reachesCheckpoint(newest.lowerBound()));
        String newestName = newest.lowerBound().checkpointName();
        String loggedName = longest == null ? null : longest.checkpointName();
        if (mayRollBack && hasLostCheckpoint(source, loggedName, newestName, snapshots)) {
            isLogUsable = false;
        } else if (loggedName != null
                && !isNewer(loggedName, newestName)
                && !snapshots.containsCheckpoint(source.id(), loggedName)) {
            // An older checkpoint was deleted as garbage.
            isLogUsable &= hasQuorum;
        }
        if (!isLogUsable && !newest.hasPosition()) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    ("source \"%s\" was not recovered: no reachable log continues checkpoint %s, which has no readable log position."
                                    + " Start a node that has its log, or else drop the source and load it again")
                            .formatted(source.name(), newestName));
        }
        return hasQuorum && isLogUsable
                ? null
                : new RecoveryPlan(
                        source,
                        reports,
                        reachableNodeIds,
                        isLogUsable ? null : newest.lowerBound(),
                        CommitRecorder.readPositions(snapshots.objectStore()));
    }

    /** Returns whether no member serves the source, and only discarding its log would change that. */
    static boolean needsRollback(SourceDefinition source, List<MemberReport> reports, StoredSnapshots snapshots)
            throws IOException {
        MemberReport longest = findLongestLog(reports);
        return longest != null
                && reports.stream().noneMatch(MemberReport::serving)
                && hasLostCheckpoint(
                        source,
                        longest.checkpointName(),
                        snapshots.findRollbackTarget(source).lowerBound().checkpointName(),
                        snapshots);
    }

    /** The nodes can have repaired a lost manifest from their caches, but not all of its files. */
    private static boolean hasLostCheckpoint(
            SourceDefinition source,
            @Nullable String loggedName,
            @Nullable String newestName,
            StoredSnapshots snapshots)
            throws IOException {
        return loggedName != null
                && isNewer(loggedName, newestName)
                && (!snapshots.containsCheckpoint(source.id(), loggedName)
                        || (!snapshots.containsAllObjects(source.id(), loggedName)
                                && snapshots.containsAllObjects(source.id(), newestName)));
    }

    /** Returns whether a leader reports a quorum, or one that sent no report is followed by enough voters to have one. */
    static boolean hasQuorum(List<MemberReport> reports) {
        return reports.stream().anyMatch(report -> {
            int leaderId = getFollowedLeaderId(report);
            long followerCount = reports.stream()
                    .filter(other -> getFollowedLeaderId(other) == leaderId)
                    .count();
            return report.hasQuorum()
                    || (leaderId != 0
                            && reports.stream().noneMatch(other -> other.nodeId() == leaderId)
                            && 2 * (followerCount + 1) > report.voterIds().size());
        });
    }

    private static int getFollowedLeaderId(MemberReport report) {
        return report.isConfirmedVoter()
                ? Objects.requireNonNull(report.raftState()).leaderId()
                : 0;
    }

    /** Returns the term in which to fence the members, or 0 if they cannot be fenced or their logs are discarded on request. */
    long computeFenceTerm() {
        return hasQuorum(reports)
                ? 0
                : reports.stream()
                        .flatMap(report -> Stream.ofNullable(report.raftState()))
                        .mapToLong(state -> state.term() + 1)
                        .max()
                        .orElse(0);
    }

    /** Returns the unreachable members, if they may hold saved transactions that no reachable one has. */
    List<Integer> listNeededNodeIds() {
        return mayLoseTransactions()
                ? listMemberIds().stream()
                        .filter(nodeId -> !reachableNodeIds.contains(nodeId))
                        .toList()
                : List.of();
    }

    /** Places the source on its reachable members, with the longest log first; or null if none has a log. */
    @Nullable
    Placement findPlacement(int servingReplicaCount) {
        MemberReport longest = findLongestLog(reports);
        if (longest == null) {
            return null;
        }
        Placement previous = source.placement();
        List<Integer> nodeIds = Stream.of(List.of(longest.nodeId()), previous.servingNodeIds(), previous.logNodeIds())
                .flatMap(List::stream)
                .filter(reachableNodeIds::contains)
                .distinct()
                .toList();
        return new Placement(
                previous.initialNodeIds(),
                nodeIds,
                nodeIds.subList(0, Math.min(servingReplicaCount, nodeIds.size())),
                longest.nodeId());
    }

    /** The last id of {@code catalog} is new, so its epoch is above every one that this release has given to an unreachable member. */
    RecoveryOrder createOrder(Catalog catalog) {
        int epoch = Math.max(
                catalog.nextId() - 1 + UploadTerms.FIRST_OFFSET_EPOCH,
                1 + reports.stream().mapToInt(MemberReport::epoch).max().orElse(0));
        return new RecoveryOrder(
                source.id(), epoch, checkpoint == null ? null : SourceEntryCodec.encodeSnapshot(checkpoint));
    }

    /** Returns whether the source was finished after the point from which it continues, and so must accept changes again. */
    boolean losesFinish() {
        return source.finished()
                && mayLoseTransactions()
                && !(checkpoint == null
                        ? Objects.requireNonNull(findLongestLog(reports)).finished()
                        : checkpoint.state().finished());
    }

    private String describeReopening() {
        return source.origin() == null
                ? " The source is no longer finished; run ALTER SOURCE ... FINISH afterwards."
                : " The source is no longer finished. Run ALTER SOURCE ... FINISH FORCE to keep its rows as they are, or RESUME to follow its database again.";
    }

    String describeOutcome() {
        String origin;
        long sequence;
        if (checkpoint == null) {
            MemberReport longest = Objects.requireNonNull(findLongestLog(reports));
            origin = "the log of node " + longest.nodeId();
            sequence = longest.sequence();
        } else {
            origin = checkpoint.checkpointName() == null ? "an empty log" : "checkpoint " + checkpoint.checkpointName();
            sequence = checkpoint.state().progress().sequence();
        }
        return "source \"%s\" continues from %s, at sequence %d (%s). %s"
                .formatted(
                        source.name(),
                        origin,
                        sequence,
                        listMemberIds().stream().map(this::describeMember).collect(Collectors.joining(", ")),
                        mayLoseTransactions()
                                ? "Any saved transaction after that is lost: " + describeRemedy(sequence)
                                        + (hasDivergentLogs()
                                                ? " Its sender gave the nodes different bytes for one batch, and this log may not have the saved version, so load its tables again."
                                                : "")
                                        + (losesFinish() ? describeReopening() : "")
                                : describeCompleteLog());
    }

    /** A log that survives alone is complete only if the members that have restarted kept their disks. */
    private String describeCompleteLog() {
        String restartedIds = listMemberIds().stream()
                .flatMap(nodeId -> Stream.ofNullable(findLog(nodeId)))
                .filter(report ->
                        !report.isConfirmedVoter() && report.voterIds().contains(report.nodeId()))
                .map(report -> String.valueOf(report.nodeId()))
                .collect(Collectors.joining(" or "));
        return restartedIds.isEmpty()
                ? "No saved transaction is lost."
                : "No saved transaction is lost, unless node %s has restarted on an old copy of its disk."
                        .formatted(restartedIds);
    }

    private String describeRemedy(long sequence) {
        return source.origin() == null
                ? "send again from sequence %d.".formatted(sequence + 1)
                : "if system.sources.error then reports missing changes, run ALTER SOURCE ... RELOAD.";
    }

    private String describeMember(int nodeId) {
        MemberReport report = findLog(nodeId);
        if (report != null) {
            return "node %d has sequence %d".formatted(nodeId, report.sequence());
        }
        return "node %d %s".formatted(nodeId, reachableNodeIds.contains(nodeId) ? "has no log" : "is unreachable");
    }

    /**
     * A saved transaction is on two members, unless the group had one voter. A member that has restarted may have an old
     * disk, so without a witness an absent member can have the only copy.
     */
    private boolean mayLoseTransactions() {
        MemberReport longest = findLongestLog(reports);
        return checkpoint != null
                || longest == null
                || mayBeIncomplete(longest)
                || hasDivergentLogs()
                || (countUnknownLogs() > 0 && !hasWitness(longest));
    }

    /** Returns whether entries after {@code longest} can be saved although no reachable member has an old copy of its disk. */
    private boolean mayBeIncomplete(MemberReport longest) {
        // An incomplete copy after an earlier recovery does not show the current voters.
        return GroupRecovery.computeEpoch(longest.lastTerm()) < longest.epoch()
                || countUnknownLogs() >= Math.min(2, longest.voterIds().size())
                || commits.stream()
                        .anyMatch(commit -> commit.sourceId() == source.id()
                                && commit.isAfter(longest.lastTerm(), longest.lastIndex()));
    }

    private long countUnknownLogs() {
        return listMemberIds().stream()
                .map(this::findLog)
                .filter(report -> report == null || report.suspect() || report.raftState() == null)
                .count();
    }

    /** Returns whether every majority includes a member that kept running, so that nothing is saved beyond {@code longest}. */
    private boolean hasWitness(MemberReport longest) {
        long witnessCount = reports.stream().filter(this::hasFollowedGroup).count();
        return 2 * witnessCount >= longest.voterIds().size();
    }

    private boolean hasDivergentLogs() {
        return checkpoint == null
                && reports.stream().map(MemberReport::raftState).anyMatch(state -> state != null && state.divergent());
    }

    /** A member outside the placement may have missed an earlier recovery, after which one voter saved alone. */
    private boolean hasFollowedGroup(MemberReport report) {
        return report.isConfirmedVoter() && source.placement().logNodeIds().contains(report.nodeId());
    }

    private SortedSet<Integer> listMemberIds() {
        SortedSet<Integer> nodeIds = new TreeSet<>(source.placement().logNodeIds());
        MemberReport longest = findLongestLog(reports);
        if (longest != null) {
            nodeIds.addAll(longest.voterIds());
        }
        return nodeIds;
    }

    private @Nullable MemberReport findLog(int nodeId) {
        return findLongestLog(
                reports.stream().filter(report -> report.nodeId() == nodeId).toList());
    }

    private static @Nullable MemberReport findLongestLog(List<MemberReport> reports) {
        return reports.stream()
                .filter(report -> report.lastIndex() > 0)
                .max(MemberReport.LOG_ORDER)
                .orElse(null);
    }

    private static boolean isNewer(String name, @Nullable String otherName) {
        return otherName == null
                || Objects.requireNonNull(ObjectName.parseName(name))
                                .compareTo(Objects.requireNonNull(ObjectName.parseName(otherName)))
                        > 0;
    }
}
