package io.livemirror.connector.runtime.schema;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values that a source's stored rows need in the column {@code columnId} after a migration.
 *
 * @param fromColumnId the mirrored column that has them, or 0 if all are {@code constantText}
 */
public record ColumnFill(
        int columnId, int fromColumnId, @Nullable String constantText) {
    /** Reads the rows that must be updated, while the catalog still has the columns to read. */
    @FunctionalInterface
    public interface Preparer {
        /** Returns false if the table must be reloaded instead. */
        boolean prepareFills(int tableId, List<ColumnFill> fills);
    }
}
