package io.livemirror.catalog;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The groups of each role in the most recently used memberships. Every statement needs them several times. Thread-safe. */
record MembershipClosures(List<AccessControl.Membership> memberships, Map<Integer, Set<Integer>> roleIdsByMemberId) {
    private static volatile MembershipClosures last = new MembershipClosures(List.of(), new ConcurrentHashMap<>());

    /** Returns {@code memberId}, PUBLIC, and their direct and indirect groups in the immutable {@code memberships}. */
    @SuppressWarnings("ReferenceEquality")
    static Set<Integer> findRoleIds(List<AccessControl.Membership> memberships, int memberId) {
        MembershipClosures closures = last;
        if (closures.memberships != memberships) {
            closures = new MembershipClosures(memberships, new ConcurrentHashMap<>());
            last = closures;
        }
        return closures.roleIdsByMemberId.computeIfAbsent(memberId, closures::computeRoleIds);
    }

    private Set<Integer> computeRoleIds(int memberId) {
        Set<Integer> roleIds = new HashSet<>(List.of(memberId, RoleDefinition.PUBLIC_ID));
        for (int previousCount = 0; previousCount != roleIds.size(); ) {
            previousCount = roleIds.size();
            for (AccessControl.Membership membership : memberships) {
                if (roleIds.contains(membership.memberId())) {
                    roleIds.add(membership.groupId());
                }
            }
        }
        return Set.copyOf(roleIds);
    }
}
