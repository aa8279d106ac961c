package io.livemirror.server.load;

import io.livemirror.client.FileValues;
import io.livemirror.client.SourceWriter;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.change.ChangeRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces one source's rows of a table with those of files. The load's transactions take the next sequences, and the
 * lowest valid timestamp, so that the load does not make the source look fresher than its log.
 */
public final class FileLoader {
    private static final int TRANSACTION_ROW_COUNT = 20_000;

    private final SourceWriter writer;
    private final TableSchema table;
    private final @Nullable Character delimiter;
    private final long timestampMicros;
    private long sequence;
    private long rowCount;

    public FileLoader(SourceWriter writer, TableSchema table, @Nullable Character delimiter) {
        this.writer = writer;
        this.table = table;
        this.delimiter = delimiter;
        sequence = writer.getSavedSequence();
        timestampMicros = Math.max(writer.getWatermark(), 0) + 1;
    }

    /** Returns the number of rows once they are saved. Every header is checked before the table is touched. */
    public long loadFiles(List<Path> files) {
        files.forEach(file -> readFile(file, false));
        writer.beginTransaction(++sequence, timestampMicros);
        writer.beginLoad(table);
        try {
            files.forEach(file -> readFile(file, true));
        } catch (LivemirrorException exception) {
            writer.rollback();
            if (rowCount < TRANSACTION_ROW_COUNT) {
                throw exception;
            }
            saveTransactions();
            throw new LivemirrorException(
                    exception.getSqlState(),
                    "%s. Queries on the table fail until it is loaded again; saved_sequence is %d"
                            .formatted(exception.getMessage(), writer.getSavedSequence()),
                    exception);
        }
        writer.endLoad(table);
        writer.commit();
        saveTransactions();
        return rowCount;
    }

    private void saveTransactions() {
        writer.heartbeat(timestampMicros);
        writer.awaitSaved(Duration.ofNanos(Long.MAX_VALUE));
    }

    private void readFile(Path file, boolean insertsRows) {
        try (RowFileReader reader = openFile(file)) {
            int[] columnIndexes = resolveColumns(reader.readColumnNames());
            if (insertsRows) {
                insertRows(reader, columnIndexes);
            }
        } catch (IOException exception) {
            throw new LivemirrorException(SqlState.IO_ERROR, file + ": " + exception.getMessage(), exception);
        } catch (LivemirrorException exception) {
            throw addContext(file.toString(), exception);
        }
    }

    private RowFileReader openFile(Path file) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new IOException("no such file");
        }
        return file.toString().toLowerCase(Locale.ROOT).endsWith(".parquet")
                ? new ParquetFileRows(file)
                : new CsvFileReader(file, delimiter);
    }

    private int[] resolveColumns(List<String> names) {
        int[] columnIndexes = new int[names.size()];
        for (int index = 0; index < columnIndexes.length; index++) {
            String name = names.get(index);
            int exactIndex = table.findColumnIndex(name);
            int columnIndex = exactIndex >= 0 ? exactIndex : table.findColumnIndex(name.toLowerCase(Locale.ROOT));
            if (columnIndex < 0) {
                throw new LivemirrorException(
                        SqlState.UNDEFINED_COLUMN,
                        "table \"%s\" has no column \"%s\"; %s"
                                .formatted(
                                        table.formatName(),
                                        name,
                                        name.matches("(?s).*[,;:|\\t].*")
                                                ? "set the file's separator with --delimiter"
                                                : "its columns are "
                                                        + table.columns().stream()
                                                                .map(ColumnSchema::name)
                                                                .toList()));
            }
            if (IntStream.of(columnIndexes).limit(index).anyMatch(earlier -> earlier == columnIndex)) {
                throw new LivemirrorException(SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" appears twice");
            }
            columnIndexes[index] = columnIndex;
        }
        return columnIndexes;
    }

    private void insertRows(RowFileReader reader, int[] columnIndexes) throws IOException {
        ChangeRow row = new ChangeRow(table);
        for (@Nullable String[] values = reader.readRow(); values != null; values = reader.readRow()) {
            try {
                if (values.length != columnIndexes.length) {
                    throw new LivemirrorException(
                            SqlState.BAD_COPY_FILE_FORMAT,
                            "its field count is %d, and the header's is %d"
                                    .formatted(values.length, columnIndexes.length));
                }
                for (int index = 0; index < values.length; index++) {
                    setValue(row, columnIndexes[index], values[index]);
                }
                writer.insert(row);
            } catch (LivemirrorException exception) {
                throw addContext(reader.describePosition(), exception);
            }
            if (++rowCount % TRANSACTION_ROW_COUNT == 0) {
                writer.commit();
                writer.beginTransaction(++sequence, timestampMicros);
            }
        }
    }

    private void setValue(ChangeRow row, int columnIndex, @Nullable String text) {
        try {
            if (text == null) {
                row.setNull(columnIndex);
            } else {
                FileValues.setText(row, columnIndex, text);
            }
        } catch (LivemirrorException exception) {
            throw addContext("column \"" + table.columns().get(columnIndex).name() + "\"", exception);
        }
    }

    private static LivemirrorException addContext(String context, LivemirrorException error) {
        return new LivemirrorException(error.getSqlState(), context + ": " + error.getMessage(), error);
    }
}
