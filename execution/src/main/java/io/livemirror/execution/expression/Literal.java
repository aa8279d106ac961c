package io.livemirror.execution.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.livemirror.core.type.DataType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A constant. The value is {@code longValue} if the type's physical type is LONG (unscaled, for a short numeric), and
 * {@code bytesValue} otherwise.
 */
@JsonTypeName("1")
public record Literal(DataType type, @JsonProperty("isNull") boolean isNull, long longValue, byte[] bytesValue)
        implements Expression {
    private static final byte[] NO_BYTES = {};
    public static final Literal TRUE = ofLong(DataType.BOOLEAN, 1);
    public static final Literal FALSE = ofLong(DataType.BOOLEAN, 0);

    public static Literal ofNull(DataType type) {
        return new Literal(type, true, 0, NO_BYTES);
    }

    public static Literal ofLong(DataType type, long value) {
        return new Literal(type, false, value, NO_BYTES);
    }

    public static Literal ofBytes(DataType type, byte[] value) {
        return new Literal(type, false, 0, value);
    }

    public static Literal ofBoolean(boolean value) {
        return value ? TRUE : FALSE;
    }

    public static Literal ofText(String value) {
        return ofBytes(DataType.TEXT, value.getBytes(UTF_8));
    }

    /** Returns a quoted SQL literal, whose type its context decides. */
    public static Literal ofUnknown(String value) {
        return ofBytes(DataType.UNKNOWN, value.getBytes(UTF_8));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Literal literal
                && type.equals(literal.type)
                && isNull == literal.isNull
                && longValue == literal.longValue
                && Arrays.equals(bytesValue, literal.bytesValue);
    }

    @Override
    public int hashCode() {
        return (type.hashCode() * 31 + Long.hashCode(longValue)) * 31 + Arrays.hashCode(bytesValue);
    }
}
