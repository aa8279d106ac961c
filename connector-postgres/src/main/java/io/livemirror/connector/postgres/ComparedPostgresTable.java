package io.livemirror.connector.postgres;

import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.postgres.source.TableLocks;
import io.livemirror.connector.postgres.source.TableQueries;
import io.livemirror.connector.runtime.compare.ComparedTable;
import io.livemirror.connector.runtime.compare.TableComparer;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Reads a published table for {@code source compare}. */
public record ComparedPostgresTable(SourceConnection connection, PublishedTable table) implements ComparedTable {
    @Override
    public String readClock() throws SQLException {
        return connection.queryText("SELECT clock_timestamp()::text");
    }

    @Override
    public void beginSnapshot() throws SQLException {
        TableLocks.beginRead(connection, table, "SET LOCAL lc_monetary TO DEFAULT");
    }

    @Override
    public void readLines(List<Column> columns, Consumer<byte[]> consumer) throws SQLException {
        String items = columns.stream().map(ComparedPostgresTable::formatItem).collect(Collectors.joining(", "));
        TableComparer.copyLines(
                connection.getCopyManager(),
                "SELECT %s FROM (%s) published".formatted(items, TableQueries.formatQuery(table, connection)),
                consumer);
        connection.execute("ROLLBACK");
    }

    private static String formatItem(Column column) {
        DataType type = column.source().type();
        boolean hasMirrorText = column.mirrorTypeName().equals(type.formatName())
                || type.getStoredType().kind() == TypeKind.TEXT;
        return SourceConnection.quoteName(column.source().name())
                + (hasMirrorText ? "" : "::" + column.mirrorTypeName());
    }
}
