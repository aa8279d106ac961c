package io.livemirror.cluster.catalog;

import io.livemirror.core.schema.TableSchema;
import java.util.List;

/**
 * A mirrored table.
 *
 * @param shardKeyColumnIds columns whose value determines a row's source, or none
 * @param nextColumnId the id of the next column that is added
 */
public record TableDefinition(TableSchema schema, List<Integer> shardKeyColumnIds, int nextColumnId) {
    public TableDefinition {
        shardKeyColumnIds = List.copyOf(shardKeyColumnIds);
    }
}
