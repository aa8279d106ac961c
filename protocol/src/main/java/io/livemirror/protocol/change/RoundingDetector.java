package io.livemirror.protocol.change;

import io.livemirror.core.type.ArrayText;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeKind;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.Arrays;

/** Finds the values that a wider type of their column would have kept more exactly. */
final class RoundingDetector {
    private RoundingDetector() {}

    /** Returns whether parsing the valid {@code text} as {@code type} loses digits or trailing spaces. */
    static boolean isRounded(DataType type, String text) {
        if (type.kind() == TypeKind.ARRAY) {
            DataType elementType = type.getElementType();
            return (elementType.kind() == TypeKind.REAL || elementType.precision() != DataType.UNSPECIFIED)
                    && ArrayText.findElement(text, element -> isRounded(elementType, element)) != null;
        }
        if (type.kind() == TypeKind.REAL) {
            return differs(type, DataType.DOUBLE, text);
        }
        if (type.precision() == DataType.UNSPECIFIED) {
            return false;
        }
        return switch (type.kind()) {
            case NUMERIC -> hasLargerScale(text.strip(), type.scale());
            case VARCHAR -> text.endsWith(" ") && differs(type, type.removeModifiers(), text);
            case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> differs(type, type.removeModifiers(), text);
            default -> false;
        };
    }

    private static boolean hasLargerScale(String text, int scale) {
        int pointIndex = text.indexOf('.');
        if ((pointIndex < 0 ? 0 : text.length() - pointIndex - 1) <= scale
                && text.indexOf('e') < 0
                && text.indexOf('E') < 0) {
            return false;
        }
        try {
            return new BigDecimal(text.replace("_", "")).stripTrailingZeros().scale() > scale;
        } catch (NumberFormatException _) {
            // NaN, or an integer with a radix prefix.
            return scale < 0;
        }
    }

    private static boolean differs(DataType type, DataType widerType, String text) {
        return type.getPhysicalType() == PhysicalType.LONG
                ? TextFormat.parseLong(type, text, ZoneOffset.UTC)
                        != TextFormat.parseLong(widerType, text, ZoneOffset.UTC)
                : !Arrays.equals(
                        TextFormat.parseBytes(type, text, ZoneOffset.UTC),
                        TextFormat.parseBytes(widerType, text, ZoneOffset.UTC));
    }
}
