package io.livemirror.catalog;

import io.livemirror.core.thread.ResourceShare;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The weight and the limits of some roles' queries.
 *
 * @param memoryPercent the part of each node's query memory that its roles may use together
 * @param maxRunningQueries on all gateways together, or {@link #UNLIMITED}
 * @param maxExecutionMicros of one statement, or {@link #UNLIMITED}
 * @param roleIds empty in the default group, which has all other roles
 */
public record ResourceGroup(
        int id,
        String name,
        int cpuWeight,
        int memoryPercent,
        int maxRunningQueries,
        long maxExecutionMicros,
        List<Integer> roleIds) {
    public static final int UNLIMITED = 0;
    public static final ResourceGroup INITIAL_DEFAULT = create(0, "default");

    public ResourceGroup {
        roleIds = List.copyOf(roleIds);
    }

    /** Returns a group with the default settings. */
    public static ResourceGroup create(int id, String name) {
        return new ResourceGroup(id, name, ResourceShare.DEFAULT_GROUP_WEIGHT, 100, UNLIMITED, UNLIMITED, List.of());
    }

    public static @Nullable ResourceGroup findByName(Catalog catalog, String name) {
        return catalog.listResourceGroups().stream()
                .filter(group -> group.name.equals(name))
                .findFirst()
                .orElse(null);
    }

    /** Returns the group of a session. That of its login role takes precedence, so that SET ROLE cannot lift a limit. */
    public static ResourceGroup resolveForSession(Catalog catalog, int sessionRoleId, int currentRoleId) {
        List<ResourceGroup> groups = catalog.listResourceGroups();
        ResourceGroup result = groups.getFirst();
        for (ResourceGroup group : groups) {
            if (group.roleIds.contains(sessionRoleId)) {
                return group;
            }
            result = group.roleIds.contains(currentRoleId) ? group : result;
        }
        return result;
    }

    public ResourceGroup withRole(int roleId, boolean isMember) {
        return new ResourceGroup(
                id,
                name,
                cpuWeight,
                memoryPercent,
                maxRunningQueries,
                maxExecutionMicros,
                AccessControl.setElement(roleIds, roleId, isMember && id != INITIAL_DEFAULT.id));
    }
}
