package io.livemirror.connector.mysql.schema;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TextFormat;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A column's definition in ADD, MODIFY or CHANGE. An attribute that could give it unknown values is unknown syntax. */
final class ColumnClause {
    final String name;
    final MysqlType type;
    boolean isFirst;

    @Nullable
    String predecessorName;

    private boolean isNullable = true;
    private boolean hasNullAttribute;
    private boolean isAutoIncrement;
    private boolean hasClockDefault;
    private SqlTokens.@Nullable Token defaultLiteral;

    ColumnClause(SqlTokens tokens) {
        name = tokens.readName();
        type = MysqlType.parse(tokens);
        while (!tokens.isAtEnd()) {
            if (tokens.acceptKeywords("CHARACTER", "SET")
                    || tokens.acceptKeywords("CHARSET")
                    || tokens.acceptKeywords("COLLATE")) {
                SqlTokens.requireSyntax(!tokens.readToken().text().equalsIgnoreCase("binary"));
            } else if (tokens.acceptKeywords("NOT", "NULL")) {
                isNullable = false;
            } else if (tokens.acceptKeywords("ON", "UPDATE")) {
                SqlTokens.requireSyntax(acceptClock(tokens));
            } else {
                switch (tokens.readKeyword()) {
                    case "NULL" -> isNullable = hasNullAttribute = true;
                    case "DEFAULT" -> parseDefault(tokens);
                    case "AUTO_INCREMENT" -> isAutoIncrement = true;
                    case "COMMENT" -> tokens.readToken();
                    case "UNIQUE" -> tokens.acceptKeywords("KEY");
                    case "FIRST" -> isFirst = true;
                    case "AFTER" -> predecessorName = tokens.readName();
                    case "VISIBLE", "INVISIBLE" -> {}
                    default -> throw new SqlTokens.UnknownSyntaxException();
                }
            }
        }
    }

    MysqlColumn createColumn(int number, @Nullable String missingValue) {
        return new MysqlColumn(
                number,
                name,
                type,
                isNullable,
                isAutoIncrement,
                isAutoIncrement || hasClockDefault || defaultLiteral != null,
                false,
                false,
                missingValue);
    }

    /** Returns whether giving {@code old} this definition in strict mode leaves its values as they are. */
    boolean keepsValuesOf(MysqlColumn old) {
        return old.type().keepsValuesAs(type)
                && (!isAutoIncrement || old.isAutoIncrement())
                && !(old.isNullable() && mayReplaceNullWithClock());
    }

    /** Returns the text, in the mirror's format, of the value that adding this column gives to the existing rows. */
    @Nullable
    String computeMissingValue() {
        SqlTokens.requireSyntax(!isAutoIncrement && !hasClockDefault && !mayReplaceNullWithClock());
        if (defaultLiteral == null) {
            return isNullable ? null : getImplicitDefault();
        }
        String text = defaultLiteral.text();
        // The server rounds, trims or converts any other spelling.
        boolean isExactString = defaultLiteral.kind() == SqlTokens.Kind.STRING
                && text.equals(text.stripTrailing())
                && text.matches("[ -~]*");
        SqlTokens.requireSyntax(
                switch (type.kind()) {
                    case INTEGER -> text.matches("-?\\d+");
                    case DECIMAL -> text.matches("-?\\d+(\\.\\d{0," + type.scale() + "})?");
                    case FLOAT, DOUBLE -> text.matches("\\d{1,6}(\\.0*)?");
                    case CHAR, VARCHAR -> isExactString;
                    case ENUM -> isExactString && type.labels().contains(text);
                    case DATE -> text.matches("[1-9]\\d{3}-\\d\\d-\\d\\d");
                    case DATETIME -> text.matches("[1-9]\\d{3}-\\d\\d-\\d\\d \\d\\d:\\d\\d:\\d\\d");
                    default -> false;
                });
        return normalizeText(text);
    }

    /** A TIMESTAMP is NOT NULL by default without {@code explicit_defaults_for_timestamp}, and can then take the clock for NULL. */
    private boolean mayReplaceNullWithClock() {
        return type.kind() == MysqlType.Kind.TIMESTAMP && !(hasNullAttribute && isNullable);
    }

    private String getImplicitDefault() {
        return switch (type.kind()) {
            case INTEGER, DECIMAL, FLOAT, DOUBLE -> normalizeText("0");
            case CHAR, VARCHAR, TEXT, SET -> "";
            default -> throw new SqlTokens.UnknownSyntaxException();
        };
    }

    private String normalizeText(String text) {
        try {
            DataType mirrored = type.toMirroredType();
            return TextFormat.formatObject(
                    mirrored, TextFormat.parseObject(mirrored, text, ZoneOffset.UTC), ZoneOffset.UTC);
        } catch (LivemirrorException _) {
            throw new SqlTokens.UnknownSyntaxException();
        }
    }

    private void parseDefault(SqlTokens tokens) {
        hasClockDefault = acceptClock(tokens);
        defaultLiteral = null;
        if (hasClockDefault || tokens.acceptKeywords("NULL")) {
            return;
        }
        String sign = tokens.acceptKeywords("-") ? "-" : "";
        SqlTokens.Token literal = tokens.readToken();
        int truthValue = List.of("FALSE", "TRUE").indexOf(literal.getKeyword());
        SqlTokens.requireSyntax(
                truthValue >= 0 || literal.kind() == SqlTokens.Kind.NUMBER || literal.kind() == SqlTokens.Kind.STRING);
        defaultLiteral = new SqlTokens.Token(literal.kind(), sign + (truthValue < 0 ? literal.text() : truthValue));
    }

    private static boolean acceptClock(SqlTokens tokens) {
        boolean isClock = tokens.acceptKeywords("CURRENT_TIMESTAMP") || tokens.acceptKeywords("NOW");
        if (isClock && tokens.peekKeyword().equals("(")) {
            tokens.readGroup();
        }
        return isClock;
    }
}
