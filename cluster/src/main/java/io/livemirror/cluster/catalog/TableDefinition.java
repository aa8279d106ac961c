package io.livemirror.cluster.catalog;

import io.livemirror.core.schema.TableSchema;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A mirrored table.
 *
 * @param shardKeyColumnIds columns whose value usually determines a row's source, or none
 * @param nextColumnId the id of the next column that is added
 * @param formerColumnIds the column that had each name before a rename or a drop, for shards that have not migrated yet
 * @param referenceSourceName the only source that queries read, if every source has a copy of the table
 */
public record TableDefinition(
        TableSchema schema,
        List<Integer> shardKeyColumnIds,
        int nextColumnId,
        Map<String, Integer> formerColumnIds,
        @Nullable String referenceSourceName) {
    public TableDefinition {
        shardKeyColumnIds = List.copyOf(shardKeyColumnIds);
        formerColumnIds = Map.copyOf(formerColumnIds);
    }

    public TableDefinition(TableSchema schema, List<Integer> shardKeyColumnIds, int nextColumnId) {
        this(schema, shardKeyColumnIds, nextColumnId, Map.of(), null);
    }

    public TableDefinition withReferenceSource(@Nullable String sourceName) {
        return new TableDefinition(schema, shardKeyColumnIds, nextColumnId, formerColumnIds, sourceName);
    }
}
