package io.livemirror.core.type;

/**
 * A type with its modifiers.
 *
 * @param precision the digits of a numeric, the length of a character type, the fractional digits of a time type, or
 *     {@link #UNSPECIFIED}
 * @param scale the fractional digits of a numeric that has a precision, otherwise 0
 */
public record DataType(TypeKind kind, int precision, int scale) {
    public static final int UNSPECIFIED = -1;
    /** The largest numeric precision whose unscaled values fit a long. */
    public static final int MAX_LONG_PRECISION = 18;

    public static final DataType BOOLEAN = of(TypeKind.BOOLEAN);
    public static final DataType SMALLINT = of(TypeKind.SMALLINT);
    public static final DataType INTEGER = of(TypeKind.INTEGER);
    public static final DataType BIGINT = of(TypeKind.BIGINT);
    public static final DataType REAL = of(TypeKind.REAL);
    public static final DataType DOUBLE = of(TypeKind.DOUBLE);
    public static final DataType NUMERIC = of(TypeKind.NUMERIC);
    public static final DataType TEXT = of(TypeKind.TEXT);
    public static final DataType DATE = of(TypeKind.DATE);
    public static final DataType TIME = of(TypeKind.TIME);
    public static final DataType TIMESTAMP = of(TypeKind.TIMESTAMP);
    public static final DataType TIMESTAMPTZ = of(TypeKind.TIMESTAMPTZ);
    public static final DataType INTERVAL = of(TypeKind.INTERVAL);
    public static final DataType UUID = of(TypeKind.UUID);
    public static final DataType BYTEA = of(TypeKind.BYTEA);
    public static final DataType JSON = of(TypeKind.JSON);
    public static final DataType JSONB = of(TypeKind.JSONB);

    public static DataType of(TypeKind kind) {
        return new DataType(kind, UNSPECIFIED, 0);
    }

    public static DataType ofNumeric(int precision, int scale) {
        return new DataType(TypeKind.NUMERIC, precision, scale);
    }

    /** Returns how a table column of this type is sent and stored. */
    public PhysicalType getPhysicalType() {
        boolean isShortNumeric = kind == TypeKind.NUMERIC
                && precision != UNSPECIFIED
                && precision <= MAX_LONG_PRECISION
                && scale >= 0
                && scale <= MAX_LONG_PRECISION;
        return isShortNumeric ? PhysicalType.LONG : kind.getPhysicalType();
    }
}
