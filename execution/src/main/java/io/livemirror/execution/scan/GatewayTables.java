package io.livemirror.execution.scan;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.storage.SnapshotPin;

/** Supplies the writable tables, which the gateway scans itself. It is a service of the statement's evaluation context. */
public interface GatewayTables {
    /** Identifies a row within one version of its table. No SQL text can contain its name. */
    ColumnSchema ROW_ID_COLUMN = new ColumnSchema(-2, "\0row_id", DataType.BIGINT, false, null);

    SnapshotPin pinTable(int tableId);
}
