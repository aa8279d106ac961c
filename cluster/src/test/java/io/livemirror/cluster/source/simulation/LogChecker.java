package io.livemirror.cluster.source.simulation;

import io.livemirror.cluster.source.entry.SourceEntry;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.cluster.source.entry.SourceProgress;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.cluster.source.entry.UploadTerms;
import io.livemirror.log.raft.GroupLog;
import io.livemirror.log.raft.RaftGroup;
import io.livemirror.storage.object.ObjectName;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Checks the Raft invariants after every cycle of every node. */
final class LogChecker {
    private final Map<Integer, GroupRecord> records = new TreeMap<>();

    private final Scheduler scheduler;

    private static final class GroupRecord {
        final Map<RaftGroup, Integer> roleHashes = new HashMap<>();
        final Map<Long, RaftGroup> leaders = new HashMap<>();
        final Map<Long, Long> committedHashes = new HashMap<>();
        final Map<RaftGroup, Long> checkedIndexes = new HashMap<>();
        final Map<RaftGroup, Long> commitIndexesAtStart = new HashMap<>();
        long commitIndex;
        long term;
        long digest;
        long uploadTerm;
        /** The last transaction boundary at or before the entry that assigned {@code uploadTerm}. */
        long minCutIndex;

        long boundaryIndex;
        /** Whether entries after that assignment were truncated before a check. */
        boolean mayLackAssignment;

        SourceState state = SourceState.INITIAL;
        final Set<Long> indexesInsideTransactions = new HashSet<>();
    }

    LogChecker(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Stops checking a source, because an operator has accepted the loss of committed entries. */
    void ignoreSource(int sourceId) {
        records.remove(sourceId);
    }

    void addSource(int sourceId) {
        records.put(sourceId, new GroupRecord());
    }

    long getCommittedCatalogVersion(int sourceId) {
        return records.containsKey(sourceId) ? records.get(sourceId).state.catalogVersion() : 0;
    }

    /** Returns whether the committed log ends in the epoch {@code epochId}, and the members compare its entries. */
    boolean hasDigests(int sourceId, long epochId) {
        GroupRecord record = records.get(sourceId);
        return record != null
                && record.digest != 0
                && record.state.epoch().open().epochId() == epochId;
    }

    long getCommittedTerm(int sourceId) {
        return records.containsKey(sourceId) ? records.get(sourceId).term : Long.MAX_VALUE;
    }

    int countLeaderships() {
        return records.values().stream()
                .mapToInt(record -> record.leaders.size())
                .sum();
    }

    void checkNode(SimulatedNode node) {
        records.forEach((sourceId, record) -> {
            RaftGroup group = node.findGroup(sourceId);
            if (group != null) {
                checkGroup(node.id, group, record);
            }
        });
    }

    private void checkGroup(int nodeId, RaftGroup group, GroupRecord record) {
        int roleHash = Objects.hash(
                group.getTerm(),
                group.getLeaderId(),
                group.isConfirmed(),
                group.getLog().getVoterIds());
        if (!Objects.equals(record.roleHashes.put(group, roleHash), roleHash)) {
            scheduler.trace(() -> "nodeId=%d %s".formatted(nodeId, group));
        }
        // A sole voter leads before its term is durable, and does nothing visible until it has committed in that term.
        if (group.isLeader()
                && (group.getLog().getVoterIds().size() > 1
                        || group.getLog().getEntryTerm(group.getCommitIndex()) == group.getTerm())) {
            Invariant.SINGLE_LEADER_PER_TERM.check(
                    group.equals(record.leaders.computeIfAbsent(group.getTerm(), _ -> group)),
                    () -> "nodeId=%d groupId=%d term=%d".formatted(nodeId, group.getGroupId(), group.getTerm()));
        }
        GroupLog log = group.getLog();
        long requiredIndex =
                record.commitIndexesAtStart.computeIfAbsent(group, _ -> group.isConfirmed() ? 0 : record.commitIndex);
        Invariant.CONFIRMED_MEMBER_HAS_CAUGHT_UP.check(
                !group.isConfirmed() || log.getLastIndex() >= requiredIndex,
                () -> "nodeId=%d %s".formatted(nodeId, group));
        Long checkedIndex = record.checkedIndexes.put(group, group.getCommitIndex());
        long startIndex = Math.max(
                checkedIndex == null ? 0 : checkedIndex, log.getSnapshot().index());
        for (long index = startIndex + 1; index <= group.getCommitIndex(); index++) {
            long hash = log.getEntryTerm(index) << Integer.SIZE ^ computeEntryHash(log, index) ^ log.getDigest(index);
            long entryIndex = index;
            Invariant.COMMITTED_ENTRIES_AGREE.check(
                    record.committedHashes.computeIfAbsent(index, _ -> hash) == hash,
                    () -> "nodeId=%d groupId=%d index=%d".formatted(nodeId, group.getGroupId(), entryIndex));
            if (index > record.commitIndex) {
                record.mayLackAssignment |= index > record.commitIndex + 1;
                record.commitIndex = index;
                record.term = log.getEntryTerm(index);
                record.digest = log.getDigest(index);
                checkCheckpoint(SourceEntryCodec.findEntry(log, index), record);
            }
        }
    }

    private static void checkCheckpoint(SourceEntry entry, GroupRecord record) {
        record.state = entry == null ? record.state : record.state.apply(entry);
        if (record.state.insideTransaction()) {
            record.indexesInsideTransactions.add(record.commitIndex);
        } else {
            record.boundaryIndex = record.commitIndex;
        }
        if (entry instanceof SourceEntry.AssignUploader) {
            record.uploadTerm = UploadTerms.computeTerm(record.term, record.commitIndex);
            record.minCutIndex = record.boundaryIndex;
            record.mayLackAssignment = false;
        } else if (entry instanceof SourceEntry.Checkpoint checkpoint) {
            long uploadTerm = ObjectName.parseName(checkpoint.name()).uploadTerm();
            Invariant.CHECKPOINT_HAS_LATEST_UPLOAD_TERM.check(
                    (uploadTerm == record.uploadTerm || (record.mayLackAssignment && uploadTerm > record.uploadTerm))
                            && checkpoint.cutIndex() >= record.minCutIndex,
                    () -> checkpoint + " uploadTerm=" + record.uploadTerm);
            Invariant.CHECKPOINT_IS_AT_A_TRANSACTION_BOUNDARY.check(
                    !record.indexesInsideTransactions.contains(checkpoint.cutIndex()), checkpoint::toString);
        }
    }

    /** Leaves out the contact, which each member records for itself. */
    private static int computeEntryHash(GroupLog log, long index) {
        if (SourceEntryCodec.findEntry(log, index) instanceof SourceEntry.Changes changes) {
            SourceProgress progress = changes.progress();
            return Objects.hash(
                    changes.startIndex(),
                    changes.endIndex(),
                    changes.fragments(),
                    changes.endsBatch(),
                    changes.timestampFloor(),
                    progress.sequence(),
                    progress.commitMicros(),
                    progress.watermarkMicros(),
                    progress.changeCount(),
                    log.countBytes(index - 1, index));
        }
        return Arrays.hashCode(log.findHeader(index));
    }
}
