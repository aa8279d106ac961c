package io.livemirror.storage.rowgroup;

import io.livemirror.core.encoding.ColumnAdapter;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.file.FileColumnReader;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.storage.RowGroupReader;

/** One thread's access to the columns of a row group. It holds a reference to them until it is closed. */
public interface RowReader extends RowGroupReader {
    int getRowCount();

    /** Returns a column with the type of {@code column}, or its default if the rows were stored without it. */
    default EncodedColumn getAdaptedColumn(ColumnSchema column) {
        return ColumnAdapter.adaptColumn(findColumn(column.id()), column, getRowCount());
    }

    /** Like {@link #getAdaptedColumn}, for a background job that reads the whole column at once. */
    default EncodedColumn loadAdaptedColumn(ColumnSchema column) {
        EncodedColumn stored = findColumn(column.id());
        if (stored instanceof FileColumnReader fileColumn) {
            fileColumn.loadColumn();
        }
        return ColumnAdapter.adaptColumn(stored, column, getRowCount());
    }

    /** Returns a version of {@code current} with the columns and types that the rows are stored under. */
    TableSchema getStoredSchema(TableSchema current);
}
