package io.livemirror.connector.mysql.schema;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** Classifies a generated column's expression, in the normalized form of {@code information_schema}. A doubtful one counts as dependent. */
final class GenerationExpression {
    /** The backslash of an escape sequence in a literal. {@code information_schema} doubles it, and writes a single one before each quote. */
    static final String ESCAPE_MARKER = "\\\\";

    private static final Pattern NULL_TEST = Pattern.compile("\\(`[^`]+` is (not )?null\\)");
    private static final Pattern CALL = Pattern.compile("(\\w+)\\(");

    /** The functions whose result no session variable changes, except through the types of their arguments. */
    private static final Pattern INDEPENDENT_FUNCTION = Pattern.compile(
            "json_\\w+|concat|concat_ws|lower|upper|left|right|substr|substring_index|trim|replace|reverse|length|char_length|if|ifnull|nullif|coalesce|greatest|least|abs|floor|ceiling|round|md5|sha|sha2|crc32|hex|unhex|year|month|dayofmonth|hour");

    private final String text;
    private final MysqlColumn column;
    private final List<MysqlColumn> tableColumns;

    GenerationExpression(String text, MysqlColumn column, List<MysqlColumn> tableColumns) {
        this.text = NULL_TEST.matcher(text.toLowerCase(Locale.ROOT)).replaceAll("true");
        this.column = column;
        this.tableColumns = tableColumns;
    }

    boolean dependsOnTimeZone() {
        return column.type().kind() == MysqlType.Kind.TIMESTAMP
                || readsColumnOf(MysqlType.Kind.TIMESTAMP)
                || text.contains("from_unixtime(")
                || text.contains("unix_timestamp(");
    }

    /** Returns whether a variable such as time_zone, lc_time_names, div_precision_increment or sql_mode can change the value. */
    boolean dependsOnSession() {
        return dependsOnTimeZone()
                || text.contains(" / ")
                || text.contains(ESCAPE_MARKER)
                || readsColumnOf(MysqlType.Kind.CHAR)
                || Set.of(MysqlType.Kind.DATETIME, MysqlType.Kind.TIME)
                        .contains(column.type().kind())
                || CALL.matcher(text)
                        .results()
                        .anyMatch(call ->
                                !INDEPENDENT_FUNCTION.matcher(call.group(1)).matches());
    }

    /** The text escapes or encodes a name with other characters, so such a column counts as read. */
    private boolean readsColumnOf(MysqlType.Kind kind) {
        return tableColumns.stream()
                .filter(other -> other.type().kind() == kind)
                .map(other -> other.name().toLowerCase(Locale.ROOT))
                .anyMatch(name -> !name.matches("[\\w $-]+") || text.contains("`" + name + "`"));
    }
}
