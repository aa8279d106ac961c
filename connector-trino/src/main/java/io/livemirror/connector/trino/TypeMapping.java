package io.livemirror.connector.trino;

import io.livemirror.core.type.DataType;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.CharType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.Decimals;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.NumberType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.SmallintType;
import io.trino.spi.type.TimeType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.spi.type.UuidType;
import io.trino.spi.type.VarbinaryType;
import io.trino.spi.type.VarcharType;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Maps Livemirror's types to Trino's. */
final class TypeMapping {
    private TypeMapping() {}

    /** Returns null for a type that is read as its text. */
    static @Nullable Type findTrinoType(DataType type) {
        int precision = type.precision();
        boolean hasPrecision = precision != DataType.UNSPECIFIED;
        return switch (type.kind()) {
            case BOOLEAN -> BooleanType.BOOLEAN;
            case SMALLINT -> SmallintType.SMALLINT;
            case INTEGER -> IntegerType.INTEGER;
            case BIGINT -> BigintType.BIGINT;
            case REAL -> RealType.REAL;
            case DOUBLE -> DoubleType.DOUBLE;
            case NUMERIC ->
                hasPrecision && precision <= Decimals.MAX_PRECISION && type.scale() >= 0 && type.scale() <= precision
                        ? DecimalType.createDecimalType(precision, type.scale())
                        : NumberType.NUMBER;
            case TEXT -> VarcharType.VARCHAR;
            case VARCHAR -> hasPrecision ? VarcharType.createVarcharType(precision) : VarcharType.VARCHAR;
            case CHAR -> hasPrecision && precision <= CharType.MAX_LENGTH ? CharType.createCharType(precision) : null;
            case DATE -> DateType.DATE;
            case TIME -> TimeType.TIME_MICROS;
            case TIMESTAMP -> TimestampType.TIMESTAMP_MICROS;
            case TIMESTAMPTZ -> TimestampWithTimeZoneType.TIMESTAMP_TZ_MICROS;
            case UUID -> UuidType.UUID;
            case BYTEA -> VarbinaryType.VARBINARY;
            default -> null;
        };
    }
}
