package io.livemirror.execution.aggregate;

import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The {@linkplain QueryParameters parameters} that have varied among repeated queries which are otherwise equal. Thread-safe. */
final class QueryTemplate {
    private final SortedSet<Integer> varyingColumns = new TreeSet<>();
    private @Nullable QueryParameters firstParameters;

    synchronized void restoreColumns(QueryParameters parameters, List<Integer> columns) {
        if (varyingColumns.isEmpty()) {
            firstParameters = parameters;
        }
        varyingColumns.addAll(columns);
    }

    /**
     * Returns the ascending parameter columns of the family of a query, or none. A query that is not repeated may use a family,
     * but does not create or widen one.
     */
    synchronized List<Integer> findFamilyColumns(QueryParameters parameters, boolean isRepeated) {
        if (firstParameters == null) {
            firstParameters = isRepeated ? parameters : null;
            return List.of();
        }
        List<Integer> differences = parameters.listDifferences(firstParameters);
        if (isRepeated) {
            varyingColumns.addAll(differences);
        }
        return varyingColumns.containsAll(differences) ? List.copyOf(varyingColumns) : List.of();
    }
}
