package io.livemirror.connector.mysql.schema;

import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A column's definition in ADD, MODIFY or CHANGE. An attribute that could give it unknown values is unknown syntax. */
final class ColumnClause {
    /** Strict mode either rejects a conversion to one of these, or keeps every character. */
    private static final Set<String> EXACT_CHARACTER_SETS =
            Set.of("utf8mb4", "utf8mb3", "ucs2", "utf16", "utf16le", "utf32", "latin1", "ascii");

    private static final int MAX_CHARACTER_BYTES = 4;

    final String name;
    final MysqlType type;

    /** Whether the type is a float or a double with a number of digits, to which the server rounds its values. */
    final boolean hasDeclaredDigits;

    /** Null if it is unknown, or if the type has none. */
    @Nullable
    String characterSetName;

    boolean inheritsCharacterSet;
    boolean isFirst;

    @Nullable
    String predecessorName;

    private final LoggedStatement statement;
    private final boolean mayRejectNegatives;
    private boolean isNullable = true;
    private boolean hasNullAttribute;
    private boolean isAutoIncrement;
    private boolean hasDefault;
    private @Nullable DefaultLiteral defaultLiteral;

    ColumnClause(SqlTokens tokens, LoggedStatement statement, @Nullable String tableCharacterSetName) {
        this.statement = statement;
        name = tokens.readName();
        int typeIndex = tokens.getIndex();
        type = MysqlType.parse(tokens);
        hasDeclaredDigits = type.isFloat() && tokens.hasReadKeyword(",", typeIndex);
        // MysqlType has the sign only of an integer.
        mayRejectNegatives = type.kind() != MysqlType.Kind.INTEGER
                && (tokens.hasReadKeyword("UNSIGNED", typeIndex) || tokens.hasReadKeyword("ZEROFILL", typeIndex));
        inheritsCharacterSet = type.hasCharacterSet();
        while (!tokens.isAtEnd()) {
            parseAttribute(tokens);
        }
        if (inheritsCharacterSet) {
            characterSetName = tableCharacterSetName;
        }
        SqlTokens.requireSyntax(!"binary".equals(characterSetName));
    }

    /** Returns the character set that {@code name}, which can also be that of a collation, stands for. */
    static String normalizeCharacterSetName(String name) {
        String setName = name.toLowerCase(Locale.ROOT).replaceFirst("_.*", "");
        return setName.equals("utf8") ? "utf8mb3" : setName;
    }

    MysqlColumn createColumn(int number, @Nullable String missingValue, boolean recordsCharacterSet) {
        return new MysqlColumn(
                number,
                name,
                type,
                isNullable,
                isAutoIncrement,
                isAutoIncrement || hasDefault,
                false,
                false,
                missingValue,
                recordsCharacterSet && type.hasCharacterSet() ? characterSetName : null);
    }

    /** Returns whether giving {@code old} this definition leaves its values as they are. */
    boolean keepsValuesOf(MysqlColumn old) {
        boolean replacesNull = old.isNullable() && (!isNullable || mayBeImplicitlyNotNull());
        boolean keepsCharacterSet = characterSetName != null && characterSetName.equals(old.characterSetName());
        // Without strict mode, the server replaces what does not fit, and accepts labels that are equal.
        boolean hasOnlyValidValues = !replacesNull
                && !mayRejectNegatives
                && type.labels().isEmpty()
                && old.type().fitsInto(type)
                && (keepsCharacterSet || !type.hasCharacterSet());
        return old.type().keepsValuesAs(type)
                && (statement.mode().isStrict() || hasOnlyValidValues)
                && !hasDeclaredDigits
                // In a DeclaredTable, FLOAT also stands for an unknown type.
                && !(type.kind() == MysqlType.Kind.FLOAT && statement.settings().equals(SessionSettings.UNKNOWN))
                && (!isAutoIncrement || old.isAutoIncrement())
                // Even strict mode replaces NULL with the clock, or with the next number.
                && !(replacesNull && (type.kind() == MysqlType.Kind.TIMESTAMP || isAutoIncrement))
                && !(old.type().kind() == MysqlType.Kind.CHAR
                        && type.kind() != MysqlType.Kind.CHAR
                        && statement.mode().padsCharValues())
                && (!type.hasCharacterSet() || keepsTextsOf(old, keepsCharacterSet));
    }

    /** Returns the text, in the mirror's format, of the value that adding this column gives to the existing rows. */
    @Nullable
    String computeMissingValue() {
        SqlTokens.requireSyntax(
                !isAutoIncrement && !mayBeImplicitlyNotNull() && hasDefault == (defaultLiteral != null));
        if (defaultLiteral != null) {
            return defaultLiteral.formatValue(this, statement);
        }
        return isNullable
                ? null
                : switch (type.kind()) {
                    case INTEGER, DECIMAL, FLOAT, DOUBLE, BIT -> DefaultLiteral.normalizeText(type, "0");
                    case CHAR, VARCHAR, TEXT, SET -> "";
                    default -> throw new SqlTokens.UnknownSyntaxException();
                };
    }

    /** The size of a TEXT is in bytes. Even strict mode silently removes the trailing spaces that exceed it. */
    private boolean keepsTextsOf(MysqlColumn old, boolean keepsCharacterSet) {
        if (!keepsCharacterSet && characterSetName != null && !EXACT_CHARACTER_SETS.contains(characterSetName)) {
            return false;
        }
        if (type.kind() != MysqlType.Kind.TEXT || type.length() == Integer.BYTES) {
            return true;
        }
        boolean keepsBytes =
                keepsCharacterSet || ("utf8mb3".equals(old.characterSetName()) && "utf8mb4".equals(characterSetName));
        if (old.type().kind() == MysqlType.Kind.TEXT) {
            return keepsBytes || type.length() > old.type().length();
        }
        // A VARCHAR has fewer bytes than any TEXT but the smallest.
        return (keepsBytes && type.length() > 1)
                || (long) old.type().length() * MAX_CHARACTER_BYTES < 1L << (Byte.SIZE * type.length());
    }

    /** A TIMESTAMP is NOT NULL by default without {@code explicit_defaults_for_timestamp}, and can then take the clock for NULL. */
    private boolean mayBeImplicitlyNotNull() {
        return type.kind() == MysqlType.Kind.TIMESTAMP
                && !statement.settings().hasExplicitTimestampDefaults()
                && !(hasNullAttribute && isNullable);
    }

    private void parseAttribute(SqlTokens tokens) {
        if (tokens.acceptKeywords("CHARACTER", "SET")
                || tokens.acceptKeywords("CHARSET")
                || tokens.acceptKeywords("COLLATE")) {
            characterSetName = normalizeCharacterSetName(tokens.readToken().text());
            inheritsCharacterSet = false;
        } else if (tokens.acceptKeywords("NOT", "NULL")) {
            isNullable = false;
        } else if (tokens.acceptKeywords("ON", "UPDATE")) {
            SqlTokens.requireSyntax(acceptClock(tokens));
        } else if (!tokens.acceptKeywords("NOT", "ENFORCED")) {
            switch (tokens.readKeyword()) {
                case "NULL" -> isNullable = hasNullAttribute = true;
                case "DEFAULT" -> {
                    hasDefault = !tokens.acceptKeywords("NULL");
                    defaultLiteral = !hasDefault || acceptClock(tokens) ? null : DefaultLiteral.parse(tokens);
                }
                case "AUTO_INCREMENT" -> {
                    // It implies NOT NULL, which only a later NULL overrides.
                    isAutoIncrement = true;
                    isNullable = false;
                }
                case "COMMENT", "COLUMN_FORMAT", "STORAGE", "SRID" -> tokens.readToken();
                case "UNIQUE" -> tokens.acceptKeywords("KEY");
                case "CONSTRAINT" -> {
                    if (!tokens.peekKeyword().equals("CHECK")) {
                        tokens.readName();
                    }
                }
                case "CHECK" -> tokens.readGroup();
                case "FIRST" -> isFirst = true;
                case "AFTER" -> predecessorName = tokens.readName();
                // BINARY selects a collation.
                case "VISIBLE", "INVISIBLE", "ENFORCED", "BINARY" -> {}
                default -> throw new SqlTokens.UnknownSyntaxException();
            }
        }
    }

    private static boolean acceptClock(SqlTokens tokens) {
        boolean isClock = Stream.of("CURRENT_TIMESTAMP", "NOW", "LOCALTIME", "LOCALTIMESTAMP")
                .anyMatch(tokens::acceptKeywords);
        if (isClock && tokens.peekKeyword().equals("(")) {
            tokens.readGroup();
        }
        return isClock;
    }
}
