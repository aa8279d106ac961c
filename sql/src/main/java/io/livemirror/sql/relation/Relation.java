package io.livemirror.sql.relation;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.schema.ViewBinding;
import io.livemirror.core.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table or view that a FROM clause can name. */
public sealed interface Relation {
    String schemaName();

    String name();

    record Column(String name, DataType type) {}

    /** A row policy, whose condition is the WHERE clause of {@code view}. */
    record Policy(String name, boolean isPermissive, int viewId, View view) {}

    /**
     * A mirrored table, or a writable one, which has no sources and is scanned on the gateway.
     *
     * @param shardKeyColumnIds empty unless the table declares a shard key; rows with equal shard keys, in any tables,
     *     are usually in the same source, which may guide a plan but must not decide its answer
     * @param referenceSourceName the only source whose rows are read, or null to read all
     * @param policies those that filter the rows for the reader, or null if it is exempt
     */
    record MirroredTable(
            TableSchema schema,
            List<Integer> shardKeyColumnIds,
            @Nullable String referenceSourceName,
            boolean isWritable,
            @Nullable List<Policy> policies)
            implements Relation {
        public MirroredTable(
                TableSchema schema,
                List<Integer> shardKeyColumnIds,
                @Nullable String referenceSourceName,
                boolean isWritable) {
            this(schema, shardKeyColumnIds, referenceSourceName, isWritable, null);
        }

        public MirroredTable(
                TableSchema schema, List<Integer> shardKeyColumnIds, @Nullable String referenceSourceName) {
            this(schema, shardKeyColumnIds, referenceSourceName, false);
        }

        @Override
        public String schemaName() {
            return schema.schemaName();
        }

        @Override
        public String name() {
            return schema.name();
        }
    }

    /**
     * A view, which the planner expands.
     *
     * @param columnNames all the view's columns; its query has more if it uses {@code *} on a table that has grown
     * @param binding is null if the names in the text mean what they would in a new query
     */
    record View(
            String schemaName,
            String name,
            List<String> columnNames,
            String queryText,
            @Nullable ViewBinding binding) implements Relation {
        public View(String schemaName, String name, List<String> columnNames, String queryText) {
            this(schemaName, name, columnNames, queryText, null);
        }
    }

    /** A system or catalog relation, whose rows the gateway supplies when the query runs. */
    record VirtualTable(String schemaName, String name, List<Column> columns) implements Relation {}
}
