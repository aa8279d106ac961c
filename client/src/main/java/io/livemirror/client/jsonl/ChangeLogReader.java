package io.livemirror.client.jsonl;

import static io.livemirror.client.jsonl.ChangeRecord.createInvalid;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import io.livemirror.protocol.change.ChangeRow;
import io.livemirror.protocol.ingest.IngestMessage.Description;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Copies a JSON Lines change log to a batch builder, flushing committed transactions whenever the input pauses. */
public final class ChangeLogReader {
    private static final List<String> ROWLESS_OPERATIONS =
            List.of("begin", "commit", "heartbeat", "load_begin", "load_end");

    private final ChangeBatchBuilder writer;
    private final Supplier<Description> tableSupplier;
    private final Map<String, RowParser> tables = new HashMap<>();
    private final Set<String> ambiguousTableNames = new HashSet<>();
    private final PlainRecordParser plainParser = new PlainRecordParser(this::findTable);
    private List<TableSchema> schemas = List.of();
    private long beginLineNumber;
    private long openTimestamp;
    private @Nullable Long lastCommitTimestamp;

    /** The table names that matched only in lower case, even after the definitions were fetched again. */
    private final Set<String> foldedTableNames = new HashSet<>();

    private CommitListener commitListener = (_, _, _) -> {};
    private HeartbeatListener heartbeatListener = (_, _) -> {};
    private long openSequence;
    private long previousLineNumber;
    private LongSupplier savedSequence = () -> 0;
    private LongSupplier savedWatermarkMicros = () -> 0;
    private boolean lineNamesTable;
    private boolean hasRejectedChange;

    interface HeartbeatListener {
        void onHeartbeat(long timestampMicros, LineReader line);
    }

    interface CommitListener {
        void onCommit(long sequence, long commitTimestamp, LineReader line);
    }

    /** Creates a reader that calls {@code tableSupplier} again when a record does not match the definitions it has. */
    public ChangeLogReader(ChangeBatchBuilder writer, Supplier<Description> tableSupplier) {
        this.writer = writer;
        this.tableSupplier = tableSupplier;
    }

    /**
     * Copies all of {@code input}, then adds a heartbeat for the last commit. At an invalid record it discards that
     * transaction, adds the same heartbeat unless that would cover it, and throws an error that names the line.
     */
    public void copyRecords(InputStream input) throws IOException {
        try {
            copyLines(new LineReader(input, previousLineNumber, writer::flushCommitted));
        } finally {
            // A heartbeat would claim that the discarded transaction does not exist, if it has the same timestamp.
            boolean isOpen = writer.isInTransaction();
            if (isOpen) {
                writer.rollback();
            }
            if (lastCommitTimestamp != null && !(isOpen && openTimestamp == lastCommitTimestamp)) {
                writer.heartbeat(lastCommitTimestamp);
            }
        }
    }

    /** Prepares for an input that follows {@code lineNumber} lines, whose last commit had {@code commitTimestamp}. */
    void resumeAfter(long lineNumber, @Nullable Long commitTimestamp, CommitListener listener) {
        previousLineNumber = lineNumber;
        lastCommitTimestamp = commitTimestamp;
        commitListener = listener;
    }

    /** Identifies the redelivered transactions, whose changes need not match the current definitions. */
    void setSavedProgress(LongSupplier sequence, LongSupplier watermarkMicros) {
        savedSequence = sequence;
        savedWatermarkMicros = watermarkMicros;
    }

    void setHeartbeatListener(HeartbeatListener listener) {
        heartbeatListener = listener;
    }

    /** Returns whether the rejected change is a redelivery of a transaction that has been saved since. */
    boolean hasRejectedRedelivery() {
        return hasRejectedChange && isLastTransactionSaved();
    }

    boolean hasStaleDefinitions() {
        return !schemas.isEmpty() && !tableSupplier.get().tables().equals(schemas);
    }

    private void copyLines(LineReader line) throws IOException {
        try {
            while (line.advance()) {
                copyLine(line);
            }
        } catch (JsonProcessingException e) {
            throw addLineNumber(line, createInvalid(describeJsonError(e.getOriginalMessage())));
        } catch (CharConversionException e) {
            throw addLineNumber(line, createInvalid(describeJsonError(String.valueOf(e.getMessage()))));
        } catch (LivemirrorException e) {
            throw addLineNumber(line, e);
        }
        if (writer.isInTransaction()) {
            throw createInvalid("the input ends inside the transaction that begins on line " + beginLineNumber);
        }
    }

    private void copyLine(LineReader line) throws IOException {
        lineNamesTable = false;
        try {
            ChangeRecord parsed = parseLine(line);
            if (parsed != null) {
                applyRecord(parsed, line);
            }
        } catch (LivemirrorException e) {
            if (!lineNamesTable || !isInSavedTransaction()) {
                hasRejectedChange = lineNamesTable && writer.isInTransaction();
                throw e;
            }
            skipTransaction(line);
        }
    }

    private boolean isInSavedTransaction() {
        return writer.isInTransaction() && isLastTransactionSaved();
    }

    /** The last saved commit is at most 1 microsecond after the watermark. A later one means that the source was reset. */
    private boolean isLastTransactionSaved() {
        return openSequence <= savedSequence.getAsLong() && openTimestamp - 1 <= savedWatermarkMicros.getAsLong();
    }

    /** Sends none of the open transaction, so a log that a recovery has shortened reports a gap instead of saving a part. */
    private void skipTransaction(LineReader line) throws IOException {
        writer.rollback();
        while (line.advance()) {
            lineNamesTable = false;
            ChangeRecord parsed = null;
            try {
                parsed = ChangeRecord.parse(line, this::findTable);
            } catch (LivemirrorException e) {
                if (!lineNamesTable) {
                    throw e;
                }
            }
            if (parsed != null && !lineNamesTable) {
                if (!"commit".equals(parsed.operation)) {
                    break;
                }
                recordCommit(line);
                return;
            }
        }
        throw createInvalid("the transaction that begins on line %d has no commit".formatted(beginLineNumber));
    }

    private void recordCommit(LineReader line) {
        lastCommitTimestamp = openTimestamp;
        commitListener.onCommit(openSequence, openTimestamp, line);
    }

    private static String describeJsonError(String cause) {
        return "invalid JSON (a change log is UTF-8, with one object on each line): "
                + cause.replaceAll("(?s)\\s*\\(start marker at.*", "");
    }

    private static LivemirrorException addLineNumber(LineReader line, LivemirrorException error) {
        return new LivemirrorException(
                error.getSqlState(), "line %d: %s".formatted(line.getLineNumber(), error.getMessage()), error);
    }

    private @Nullable ChangeRecord parseLine(LineReader line) throws IOException {
        ChangeRecord plain = plainParser.parseLine(line);
        if (plain != null) {
            return plain;
        }
        try {
            return ChangeRecord.parse(line, this::findTable);
        } catch (LivemirrorException e) {
            if (isInSavedTransaction() && !schemas.isEmpty()) {
                throw e;
            }
            if (!refreshDefinitions()) {
                throw e;
            }
            return ChangeRecord.parse(line, this::findTable);
        }
    }

    /** Returns whether the definitions have changed. */
    private boolean refreshDefinitions() {
        Description description = tableSupplier.get();
        if (description.tables().equals(schemas)) {
            return false;
        }
        schemas = description.tables();
        tables.clear();
        ambiguousTableNames.clear();
        for (TableSchema schema : schemas) {
            RowParser table =
                    new RowParser(schema, description.formerColumnIds().getOrDefault(schema.id(), Map.of()));
            for (String name : List.of(schema.formatName(), schema.schemaName() + "." + schema.name())) {
                if (!tables.computeIfAbsent(name, _ -> table).equals(table)) {
                    ambiguousTableNames.add(name);
                }
            }
        }
        return true;
    }

    private RowParser findTable(String name) {
        lineNamesTable = true;
        RowParser table = tables.get(name);
        if (table == null) {
            String foldedName = name.toLowerCase(Locale.ROOT);
            if (tables.containsKey(foldedName) && foldedTableNames.add(name)) {
                refreshDefinitions();
            }
            table = tables.getOrDefault(name, tables.get(foldedName));
        }
        if (table == null) {
            throw new LivemirrorException(SqlState.UNDEFINED_TABLE, "table \"%s\" does not exist".formatted(name));
        }
        if (!ambiguousTableNames.isEmpty()
                && ambiguousTableNames.contains(tables.containsKey(name) ? name : name.toLowerCase(Locale.ROOT))) {
            throw TableSchema.createAmbiguousNameError(name);
        }
        return table;
    }

    private void applyRecord(ChangeRecord parsed, LineReader line) {
        String operation = requireField(parsed.operation, "op");
        if (parsed.hasRow && ROWLESS_OPERATIONS.contains(operation)) {
            throw createInvalid("op \"%s\" stores no \"row\"; send it in an insert or an update".formatted(operation));
        }
        switch (operation) {
            case "begin" -> {
                long commitTimestamp = requireField(parsed.commitTimestamp, "commit_timestamp");
                openSequence = requireField(parsed.sequence, "sequence");
                writer.beginTransaction(openSequence, commitTimestamp);
                openTimestamp = commitTimestamp;
                beginLineNumber = line.getLineNumber();
            }
            case "insert" -> writer.insert(requireRow(parsed));
            case "update" -> writer.update(parsed.hasKey ? requireKey(parsed) : requireRow(parsed), requireRow(parsed));
            case "delete" -> writer.delete(requireKey(parsed));
            case "truncate" -> {
                RowParser table = requireTable(parsed);
                if (parsed.hasKey
                        && !IntStream.range(0, table.getSchema().columns().size())
                                .allMatch(table.key::isOmitted)) {
                    throw createInvalid("op \"truncate\" deletes all rows and takes no \"key\"; use op \"delete\"");
                }
                writer.truncate(table.getSchema());
            }
            case "load_begin" -> writer.beginLoad(requireTable(parsed).getSchema());
            case "load_end" -> writer.endLoad(requireTable(parsed).getSchema());
            case "commit" -> {
                writer.commit();
                recordCommit(line);
            }
            case "heartbeat" -> {
                long timestampMicros = requireField(parsed.timestamp, "timestamp");
                writer.heartbeat(timestampMicros);
                heartbeatListener.onHeartbeat(timestampMicros, line);
            }
            default ->
                throw createInvalid(
                        "op \"%s\" is unknown; expected begin, insert, update, delete, truncate, load_begin, load_end, commit or heartbeat"
                                .formatted(operation));
        }
    }

    private static RowParser requireTable(ChangeRecord parsed) {
        return requireField(parsed.table, "table");
    }

    private static ChangeRow requireRow(ChangeRecord parsed) {
        RowParser table = requireTable(parsed);
        return requireField(parsed.hasRow ? table.row : null, "row");
    }

    private static ChangeRow requireKey(ChangeRecord parsed) {
        RowParser table = requireTable(parsed);
        return requireField(parsed.hasKey ? table.key : null, "key");
    }

    private static <T> T requireField(@Nullable T value, String name) {
        if (value == null) {
            throw createInvalid("field \"%s\" is missing".formatted(name));
        }
        return value;
    }
}
