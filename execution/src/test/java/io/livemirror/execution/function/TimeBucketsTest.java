package io.livemirror.execution.function;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.type.DateTimes;
import io.livemirror.core.type.TimeZones;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.LongVector;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimeBucketsTest {
    @ParameterizedTest
    @ValueSource(strings = {"UTC", "Asia/Kathmandu", "America/New_York", "Australia/Lord_Howe"})
    void resultsEqualThoseOfEachRow(String zoneName) {
        ZoneId zone = ZoneId.of(zoneName);
        Random random = new Random(1);
        for (long unit :
                new long[] {DateTimes.MICROS_PER_SECOND, DateTimes.MICROS_PER_HOUR, DateTimes.MICROS_PER_DAY}) {
            LongUnaryOperator function = value -> Math.floorDiv(TimeZones.toLocal(value, zone), unit);
            for (int iteration = 0; iteration < 100; iteration++) {
                long start = random.nextLong(20_000, 21_000) * DateTimes.MICROS_PER_DAY;
                long[] values = random.longs(Batch.TARGET_ROW_COUNT, 0, random.nextInt(1, 2400))
                        .map(quarter -> start + quarter * (unit / 4) - random.nextInt(2))
                        .toArray();
                assertThat(TimeBuckets.mapTimestamps(new LongVector(values, null), values.length, zone, unit, function)
                                .values())
                        .isEqualTo(Arrays.stream(values).map(function).toArray());
            }
        }
    }
}
