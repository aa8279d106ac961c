package io.livemirror.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Pattern;

/** PostgreSQL's text input and output of every type. Input enforces the type's modifiers. */
public final class TextFormat {
    private static final Pattern UUID_DIGITS = Pattern.compile("(?:\\p{XDigit}{4}-?){7}\\p{XDigit}{4}");
    private static final int MAX_QUOTED_LENGTH = 200;

    private TextFormat() {}

    /** Parses a value of a type whose physical type is LONG. */
    public static long parseLong(DataType type, String text, ZoneId zone) {
        TypeKind kind = type.kind();
        return switch (kind) {
            case BOOLEAN -> parseBoolean(text) ? 1 : 0;
            case REAL, DOUBLE -> Double.doubleToLongBits(NumberText.parseFloatingPoint(kind, text));
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
                TypeModifiers.roundTime(type, DateTimeParser.parse(kind, text, zone));
            case NUMERIC -> {
                long unscaled = NumberText.parseShortDecimal(text, type.scale());
                yield ValueValidator.isValidLong(type, unscaled)
                        ? unscaled
                        : Values.toLong(parseObject(type, text, zone));
            }
            default -> NumberText.parseInteger(type, text);
        };
    }

    /** Parses a value of a type whose physical type is BYTES, to the form in which a table stores it. */
    public static byte[] parseBytes(DataType type, String text, ZoneId zone) {
        byte[] shortNumeric = type.kind() == TypeKind.NUMERIC ? NumberText.tryEncodeShortNumeric(type, text) : null;
        if (shortNumeric != null) {
            return shortNumeric;
        }
        if (type.kind() != TypeKind.ARRAY) {
            return Values.toBytes(parseObject(type, text, zone));
        }
        Utf8.checkText(text);
        DataType elementType = type.getElementType();
        DataType storedType = type.withDetails(null).getElementType();
        return ArrayText.rewriteElements(
                        text,
                        element -> formatObject(storedType, parseObject(elementType, element, zone), ZoneOffset.UTC))
                .getBytes(UTF_8);
    }

    /** A stored array has its money in the C locale, and may have an enum label that is newer than {@code type}. */
    static Object parseStoredArray(DataType type, String text) {
        return parseObject(type.withDetails(null), text, ZoneOffset.UTC);
    }

    /** Parses a value of any type to the class that {@link Values} names. */
    public static Object parseObject(DataType type, String text, ZoneId zone) {
        TypeKind kind = type.kind();
        if (kind.getPhysicalType() == PhysicalType.LONG) {
            return Values.fromLong(kind, parseLong(type, text, zone), 0);
        }
        Utf8.checkText(text);
        Object value = switch (kind) {
            case NUMERIC -> NumberText.parseNumeric(text);
            case INTERVAL -> IntervalParser.parse(text);
            case UUID -> parseUuid(text);
            case BYTEA -> ByteaText.parse(text);
            case MONEY -> MoneyFormat.fromType(type).parseAmount(text);
            case INET, CIDR -> InetText.parse(kind, text);
            case ENUM -> type.details() instanceof EnumType definition ? definition.parseLabel(text) : text;
            case JSON -> {
                JsonParser.validate(text);
                yield text;
            }
            case JSONB -> JsonParser.parse(text);
            case REGCLASS, REGTYPE, REGPROC, REGNAMESPACE, REGROLE ->
                new ObjectIdentifier(NumberText.parseInteger(DataType.OID, text), text);
            case ARRAY ->
                Values.mapElements(
                        ArrayText.parse(text), element -> parseObject(type.getElementType(), (String) element, zone));
            default -> text;
        };
        return TypeModifiers.applyModifiers(type, value, false);
    }

    /** Returns the UTF-8 text of a row that is not null. */
    public static byte[] format(DataType type, ColumnVector vector, int rowIndex, ZoneId zone) {
        if (vector instanceof LongVector longs) {
            byte[] text = ShortValueText.formatValue(type.kind(), longs.values()[rowIndex], longs.scale(), zone);
            if (text != null) {
                return text;
            }
        }
        return switch (type.kind()) {
            case TEXT, VARCHAR, NAME, JSON, JSONB, CITEXT, INET, CIDR, ENUM -> Values.copyBytes(vector, rowIndex);
            default ->
                formatObject(type, Values.read(type, vector, rowIndex), zone).getBytes(UTF_8);
        };
    }

    public static String formatObject(DataType type, Object value, ZoneId zone) {
        return switch (type.kind()) {
            case BOOLEAN -> (Boolean) value ? "t" : "f";
            case REAL, DOUBLE -> NumberText.formatFloatingPoint(type.kind(), (Double) value);
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> DateTimeText.format(type.kind(), (Long) value, zone);
            case CHAR -> TypeModifiers.addPadding(type, (String) value);
            case UUID ->
                new StringBuilder(HexFormat.of().formatHex((byte[]) value))
                        .insert(20, '-')
                        .insert(16, '-')
                        .insert(12, '-')
                        .insert(8, '-')
                        .toString();
            case BYTEA -> "\\x" + HexFormat.of().formatHex((byte[]) value);
            case JSONB -> ((JsonValue) value).format();
            case OPAQUE -> OpaqueType.formatValue(type, (String) value, zone);
            case JSONPATH -> throw LivemirrorException.createUnsupported("the output of a jsonpath value");
            case MONEY -> MoneyFormat.fromType(type).formatAmount((Money) value);
            case REGCLASS, REGTYPE, REGPROC, REGNAMESPACE, REGROLE -> ((ObjectIdentifier) value).name();
            case ARRAY ->
                type.details() instanceof SmallintVector
                        ? SmallintVector.formatValue((List<?>) value)
                        : ArrayText.format(Values.mapElements(
                                value, element -> formatObject(type.getElementType(), element, zone)));
            default -> value.toString();
        };
    }

    private static boolean parseBoolean(String text) {
        return switch (trimWhitespace(text).toLowerCase(Locale.ROOT)) {
            case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
            case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
            default -> throw createInvalidSyntax(TypeKind.BOOLEAN, text);
        };
    }

    private static byte[] parseUuid(String text) {
        if (isCanonicalUuid(text)) {
            UUID uuid = UUID.fromString(text);
            return ByteBuffer.allocate(2 * Long.BYTES)
                    .putLong(uuid.getMostSignificantBits())
                    .putLong(uuid.getLeastSignificantBits())
                    .array();
        }
        String digits = text.startsWith("{") && text.endsWith("}") ? text.substring(1, text.length() - 1) : text;
        if (!UUID_DIGITS.matcher(digits).matches()) {
            throw createInvalidSyntax(TypeKind.UUID, text);
        }
        return HexFormat.of().parseHex(digits.replace("-", ""));
    }

    private static boolean isCanonicalUuid(String text) {
        boolean isCanonical = text.length() == 36;
        for (int index = 0; isCanonical && index < text.length(); index++) {
            char character = text.charAt(index);
            isCanonical = (index == 8 || index == 13 || index == 18 || index == 23)
                    ? character == '-'
                    : HexFormat.isHexDigit(character);
        }
        return isCanonical;
    }

    static boolean isWhitespace(int character) {
        return character == ' ' || (character >= '\t' && character <= '\r');
    }

    /** Removes the ASCII whitespace that input functions ignore at both ends. */
    public static String trimWhitespace(String text) {
        int start = 0;
        int end = text.length();
        while (start < end && isWhitespace(text.charAt(start))) {
            start++;
        }
        while (end > start && isWhitespace(text.charAt(end - 1))) {
            end--;
        }
        return text.substring(start, end);
    }

    static LivemirrorException createInvalidSyntax(TypeKind kind, String text) {
        boolean isTemporal = kind.getCategory() == 'D' || kind == TypeKind.INTERVAL;
        String typeName = kind == TypeKind.ARRAY ? "array" : kind.getSqlName().replace(" without time zone", "");
        String quoted = text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
        return new LivemirrorException(
                isTemporal ? SqlState.INVALID_DATETIME_FORMAT : SqlState.INVALID_TEXT_REPRESENTATION,
                "invalid input syntax for type " + typeName + ": \"" + quoted + "\"");
    }
}
