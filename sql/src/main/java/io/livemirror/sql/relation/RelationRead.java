package io.livemirror.sql.relation;

import java.util.Set;

/**
 * One reference to a relation, for privilege and dependency checks.
 *
 * @param columnNames the referenced columns; empty for a query such as {@code SELECT count(*)}
 * @param isThroughView whether a view's definition has the reference, so that only the view needs a privilege
 */
public record RelationRead(Relation relation, Set<String> columnNames, boolean isThroughView) {}
