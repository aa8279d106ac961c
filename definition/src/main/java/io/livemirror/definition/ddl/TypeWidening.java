package io.livemirror.definition.ddl;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.OpaqueType;
import io.livemirror.core.type.TypeKind;
import java.util.stream.Stream;

/** Decides which type changes keep every stored value. */
public final class TypeWidening {
    private TypeWidening() {}

    /** Returns whether every stored value of {@code from} is also a stored value of {@code to}. A timestamp counts as UTC. */
    public static boolean isWidening(DataType from, DataType to) {
        return containsValues(from.getStoredType(), to.getStoredType());
    }

    /** Returns false if a type is stored as text, and a cast from {@code from} to {@code to} can change or reject that. */
    public static boolean keepsText(DataType from, DataType to) {
        if (from.kind() == TypeKind.TIMESTAMP && to.kind() == TypeKind.TIMESTAMPTZ) {
            return false; // The cast depends on the time zone.
        }
        if (from.kind() == TypeKind.ARRAY && to.kind() == TypeKind.ARRAY && !from.equals(to)) {
            return from.scale() == to.scale()
                    && from.elementKind() != TypeKind.REAL
                    && isWidening(from.getElementType(), to.getElementType())
                    && keepsText(from.getElementType(), to.getElementType());
        }
        return from.equals(to)
                || (OpaqueType.isUnknown(from) && to.kind() == TypeKind.TEXT)
                || Stream.of(from, to).allMatch(type -> type.kind().isString() || type.equals(type.getStoredType()));
    }

    private static boolean containsValues(DataType from, DataType to) {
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
            case TIMESTAMP ->
                (to.kind() == TypeKind.TIMESTAMP || to.kind() == TypeKind.TIMESTAMPTZ) && hasPrecision(to, from);
            case TIME, TIMESTAMPTZ, INTERVAL -> to.kind() == from.kind() && hasPrecision(to, from);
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
