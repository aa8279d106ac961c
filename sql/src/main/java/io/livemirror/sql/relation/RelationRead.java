package io.livemirror.sql.relation;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One reference to a relation, for privilege and dependency checks.
 *
 * @param columnNames the referenced columns; empty for a query such as {@code SELECT count(*)}
 * @param enclosingView the view whose definition has the reference, and whose owner needs the privilege
 * @param isInPolicy whether the reference is in a row policy, which has the rights of whoever reads its table
 */
public record RelationRead(
        Relation relation, Set<String> columnNames, Relation.@Nullable View enclosingView, boolean isInPolicy) {
    public boolean isThroughView() {
        return enclosingView != null;
    }
}
