package io.livemirror.connector.trino;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.Range;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.predicate.ValueSet;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.CharType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.Decimals;
import io.trino.spi.type.Int128;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.SmallintType;
import io.trino.spi.type.TimeType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Timestamps;
import io.trino.spi.type.Type;
import io.trino.spi.type.UuidType;
import io.trino.spi.type.VarcharType;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes Trino's column domains as SQL conditions. */
final class PredicateFormatter {
    static final int MAX_RANGE_COUNT = 10_000;
    /** Each range that is not a single value is evaluated on every row. */
    private static final int MAX_INTERVAL_COUNT = 100;

    private static final long MIN_EPOCH_DAY = LocalDate.of(1, 1, 1).toEpochDay();
    private static final long MAX_EPOCH_DAY = LocalDate.of(9999, 12, 31).toEpochDay();

    private PredicateFormatter() {}

    /** Returns whether a condition selects the same rows in Livemirror as {@code domain} does in Trino. */
    static boolean isSupported(ColumnHandle column, Domain domain) {
        ValueSet values = domain.getValues();
        Type type = domain.getType();
        if (values.isAll() || values.isNone()) {
            return true;
        }
        // Trino orders char values as if they were padded with spaces.
        if (!values.isDiscreteSet() && type instanceof CharType) {
            return false;
        }
        List<Range> ranges = values.getRanges().getOrderedRanges();
        return ranges.size() <= (values.isDiscreteSet() ? MAX_RANGE_COUNT : MAX_INTERVAL_COUNT)
                && ranges.stream()
                        .flatMap(range -> Stream.concat(range.getLowValue().stream(), range.getHighValue().stream()))
                        .allMatch(value -> formatValue(type, value) != null);
    }

    static String formatPredicate(TupleDomain<ColumnHandle> predicate) {
        return predicate
                .getDomains()
                .map(domains -> domains.entrySet().stream()
                        .map(entry -> formatDomain(((RelationColumn) entry.getKey()).expression(), entry.getValue()))
                        .collect(Collectors.joining(" AND ")))
                .orElse("false");
    }

    private static String formatDomain(String expression, Domain domain) {
        ValueSet values = domain.getValues();
        List<String> alternatives = new ArrayList<>();
        if (values.isAll()) {
            alternatives.add(expression + " IS NOT NULL");
        } else if (values.isDiscreteSet()) {
            alternatives.add(values.getDiscreteSet().stream()
                    .map(value -> formatLiteral(domain.getType(), value))
                    .collect(Collectors.joining(", ", expression + " IN (", ")")));
        } else {
            values.getRanges().getOrderedRanges().forEach(range -> alternatives.add(formatRange(expression, range)));
        }
        if (domain.isNullAllowed()) {
            alternatives.add(expression + " IS NULL");
        }
        return "(" + String.join(" OR ", alternatives) + ")";
    }

    private static String formatRange(String column, Range range) {
        // Trino orders varchar by bytes, whatever collation the column has.
        String expression = range.getType() instanceof VarcharType ? column + " COLLATE \"C\"" : column;
        List<String> bounds = new ArrayList<>();
        range.getLowValue()
                .ifPresent(value -> bounds.add(expression
                        + (range.isLowInclusive() ? " >= " : " > ")
                        + formatLiteral(range.getType(), value)));
        range.getHighValue()
                .ifPresent(value -> bounds.add(expression
                        + (range.isHighInclusive() ? " <= " : " < ")
                        + formatLiteral(range.getType(), value)));
        return String.join(" AND ", bounds);
    }

    /** The literal has no type, so it takes the column's. */
    private static String formatLiteral(Type type, Object value) {
        return SqlText.quoteLiteral(Objects.requireNonNull(formatValue(type, value)));
    }

    /** Returns null for a value that has no literal, and for the types whose NaN the two systems order differently. */
    private static @Nullable String formatValue(Type type, Object value) {
        return switch (type) {
            case BooleanType _, SmallintType _, IntegerType _, BigintType _ -> value.toString();
            case DecimalType decimal ->
                value instanceof Int128 unscaled
                        ? Decimals.toString(unscaled, decimal.getScale())
                        : Decimals.toString((long) value, decimal.getScale());
            case VarcharType _, CharType _ -> formatText((Slice) value);
            case UuidType _ -> UuidType.trinoUuidToJavaUuid((Slice) value).toString();
            case DateType _ ->
                isCommonEraDay((long) value)
                        ? LocalDate.ofEpochDay((long) value).toString()
                        : null;
            case TimeType _ ->
                LocalTime.ofNanoOfDay((long) value / Timestamps.PICOSECONDS_PER_NANOSECOND)
                        .toString();
            case TimestampType _ -> formatInstant(Instant.EPOCH.plus((long) value, ChronoUnit.MICROS));
            case TimestampWithTimeZoneType _ -> {
                LongTimestampWithTimeZone timestamp = (LongTimestampWithTimeZone) value;
                yield formatInstant(Instant.ofEpochMilli(timestamp.getEpochMillis())
                        .plusNanos(timestamp.getPicosOfMilli() / Timestamps.PICOSECONDS_PER_NANOSECOND));
            }
            default -> null;
        };
    }

    private static @Nullable String formatText(Slice bytes) {
        String text = bytes.toStringUtf8();
        return text.indexOf('\0') < 0 && Slices.utf8Slice(text).equals(bytes) ? text : null;
    }

    private static @Nullable String formatInstant(Instant instant) {
        return isCommonEraDay(LocalDate.ofInstant(instant, ZoneOffset.UTC).toEpochDay()) ? instant.toString() : null;
    }

    private static boolean isCommonEraDay(long epochDay) {
        return epochDay >= MIN_EPOCH_DAY && epochDay <= MAX_EPOCH_DAY;
    }
}
