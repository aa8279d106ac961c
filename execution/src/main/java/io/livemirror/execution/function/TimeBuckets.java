package io.livemirror.execution.function;

import io.livemirror.core.type.DateTimes;
import io.livemirror.core.type.TimeZones;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import java.time.Instant;
import java.time.ZoneId;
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
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int row = 0; row < rowCount; row++) {
            minimum = Math.min(minimum, values[row]);
            maximum = Math.max(maximum, values[row]);
        }
        // Far from the limits of the type, no function fails for a bucket that has no row.
        if (minimum < 0
                || maximum < minimum
                || maximum > DateTimes.MAX_TIMESTAMP / 2
                || (maximum - minimum) / unitMicros >= Math.min(rowCount, Batch.TARGET_ROW_COUNT) / MIN_ROWS_PER_BUCKET
                || unitMicros < DateTimes.MICROS_PER_SECOND
                || changesOffset(zone, minimum, maximum)) {
            return RowKernels.mapLongs(input, rowCount, function, 0);
        }
        long origin = minimum - Math.floorMod(TimeZones.toLocal(minimum, zone), unitMicros);
        long[] bucketResults = new long[(int) ((maximum - origin) / unitMicros) + 1];
        for (int bucket = 0; bucket < bucketResults.length; bucket++) {
            bucketResults[bucket] = function.applyAsLong(Math.max(minimum, origin + bucket * unitMicros));
        }
        if (bucketResults.length == 1) {
            return new LongVector(Vectors.repeatLong(bucketResults[0], rowCount).values(), input.nulls());
        }
        // Multiplying by the reciprocal is exact, because the shifted dividend times the shifted divisor is below 2^64.
        int shift = Long.numberOfTrailingZeros(unitMicros);
        long reciprocal = Long.divideUnsigned(-1, unitMicros >> shift) + 1;
        long[] results = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            results[row] = bucketResults[(int) Math.multiplyHigh((values[row] - origin) >> shift, reciprocal)];
        }
        return new LongVector(results, input.nulls());
    }

    private static boolean changesOffset(ZoneId zone, long firstMicros, long lastMicros) {
        ZoneOffsetTransition transition =
                zone.getRules().nextTransition(Instant.ofEpochSecond(firstMicros / DateTimes.MICROS_PER_SECOND));
        return transition != null && transition.toEpochSecond() <= lastMicros / DateTimes.MICROS_PER_SECOND;
    }
}
