package io.livemirror.connector.trino;

import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.TupleDomain;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;

/**
 * A relation with the conditions and the row limit that Livemirror applies to each split.
 *
 * @param predicate only domains that {@link PredicateFormatter} can express
 */
public record TableScan(
        RemoteRelation relation, List<RelationColumn> columns, TupleDomain<ColumnHandle> predicate, OptionalLong limit)
        implements ConnectorTableHandle {
    Domain findDomain(RelationColumn column) {
        return predicate
                .getDomains()
                .map(domains -> domains.getOrDefault(column, Domain.all(column.toTrinoType())))
                .orElse(Domain.none(column.toTrinoType()));
    }

    /** Adds the parts of {@code condition} that Livemirror evaluates exactly as Trino does. */
    TableScan addCondition(TupleDomain<ColumnHandle> condition) {
        // A condition would otherwise apply before a limit that was planned below it.
        return limit.isPresent()
                ? this
                : new TableScan(
                        relation,
                        columns,
                        predicate
                                .intersect(condition)
                                .filter(PredicateFormatter::isSupported)
                                .intersect(predicate),
                        limit);
    }

    String formatQuery(List<RelationColumn> outputColumns) {
        return "SELECT "
                + outputColumns.stream().map(RelationColumn::expression).collect(Collectors.joining(", "))
                + formatClauses();
    }

    /** Returns what EXPLAIN prints. */
    @Override
    public String toString() {
        return formatClauses().strip();
    }

    private String formatClauses() {
        return " FROM " + relation.quoteName()
                + (predicate.isAll() ? "" : " WHERE " + PredicateFormatter.formatPredicate(predicate))
                + (limit.isPresent() ? " LIMIT " + limit.getAsLong() : "");
    }
}
