package io.livemirror.connector.postgres.session;

import io.livemirror.connector.runtime.schema.Purge;
import io.livemirror.connector.runtime.session.FollowedTable;
import io.livemirror.connector.runtime.session.FollowedTables;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.execution.function.PostgresNames;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads rows by key from the mirror, after all changes that the stream has applied. Callers hold the lock. */
final class MirroredRowReader implements UnchangedValues.RowReader {
    private static final long MAX_CHARACTER_COUNT = 16 << 20;

    private final PostgresContext context;
    private final FollowedTables tables;
    private final FollowedTable table;
    private long characterCount;

    MirroredRowReader(PostgresContext context, FollowedTables tables, FollowedTable table) {
        this.context = context;
        this.tables = tables;
        this.table = table;
    }

    @Override
    public Map<List<String>, Map<Integer, String>> readRows(Set<List<String>> keys, Set<Integer> columnNumbers) {
        PublishedTable source = table.getMapping().source();
        List<Integer> numbers = new ArrayList<>();
        source.listKeyColumns().forEach(column -> numbers.add(column.number()));
        int keyLength = numbers.size();
        numbers.addAll(columnNumbers);
        if (!table.getMapping().isLoaded()
                || source.hierarchy().hasMemberKeys()
                || !columnNumbers.stream().allMatch(this::hasSourceText)
                || !tables.exposeChanges(table)) {
            return Map.of();
        }
        Map<List<String>, Map<Integer, String>> rows = new HashMap<>();
        try {
            context.source()
                    .mirror()
                    .readRows(
                            table.getSchema(),
                            context.source().sourceName(),
                            numbers.stream().map(this::formatColumn).collect(Collectors.joining(", ")),
                            formatFilter(keys, numbers.subList(0, keyLength)),
                            tables.getHeartbeatMicros(),
                            (types, batch) -> {
                                for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                                    Map<Integer, String> texts = readTexts(types, batch, rowIndex, numbers);
                                    rows.put(
                                            numbers.stream()
                                                    .limit(keyLength)
                                                    .map(texts::get)
                                                    .toList(),
                                            texts);
                                }
                            });
        } catch (LivemirrorException _) {
            // The rows so far are exact, and the caller reads the others from the source.
        }
        return rows;
    }

    private Map<Integer, String> readTexts(List<DataType> types, Batch batch, int rowIndex, List<Integer> numbers) {
        if (characterCount > MAX_CHARACTER_COUNT) {
            throw new LivemirrorException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "the values exceed " + MAX_CHARACTER_COUNT + " characters");
        }
        Map<Integer, String> texts = new HashMap<>();
        for (int index = 0; index < numbers.size(); index++) {
            ColumnVector column = batch.columns()[index];
            if (!column.isNull(rowIndex)) {
                String text = new String(
                        TextFormat.format(types.get(index), column, rowIndex, ZoneOffset.UTC), StandardCharsets.UTF_8);
                characterCount += text.length();
                texts.put(numbers.get(index), text);
            }
        }
        return texts;
    }

    /** A wider type can have another text, and that of money depends on the source's locale. */
    private boolean hasSourceText(int number) {
        TableSchema schema = table.getSchema();
        PublishedColumn column = table.getMapping().source().findColumn(number);
        int index = schema.findColumnIndex(table.getMapping().findFilledColumnId(number));
        return column != null
                && index >= 0
                && schema.columns()
                        .get(index)
                        .type()
                        .removeCollation()
                        .equals(column.type().removeCollation())
                && column.type().getScalarKind() != TypeKind.MONEY;
    }

    /** For a composite key, the filter can also match rows that are not among {@code keys}. */
    private String formatFilter(Set<List<String>> keys, List<Integer> keyNumbers) {
        return IntStream.range(0, keyNumbers.size())
                .mapToObj(index -> keys.stream()
                        .map(key -> PostgresNames.quoteLiteral(key.get(index)))
                        .distinct()
                        .collect(Collectors.joining(", ", formatColumn(keyNumbers.get(index)) + " IN (", ")")))
                .collect(Collectors.joining(" AND ", "WHERE ", ""));
    }

    private String formatColumn(int number) {
        return Purge.formatColumnName(table.getMapping().findFilledColumnId(number));
    }
}
