package io.livemirror.execution.function;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.ExpressionResolver;
import io.livemirror.execution.expression.Literal;
import java.util.HexFormat;
import java.util.List;

/**
 * The cast of text through {@code bit(n)} to an integer. There is no bit string type, but this is PostgreSQL's idiom for
 * reading hexadecimal digits, as in {@code ('x' || md5(key))::bit(64)::bigint}.
 */
public final class BitStringFunctions {
    private BitStringFunctions() {}

    static void register(FunctionRegistry registry) {
        registry.addFunction(
                "bits_to_int4(text, int4) int4", row -> (long) (int) parseBits(row.getString(0), row.getInt(1)));
        registry.addFunction("bits_to_int8(text, int4) int8", row -> parseBits(row.getString(0), row.getInt(1)));
    }

    /** Returns {@code text::bit(bitCount)::type}, or fails with 0A000 for other types or more bits than {@code type} has. */
    public static Expression resolveCast(Expression text, int bitCount, DataType type) {
        int maxBitCount = type.equals(DataType.BIGINT) ? Long.SIZE : type.equals(DataType.INTEGER) ? Integer.SIZE : 0;
        boolean isText = text.type().kind().isString() || text.type().kind() == TypeKind.UNKNOWN;
        if (!isText || bitCount < 1 || bitCount > maxBitCount) {
            throw LivemirrorException.createUnsupported("a cast of %s through bit(%d) to %s"
                    .formatted(text.type().formatName(), bitCount, type.formatName()));
        }
        return ExpressionResolver.resolveFunction(
                maxBitCount == Long.SIZE ? "bits_to_int8" : "bits_to_int4",
                List.of(text, Literal.ofLong(DataType.INTEGER, bitCount)));
    }

    /** Returns the first {@code bitCount} bits, padded with zeros, of binary digits or of hexadecimal ones after an x. */
    private static long parseBits(String text, int bitCount) {
        boolean isHexadecimal = text.regionMatches(true, 0, "x", 0, 1);
        int digitBitCount = isHexadecimal ? 4 : 1;
        long leadingBits = 0;
        int shift = Long.SIZE - digitBitCount;
        for (int index = (isHexadecimal || text.regionMatches(true, 0, "b", 0, 1)) ? 1 : 0;
                index < text.length();
                index++) {
            char digit = text.charAt(index);
            if (!HexFormat.isHexDigit(digit) || HexFormat.fromHexDigit(digit) >= (1 << digitBitCount)) {
                throw new LivemirrorException(
                        SqlState.INVALID_TEXT_REPRESENTATION,
                        "\"%s\" is not a valid %s digit".formatted(digit, isHexadecimal ? "hexadecimal" : "binary"));
            }
            if (shift >= 0) {
                leadingBits |= (long) HexFormat.fromHexDigit(digit) << shift;
                shift -= digitBitCount;
            }
        }
        return leadingBits >>> (Long.SIZE - bitCount);
    }
}
