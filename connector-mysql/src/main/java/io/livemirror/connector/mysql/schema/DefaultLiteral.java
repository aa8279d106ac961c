package io.livemirror.connector.mysql.schema;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TextFormat;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A constant in a column's DEFAULT. A bit literal, TRUE and FALSE have their number as {@code text}. */
record DefaultLiteral(Form form, String text, boolean hasBackslash) {
    private static final String DATE = "[1-9]\\d{3}-\\d\\d-\\d\\d";
    private static final String ZERO_DATE = "0000-00-00( 00:00:00(\\.0*)?)?";
    private static final String PRINTABLE_ASCII = "[ -~]*";
    private static final Set<String> EXACT_CHARACTER_SETS = Set.of("utf8mb4", "utf8mb3", "latin1");

    enum Form {
        NUMBER,
        STRING,
        BITS
    }

    DefaultLiteral(Form form, String text) {
        this(form, text, false);
    }

    /** Consumes a default other than NULL and the clock. Returns null for an expression, or a literal of another form. */
    static @Nullable DefaultLiteral parse(SqlTokens tokens) {
        if (tokens.peekKeyword().equals("(")) {
            tokens.readGroup();
            return null;
        }
        String sign = tokens.acceptKeywords("-") ? "-" : "";
        tokens.acceptKeywords("+");
        String prefix = sign + (tokens.acceptKeywords(".") ? "0." : "");
        SqlTokens.Token token = tokens.readToken();
        if (token.kind() == SqlTokens.Kind.NUMBER) {
            return new DefaultLiteral(Form.NUMBER, prefix + token.text());
        }
        SqlTokens.requireSyntax(prefix.isEmpty());
        if (token.kind() == SqlTokens.Kind.STRING) {
            return new DefaultLiteral(Form.STRING, token.text(), token.hasBackslash());
        }
        if (tokens.peekToken().kind() == SqlTokens.Kind.STRING) {
            String content = tokens.readToken().text();
            return token.getKeyword().equals("B") && content.matches("[01]+")
                    ? new DefaultLiteral(Form.BITS, new BigInteger(content, 2).toString())
                    : null;
        }
        int truthValue = List.of("FALSE", "TRUE").indexOf(token.getKeyword());
        SqlTokens.requireSyntax(truthValue >= 0 || token.text().matches("0[xb]\\p{XDigit}+"));
        return truthValue < 0 ? null : new DefaultLiteral(Form.NUMBER, Integer.toString(truthValue));
    }

    /** Returns the value that {@code column} stores for this literal, in the mirror's format. The server can round, trim or convert any spelling that this rejects. */
    String formatValue(ColumnClause column, LoggedStatement statement) {
        // The server parses a prepared statement under the sql_mode of PREPARE, but logs that of EXECUTE.
        // StatementEffect, whose settings are unknown, does not use the value.
        SqlTokens.requireSyntax(!hasBackslash || statement.settings().equals(SessionSettings.UNKNOWN));
        MysqlType type = column.type;
        String fraction = "(\\.\\d{1," + Math.max(type.scale(), 1) + "})" + (type.scale() == 0 ? "{0}" : "?");
        String dateTime = DATE + "( \\d\\d:\\d\\d:\\d\\d" + fraction + ")?";
        return normalizeText(
                type,
                switch (type.kind()) {
                    case INTEGER, DECIMAL ->
                        new BigDecimal(requireMatch("-?\\d+(\\.\\d{0," + type.scale() + "}0*)?"))
                                .stripTrailingZeros()
                                .toPlainString();
                    case FLOAT, DOUBLE -> formatFloat(column);
                    case BIT -> {
                        SqlTokens.requireSyntax(form != Form.STRING);
                        yield requireMatch("\\d+");
                    }
                    case YEAR -> requireMatch("[12]\\d{3}");
                    case TIME -> requireMatch("-?[1-7]?\\d\\d:[0-5]\\d:[0-5]\\d" + fraction);
                    case DATE -> text.matches(ZERO_DATE) ? "-infinity" : requireMatch(DATE);
                    case DATETIME -> text.matches(ZERO_DATE) ? "-infinity" : requireMatch(dateTime);
                    case TIMESTAMP -> {
                        if (text.matches(ZERO_DATE)) {
                            yield "-infinity";
                        }
                        ZoneOffset offset = statement.settings().findFixedOffset();
                        SqlTokens.requireSyntax(offset != null);
                        yield requireMatch(dateTime) + (text.matches(DATE) ? " 00:00:00" : "") + offset;
                    }
                    case CHAR, VARCHAR, ENUM, SET -> formatString(column, statement);
                    case BINARY, VARBINARY -> {
                        SqlTokens.requireSyntax(
                                form == Form.STRING && statement.settings().literalCharacterSetName() != null);
                        byte[] bytes = requireMatch(PRINTABLE_ASCII).getBytes(US_ASCII);
                        int length = type.kind() == MysqlType.Kind.BINARY ? type.length() : bytes.length;
                        yield "\\x" + HexFormat.of().formatHex(Arrays.copyOf(bytes, length));
                    }
                    case TEXT, BLOB, JSON -> throw new SqlTokens.UnknownSyntaxException();
                });
    }

    static String normalizeText(MysqlType type, String text) {
        try {
            DataType mirrored = type.toMirroredType();
            return TextFormat.formatObject(
                    mirrored, TextFormat.parseObject(mirrored, text, ZoneOffset.UTC), ZoneOffset.UTC);
        } catch (LivemirrorException _) {
            throw new SqlTokens.UnknownSyntaxException();
        }
    }

    /** The server parses a double, and narrows that. Declared digits round it, which only keeps an integer for sure. */
    private String formatFloat(ColumnClause column) {
        double value = Double.parseDouble(requireMatch(
                column.hasDeclaredDigits ? "-?\\d{1,6}(\\.0*)?" : "-?\\d{1,20}(\\.\\d{0,20})?([eE][-+]?\\d{1,2})?"));
        SqlTokens.requireSyntax(value != 0 || !text.startsWith("-"));
        return column.type.kind() == MysqlType.Kind.FLOAT ? Float.toString((float) value) : Double.toString(value);
    }

    private String formatString(ColumnClause column, LoggedStatement statement) {
        MysqlType type = column.type;
        boolean hasLabels = type.kind() == MysqlType.Kind.ENUM || type.kind() == MysqlType.Kind.SET;
        boolean isStrict = statement.mode().isStrict();
        if (form != Form.STRING) {
            // A number selects labels by their positions.
            SqlTokens.requireSyntax(!hasLabels && form == Form.NUMBER);
            return requireMatch("0|-?[1-9]\\d{0,17}");
        }
        SqlTokens.requireSyntax(text.codePointCount(0, text.length()) <= type.length() || hasLabels);
        SqlTokens.requireSyntax(type.kind() == MysqlType.Kind.VARCHAR || !text.endsWith(" "));
        if (!text.matches(PRINTABLE_ASCII)) {
            // Strict mode rejects a character that the column's set lacks, and these sets convert back exactly.
            String literalSetName = statement.settings().literalCharacterSetName();
            SqlTokens.requireSyntax(isStrict
                    && literalSetName != null
                    && column.characterSetName != null
                    && EXACT_CHARACTER_SETS.contains(literalSetName)
                    && EXACT_CHARACTER_SETS.contains(column.characterSetName));
            requireMatch("utf8mb4".equals(literalSetName) ? "[^\\x00\\uFFFD]*" : "[\\x01-\\uFFFC]*");
        }
        if (hasLabels) {
            List<String> members = type.kind() == MysqlType.Kind.ENUM
                    ? List.of(text)
                    : text.isEmpty() ? List.of() : List.of(text.split(",", -1));
            SqlTokens.requireSyntax(
                    type.labels().stream().filter(members::contains).toList().equals(members));
            // Only strict mode rejects labels that are equal in the column's collation. A value means the first of
            // those.
            SqlTokens.requireSyntax(
                    isStrict || members.isEmpty() || text.equals(type.labels().getFirst()));
        }
        return text;
    }

    private String requireMatch(String regex) {
        SqlTokens.requireSyntax(text.matches(regex));
        return text;
    }
}
