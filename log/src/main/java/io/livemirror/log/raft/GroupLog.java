package io.livemirror.log.raft;

import io.livemirror.core.Checksums;
import io.livemirror.log.wal.Fields;
import io.livemirror.log.wal.HeaderPool;
import io.livemirror.log.wal.LogEntry;
import io.livemirror.log.wal.RecoveredGroup;
import io.livemirror.log.wal.WalRecord;
import io.livemirror.log.wal.WriteAheadLog;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One member's durable state: its term, a snapshot and the entries after it. Changes are visible at once and are
 * queued in the write-ahead log. There is no record of a vote, because a member votes only as it enters a term.
 */
public final class GroupLog {
    static final long NO_DIVERGENCE = -1;

    /** As {@link #unconfirmedIndex}, it says that the log is not {@linkplain #isIntact intact} after any restart before a confirmation. */
    private static final long DISTRUSTED_INDEX = 0;

    private final int groupId;
    private final DigestFormat digestFormat;
    private final WriteAheadLog wal;
    private final HeaderPool headerPool;
    private final long maxEntryCount;
    private long term;

    /**
     * Whether the log was empty or discarded, and this member has since neither been confirmed nor voted for an empty log.
     * Other votes and entries do not end that: they can come from a member that lacks what this one has lost.
     */
    private boolean blank = true;

    private boolean confirmed;
    private boolean isIntact;

    /** The first entry with a digest that this member has appended since it was last confirmed. */
    private long unconfirmedIndex = Long.MAX_VALUE;

    /** A committed entry that every candidate must have, if this member was ever removed. */
    private long removalTerm;

    private long removalIndex;
    private Snapshot snapshot;
    private EntryTable entries;
    private List<Integer> voterIds;
    private long membershipIndex;
    private long durableIndex;
    private long evictedIndex;

    /** Whether the disk had an entry before the latest snapshot, which then replaces it atomically. */
    private boolean hadDurableEntry;

    private long promiseRecordNumber;

    /** Negative, and never repeated: it stands in for the position of an entry until that write of it is durable. */
    private long lastWriteId;

    /** Positions increase with the index only from this one on, because earlier entries have been relocated. */
    private long firstOrderedIndex;
    /** A lower bound of the positions of all entries, while some are before {@code firstOrderedIndex}. */
    private long floorPosition;

    GroupLog(int groupId, ReplicatedLog node, List<Integer> initialVoterIds, DigestFormat digestFormat) {
        this.groupId = groupId;
        this.digestFormat = digestFormat;
        wal = node.getWal();
        headerPool = node.getHeaderPool();
        maxEntryCount = node.getOptions().maxEntryCount();
        RecoveredGroup recovered = wal.takeRecoveredGroup(groupId);
        if (recovered == null) {
            snapshot = Snapshot.createEmpty(initialVoterIds);
        } else {
            ByteBuffer state = ByteBuffer.wrap(recovered.getState());
            term = state.getLong();
            blank = Fields.getBoolean(state);
            removalTerm = state.getLong();
            removalIndex = state.getLong();
            snapshot = Snapshot.decode(state);
            unconfirmedIndex = state.hasRemaining() ? state.getLong() : Long.MAX_VALUE;
        }
        entries = new EntryTable(snapshot.index() + 1, headerPool);
        if (recovered != null) {
            floorPosition = Long.MAX_VALUE;
            for (RecoveredGroup.StoredEntry stored : recovered.getEntriesFrom(snapshot.index() + 1)) {
                if (getEntryCount() > 0 && stored.position() < entries.getPosition(getLastIndex())) {
                    firstOrderedIndex = getLastIndex() + 1;
                }
                floorPosition = Math.min(floorPosition, stored.position());
                long digest =
                        computeDigest(getLastTerm(), getDigest(getLastIndex()), stored.entry(), stored::bodyChecksum);
                entries.add(stored.entry(), stored.bodyBytes(), stored.position(), digest);
            }
        }
        durableIndex = getLastIndex();
        evictedIndex = durableIndex;
        voterIds = snapshot.voterIds();
        refreshMembership();
        if (recovered != null && wal.isIncomplete()) {
            distrustLog();
        }
        isIntact = node.getOptions().diskNeverRollsBack() && !blank && unconfirmedIndex != DISTRUSTED_INDEX;
    }

    public Snapshot getSnapshot() {
        return snapshot;
    }

    public long getLastIndex() {
        return entries.getLastIndex();
    }

    /** Returns the application's header of the entry at {@code index}, or null for a membership entry. */
    public byte @Nullable [] findHeader(long index) {
        return entries.isMembership(index) ? null : entries.getHeader(index);
    }

    /** Returns the size of the entries after {@code startIndex}, up to {@code endIndex}, that the log still has. */
    public long countBytes(long startIndex, long endIndex) {
        return entries.getEndOffset(endIndex) - entries.getEndOffset(startIndex);
    }

    public List<Integer> getVoterIds() {
        return voterIds;
    }

    /** Returns the term of the entry at {@code index}, which is at least the snapshot's index. */
    public long getEntryTerm(long index) {
        return index == snapshot.index() ? snapshot.term() : entries.getTerm(index);
    }

    /**
     * Returns a hash of the entries up to {@code index}, from the first in its term that {@linkplain DigestFormat#startsDigests
     * starts digests}, or 0 if there is none. A writer can give members different entries for one index and term, so only the
     * digest identifies an entry. An index before the snapshot gives the snapshot's digest, which matches no entry there.
     */
    public long getDigest(long index) {
        return index <= snapshot.index() ? digestFormat.readSnapshotDigest(snapshot.data()) : entries.getDigest(index);
    }

    /** Returns whether an entry, or a snapshot of some, is synced on this node. */
    public boolean hasDurableEntry() {
        return durableIndex > 0 && (hadDurableEntry || arePromisesDurable());
    }

    /** Returns whether large headers take half of the node's limit, so that the application should add none for now. */
    public boolean hasExcessHeaders() {
        return computeWeightedEntryCount() - getEntryCount() > maxEntryCount / 2;
    }

    /** Returns the number of ordinary entries that would take as much of the heap as this log's headers. */
    long computeWeightedEntryCount() {
        return getEntryCount() + entries.getPooledHeaderBytes() / LogOptions.HEAP_BYTES_PER_ENTRY;
    }

    long getTerm() {
        return term;
    }

    long getEntryCount() {
        return getLastIndex() - snapshot.index();
    }

    long countAllBytes() {
        return countBytes(snapshot.index(), getLastIndex());
    }

    long computeMeanEntryBytes() {
        return countAllBytes() / Math.max(1, getEntryCount());
    }

    long getLastTerm() {
        return getEntryTerm(getLastIndex());
    }

    long getDurableIndex() {
        return durableIndex;
    }

    long getMembershipIndex() {
        return membershipIndex;
    }

    boolean isBlank() {
        return blank;
    }

    boolean isConfirmed() {
        return confirmed;
    }

    /**
     * Returns whether this member has all that it has ever promised: it is confirmed, or its disk never rolls back and nothing
     * has been lost or revoked since an earlier process was. Its vote then counts toward a majority.
     */
    public boolean isIntact() {
        return confirmed || isIntact;
    }

    /** Ends the confirmation, also for later processes. */
    void distrustLog() {
        confirmed = false;
        isIntact = false;
        unconfirmedIndex = DISTRUSTED_INDEX;
        promiseRecordNumber = saveState(false);
    }

    void setConfirmed(boolean isConfirmed) {
        confirmed = isConfirmed;
        // A member of a new group is confirmed in term 0, and saves its state as it enters the first term.
        boolean mustSave = confirmed && (unconfirmedIndex != Long.MAX_VALUE || (blank && term > 0));
        blank &= !confirmed;
        if (mustSave) {
            unconfirmedIndex = Long.MAX_VALUE;
            promiseRecordNumber = saveState(false);
        }
    }

    /**
     * Returns the first index at which an earlier process can have stored an entry that this log lacks, if the disk is old. The
     * entries from there on are therefore no evidence of what was committed.
     */
    long getUnconfirmedIndex() {
        return isIntact() ? Long.MAX_VALUE : Math.min(unconfirmedIndex, getLastIndex() + 1);
    }

    /** Returns whether the term, a confirmation and any installed snapshot are durable. No message may promise them before. */
    boolean arePromisesDurable() {
        return wal.isDurable(promiseRecordNumber);
    }

    EntryTable getEntries() {
        return entries;
    }

    public boolean contains(long index, long entryTerm) {
        return index >= snapshot.index() && index <= getLastIndex() && getEntryTerm(index) == entryTerm;
    }

    public boolean contains(long index, long entryTerm, long digest) {
        return contains(index, entryTerm) && getDigest(index) == digest;
    }

    /**
     * Returns the first index, from {@code previousIndex} to the end of {@code suffix}, at which another log has an entry of the
     * same term with another digest, or {@link #NO_DIVERGENCE}.
     */
    long findDivergence(long previousIndex, long previousTerm, long previousDigest, List<LogEntry> suffix) {
        long entryTerm = previousTerm;
        long digest = previousDigest;
        for (int offset = 0; offset <= suffix.size() && previousIndex + offset <= getLastIndex(); offset++) {
            if (offset > 0) {
                digest = computeDigest(entryTerm, digest, suffix.get(offset - 1));
                entryTerm = suffix.get(offset - 1).term();
            }
            if (contains(previousIndex + offset, entryTerm) && getDigest(previousIndex + offset) != digest) {
                return previousIndex + offset;
            }
        }
        return NO_DIVERGENCE;
    }

    /** Returns whether a log that ends with this entry has every committed entry that this member has ever had. */
    boolean isCoveredBy(long lastTerm, long lastIndex) {
        return (lastTerm > getLastTerm() || (lastTerm == getLastTerm() && lastIndex >= getLastIndex()))
                && isRemovalCoveredBy(lastTerm, lastIndex);
    }

    boolean isRemovalCoveredBy(long lastTerm, long lastIndex) {
        return lastTerm > removalTerm || (lastTerm == removalTerm && lastIndex >= removalIndex);
    }

    /**
     * Returns the entries after one of the last entry's term. Returns none if they change the voters, are not all cached, or
     * exceed {@code maxBytes} before the last of them.
     */
    List<LogEntry> findSuffix(long index, long entryTerm, long maxBytes) {
        if (entryTerm != getLastTerm()
                || !contains(index, entryTerm)
                || index < membershipIndex
                || index == getLastIndex()
                || countBytes(index, getLastIndex() - 1) > maxBytes) {
            return List.of();
        }
        boolean isCached = LongStream.rangeClosed(index + 1, getLastIndex()).allMatch(entries::isCached);
        return isCached
                ? LongStream.rangeClosed(index + 1, getLastIndex())
                        .mapToObj(entries::getEntry)
                        .toList()
                : List.of();
    }

    /**
     * Appends those of {@code suffix}, which follows {@code previousIndex} in the last entry's term, that the log lacks. Returns
     * false, and appends none, if the two logs diverge.
     */
    boolean appendSuffix(long previousIndex, long previousDigest, List<LogEntry> suffix) {
        if (findDivergence(previousIndex, getLastTerm(), previousDigest, suffix) != NO_DIVERGENCE) {
            return false;
        }
        for (long offset = getLastIndex() - previousIndex; offset >= 0 && offset < suffix.size(); offset++) {
            append(suffix.get((int) offset));
        }
        return true;
    }

    /** Returns the voters that were in effect at {@code index}. */
    List<Integer> findVotersAt(long index) {
        return decodeVotersAt(findMembershipIndex(index));
    }

    /** Returns the last index up to {@code index} whose term is at most {@code maximumTerm}, or the snapshot's. */
    long findLastPossibleMatch(long index, long maximumTerm) {
        long candidate = Math.min(index, getLastIndex());
        while (candidate > snapshot.index() && getEntryTerm(candidate) > maximumTerm) {
            candidate--;
        }
        return candidate;
    }

    /** Enters {@code newTerm}. {@code startsHistory} records that this member votes for an empty log in it, or leads a new epoch. */
    void setTerm(long newTerm, boolean startsHistory) {
        term = newTerm;
        unconfirmedIndex = blank && startsHistory ? DISTRUSTED_INDEX : unconfirmedIndex;
        blank &= !startsHistory;
        promiseRecordNumber = saveState(false);
    }

    void append(LogEntry entry) {
        long digest = computeDigest(getLastTerm(), getDigest(getLastIndex()), entry);
        if (!isIntact() && digest != 0 && getLastIndex() + 1 < unconfirmedIndex) {
            unconfirmedIndex = getLastIndex() + 1;
            saveState(false);
        }
        entries.add(entry, entry.body().length, --lastWriteId, digest);
        wal.append(new WalRecord.Entry(groupId, getLastIndex(), entry, lastWriteId));
        if (entry.membership()) {
            refreshMembership();
        }
        if (voterIds.size() == 1) {
            wal.requireTerminator();
        }
    }

    /** Removes the entries from {@code index} on. The next append makes that durable. */
    void removeFrom(long index) {
        entries.removeFrom(index);
        durableIndex = Math.min(durableIndex, index - 1);
        evictedIndex = Math.min(evictedIndex, index - 1);
        refreshMembership();
    }

    /** Replaces the committed entries up to {@code index} with a snapshot. */
    void compact(long index, byte[] data) {
        snapshot = new Snapshot(index, getEntryTerm(index), findVotersAt(index), data);
        entries.removeThrough(index);
        evictedIndex = Math.max(evictedIndex, index);
        saveState(false);
    }

    /** Replaces the whole log. */
    void install(Snapshot newSnapshot) {
        hadDurableEntry = hasDurableEntry();
        snapshot = newSnapshot;
        firstOrderedIndex = 0;
        entries.releaseAllHeaders();
        entries = new EntryTable(snapshot.index() + 1, headerPool);
        durableIndex = snapshot.index();
        evictedIndex = snapshot.index();
        promiseRecordNumber = saveState(true);
        refreshMembership();
    }

    /**
     * Discards the log of a removed member. It keeps the position of a committed entry, or its vote could elect a node
     * with an old disk in a membership that no longer exists.
     */
    void discard(long committedTerm, long committedIndex) {
        removalTerm = committedTerm;
        removalIndex = committedIndex;
        blank = true;
        install(Snapshot.createEmpty(List.of()));
    }

    void onEntryDurable(WalRecord.Entry record, long position) {
        long index = record.index();
        if (record.isCopy()) {
            // Writes complete in order, so an entry that has replaced the copied one is not durable yet.
            if (index > snapshot.index() && index <= durableIndex) {
                entries.setPosition(index, position);
            }
        } else if (index > snapshot.index()
                && index <= getLastIndex()
                && entries.getPosition(index) == record.writeId()) {
            entries.setPosition(index, position);
            durableIndex = Math.max(durableIndex, index);
        } else if (index <= snapshot.index() && index == durableIndex + 1) {
            // The other members committed this entry, and it was compacted, before the local write completed.
            durableIndex = index;
        }
    }

    /** Drops the durable bodies up to {@code consumedIndex}, and more if they exceed {@code cacheBytes}. */
    void evictBodies(long consumedIndex, int cacheBytes) {
        while (evictedIndex < durableIndex
                && (evictedIndex < consumedIndex || countBytes(evictedIndex, durableIndex) > cacheBytes)) {
            entries.evictBody(++evictedIndex);
        }
    }

    /** Returns the oldest position in the write-ahead log that this group needs. */
    long getFirstPosition() {
        if (durableIndex <= snapshot.index()) {
            return wal.getEndPosition();
        }
        return snapshot.index() + 1 < firstOrderedIndex ? floorPosition : entries.getPosition(snapshot.index() + 1);
    }

    /** Declares that no entry is before {@code position}, and that only those from {@code orderedIndex} on are in order. */
    void setFloorPosition(long position, long orderedIndex) {
        floorPosition = position;
        firstOrderedIndex = orderedIndex;
    }

    private long computeDigest(long previousTerm, long previousDigest, LogEntry entry) {
        return computeDigest(previousTerm, previousDigest, entry, () -> Checksums.computeChecksum(entry.body()));
    }

    private long computeDigest(long previousTerm, long previousDigest, LogEntry entry, IntSupplier bodyChecksum) {
        long seed = entry.term() == previousTerm ? previousDigest : 0;
        if (seed == 0 && (entry.membership() || !digestFormat.startsDigests(entry.header()))) {
            return 0;
        }
        long headerChecksum =
                (entry.membership() ? DigestFormat.NONE : digestFormat).computeHeaderChecksum(entry.header());
        // Each step is a bijection, so logs that have diverged keep different digests.
        long digest = (seed ^ (headerChecksum << Integer.SIZE | Integer.toUnsignedLong(bodyChecksum.getAsInt())))
                * 0x9E3779B97F4A7C15L;
        digest = (digest ^ (digest >>> Integer.SIZE)) * 0xBF58476D1CE4E5B9L;
        return digest == 0 ? 1 : digest;
    }

    private long saveState(boolean discardsEntries) {
        boolean hasUnconfirmedIndex = unconfirmedIndex != Long.MAX_VALUE;
        ByteBuffer state =
                ByteBuffer.allocate((hasUnconfirmedIndex ? 4 : 3) * Long.BYTES + 1 + snapshot.getEncodedBytes());
        state.putLong(term);
        Fields.putBoolean(state, blank);
        snapshot.encode(state.putLong(removalTerm).putLong(removalIndex));
        if (hasUnconfirmedIndex) {
            state.putLong(unconfirmedIndex);
        }
        return wal.append(new WalRecord.State(groupId, state.array(), discardsEntries));
    }

    private void refreshMembership() {
        membershipIndex = findMembershipIndex(getLastIndex());
        voterIds = decodeVotersAt(membershipIndex);
    }

    private long findMembershipIndex(long maximumIndex) {
        long index = maximumIndex;
        while (index > snapshot.index() && !entries.isMembership(index)) {
            index--;
        }
        return index;
    }

    private List<Integer> decodeVotersAt(long index) {
        return index == snapshot.index() ? snapshot.voterIds() : Snapshot.decodeVoters(entries.getHeader(index));
    }
}
