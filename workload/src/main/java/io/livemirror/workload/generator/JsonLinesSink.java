package io.livemirror.workload.generator;

import io.livemirror.workload.model.Column;
import io.livemirror.workload.model.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.List;
import java.util.Locale;

/** Writes a source's change log in the JSON Lines format that {@code livemirror ingest} reads. */
public final class JsonLinesSink implements ChangeSink {
    private final Writer writer;
    // Generated names and values are printable ASCII without backslashes, so only quotes need escaping.
    private final StringBuilder line = new StringBuilder();

    public JsonLinesSink(Writer writer) {
        this.writer = writer;
    }

    @Override
    public void beginTransaction(long sequence, long commitMicros) {
        line.append("{\"op\":\"begin\",\"sequence\":")
                .append(sequence)
                .append(",\"commit_timestamp\":")
                .append(commitMicros);
        finishLine();
    }

    @Override
    public void addChange(ChangeType type, Table table, long[] row) {
        line.append("{\"op\":\"").append(type.name().toLowerCase(Locale.ROOT));
        line.append("\",\"table\":\"").append(table.getName()).append('"');
        if (type != ChangeType.INSERT) {
            appendObject("key", table.getKeyColumns(), row);
        }
        if (type != ChangeType.DELETE) {
            appendObject("row", table.getColumns(), row);
        }
        finishLine();
    }

    @Override
    public void commitTransaction() {
        line.append("{\"op\":\"commit\"");
        finishLine();
    }

    @Override
    public void sendHeartbeat(long timestampMicros) {
        line.append("{\"op\":\"heartbeat\",\"timestamp\":").append(timestampMicros);
        finishLine();
        try {
            writer.flush();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void appendObject(String name, List<Column> columns, long[] row) {
        line.append(",\"").append(name).append("\":{");
        for (Column column : columns) {
            if (row[column.index()] == Column.OMITTED) {
                continue;
            }
            String text = column.formatValue(row[column.index()]);
            String quote = text != null && column.isQuoted() ? "\"" : "";
            line.append(column.index() == 0 ? "\"" : ",\"")
                    .append(column.name())
                    .append("\":");
            line.append(quote)
                    .append(text == null ? null : text.replace("\"", "\\\""))
                    .append(quote);
        }
        line.append('}');
    }

    private void finishLine() {
        try {
            writer.append(line.append("}\n"));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        line.setLength(0);
    }
}
