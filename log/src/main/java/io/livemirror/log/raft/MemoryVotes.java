package io.livemirror.log.raft;

import java.util.List;

/** What the voters of a log tell each other about their application's memory for the writer's next entry. */
public final class MemoryVotes {
    private final RaftGroup group;
    private int flags;
    private long reservedIndex;

    MemoryVotes(RaftGroup group) {
        this.group = group;
    }

    /**
     * Sets this member's vote.
     *
     * @param checksMemory whether the others should wait for its reservations
     * @param newReservedIndex the last entry that it has reserved memory for
     */
    public void setOwnVote(
            boolean checksMemory, boolean isMostlyUsed, boolean isFull, boolean lacksMemory, long newReservedIndex) {
        flags = (checksMemory ? MemberFlags.CHECKS_MEMORY : 0)
                | (isMostlyUsed ? MemberFlags.MEMORY_MOSTLY_USED : 0)
                | (isFull ? MemberFlags.MEMORY_FULL : 0)
                | (lacksMemory ? MemberFlags.LACKS_MEMORY : 0);
        reservedIndex = newReservedIndex;
    }

    int computeFlags() {
        return flags | (reservedIndex == group.getLog().getLastIndex() + 1 ? MemberFlags.RESERVED_NEXT_ENTRY : 0);
    }

    /** Returns whether another voter has reported an entry that this member lacks. */
    public boolean hasPeerAhead() {
        Delegation delegation = group.findDelegation();
        return delegation != null && delegation.hasPeerAhead();
    }

    /** Returns whether some voter checks its memory, and so does every responsive one that should serve. */
    public boolean areAllReplicasChecking() {
        Delegation delegation = group.findDelegation();
        return delegation != null
                && delegation.areAllReplicasChecking(MemberFlags.contains(flags, MemberFlags.CHECKS_MEMORY));
    }

    public boolean hasPeerWithoutMemory() {
        return hasPeerWithFlag(MemberFlags.LACKS_MEMORY);
    }

    /** Returns the followers without memory for more rows, if this member leads and appends by itself. They get no entry in advance, so they cannot reserve it. */
    public List<Integer> listFullFollowerIds() {
        return group.isDelegated() ? List.of() : group.listResponsiveFollowers(MemberFlags.MEMORY_FULL);
    }

    /** Returns whether a peer has reserved the next entry without appending it, and so can be waiting for this member's reservation. */
    public boolean isOwnReservationAwaited() {
        return MemberFlags.contains(flags, MemberFlags.CHECKS_MEMORY)
                && hasPeerWithFlag(MemberFlags.RESERVED_NEXT_ENTRY)
                && !hasPeerAhead();
    }

    public boolean hasMostlyUsedPeer() {
        return hasPeerWithFlag(MemberFlags.MEMORY_MOSTLY_USED);
    }

    private boolean hasPeerWithFlag(int flag) {
        Delegation delegation = group.findDelegation();
        return delegation != null && delegation.countPeersWithFlag(flag) > 0;
    }

    /** Returns whether a peer has yet to reserve the next entry. One without a notice counts if {@code includesUnknown}. */
    public boolean awaitsReservation(boolean includesUnknown) {
        Delegation delegation = group.findDelegation();
        return delegation != null && delegation.awaitsReservation(includesUnknown);
    }
}
