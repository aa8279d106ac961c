package io.livemirror.server.load;

import io.livemirror.client.FileValues;
import io.livemirror.client.IngestClient;
import io.livemirror.client.SourceWriter;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.vector.KeyHashes;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import io.livemirror.protocol.change.ChangeRow;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Replaces one source's rows of a table with those of files. The load's transactions take the next sequences, and the
 * lowest valid timestamp, so that the load does not make the source look fresher than its log.
 */
public final class FileLoader {
    private static final int TRANSACTION_ROW_COUNT = 20_000;

    private final IngestClient client;
    private final TableSchema table;
    private final CsvOptions csvOptions;
    private long timestampMicros;
    private long sequence;
    private long rowCount;

    public record Result(long rowCount, long savedSequence) {}

    @FunctionalInterface
    private interface RowConsumer {
        void acceptRow(ChangeRow row) throws IOException;
    }

    public FileLoader(IngestClient client, String tableName, CsvOptions csvOptions) {
        this.client = client;
        this.csvOptions = csvOptions;
        table = client.getTable(tableName);
    }

    /** Returns once the rows are saved. Every row is checked before the table or the source's other writer is touched. */
    public Result loadFiles(String sourceName, List<Path> files) {
        validateFiles(files);
        TableSchema current = client.getTable(table.formatName());
        if (current.id() != table.id()) {
            throw new LivemirrorException(
                    SqlState.SERIALIZATION_FAILURE,
                    "table \"%s\" has been dropped or renamed while the files were checked; run the load again"
                            .formatted(table.formatName()));
        }
        try (SourceWriter writer = client.openSourceForLoad(sourceName)) {
            sendRows(writer, current, files);
            return new Result(rowCount, writer.getSavedSequence());
        }
    }

    private void sendRows(SourceWriter writer, TableSchema current, List<Path> files) {
        sequence = writer.getSavedSequence();
        timestampMicros = Math.max(writer.getWatermark(), 0) + 1;
        writer.beginTransaction(++sequence, timestampMicros);
        // The name must still mean this table when the truncation arrives. The rows tolerate ALTER TABLE.
        writer.flushUnderCurrentDefinitions(() -> writer.beginLoad(current));
        try {
            files.forEach(file -> readFile(file, row -> insertRow(writer, row)));
        } catch (LivemirrorException exception) {
            writer.rollback();
            if (rowCount < TRANSACTION_ROW_COUNT) {
                throw exception;
            }
            saveTransactions(writer);
            throw new LivemirrorException(
                    exception.getSqlState(),
                    "%s. Queries on the table fail until it is loaded again; saved_sequence is %d"
                            .formatted(exception.getMessage(), writer.getSavedSequence()),
                    exception);
        }
        writer.endLoad(table);
        writer.commit();
        saveTransactions(writer);
    }

    private void validateFiles(List<Path> files) {
        LongHashSet repeatedHashes;
        try (RepeatedHashFinder finder = new RepeatedHashFinder()) {
            // The builder checks the limits of a row.
            ChangeBatchBuilder discardingBuilder = new ChangeBatchBuilder(0, (_, _) -> {});
            discardingBuilder.beginTransaction(1, 0);
            files.forEach(file -> readFile(file, row -> {
                discardingBuilder.insert(row);
                byte[] key = row.encodeKey();
                finder.addHash(KeyHashes.hashBytes(key, 0, key.length));
            }));
            repeatedHashes = finder.findRepeatedHashes();
        } catch (IOException exception) {
            throw new LivemirrorException(
                    SqlState.IO_ERROR, "cannot use the temporary directory: " + exception.getMessage(), exception);
        }
        if (repeatedHashes.isEmpty()) {
            return;
        }
        Set<ByteBuffer> seenKeys = new HashSet<>();
        files.forEach(file -> readFile(file, row -> {
            byte[] key = row.encodeKey();
            if (repeatedHashes.contains(KeyHashes.hashBytes(key, 0, key.length))
                    && !seenKeys.add(ByteBuffer.wrap(key))) {
                throw new LivemirrorException(SqlState.BAD_COPY_FILE_FORMAT, "an earlier row has the same primary key");
            }
        }));
    }

    private void insertRow(SourceWriter writer, ChangeRow row) {
        writer.insert(row);
        if (++rowCount % TRANSACTION_ROW_COUNT == 0) {
            writer.commit();
            writer.beginTransaction(++sequence, timestampMicros);
        }
    }

    private void saveTransactions(SourceWriter writer) {
        writer.heartbeat(timestampMicros);
        writer.awaitSaved(Duration.ofNanos(Long.MAX_VALUE));
    }

    private void readFile(Path file, RowConsumer consumer) {
        try (RowFileReader reader = openFile(file)) {
            int[] columnIndexes = resolveColumns(reader.readColumnNames());
            reader.setTargetTypes(IntStream.of(columnIndexes)
                    .mapToObj(index -> table.columns().get(index).type())
                    .toList());
            readRows(reader, columnIndexes, consumer);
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
                : new CsvFileReader(file, csvOptions);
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
        for (int index = 0; index < table.columns().size(); index++) {
            ColumnSchema column = table.columns().get(index);
            if (!column.nullable()
                    && column.defaultText() == null
                    && !IntStream.of(columnIndexes).boxed().toList().contains(index)) {
                throw new LivemirrorException(
                        SqlState.NOT_NULL_VIOLATION,
                        "the file lacks column \"" + column.name() + "\", which is NOT NULL and has no default");
            }
        }
        return columnIndexes;
    }

    /**
     * A line of only separators can be an unused row of a spreadsheet, or valid empty strings as COPY writes them. Its repetition
     * shows the former, because a key is unique; otherwise it is refused.
     */
    private void readRows(RowFileReader reader, int[] columnIndexes, RowConsumer consumer) throws IOException {
        ChangeRow row = new ChangeRow(table);
        Set<ByteBuffer> blankKeys = new HashSet<>();
        Map<ByteBuffer, String> ambiguousPositions = new LinkedHashMap<>();
        for (@Nullable String[] values = reader.readRow(); values != null; values = reader.readRow()) {
            try {
                if (values.length != columnIndexes.length) {
                    throw new LivemirrorException(
                            SqlState.BAD_COPY_FILE_FORMAT,
                            "its field count is %d, and the header's is %d"
                                    .formatted(values.length, columnIndexes.length));
                }
                if (!trySetValues(reader, row, columnIndexes, values)) {
                    continue;
                }
                if (reader.isBlankRow(values) && reader.hasOnlySeparators()) {
                    ByteBuffer key = ByteBuffer.wrap(row.encodeKey());
                    if (blankKeys.add(key)) {
                        ambiguousPositions.put(key, reader.describePosition());
                    } else {
                        ambiguousPositions.remove(key);
                    }
                } else {
                    consumer.acceptRow(row);
                }
            } catch (LivemirrorException exception) {
                throw addContext(reader.describePosition(), exception);
            }
        }
        if (!ambiguousPositions.isEmpty()) {
            throw new LivemirrorException(
                    SqlState.BAD_COPY_FILE_FORMAT,
                    ambiguousPositions.values().iterator().next()
                            + ": the blank row could be unused or a row of blank strings; delete it, or put its key in quotes");
        }
    }

    /** Returns false for a blank row that is not valid for the table. */
    private boolean trySetValues(RowFileReader reader, ChangeRow row, int[] columnIndexes, @Nullable String[] values) {
        try {
            for (int index = 0; index < values.length; index++) {
                setValue(reader, row, columnIndexes[index], values[index]);
            }
            return true;
        } catch (LivemirrorException exception) {
            if (reader.isBlankRow(values)) {
                return false;
            }
            throw exception;
        }
    }

    private void setValue(RowFileReader reader, ChangeRow row, int columnIndex, @Nullable String text) {
        ColumnSchema column = table.columns().get(columnIndex);
        try {
            if (text != null) {
                FileValues.setText(row, columnIndex, reader.normalizeValue(column.type(), text));
            } else if (column.nullable()) {
                row.setNull(columnIndex);
            } else {
                throw new LivemirrorException(
                        SqlState.NOT_NULL_VIOLATION, "the value is null, and the column is NOT NULL");
            }
        } catch (LivemirrorException exception) {
            throw addContext("column \"" + column.name() + "\"", exception);
        }
    }

    private static LivemirrorException addContext(String context, LivemirrorException error) {
        return new LivemirrorException(error.getSqlState(), context + ": " + error.getMessage(), error);
    }
}
