package io.livemirror.definition.ddl;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.definition.relation.CatalogLookup;
import io.livemirror.definition.setting.Settings;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.protocol.transport.FeatureRange;
import io.livemirror.sql.parser.Identifiers;
import io.livemirror.sql.planner.PlannedQuery;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationRead;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Refuses a catalog change that a node of an earlier release, which the cluster's feature level admits, could not use. */
final class RequiredFeatures {
    /** The settings that releases have added since level 1. A node refuses the login of a role that has an unknown one. */
    private static final Map<String, Integer> LEVELS_BY_SETTING =
            Map.of("snapshot_name", 3, "scan_stripe_rows", 3, "max_late_sources", 5);

    /** The built-in relations and their columns that releases have added since level 1. */
    private static final Map<String, Integer> LEVELS_BY_BUILT_IN_NAME = createBuiltInLevels();

    private RequiredFeatures() {}

    /** Checks only what {@code after} adds to {@code before}, so that an earlier definition can still be removed. */
    static void checkChange(Catalog before, Catalog after, String commandTag) {
        if (after.features().clusterLevel() >= FeatureRange.SUPPORTED.highestLevel()) {
            return;
        }
        if (after.access() != null
                || after.workspaces() != null
                || !after.indexes().isEmpty()
                || !after.snapshots().isEmpty()
                || !after.resourceGroups().isEmpty()) {
            requireLevel(after, 3, commandTag);
        }
        for (RoleDefinition role : after.roles().values()) {
            RoleDefinition previous = before.roles().get(role.id());
            LEVELS_BY_SETTING.forEach((key, level) -> {
                if (role.settings().containsKey(key)
                        && (previous == null || !previous.settings().containsKey(key))) {
                    requireLevel(after, level, "a role's setting " + key);
                }
            });
            if (hasCommaInSchemaName(role) && (previous == null || !hasCommaInSchemaName(previous))) {
                requireLevel(after, 4, "a name with a comma in a role's search_path");
            }
        }
        for (ViewDefinition view : after.views().values()) {
            ViewDefinition previous = before.views().get(view.id());
            if (previous == null || !previous.hasSameQuery(view)) {
                checkViewQuery(after, CatalogLookup.planView(after, view));
            }
        }
    }

    static void requireLevel(Catalog catalog, int level, String featureName) {
        if (Math.max(1, catalog.features().clusterLevel()) < level) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "%s needs feature level %d; upgrade every node first".formatted(featureName, level));
        }
    }

    /** Earlier releases split {@code search_path} at every comma. */
    private static boolean hasCommaInSchemaName(RoleDefinition role) {
        String key = Settings.SEARCH_PATH.getKey();
        return Identifiers.parseList(
                        Settings.decodeRoleValue(key, role.settings().getOrDefault(key, "")))
                .stream()
                .anyMatch(name -> name.contains(","));
    }

    private static void checkViewQuery(Catalog catalog, PlannedQuery query) {
        PlanNodes.visitNodes(query.plan(), node -> {
            if (node instanceof TableScan scan && scan.sample() != null) {
                requireLevel(catalog, 3, "a view with TABLESAMPLE");
            }
        });
        for (RelationRead read : query.reads()) {
            if (read.relation() instanceof Relation.VirtualTable table) {
                String name = table.schemaName() + "." + table.name();
                checkBuiltInName(catalog, name);
                read.columnNames().forEach(columnName -> checkBuiltInName(catalog, name + "." + columnName));
            }
        }
    }

    private static void checkBuiltInName(Catalog catalog, String name) {
        requireLevel(catalog, LEVELS_BY_BUILT_IN_NAME.getOrDefault(name, 1), "a view of " + name);
    }

    private static Map<String, Integer> createBuiltInLevels() {
        Map<String, Integer> levels = new HashMap<>();
        levels.put("system.query_tasks", 5);
        List.of("published_name", "published_column_names", "mirrored_column_names")
                .forEach(name -> levels.put("system.tables." + name, 2));
        List.of("sender", "network", "admission", "sync", "replay", "report", "pause")
                .forEach(stage -> levels.put("system.sources." + stage + "_lag_ms", 3));
        List.of(
                        "system.sources.excluded_tables",
                        "system.sources.unpublished_tables",
                        "system.tables.error",
                        "system.indexes",
                        "system.query_history",
                        "system.resource_groups",
                        "system.snapshots",
                        "pg_catalog.pg_policies",
                        "information_schema.role_table_grants")
                .forEach(name -> levels.put(name, 3));
        levels.put("system.nodes.recent_pause_ms", 4);
        return Map.copyOf(levels);
    }
}
