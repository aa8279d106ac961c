package io.livemirror.log.raft;

import java.util.List;

/**
 * The members that a group moves toward, one safe step at a time.
 *
 * @param initialVoterIds the voters of an empty log; it never changes
 * @param servingIds the members that run the application, most preferred leader first
 * @param minVoterCount a member that does not respond loses its vote while more voters than this remain
 */
public record TargetMembership(
        List<Integer> initialVoterIds, List<Integer> memberIds, List<Integer> servingIds, int minVoterCount) {
    public TargetMembership(List<Integer> initialVoterIds, List<Integer> memberIds, List<Integer> servingIds) {
        this(initialVoterIds, memberIds, servingIds, Integer.MAX_VALUE);
    }
}
