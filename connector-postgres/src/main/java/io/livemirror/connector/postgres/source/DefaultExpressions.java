package io.livemirror.connector.postgres.source;

import io.livemirror.connector.runtime.table.ColumnDefault;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognizes the constants among the defaults that {@code pg_get_expr} prints. */
final class DefaultExpressions {
    /** The meaning of a backslash depends on {@code standard_conforming_strings}. */
    private static final Pattern TYPED_LITERAL = Pattern.compile("'([^\\\\]*)'::([a-z ]+)");

    private static final Set<String> EXACT_NUMBER_TYPES = Set.of("smallint", "integer", "bigint", "numeric");

    private DefaultExpressions() {}

    /** Reads the current row of the query of a publication's columns. */
    static ColumnDefault readDefault(ResultSet row) throws SQLException {
        String expression = row.getString("default_expression");
        return new ColumnDefault(
                row.getBoolean("has_default"),
                !row.getBoolean("is_not_null"),
                expression == null ? null : findConstant(expression, row.getString("type_name")),
                row.getBoolean("has_variable_default"),
                true,
                false);
    }

    /** Returns the input text of {@code expression} for the type {@code typeName}, or null unless it is a literal that no cast alters. */
    static @Nullable String findConstant(String expression, String typeName) {
        boolean isNumber =
                EXACT_NUMBER_TYPES.contains(typeName) || typeName.equals("real") || typeName.equals("double precision");
        if (expression.matches(isNumber ? "\\d+(\\.\\d+)?" : "true|false")) {
            return isNumber || typeName.equals("boolean") ? expression : null;
        }
        Matcher literal = TYPED_LITERAL.matcher(expression);
        return literal.matches()
                        && !literal.group(1).replace("''", "").contains("'")
                        && (literal.group(2).equals(typeName)
                                || (isNumber && EXACT_NUMBER_TYPES.contains(literal.group(2))))
                ? literal.group(1).replace("''", "'")
                : null;
    }
}
