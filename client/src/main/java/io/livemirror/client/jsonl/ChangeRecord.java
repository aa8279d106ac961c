package io.livemirror.client.jsonl;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TextFormat;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The fields of one line of a change log. Its key and row are in {@link #table}. */
final class ChangeRecord {
    private static final int MAX_NUMBER_LENGTH = 150_000;
    private static final Set<String> UNIQUE_NAMES = Set.of("op", "key", "row");
    private static final JsonFactory JSON = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(LineReader.MAX_LINE_BYTES)
                    .maxNumberLength(MAX_NUMBER_LENGTH)
                    .build())
            .build();

    @Nullable
    String operation;

    @Nullable
    RowParser table;

    @Nullable
    Long sequence;

    @Nullable
    Long commitTimestamp;

    @Nullable
    Long timestamp;

    boolean hasKey;
    boolean hasRow;
    private boolean hasSkippedObject;

    /** Parses the current line, or returns null if it is blank. */
    static @Nullable ChangeRecord parse(LineReader line, Function<String, RowParser> tables) throws IOException {
        ChangeRecord parsed = new ChangeRecord();
        if (!parsed.readFields(line, tables)) {
            return null;
        }
        if (parsed.hasSkippedObject && parsed.table != null) {
            // The table's name followed its key or row, so those could not be parsed in the first pass.
            parsed.readFields(line, tables);
        }
        return parsed;
    }

    static LivemirrorException createInvalid(String message) {
        return new LivemirrorException(SqlState.INVALID_TEXT_REPRESENTATION, message);
    }

    void setOperation(String name) {
        operation = name.toLowerCase(Locale.ROOT);
    }

    private boolean readFields(LineReader line, Function<String, RowParser> tables) throws IOException {
        try (JsonParser parser = JSON.createParser(line.getBuffer(), line.getStart(), line.getLength())) {
            if (parser.nextToken() == null) {
                return false;
            }
            if (!parser.isExpectedStartObjectToken()) {
                throw createInvalid("expected one JSON object on each line");
            }
            Set<String> seenNames = new HashSet<>();
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                // Serializers of one record type write null for the fields that an operation lacks.
                if (parser.nextToken() == JsonToken.VALUE_NULL) {
                    continue;
                }
                if (!seenNames.add(name) && UNIQUE_NAMES.contains(name)) {
                    throw createInvalid("field \"%s\" appears twice".formatted(name));
                }
                switch (name) {
                    case "op" -> setOperation(readString(parser));
                    case "table" -> readTable(tables.apply(readString(parser)));
                    case "sequence" -> sequence = readInteger(parser);
                    case "commit_timestamp" -> commitTimestamp = readTimestamp(parser);
                    case "timestamp" -> timestamp = readTimestamp(parser);
                    case "key" -> readObject(parser, line, true);
                    case "row" -> readObject(parser, line, false);
                    default ->
                        throw createInvalid(
                                "field \"%s\" is unknown; expected op, sequence, commit_timestamp, timestamp, table, key or row"
                                        .formatted(name));
                }
            }
            if (parser.nextToken() != null) {
                throw createInvalid("expected one JSON object on each line, but more follows it");
            }
            return true;
        }
    }

    private void readTable(RowParser namedTable) {
        if (table != null && !table.equals(namedTable)) {
            throw createInvalid("field \"table\" appears twice");
        }
        table = namedTable;
    }

    private void readObject(JsonParser parser, LineReader line, boolean isKey) throws IOException {
        if (!parser.isExpectedStartObjectToken()) {
            throw createWrongValue(parser, "an object");
        }
        if (table == null) {
            hasSkippedObject = true;
            parser.skipChildren();
        } else {
            table.parseObject(parser, line, isKey ? table.key : table.row);
        }
        hasKey |= isKey;
        hasRow |= !isKey;
    }

    private static String readString(JsonParser parser) throws IOException {
        if (!parser.hasToken(JsonToken.VALUE_STRING)) {
            throw createWrongValue(parser, "a string");
        }
        return parser.getText();
    }

    private static long readInteger(JsonParser parser) throws IOException {
        try {
            return Long.parseLong(parser.getText().replaceFirst("\\.0$", ""));
        } catch (NumberFormatException e) {
            throw createWrongValue(parser, "a 64-bit integer");
        }
    }

    private static long readTimestamp(JsonParser parser) throws IOException {
        String text = parser.getText();
        if (!parser.hasToken(JsonToken.VALUE_STRING) || text.chars().allMatch(Character::isDigit)) {
            return readInteger(parser);
        }
        if (!startsWithYear(text)) {
            throw createWrongValue(parser, "an ISO 8601 timestamp or microseconds since 1970");
        }
        return parseTimestamp(text);
    }

    static boolean startsWithYear(String text) {
        return text.indexOf('-') == "YYYY".length();
    }

    static long parseTimestamp(String text) {
        return TextFormat.parseLong(DataType.TIMESTAMPTZ, text, ZoneOffset.UTC);
    }

    private static LivemirrorException createWrongValue(JsonParser parser, String expected) throws IOException {
        return createInvalid(
                "field \"%s\" has value %s; expected %s".formatted(parser.currentName(), parser.getText(), expected));
    }
}
