package io.livemirror.definition.ddl;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;

/** Decides which type changes keep every stored value. */
public final class TypeWidening {
    private TypeWidening() {}

    /** Returns whether every value of {@code from} is also a value of {@code to}. */
    public static boolean isWidening(DataType from, DataType to) {
        if (from.equals(to)) {
            return true;
        }
        return switch (from.kind()) {
            case SMALLINT -> to.kind().isInteger() || hasNumericRange(to, 5, 0);
            case INTEGER -> to.kind() == TypeKind.BIGINT || hasNumericRange(to, 10, 0);
            case BIGINT -> hasNumericRange(to, 19, 0);
            case REAL -> to.kind() == TypeKind.DOUBLE;
            case NUMERIC ->
                from.precision() != DataType.UNSPECIFIED
                        && hasNumericRange(to, from.precision() - from.scale(), from.scale());
            case TEXT, VARCHAR ->
                to.kind() == TypeKind.TEXT || (to.kind() == TypeKind.VARCHAR && hasPrecision(to, from));
            case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> to.kind() == from.kind() && hasPrecision(to, from);
            default -> false;
        };
    }

    private static boolean hasNumericRange(DataType type, int integerDigits, int scale) {
        return type.kind() == TypeKind.NUMERIC
                && (type.precision() == DataType.UNSPECIFIED
                        || (type.scale() >= scale && type.precision() - type.scale() >= integerDigits));
    }

    private static boolean hasPrecision(DataType type, DataType required) {
        return type.precision() == DataType.UNSPECIFIED
                || (required.precision() != DataType.UNSPECIFIED && type.precision() >= required.precision());
    }
}
