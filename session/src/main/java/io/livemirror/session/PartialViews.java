package io.livemirror.session;

import io.livemirror.catalog.AccessControl;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.RoleRights;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.definition.security.Privileges;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationRead;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a query may read its views without some sources. Any rows can hide others in a view, as in NOT EXISTS or a
 * threshold on a sum, so that needs SELECT on all of a view's tables, or its option {@code allow_partial_sources}.
 *
 * @param catalog has the definitions that the query reads, which a transaction or a named snapshot can keep
 * @param roleCatalog has the current rights
 * @param hasLateSources whether the query lacks the newest rows of a source, instead of all its rows
 */
record PartialViews(
        List<RelationRead> reads, Catalog catalog, Catalog roleCatalog, RoleDefinition reader, boolean hasLateSources) {
    /** Returns why the reader may not omit rows of a source, or null if it may. */
    @Nullable
    String findProblem() {
        Relation.View view = findClosedView(null, reader);
        return view == null
                ? null
                : "could reveal what view \"%s\" hides; grant SELECT on the view's tables, or have its owner run ALTER VIEW ... SET (allow_partial_sources = true)"
                        .formatted(view.name());
    }

    /** Searches the views that {@code parent} names, or the query if that is null, for the role that chooses to omit sources. */
    private Relation.@Nullable View findClosedView(Relation.@Nullable View parent, @Nullable RoleDefinition role) {
        if (role != null && role.administrator()) {
            return null;
        }
        for (Relation relation : listRelations(parent)) {
            Relation.View closed = relation instanceof Relation.View view ? searchView(view, role) : null;
            if (closed != null) {
                return closed;
            }
        }
        return null;
    }

    private Relation.@Nullable View searchView(Relation.View view, @Nullable RoleDefinition role) {
        ViewDefinition definition = catalog.findView(view.schemaName(), view.name());
        ViewDefinition current = definition == null ? null : roleCatalog.views().get(definition.id());
        if (definition != null
                && current != null
                && definition.allowsPartialSources()
                && current.allowsPartialSources()) {
            // The option stands for its owner's rights, so it opens no view that the owner could not read in part.
            int ownerId = roleCatalog.getAccess().getOwnerId(current.id());
            return ownerId == AccessControl.SUPERUSERS_ID
                    ? null
                    : findClosedView(view, roleCatalog.roles().get(ownerId));
        } else if (current != null && role != null && new RoleRights(roleCatalog, role).ownsRelation(current.id())) {
            return findClosedView(view, role);
        }
        return lacksTableRights(view, role) ? view : null;
    }

    private boolean lacksTableRights(Relation.View view, @Nullable RoleDefinition role) {
        Set<Relation> relations = new HashSet<>();
        collectRelations(view, relations);
        List<Relation.MirroredTable> tables = relations.stream()
                .filter(Relation.MirroredTable.class::isInstance)
                .map(Relation.MirroredTable.class::cast)
                .toList();
        // A late reference source lacks rows too, whereas leaving it out is an error.
        return tables.stream()
                        .anyMatch(
                                table -> !table.isWritable() && (hasLateSources || table.referenceSourceName() == null))
                && (role == null
                        || !tables.stream()
                                .allMatch(table -> Privileges.canReadWholeTable(role, roleCatalog, table.schema())));
    }

    private void collectRelations(Relation.View view, Set<Relation> relations) {
        for (Relation relation : listRelations(view)) {
            if (relations.add(relation) && relation instanceof Relation.View inner) {
                collectRelations(inner, relations);
            }
        }
    }

    private List<Relation> listRelations(Relation.@Nullable View parent) {
        return reads.stream()
                .filter(read -> Objects.equals(read.enclosingView(), parent))
                .map(RelationRead::relation)
                .distinct()
                .toList();
    }
}
