package io.livemirror.sql.relation;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Some columns of a table's sampled rows.
 *
 * @param isComplete whether it had all rows of the table
 * @param columns by column id, consecutive compressed batches of that one column, which have the same sizes in all columns
 * @param estimates see {@link SampleEvaluator#memoizeEstimate}
 */
public record RowSample(
        int rowCount, boolean isComplete, Map<Integer, List<byte[]>> columns, Map<List<Object>, Double> estimates) {
    public RowSample(int rowCount, boolean isComplete, Map<Integer, List<byte[]>> columns) {
        this(rowCount, isComplete, columns, new ConcurrentHashMap<>());
    }

    public long countBytes() {
        return columns.values().stream()
                .flatMap(List::stream)
                .mapToLong(batch -> batch.length)
                .sum();
    }
}
