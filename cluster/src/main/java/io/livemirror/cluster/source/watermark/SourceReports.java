package io.livemirror.cluster.source.watermark;

import io.livemirror.cluster.source.SourceStatus;
import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.cluster.source.WatermarkView;
import io.livemirror.cluster.source.entry.SourceProgress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The latest report of each reachable member of one source. {@link WatermarkTable}'s lock guards it. */
final class SourceReports {
    private static final Comparator<ReplicaReport> PROGRESS_ORDER =
            Comparator.comparingInt(ReplicaReport::recoveryEpoch).thenComparingLong(ReplicaReport::getPinnableMicros);

    private final int sourceId;

    /** In the order of their node ids. They are updated in place, hundreds of times a second. */
    private final List<Member> members = new ArrayList<>(3);

    private @Nullable ReplicaReport highestServing;
    private long highestContactMicros;
    private SourceProgress.Contact latestContact = SourceProgress.INITIAL.contact();
    private long latestContactSeenMicros;
    /** Null unless the horizon is far behind this source. */
    private @Nullable RecentContacts recentContacts;

    private long catalogVersion;
    private ImmutableView.@Nullable Source published;

    private static final class Member {
        final int nodeId;
        ReplicaReport report;
        long contactMicros;

        Member(int nodeId, ReplicaReport report) {
            this.nodeId = nodeId;
            this.report = report;
        }
    }

    SourceReports(int sourceId) {
        this.sourceId = sourceId;
    }

    /** Records a report whose last contact converts to {@code convertedMicros} on this node's steady clock. */
    void put(int nodeId, ReplicaReport report, long convertedMicros, long nowMicros, long horizonMicros) {
        if (report.serving() && !report.progress().contact().equals(latestContact)) {
            latestContact = report.progress().contact();
            latestContactSeenMicros = nowMicros;
        }
        // A contact with an earlier process of a node whose clock has since moved back converts to a future time.
        long reportContactMicros = Math.min(convertedMicros, latestContactSeenMicros);
        catalogVersion = Math.max(catalogVersion, report.catalogVersion());
        Member member = findMember(nodeId);
        if (member == null) {
            member = new Member(nodeId, report);
            members.add(member);
            members.sort(Comparator.comparingInt(other -> other.nodeId));
        }
        member.report = report;
        member.contactMicros = reportContactMicros;
        published = null;
        if (report.serving() && (highestServing == null || PROGRESS_ORDER.compare(report, highestServing) >= 0)) {
            if (highestServing != null && report.recoveryEpoch() != highestServing.recoveryEpoch()) {
                recentContacts = null;
            }
            recentContacts = report.progress().watermarkMicros() > horizonMicros + RecentContacts.WINDOW_MICROS
                    ? RecentContacts.addContact(
                            recentContacts, report.progress(), reportContactMicros, latestContactSeenMicros)
                    : null;
            highestServing = report;
            highestContactMicros = reportContactMicros;
        }
    }

    long getCatalogVersion() {
        return catalogVersion;
    }

    void remove(int nodeId) {
        if (members.remove(findMember(nodeId))) {
            published = null;
        }
    }

    /** Returns the most advanced report that a serving replica has ever sent. */
    @Nullable
    ReplicaReport getHighestServing() {
        return highestServing;
    }

    /** Returns the corruption that keeps a replica from serving, if no other one serves. */
    Optional<String> findCorruption() {
        return streamReports().anyMatch(ReplicaReport::serving)
                ? Optional.empty()
                : streamReports()
                        .filter(ReplicaReport::isCorruptionError)
                        .flatMap(report -> Stream.ofNullable(report.error()))
                        .findFirst();
    }

    @Nullable
    LagTrace findTrace(int nodeId) {
        Member member = findMember(nodeId);
        return member == null ? null : member.report.trace();
    }

    /** Returns whether the most advanced replica, which the sender follows, is starved. */
    boolean isStarved() {
        Member advanced = findMostAdvanced();
        return advanced != null && advanced.report.isStarved() && !advanced.report.finished();
    }

    /** Returns the last transaction that {@code nodeId} has applied, or {@link Long#MAX_VALUE} if it does not serve. */
    long getAppliedSequence(int nodeId) {
        Member member = findMember(nodeId);
        return member != null && member.report.serving()
                ? member.report.progress().sequence()
                : Long.MAX_VALUE;
    }

    boolean isServedBy(int nodeId) {
        Member member = findMember(nodeId);
        return member != null && member.report.serving();
    }

    private @Nullable Member findMember(int nodeId) {
        for (Member member : members) {
            if (member.nodeId == nodeId) {
                return member;
            }
        }
        return null;
    }

    private @Nullable Member findMostAdvanced() {
        Member advanced = null;
        for (Member member : members) {
            if (member.report.serving()
                    && (advanced == null || PROGRESS_ORDER.compare(member.report, advanced.report) > 0)) {
                advanced = member;
            }
        }
        return advanced;
    }

    private Stream<ReplicaReport> streamReports() {
        return members.stream().map(member -> member.report);
    }

    ImmutableView.@Nullable Source publish() {
        if (published == null && highestServing != null) {
            List<SourceWatermark.Replica> replicas = new ArrayList<>(2);
            for (Member member : members) {
                if (member.report.serving()) {
                    replicas.add(new SourceWatermark.Replica(
                            member.nodeId, member.report.getPinnableMicros(), member.report.isWarming()));
                }
            }
            replicas.sort(Comparator.comparingLong(SourceWatermark.Replica::watermarkMicros)
                    .reversed());
            ReplicaReport report = highestServing;
            long contactMicros = highestContactMicros;
            if (!replicas.isEmpty()) {
                // Lag must come from the replica that gives the watermark, not from a more advanced, unreachable one.
                Member member =
                        Objects.requireNonNull(findMember(replicas.getFirst().nodeId()));
                report = member.report;
                contactMicros = member.contactMicros;
            }
            published = new ImmutableView.Source(
                    new SourceWatermark(
                            sourceId,
                            report.getPinnableMicros(),
                            report.finished(),
                            report.progress().commitMicros(),
                            replicas),
                    contactMicros,
                    latestContactSeenMicros,
                    report.progress().contact().sourceClockMicros(),
                    recentContacts);
        }
        return published;
    }

    SourceStatus computeStatus(WatermarkView view, LagAnalyzer analyzer) {
        int leaderNodeId = 0;
        long savedSequence = highestServing == null ? 0 : highestServing.savedSequence();
        long savedWatermarkMicros = SourceWatermark.NO_WATERMARK;
        boolean hasSender = false;
        String error = null;
        boolean hasLeaderlessMember = false;
        for (Member member : members) {
            ReplicaReport report = member.report;
            leaderNodeId = report.leaderNodeId() == member.nodeId ? member.nodeId : leaderNodeId;
            if (highestServing == null || report.recoveryEpoch() >= highestServing.recoveryEpoch()) {
                savedSequence = Math.max(savedSequence, report.savedSequence());
                savedWatermarkMicros = Math.max(savedWatermarkMicros, report.savedWatermarkMicros());
            }
            hasSender |= report.hasSender();
            boolean lacksLeader = SourceStatus.NO_LEADER_ERROR.equals(report.error());
            hasLeaderlessMember |= lacksLeader;
            error = error == null && !lacksLeader ? report.error() : error;
        }
        // One member that is cut off from the others does not stop the source.
        if (error == null && hasLeaderlessMember && leaderNodeId == 0) {
            error = SourceStatus.NO_LEADER_ERROR;
        }
        if (highestServing == null) {
            return new SourceStatus(
                    sourceId,
                    leaderNodeId,
                    savedSequence,
                    SourceWatermark.NO_WATERMARK,
                    0,
                    0,
                    0,
                    0,
                    hasSender,
                    false,
                    error,
                    Map.of());
        }
        long watermarkMicros = highestServing.progress().watermarkMicros();
        long lagMicros = watermarkMicros == SourceWatermark.NO_WATERMARK || highestServing.finished()
                ? 0
                : view.computeLag(new int[] {sourceId}, watermarkMicros).lagMicros();
        return new SourceStatus(
                sourceId,
                leaderNodeId,
                savedSequence,
                watermarkMicros,
                lagMicros,
                Math.max(0, lagMicros - (Math.max(savedWatermarkMicros, watermarkMicros) - watermarkMicros)),
                highestServing.progress().changeCount(),
                highestServing.anomalyCount(),
                hasSender,
                highestServing.finished(),
                error,
                analyzer.divideLag(view.findSource(sourceId), lagMicros));
    }
}
