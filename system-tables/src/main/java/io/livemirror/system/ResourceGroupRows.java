package io.livemirror.system;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.ResourceGroup;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.core.type.Interval;
import io.livemirror.query.GroupLoad;
import io.livemirror.sql.pgcatalog.VirtualRow;
import io.livemirror.system.StatusMessage.Report;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The rows of {@code system.resource_groups}. */
final class ResourceGroupRows {
    private ResourceGroupRows() {}

    static List<VirtualRow> listGroups(Catalog catalog, Collection<Report> reports) {
        Map<Integer, GroupLoad> loads = new HashMap<>();
        for (Report report : reports) {
            if (report.health() != null && report.health().loadsByGroupId() != null) {
                report.health()
                        .loadsByGroupId()
                        .forEach((groupId, load) -> loads.merge(groupId, load, GroupLoad::addLoad));
            }
        }
        return catalog.listResourceGroups().stream()
                .map(group -> describeGroup(catalog, group, loads.getOrDefault(group.id(), GroupLoad.NONE)))
                .toList();
    }

    private static VirtualRow describeGroup(Catalog catalog, ResourceGroup group, GroupLoad load) {
        return new VirtualRow()
                .setValue("name", group.name())
                .setValue("cpu_weight", group.cpuWeight())
                .setValue("memory_percent", group.memoryPercent())
                .setValue(
                        "max_running_queries",
                        group.maxRunningQueries() == ResourceGroup.UNLIMITED ? null : group.maxRunningQueries())
                .setValue(
                        "max_execution_time",
                        group.maxExecutionMicros() == ResourceGroup.UNLIMITED
                                ? null
                                : new Interval(0, 0, group.maxExecutionMicros()))
                .setValue("running_query_count", load.runningCount())
                .setValue("queued_query_count", load.queuedCount())
                .setValue(
                        "role_names",
                        catalog.roles().values().stream()
                                .filter(role -> role.id() != RoleDefinition.PUBLIC_ID
                                        && ResourceGroup.resolveForSession(catalog, role.id(), role.id())
                                                        .id()
                                                == group.id())
                                .map(RoleDefinition::name)
                                .sorted()
                                .collect(Collectors.joining(", ")));
    }
}
