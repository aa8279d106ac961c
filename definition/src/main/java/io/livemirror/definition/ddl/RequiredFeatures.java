package io.livemirror.definition.ddl;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.catalog.WritableTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.definition.relation.CatalogLookup;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.plan.PlanRewriter;
import io.livemirror.protocol.transport.FeatureRange;
import io.livemirror.sql.planner.PlannedQuery;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationRead;
import java.util.Map;
import java.util.stream.Stream;

/** Refuses a catalog change that a node of an earlier release, which the cluster's feature level admits, could not use. */
final class RequiredFeatures {
    /** The settings that releases have added since level 4. A node refuses the login of a role that has an unknown one. */
    private static final Map<String, Integer> LEVELS_BY_SETTING = Map.of("max_late_sources", 5);

    /** The built-in relations and their columns that releases have added since level 4, by qualified name. */
    private static final Map<String, Integer> LEVELS_BY_BUILT_IN_NAME = Map.of(
            "system.sources.unconfirmed_tables",
            5,
            "system.query_tasks",
            5,
            "system.nodes.disk_free_bytes",
            5,
            "system.nodes.buffer_pool_bytes",
            5,
            "system.nodes.query_memory_bytes",
            5);

    private RequiredFeatures() {}

    /** Checks only what {@code after} adds to {@code before}, so that an earlier definition can still be removed. */
    static void checkChange(Catalog before, Catalog after) {
        if (after.features().clusterLevel() >= FeatureRange.SUPPORTED.highestLevel()) {
            return;
        }
        for (RoleDefinition role : after.roles().values()) {
            RoleDefinition previous = before.roles().get(role.id());
            LEVELS_BY_SETTING.forEach((key, level) -> {
                if (role.settings().containsKey(key)
                        && (previous == null || !previous.settings().containsKey(key))) {
                    requireLevel(after, level, "a role's setting " + key);
                }
            });
        }
        Stream.concat(
                        after.tables().values().stream(),
                        after.getWorkspaces().tables().values().stream().map(WritableTable::definition))
                .flatMap(table -> table.schema().columns().stream())
                .filter(column -> column.type().needsLevel5())
                .forEach(column -> requireLevel(after, 5, "the collation of column \"" + column.name() + "\""));
        for (ViewDefinition view : after.views().values()) {
            ViewDefinition previous = before.views().get(view.id());
            if (previous == null || !previous.hasSameQuery(view)) {
                checkViewQuery(after, CatalogLookup.planView(after, view));
            }
        }
    }

    static void requireLevel(Catalog catalog, int level, String featureName) {
        if (Math.max(FeatureRange.SUPPORTED.lowestLevel(), catalog.features().clusterLevel()) < level) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "%s needs feature level %d; upgrade every node first".formatted(featureName, level));
        }
    }

    private static void checkViewQuery(Catalog catalog, PlannedQuery query) {
        if (PlanRewriter.containsExpression(query.plan(), node -> node.type().needsLevel5())) {
            requireLevel(catalog, 5, "a view with a collation of the C library");
        }
        if (PlanRewriter.containsExpression(
                query.plan(),
                node -> node instanceof Expression.Call call && call.name().equals("late_sources"))) {
            requireLevel(catalog, 5, "a view with late_sources()");
        }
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
}
