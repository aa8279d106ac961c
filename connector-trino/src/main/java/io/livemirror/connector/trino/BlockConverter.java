package io.livemirror.connector.trino;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.trino.spi.TrinoException;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.IntArrayBlockBuilder;
import io.trino.spi.block.LongArrayBlockBuilder;
import io.trino.spi.block.ShortArrayBlockBuilder;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.Decimals;
import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.TimeZoneKey;
import io.trino.spi.type.Timestamps;
import io.trino.spi.type.TrinoNumber;
import io.trino.spi.type.Type;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;

/** Converts the vectors of one column to Trino blocks. */
final class BlockConverter {
    private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);
    /** Trino keeps the milliseconds of a timestamp with time zone in 52 bits. */
    private static final long MAX_ZONED_MICROS = ((1L << 51) - 1) * Timestamps.MICROSECONDS_PER_MILLISECOND;

    private final String columnName;
    private final DataType dataType;
    private final Type type;

    BlockConverter(RelationColumn column, DataType dataType) {
        this.columnName = column.name();
        this.dataType = dataType;
        this.type = column.toTrinoType();
    }

    Block convertVector(ColumnVector vector, int rowCount) {
        BlockBuilder builder = type.createBlockBuilder(null, rowCount);
        if (dataType.kind() == TypeKind.NUMERIC) {
            appendNumerics(vector, rowCount, builder);
        } else if (vector instanceof LongVector longs) {
            appendLongs(longs, rowCount, builder);
        } else {
            appendBytes(Vectors.toBytes(vector, rowCount), rowCount, builder);
        }
        return builder.build();
    }

    private void appendBytes(BytesVector vector, int rowCount, BlockBuilder builder) {
        Slice data = Slices.wrappedBuffer(vector.data());
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (vector.isNull(rowIndex)) {
                builder.appendNull();
            } else {
                type.writeSlice(builder, data, vector.starts()[rowIndex], vector.lengths()[rowIndex]);
            }
        }
    }

    private void appendLongs(LongVector vector, int rowCount, BlockBuilder builder) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long value = vector.values()[rowIndex];
            if (vector.isNull(rowIndex)) {
                builder.appendNull();
            } else if (isRepresentable(value)) {
                appendLong(value, builder);
            } else {
                throw createUnsupported(TextFormat.formatObject(dataType, value, ZoneOffset.UTC));
            }
        }
    }

    private boolean isRepresentable(long value) {
        return switch (dataType.kind()) {
            case DATE, TIMESTAMP -> value != Long.MIN_VALUE && value != Long.MAX_VALUE;
            case TIMESTAMPTZ -> value != Long.MIN_VALUE && value <= MAX_ZONED_MICROS;
            case TIME -> value < MICROS_PER_DAY;
            default -> true;
        };
    }

    private void appendLong(long value, BlockBuilder builder) {
        switch (dataType.kind()) {
            case BOOLEAN -> BooleanType.BOOLEAN.writeBoolean(builder, value != 0);
            case SMALLINT -> ((ShortArrayBlockBuilder) builder).writeShort((short) value);
            case INTEGER, DATE -> ((IntArrayBlockBuilder) builder).writeInt((int) value);
            case REAL ->
                ((IntArrayBlockBuilder) builder).writeInt(Float.floatToIntBits((float) Double.longBitsToDouble(value)));
            case TIME -> ((LongArrayBlockBuilder) builder).writeLong(value * Timestamps.PICOSECONDS_PER_MICROSECOND);
            case TIMESTAMPTZ ->
                type.writeObject(
                        builder,
                        LongTimestampWithTimeZone.fromEpochMillisAndFraction(
                                Math.floorDiv(value, Timestamps.MICROSECONDS_PER_MILLISECOND),
                                Math.floorMod(value, Timestamps.MICROSECONDS_PER_MILLISECOND)
                                        * Timestamps.PICOSECONDS_PER_MICROSECOND,
                                TimeZoneKey.UTC_KEY));
            // Both systems store the same 64 bits for bigint, double precision and timestamp.
            default -> ((LongArrayBlockBuilder) builder).writeLong(value);
        }
    }

    private void appendNumerics(ColumnVector vector, int rowCount, BlockBuilder builder) {
        long[] unscaledValues = vector instanceof LongVector longs
                        && type instanceof DecimalType decimal
                        && decimal.isShort()
                        && decimal.getScale() == longs.scale()
                ? longs.values()
                : null;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (vector.isNull(rowIndex)) {
                builder.appendNull();
            } else if (unscaledValues != null && unscaledValues[rowIndex] != LongVector.NUMERIC_NAN) {
                ((LongArrayBlockBuilder) builder).writeLong(unscaledValues[rowIndex]);
            } else {
                appendNumeric(Numeric.read(vector, rowIndex), builder);
            }
        }
    }

    private void appendNumeric(Numeric value, BlockBuilder builder) {
        if (!(type instanceof DecimalType decimal)) {
            type.writeObject(builder, convertToNumber(value));
        } else if (!value.isFinite()) {
            throw createUnsupported(value.toString());
        } else if (decimal.isShort()) {
            type.writeLong(builder, Decimals.encodeShortScaledValue(value.toBigDecimal(), decimal.getScale()));
        } else {
            type.writeObject(builder, Decimals.encodeScaledValue(value.toBigDecimal(), decimal.getScale()));
        }
    }

    private TrinoNumber convertToNumber(Numeric value) {
        if (!value.isFinite()) {
            return TrinoNumber.from(
                    value.isNaN() ? new TrinoNumber.NotANumber() : new TrinoNumber.Infinity(value.getSign() < 0));
        }
        // Trino rounds a number that has too many digits.
        TrinoNumber number = TrinoNumber.from(value.toBigDecimal());
        if (number.toBigDecimal() instanceof TrinoNumber.BigDecimalValue(BigDecimal stored)
                && stored.compareTo(value.toBigDecimal()) == 0) {
            return number;
        }
        throw createUnsupported(
                "a value with %d digits".formatted(value.toBigDecimal().precision()));
    }

    private TrinoException createUnsupported(String value) {
        return new TrinoException(
                ConnectorError.LIVEMIRROR_UNSUPPORTED_VALUE,
                "column %s contains %s, which Trino's %s cannot represent; read it through a Livemirror view that casts it to text"
                        .formatted(columnName, value, type.getDisplayName()));
    }
}
