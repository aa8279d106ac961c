package io.livemirror.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeKind;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A mirrored table.
 *
 * @param shardKeyColumnIds columns whose value usually determines a row's source, or none
 * @param nextColumnId the id of the next column that is added
 * @param formerColumnIds the column that had each name before a rename or a drop, for shards that have not migrated yet
 * @param referenceSourceName the only source that queries read, if every source has a copy of the table
 * @param unroundedDefaults by column id, the declared defaults that the column's first type may have rounded
 * @param computedDefaultColumnIds the columns whose default only the source can evaluate
 * @param sharded whether SET SHARDED has declared that equal rows of several sources are no copies; false below feature level 5
 */
public record TableDefinition(
        TableSchema schema,
        List<Integer> shardKeyColumnIds,
        int nextColumnId,
        Map<String, Integer> formerColumnIds,
        @Nullable String referenceSourceName,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, String> unroundedDefaults,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<Integer> computedDefaultColumnIds,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean sharded) {
    public TableDefinition {
        shardKeyColumnIds = List.copyOf(shardKeyColumnIds);
        formerColumnIds = Map.copyOf(formerColumnIds);
        unroundedDefaults = unroundedDefaults == null ? Map.of() : Map.copyOf(unroundedDefaults);
        computedDefaultColumnIds = computedDefaultColumnIds == null ? Set.of() : Set.copyOf(computedDefaultColumnIds);
    }

    public TableDefinition(
            TableSchema schema,
            List<Integer> shardKeyColumnIds,
            int nextColumnId,
            Map<String, Integer> formerColumnIds,
            @Nullable String referenceSourceName) {
        this(schema, shardKeyColumnIds, nextColumnId, formerColumnIds, referenceSourceName, Map.of(), Set.of(), false);
    }

    public TableDefinition(TableSchema schema, List<Integer> shardKeyColumnIds, int nextColumnId) {
        this(schema, shardKeyColumnIds, nextColumnId, Map.of(), null);
    }

    public TableDefinition withReferenceSource(@Nullable String sourceName) {
        return new TableDefinition(
                schema,
                shardKeyColumnIds,
                nextColumnId,
                formerColumnIds,
                sourceName,
                unroundedDefaults,
                computedDefaultColumnIds,
                sharded && sourceName == null);
    }

    /** Returns the schema for senders. Its defaults are those of new rows; those of {@link #schema} are for stored rows. */
    public TableSchema createSenderSchema(boolean acceptsComputedDefaults) {
        return new TableSchema(
                schema.id(),
                schema.version(),
                schema.schemaName(),
                schema.name(),
                schema.columns().stream()
                        .map(column -> computedDefaultColumnIds.contains(column.id())
                                ? applyComputedDefault(column, acceptsComputedDefaults)
                                : applyUnroundedDefault(column))
                        .toList(),
                schema.keyColumnIds(),
                schema.comparesKeysByValue());
    }

    /** A client before release 0.5.0 sends an omitted value as null, and refuses that only for a NOT NULL column. */
    private static ColumnSchema applyComputedDefault(ColumnSchema column, boolean acceptsComputedDefaults) {
        return new ColumnSchema(
                column.id(),
                column.name(),
                column.type(),
                column.nullable() && acceptsComputedDefaults,
                null,
                column.formerScale(),
                true);
    }

    private ColumnSchema applyUnroundedDefault(ColumnSchema column) {
        String unroundedText = unroundedDefaults.get(column.id());
        DataType type = column.type();
        if (unroundedText == null || type.kind().isInteger() || type.kind() == TypeKind.REAL) {
            return column;
        }
        String defaultText = TextFormat.formatObject(
                type, TextFormat.parseObject(type, unroundedText, ZoneOffset.UTC), ZoneOffset.UTC);
        return new ColumnSchema(column.id(), column.name(), type, column.nullable(), defaultText, column.formerScale());
    }
}
