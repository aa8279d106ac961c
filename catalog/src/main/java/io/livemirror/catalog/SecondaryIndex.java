package io.livemirror.catalog;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.storage.IndexedColumns;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An index of a mirrored table. Its name is unique in the table's schema. Each serving replica builds its content. */
public record SecondaryIndex(String name, int tableId, List<Integer> columnIds) {
    public SecondaryIndex {
        columnIds = List.copyOf(columnIds);
    }

    public IndexedColumns resolveColumns(Catalog catalog) {
        return new IndexedColumns(Objects.requireNonNull(catalog.findTableSchema(tableId)), columnIds);
    }

    /**
     * Returns this index of {@code previous} for its next definition, or null if that lacks one of its columns. A column that a source
     * has replaced is found by its name.
     */
    @Nullable
    SecondaryIndex followTable(TableSchema previous, TableSchema next) {
        List<ColumnSchema> columns = HiddenColumns.removeFrom(next).columns();
        List<Integer> nextIds = new ArrayList<>();
        for (int columnId : columnIds) {
            String columnName =
                    previous.columns().get(previous.findColumnIndex(columnId)).name();
            Stream.concat(
                            columns.stream().filter(column -> column.id() == columnId),
                            columns.stream().filter(column -> column.name().equals(columnName)))
                    .findFirst()
                    .ifPresent(column -> nextIds.add(column.id()));
        }
        return Set.copyOf(nextIds).size() == columnIds.size() ? new SecondaryIndex(name, next.id(), nextIds) : null;
    }
}
