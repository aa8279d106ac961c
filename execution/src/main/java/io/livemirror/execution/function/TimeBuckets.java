package io.livemirror.execution.function;

import io.livemirror.core.type.DateTimes;
import io.livemirror.core.type.TimeZones;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.LongRange;
import io.livemirror.core.vector.LongVector;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.util.function.LongUnaryOperator;

/** Evaluates a function of a timestamp once per local minute, hour or day. The rows of a batch are usually close in time. */
final class TimeBuckets {
    private static final int MIN_ROWS_PER_BUCKET = 4;

    private TimeBuckets() {}

    /** Applies {@code function}, whose result is constant within each local unit of {@code unitMicros} at one UTC offset. */
    static LongVector mapTimestamps(
            LongVector input, int rowCount, ZoneId zone, long unitMicros, LongUnaryOperator function) {
        long[] values = input.values();
        LongRange range = LongRange.ofValues(values, rowCount);
        long minimum = range.minimum();
        long maximum = range.maximum();
        if (!isOrdinary(range, unitMicros)
                || (maximum - minimum) / unitMicros >= Math.min(rowCount, Batch.TARGET_ROW_COUNT) / MIN_ROWS_PER_BUCKET
                || changesOffset(zone, minimum, maximum)) {
            return RowKernels.mapLongs(input, rowCount, function, 0);
        }
        long origin = minimum - Math.floorMod(TimeZones.toLocal(minimum, zone), unitMicros);
        long[] bucketResults = new long[(int) ((maximum - origin) / unitMicros) + 1];
        for (int bucket = 0; bucket < bucketResults.length; bucket++) {
            bucketResults[bucket] = function.applyAsLong(Math.max(minimum, origin + bucket * unitMicros));
        }
        if (bucketResults.length == 1) {
            return new LongVector(ResultArrays.repeatLong(bucketResults[0], rowCount), input.nulls());
        }

        int shift = Long.numberOfTrailingZeros(unitMicros);
        long reciprocal = computeReciprocal(unitMicros >> shift);
        long[] results = ResultArrays.allocateLongs(rowCount);
        for (int row = 0; row < rowCount; row++) {
            results[row] = bucketResults[(int) Math.multiplyHigh((values[row] - origin) >> shift, reciprocal)];
        }
        return new LongVector(results, input.nulls());
    }

    /** Returns the start of each timestamp's unit, which {@code function} computes for unusual ones. */
    static LongVector truncateTimestamps(
            LongVector input, int rowCount, ZoneOffset offset, long unitMicros, LongUnaryOperator function) {
        long[] values = input.values();
        LongRange range = LongRange.ofValues(values, rowCount);
        int shift = Long.numberOfTrailingZeros(unitMicros);
        if (!isOrdinary(range, unitMicros)
                || (range.maximum() - range.minimum()) >> shift > Long.MAX_VALUE / (unitMicros >> shift)) {
            return RowKernels.mapLongs(input, rowCount, function, 0);
        }
        long origin = function.applyAsLong(range.minimum());
        long reciprocal = computeReciprocal(unitMicros >> shift);
        if (range.maximum() - origin < unitMicros) {
            return new LongVector(ResultArrays.repeatLong(origin, rowCount), input.nulls());
        }
        long[] results = ResultArrays.allocateLongs(rowCount);
        for (int row = 0; row < rowCount; row++) {
            results[row] = origin + unitMicros * Math.multiplyHigh((values[row] - origin) >> shift, reciprocal);
        }
        return new LongVector(results, input.nulls());
    }

    /** Far from the limits of the type, no function fails for a bucket that has no row. */
    private static boolean isOrdinary(LongRange range, long unitMicros) {
        return range.minimum() >= 0
                && range.minimum() <= range.maximum()
                && range.maximum() <= DateTimes.MAX_TIMESTAMP / 2
                && unitMicros >= DateTimes.MICROS_PER_SECOND;
    }

    /** Multiplying by the result divides exactly while the dividend times the divisor is below 2^64. */
    private static long computeReciprocal(long divisor) {
        return Long.divideUnsigned(-1, divisor) + 1;
    }

    private static boolean changesOffset(ZoneId zone, long firstMicros, long lastMicros) {
        ZoneOffsetTransition transition =
                zone.getRules().nextTransition(Instant.ofEpochSecond(firstMicros / DateTimes.MICROS_PER_SECOND));
        return transition != null && transition.toEpochSecond() <= lastMicros / DateTimes.MICROS_PER_SECOND;
    }
}
