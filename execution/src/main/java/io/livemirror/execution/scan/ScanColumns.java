package io.livemirror.execution.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.core.encoding.ColumnAdapter;
import io.livemirror.core.encoding.ConstantColumn;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.storage.RowGroupReader;
import java.util.Arrays;

/** Resolves the columns of a scan in a row group. */
public final class ScanColumns {
    private ScanColumns() {}

    /** Returns one column per column id of {@code scan}, valid until {@code reader} is closed. */
    public static EncodedColumn[] openColumns(
            TableScan scan, PinnedSource source, RowGroupReader reader, int rowCount) {
        EncodedColumn[] columns = new EncodedColumn[scan.columnIds().size()];
        Arrays.setAll(columns, index -> openColumn(scan, index, source, reader, rowCount));
        return columns;
    }

    static EncodedColumn openColumn(
            TableScan scan, int index, PinnedSource source, RowGroupReader reader, int rowCount) {
        TableSchema table = scan.table();
        int columnId = scan.columnIds().get(index);
        if (columnId == TableScan.SOURCE_COLUMN_ID) {
            return ConstantColumn.ofBytes(DataType.TEXT, source.name().getBytes(UTF_8), rowCount);
        }
        ColumnSchema schema = table.columns().get(table.findColumnIndex(columnId));
        EncodedColumn stored = reader.findColumn(columnId);
        if (reader.getSchemaVersion() > table.version() && !ColumnAdapter.keepsValues(stored, schema)) {
            throw new LivemirrorException(
                    SqlState.SERIALIZATION_FAILURE,
                    "column \"%s\" of table \"%s\" was dropped or changed its type after the snapshot was taken; repeat the transaction"
                            .formatted(schema.name(), table.formatName()));
        }
        return ColumnAdapter.adaptColumn(stored, schema, rowCount);
    }
}
