package io.livemirror.connector.postgres.schema;

import io.livemirror.connector.postgres.decode.RowConverter;
import io.livemirror.connector.postgres.decode.RowShape;
import io.livemirror.connector.postgres.source.PublishedColumn;
import io.livemirror.connector.postgres.source.PublishedTable;
import io.livemirror.core.schema.TableSchema;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How one source's published table maps to a mirrored table.
 *
 * @param source the table as it was last read from the source's catalog
 * @param tableId 0 if no mirrored table could be created
 * @param columnIds the mirrored column for each {@code attnum}; one that the mirrored table has lost is not mirrored
 * @param layouts the shapes that the stream can still carry, oldest first; it can be behind the catalog
 * @param reloadCount the number of RELOAD TABLE statements that have been acted on
 * @param isLoaded whether the mirrored rows are complete
 * @param problem why the table cannot be loaded until a definition changes, or null
 */
public record TableMapping(
        PublishedTable source,
        int tableId,
        Map<Integer, Integer> columnIds,
        List<Layout> layouts,
        int reloadCount,
        boolean isLoaded,
        @Nullable String problem) {
    /** A shape, and the {@code attnum} of each of its columns. */
    public record Layout(RowShape shape, List<Integer> columnNumbers) {
        static Layout fromTable(PublishedTable table) {
            return new Layout(
                    RowShape.fromColumns(table.columns()),
                    table.columns().stream().map(PublishedColumn::number).toList());
        }
    }

    public TableMapping withLoaded(boolean loaded) {
        // A load reads rows in the current shape, and later changes have that shape too.
        return new TableMapping(
                source,
                tableId,
                columnIds,
                loaded ? layouts : List.of(layouts.getLast()),
                reloadCount,
                loaded,
                problem);
    }

    public TableMapping withProblem(String message) {
        return new TableMapping(source, tableId, columnIds, layouts, reloadCount, false, message);
    }

    /** Returns null if no known definition of the table has {@code shape}. */
    public @Nullable RowConverter findConverter(RowShape shape, TableSchema schema) {
        for (Layout layout : layouts) {
            if (layout.shape.equals(shape)) {
                return new RowConverter(
                        shape,
                        layout.columnNumbers.stream()
                                .mapToInt(number -> columnIds.getOrDefault(number, 0))
                                .toArray(),
                        schema);
            }
        }
        return null;
    }
}
