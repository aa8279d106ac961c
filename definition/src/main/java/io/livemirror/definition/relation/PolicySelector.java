package io.livemirror.definition.relation;

import io.livemirror.catalog.AccessControl;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.ColumnIdentities;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.RoleRights;
import io.livemirror.catalog.RowSecurity;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.sql.relation.Relation;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the row policies of the tables that one role's query or view names. Like privileges they come from {@code newest}, unless only the
 * transaction's catalog {@code planned} has the object.
 *
 * @param subject is null if no policy applies, as in the views of the superusers
 */
public record PolicySelector(
        Catalog planned,
        Catalog newest,
        int firstUncommittedId,
        @Nullable RoleDefinition subject) {
    /** Returns a text that usually differs between roles with different policies, so that they do not replace each other's cached plans. */
    public String formatPlanVariant() {
        if (subject == null
                || subject.administrator()
                || newest.getAccess().rowSecurity().isEmpty()) {
            return "";
        }
        RoleRights rights = new RoleRights(newest, subject);
        return "\0"
                + newest.getAccess()
                        .streamPolicies()
                        .filter(policy -> policy.roleIds().stream().anyMatch(rights::isMemberOf))
                        .map(RowSecurity.Policy::viewId)
                        .toList()
                        .hashCode();
    }

    Relation.MirroredTable addPolicies(Relation.MirroredTable table) {
        Catalog catalog = getCatalog(table.schema().id());
        List<RowSecurity.Policy> policies = subject == null
                        || catalog.getAccess().rowSecurity().isEmpty()
                ? null
                : new RoleRights(catalog, subject).findPolicies(table.schema().id());
        return policies == null
                ? table
                : new Relation.MirroredTable(
                        table.schema(),
                        table.shardKeyColumnIds(),
                        table.referenceSourceName(),
                        table.isWritable(),
                        policies.stream()
                                .map(policy -> new Relation.Policy(
                                        policy.name(),
                                        policy.isPermissive(),
                                        policy.viewId(),
                                        createPolicyView(Objects.requireNonNull(
                                                catalog.views().get(policy.viewId())))))
                                .toList());
    }

    /** A policy that is newer than {@code planned} can have ids that mean other objects there, such as the transaction's own. */
    private Relation.View createPolicyView(ViewDefinition view) {
        if (!view.equals(planned.views().get(view.id()))
                && view.referencedRelationIds().stream().anyMatch(id -> id >= firstUncommittedId)) {
            throw new LivemirrorException(
                    SqlState.SERIALIZATION_FAILURE,
                    "%s reads a relation that was created after the transaction's snapshot; repeat the transaction"
                            .formatted(view.formatDescription()));
        }
        return ViewBindings.createRelation(
                planned, ColumnIdentities.readsOtherValues(view, planned, newest) ? getPlannedView(view) : view);
    }

    /** Returns the policy {@code view} as it was before a migration moved the values that it reads. */
    private ViewDefinition getPlannedView(ViewDefinition view) {
        ViewDefinition former = planned.views().get(view.id());
        if (former == null
                || !former.hasSameQuery(view)
                || !former.referencedRelationIds().equals(view.referencedRelationIds())) {
            throw new LivemirrorException(
                    SqlState.SERIALIZATION_FAILURE,
                    "%s reads a column that was replaced after the transaction's snapshot; repeat the transaction"
                            .formatted(view.formatDescription()));
        }
        return former;
    }

    /** Returns null unless {@code view} is that of a policy. */
    @Nullable
    ViewDefinition findPolicyView(Relation.View view) {
        return !view.schemaName().equals(RowSecurity.SCHEMA_NAME)
                ? null
                : Stream.of(newest, planned)
                        .map(catalog -> catalog.findView(view.schemaName(), view.name()))
                        .filter(definition -> definition != null
                                && ViewBindings.createRelation(planned, definition)
                                        .equals(view))
                        .findFirst()
                        .orElse(null);
    }

    /** Returns the selector for the text of {@code view}. */
    PolicySelector enterView(ViewDefinition view) {
        if (view.schemaName().equals(RowSecurity.SCHEMA_NAME)) {
            return this;
        }
        Catalog catalog = getCatalog(view.id()).views().containsKey(view.id()) ? getCatalog(view.id()) : planned;
        int ownerId = catalog.getAccess().getOwnerId(view.id());
        return new PolicySelector(
                planned,
                newest,
                firstUncommittedId,
                ownerId == AccessControl.SUPERUSERS_ID
                        ? null
                        : getCatalog(ownerId).roles().getOrDefault(ownerId, RoleDefinition.EMPTY_PUBLIC));
    }

    private Catalog getCatalog(int objectId) {
        return objectId < firstUncommittedId ? newest : planned;
    }
}
