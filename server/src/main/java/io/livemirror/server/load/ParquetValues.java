package io.livemirror.server.load;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.Utf8;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.EnumLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.JsonLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.StringLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UUIDLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;

/** Converts Parquet values to PostgreSQL's text format. The extreme dates and timestamps are the infinities, as in an export. */
final class ParquetValues {
    private static final long EPOCH_JULIAN_DAY = 2_440_588;

    private ParquetValues() {}

    static Function<ColumnReader, String> createFormatter(Type field) {
        if (!field.isPrimitive() || field.isRepetition(Type.Repetition.REPEATED)) {
            throw LivemirrorException.createUnsupported("the nested Parquet column \"" + field.getName() + "\"");
        }
        PrimitiveTypeName physicalType = field.asPrimitiveType().getPrimitiveTypeName();
        boolean isInt32 = physicalType == PrimitiveTypeName.INT32;
        return switch (field.getLogicalTypeAnnotation()) {
            case null -> createPlainFormatter(physicalType);
            case IntLogicalTypeAnnotation integer when integer.isSigned() -> createPlainFormatter(physicalType);
            case IntLogicalTypeAnnotation _ ->
                column -> isInt32
                        ? Integer.toUnsignedString(column.getInteger())
                        : Long.toUnsignedString(column.getLong());
            case StringLogicalTypeAnnotation _, EnumLogicalTypeAnnotation _, JsonLogicalTypeAnnotation _ ->
                column -> Utf8.decodeText(
                        column.getBinary().getBytes(), 0, column.getBinary().length());
            case UUIDLogicalTypeAnnotation _ ->
                column -> formatValue(DataType.UUID, column.getBinary().getBytes());
            case DecimalLogicalTypeAnnotation decimal ->
                column -> new BigDecimal(readUnscaled(column, physicalType), decimal.getScale()).toPlainString();
            case DateLogicalTypeAnnotation _ ->
                column -> formatValue(DataType.DATE, mapInfinity(column.getInteger(), Integer.MAX_VALUE));
            case TimeLogicalTypeAnnotation time ->
                column -> formatValue(
                        DataType.TIME, toMicros(isInt32 ? column.getInteger() : column.getLong(), time.getUnit()));
            case TimestampLogicalTypeAnnotation timestamp ->
                column -> formatValue(
                        DataType.TIMESTAMPTZ,
                        toMicros(mapInfinity(column.getLong(), Long.MAX_VALUE), timestamp.getUnit()));
            default -> throw LivemirrorException.createUnsupported("the Parquet type of column " + field);
        };
    }

    private static Function<ColumnReader, String> createPlainFormatter(PrimitiveTypeName type) {
        return switch (type) {
            case BOOLEAN -> column -> Boolean.toString(column.getBoolean());
            case INT32 -> column -> Integer.toString(column.getInteger());
            case INT64 -> column -> Long.toString(column.getLong());
            case FLOAT -> column -> formatValue(DataType.DOUBLE, (double) column.getFloat());
            case DOUBLE -> column -> formatValue(DataType.DOUBLE, column.getDouble());
            case BINARY, FIXED_LEN_BYTE_ARRAY ->
                column -> formatValue(DataType.BYTEA, column.getBinary().getBytes());
            case INT96 -> ParquetValues::formatLegacyTimestamp;
        };
    }

    /** Spark and Hive write a timestamp as the nanoseconds of the day and the Julian day. */
    private static String formatLegacyTimestamp(ColumnReader column) {
        ByteBuffer bytes = column.getBinary().toByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        long micros = toMicros(bytes.getLong(), LogicalTypeAnnotation.TimeUnit.NANOS);
        return formatValue(DataType.TIMESTAMPTZ, TimeUnit.DAYS.toMicros(bytes.getInt() - EPOCH_JULIAN_DAY) + micros);
    }

    private static BigInteger readUnscaled(ColumnReader column, PrimitiveTypeName type) {
        return switch (type) {
            case INT32 -> BigInteger.valueOf(column.getInteger());
            case INT64 -> BigInteger.valueOf(column.getLong());
            default -> new BigInteger(column.getBinary().getBytes());
        };
    }

    private static long mapInfinity(long value, long maxValue) {
        return value >= maxValue ? Long.MAX_VALUE : value <= -maxValue ? Long.MIN_VALUE : value;
    }

    private static long toMicros(long value, LogicalTypeAnnotation.TimeUnit unit) {
        if (value == Long.MAX_VALUE || value == Long.MIN_VALUE) {
            return value;
        }
        return switch (unit) {
            case MILLIS -> Math.multiplyExact(value, 1000);
            case MICROS -> value;
            case NANOS -> Math.floorDiv(value, 1000) + (Math.floorMod(value, 1000) >= 500 ? 1 : 0);
        };
    }

    private static String formatValue(DataType type, Object value) {
        return TextFormat.formatObject(type, value, ZoneOffset.UTC);
    }
}
