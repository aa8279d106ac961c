package io.livemirror.sql.relation;

import java.util.List;
import java.util.Map;

/**
 * Some columns of a table's sampled rows.
 *
 * @param isComplete whether it had all rows of the table
 * @param columns by column id, consecutive compressed batches of that one column, which have the same sizes in all columns
 */
public record RowSample(int rowCount, boolean isComplete, Map<Integer, List<byte[]>> columns) {
    public long countBytes() {
        return columns.values().stream()
                .flatMap(List::stream)
                .mapToLong(batch -> batch.length)
                .sum();
    }
}
