package io.livemirror.session;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.TypeKind;
import io.livemirror.definition.setting.Settings;
import io.livemirror.sql.ast.Statement;
import io.livemirror.sql.relation.Relation.Column;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * The validated options of COPY.
 *
 * @param isAlwaysQuoted by column index, from FORCE_QUOTE
 * @param isQuotedTextNull by column index, from FORCE_NULL
 * @param isUnquotedTextKept by column index, from FORCE_NOT_NULL
 */
record CopyOptions(
        Format format,
        boolean hasHeader,
        byte delimiter,
        byte quote,
        byte escape,
        byte[] nullText,
        boolean[] isAlwaysQuoted,
        boolean[] isQuotedTextNull,
        boolean[] isUnquotedTextKept,
        boolean matchesHeader,
        Charset charset) {
    private static final Set<String> INPUT_OPTION_NAMES = Set.of("force_null", "force_not_null");

    enum Format {
        TEXT(Set.of("format", "encoding", "header", "delimiter", "null")),
        CSV(Set.of(
                "format",
                "encoding",
                "header",
                "delimiter",
                "null",
                "quote",
                "escape",
                "force_quote",
                "force_null",
                "force_not_null")),
        BINARY(Set.of("format", "encoding")),
        BATCHES(Set.of("format"));

        @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
        private final Set<String> optionNames;

        Format(Set<String> optionNames) {
            this.optionNames = optionNames;
        }
    }

    static CopyOptions parse(Map<String, String> options, List<Column> columns, boolean isInput) {
        Format format = parseFormat(options.getOrDefault("format", "text"));
        for (String name : options.keySet()) {
            if (!format.optionNames.contains(name)
                    || (isInput
                            ? name.equals("force_quote") || format == Format.BATCHES
                            : INPUT_OPTION_NAMES.contains(name))) {
                throw LivemirrorException.createUnsupported(
                        (isInput ? "COPY FROM" : "COPY TO") + " option \"" + name + "\" in format " + format);
            }
        }

        Charset charset = switch (options.getOrDefault("encoding", "utf8")
                .toLowerCase(Locale.ROOT)
                .replaceAll("[-_]", "")) {
            case "utf8", "unicode" -> StandardCharsets.UTF_8;
            case "latin1", "iso88591" -> StandardCharsets.ISO_8859_1;
            case "win1252", "windows1252" -> Charset.forName("windows-1252");
            default -> null;
        };
        boolean matchesHeader = isInput && "match".equalsIgnoreCase(options.get("header"));
        if (charset == null || !(isInput || charset.equals(StandardCharsets.UTF_8))) {
            throw LivemirrorException.createUnsupported("COPY encoding " + options.get("encoding"));
        }
        boolean isCsv = format == Format.CSV;
        byte delimiter = parseCharacter("delimiter", options.getOrDefault("delimiter", isCsv ? "," : "\t"));
        String quoteText = options.getOrDefault("quote", "\"");
        byte quote = parseCharacter("quote", quoteText);
        byte escape = parseCharacter("escape", options.getOrDefault("escape", quoteText));
        String nullText = options.getOrDefault("null", isCsv ? "" : "\\N");
        if (isCsv ? delimiter == quote : String.valueOf((char) delimiter).matches("[\\\\.a-z0-9]")) {
            throw createInvalid("COPY delimiter cannot be \"" + (char) delimiter + "\"");
        }
        if (nullText.chars().anyMatch(c -> c == delimiter || c == '\n' || c == '\r' || (isCsv && c == quote))) {
            throw createInvalid("COPY null representation cannot contain the delimiter, the quote or a line break");
        }
        return new CopyOptions(
                format,
                matchesHeader || Settings.parseBooleanOption("header", options.getOrDefault("header", "false")),
                delimiter,
                quote,
                escape,
                nullText.getBytes(StandardCharsets.UTF_8),
                parseColumnList(options.getOrDefault("force_quote", ""), columns),
                parseColumnList(options.getOrDefault("force_null", ""), columns),
                parseColumnList(options.getOrDefault("force_not_null", ""), columns),
                matchesHeader,
                charset);
    }

    /**
     * A binary stream names no types, so its other end would take an opaque value's text for the binary format of the catalog's type.
     *
     * @param describedColumns those that the client has just been told are text, as ADBC is before it copies a query
     */
    void checkOpaqueColumns(List<Column> columns, List<Column> describedColumns) {
        for (Column column : columns) {
            if (format == Format.BINARY
                    && column.type().kind() == TypeKind.OPAQUE
                    && !describedColumns.contains(column)) {
                throw new LivemirrorException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "COPY in binary format is not supported for column \"%s\" of type %s; use the format text or csv, or cast the column to text"
                                .formatted(column.name(), column.type().formatName()));
            }
        }
    }

    private static Format parseFormat(String name) {
        try {
            return Format.valueOf(name.toUpperCase(Locale.ROOT));
        } catch (IllegalArgumentException _) {
            throw createInvalid("COPY format \"" + name + "\" not recognized");
        }
    }

    private static byte parseCharacter(String optionName, String text) {
        if (!text.matches("[\\p{ASCII}&&[^\\r\\n]]")) {
            throw createInvalid("COPY " + optionName + " must be a single one-byte character, and not a line break");
        }
        return (byte) text.charAt(0);
    }

    private static boolean[] parseColumnList(String names, List<Column> columns) {
        List<String> quotedNames = names.isEmpty() || names.equals("*")
                ? List.of()
                : List.of(names.split(Statement.CopyTo.NAME_SEPARATOR, -1));
        List<String> columnNames = columns.stream().map(Column::name).toList();
        for (String name : quotedNames) {
            if (!columnNames.contains(name)) {
                throw new LivemirrorException(SqlState.UNDEFINED_COLUMN, "column \"" + name + "\" does not exist");
            }
        }
        boolean[] flags = new boolean[columns.size()];
        for (int index = 0; index < flags.length; index++) {
            flags[index] = names.equals("*") || quotedNames.contains(columnNames.get(index));
        }
        return flags;
    }

    private static LivemirrorException createInvalid(String message) {
        return new LivemirrorException(SqlState.INVALID_PARAMETER_VALUE, message);
    }
}
