package io.livemirror.catalog;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.type.DataType;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A table as one source's database defines it, and the mirrored column that each of its columns fills.
 *
 * @param name the table's name on the source; see {@link BindingRegistry#formatName}
 * @param keyColumnIds the mirrored columns that identify its rows; none if it has no usable key
 * @param releasedColumnIds the mirrored columns whose default is not this source's value, although it does not fill them:
 *     mainly those that it has dropped. Queries do not see them.
 * @param problem why the source cannot load the table and what to do about it, or null
 * @param published false if this is the last definition that the source published
 */
public record TableBinding(
        String name,
        List<Column> columns,
        Set<Integer> keyColumnIds,
        Set<Integer> releasedColumnIds,
        @Nullable String problem,
        boolean published) {
    public static final TableBinding NONE = new TableBinding("", List.of(), Set.of(), Set.of(), null, false);

    /**
     * A column of the source.
     *
     * @param columnId 0 if it is not mirrored
     * @param problem why the source cannot supply its values and what to do about it, or null
     */
    public record Column(
            String name,
            DataType type,
            int columnId,
            @Nullable String problem) {}

    public TableBinding {
        columns = List.copyOf(columns);
        keyColumnIds = Set.copyOf(keyColumnIds);
        releasedColumnIds = Set.copyOf(releasedColumnIds);
    }

    public @Nullable Column findColumn(int columnId) {
        return columns.stream()
                .filter(column -> column.columnId == columnId)
                .findFirst()
                .orElse(null);
    }

    /** Returns the mirrored column that the source's column {@code columnName} fills, or 0. */
    public int findColumnId(String columnName) {
        return columns.stream()
                .filter(column -> column.name.equals(columnName))
                .mapToInt(Column::columnId)
                .findFirst()
                .orElse(0);
    }

    /** Returns whether the source fills {@code mirrored} from a column of exactly its type, in any collation. */
    public boolean hasType(ColumnSchema mirrored) {
        Column column = findColumn(mirrored.id());
        return column != null
                && column.type.removeCollation().equals(mirrored.type().removeCollation());
    }

    public TableBinding withReleasedColumnIds(Set<Integer> columnIds) {
        return new TableBinding(name, columns, keyColumnIds, columnIds, problem, published);
    }

    public TableBinding withColumnName(int columnId, String columnName) {
        List<Column> renamed = columns.stream()
                .map(column -> column.columnId == columnId
                        ? new Column(columnName, column.type, columnId, column.problem)
                        : column)
                .toList();
        return new TableBinding(name, renamed, keyColumnIds, releasedColumnIds, problem, published);
    }

    public TableBinding withColumnProblem(int columnId, String message) {
        List<Column> changed = columns.stream()
                .map(column ->
                        column.columnId == columnId ? new Column(column.name, column.type, columnId, message) : column)
                .toList();
        return new TableBinding(name, changed, keyColumnIds, releasedColumnIds, problem, published);
    }

    public TableBinding withoutProblem() {
        return new TableBinding(name, columns, keyColumnIds, releasedColumnIds, null, true);
    }

    public TableBinding withProblem(String tableName, String message, boolean isPublished) {
        return new TableBinding(tableName, columns, Set.of(), releasedColumnIds, message, isPublished);
    }
}
