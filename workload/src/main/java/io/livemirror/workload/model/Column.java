package io.livemirror.workload.model;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.TypeKind;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * A column of a generated table. A row is a {@code long[]}: numerics are unscaled, timestamps are microseconds, and
 * text is the argument of {@code textEncoder}.
 *
 * @param index the column's index in its table's rows
 */
public record Column(
        int index,
        String name,
        DataType type,
        boolean nullable,
        @Nullable TextEncoder textEncoder) {
    /** Stands for SQL's null in a generated row. */
    public static final long NULL = Long.MIN_VALUE;

    /** Stands for a value that an update does not carry. */
    public static final long OMITTED = Long.MIN_VALUE + 1;

    public static Column of(int index, String name, DataType type) {
        return new Column(index, name, type, false, null);
    }

    public static Column ofText(int index, String name, TextEncoder textEncoder) {
        return new Column(index, name, DataType.TEXT, false, textEncoder);
    }

    static Column ofUuid(int index, String name) {
        return new Column(index, name, DataType.UUID, false, RandomText::encodeUuid);
    }

    /** Returns the encoder of the bytes that the Java client takes for a value, or null if it takes a long. */
    public @Nullable TextEncoder createClientEncoder() {
        if (type.kind() == TypeKind.NUMERIC && type.getPhysicalType() == PhysicalType.BYTES) {
            return (value, target) -> RandomText.appendBytes(Numeric.encodeUnscaled(value, type.scale()), target, 0);
        }
        return type.kind() == TypeKind.UUID ? RandomText::encodeBinaryUuid : textEncoder;
    }

    Column allowNulls() {
        return new Column(index, name, type, true, textEncoder);
    }

    /** Returns {@code value} as text that PostgreSQL accepts, or null. Timestamps are in ISO 8601. */
    public @Nullable String formatValue(long value) {
        if (value == NULL) {
            return null;
        }
        if (textEncoder != null) {
            byte[] text = new byte[TextEncoder.MAX_LENGTH];
            return new String(text, 0, textEncoder.encodeText(value, text), StandardCharsets.US_ASCII);
        }
        return switch (type.kind()) {
            case BOOLEAN -> Boolean.toString(value != 0);
            case NUMERIC -> BigDecimal.valueOf(value, type.scale()).toPlainString();
            case TIMESTAMPTZ -> Timestamps.toInstant(value).toString();
            default -> Long.toString(value);
        };
    }

    /** Returns whether a value needs quotes in SQL and JSON. */
    public boolean isQuoted() {
        return textEncoder != null || type.kind() == TypeKind.TIMESTAMPTZ;
    }

    public String formatLiteral(long value) {
        return isQuoted() ? "'" + formatValue(value) + "'" : String.valueOf(formatValue(value));
    }

    public String formatDefinition() {
        String modifiers = type.kind() == TypeKind.NUMERIC ? "(%d,%d)".formatted(type.precision(), type.scale()) : "";
        return name + " " + type.kind().getSqlName() + modifiers + (nullable ? "" : " NOT NULL");
    }
}
