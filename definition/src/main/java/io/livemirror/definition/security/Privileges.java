package io.livemirror.definition.security;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.Grant;
import io.livemirror.cluster.catalog.RoleDefinition;
import io.livemirror.cluster.catalog.TableDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.definition.relation.SearchPath;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationRead;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Decides what a role may read. Only superusers create views, so a grant on a view covers what the view reads. */
public final class Privileges {
    private Privileges() {}

    public static void requireSelect(RoleDefinition role, Catalog catalog, List<RelationRead> reads) {
        if (role.administrator()) {
            return;
        }
        for (RelationRead read : reads) {
            if (read.isThroughView()) {
                continue;
            }
            switch (read.relation()) {
                case Relation.MirroredTable table -> requireColumns(role, table.schema(), read, _ -> true);
                case Relation.View view -> {
                    if (!canSelectRelation(role, SearchPath.getRelationId(catalog, view))) {
                        throw createDenial("view " + view.name());
                    }
                }
                case Relation.VirtualTable _ -> {}
            }
        }
    }

    /**
     * Returns the check for continuing a result that was planned in {@code catalog}, which it does not retain. Dropping a
     * relation or a column removes its grants, but revokes nothing. System tables have shown a superuser what others cannot see.
     */
    public static Consumer<RoleDefinition> createRecheck(
            RoleDefinition reader, Catalog catalog, List<RelationRead> reads, Supplier<Catalog> newestCatalog) {
        List<BiConsumer<RoleDefinition, Catalog>> checks = new ArrayList<>();
        for (RelationRead read : reads) {
            if (!read.isThroughView() && read.relation() instanceof Relation.View view) {
                int viewId = SearchPath.getRelationId(catalog, view);
                checks.add((role, newest) -> {
                    if (newest.views().containsKey(viewId) && !canSelectRelation(role, viewId)) {
                        throw createDenial("view " + view.name());
                    }
                });
            } else if (!read.isThroughView() && read.relation() instanceof Relation.MirroredTable table) {
                checks.add((role, newest) -> {
                    TableDefinition current = newest.tables().get(table.schema().id());
                    if (current != null) {
                        requireColumns(
                                role,
                                table.schema(),
                                read,
                                id -> current.schema().findColumnIndex(id) >= 0);
                    }
                });
            } else if (reader.administrator() && read.relation() instanceof Relation.VirtualTable table) {
                checks.add((role, _) -> {
                    if (!role.administrator()) {
                        throw createDenial("a superuser's rows of table " + table.name());
                    }
                });
            }
        }
        return role -> checks.forEach(check -> check.accept(role, newestCatalog.get()));
    }

    public static boolean canSelectRelation(RoleDefinition role, int relationId) {
        return hasGrant(role, relationId, List::isEmpty);
    }

    public static boolean canSelectAnyColumn(RoleDefinition role, int relationId) {
        return hasGrant(role, relationId, _ -> true);
    }

    public static boolean canSelectColumn(RoleDefinition role, int relationId, int columnId) {
        return hasGrant(role, relationId, columnIds -> columnIds.isEmpty() || columnIds.contains(columnId));
    }

    private static void requireColumns(
            RoleDefinition role, TableSchema table, RelationRead read, IntPredicate columnExists) {
        if (!canSelectAnyColumn(role, table.id())) {
            throw createDenial("table " + table.name());
        }
        for (String columnName : read.columnNames()) {
            // The only name without an index is _source, which any grant on the table covers.
            int columnIndex = table.findColumnIndex(columnName);
            if (columnIndex >= 0
                    && columnExists.test(table.columns().get(columnIndex).id())
                    && !canSelectColumn(
                            role, table.id(), table.columns().get(columnIndex).id())) {
                throw createDenial("column " + columnName + " of table " + table.name());
            }
        }
    }

    private static boolean hasGrant(RoleDefinition role, int relationId, Predicate<List<Integer>> coversColumns) {
        return role.administrator()
                || role.grants().stream()
                        .anyMatch(grant -> grant.privilege() == Grant.Privilege.SELECT
                                && grant.objectId() == relationId
                                && coversColumns.test(grant.columnIds()));
    }

    private static LivemirrorException createDenial(String object) {
        return new LivemirrorException(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for " + object);
    }
}
