package io.livemirror.execution.operator;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The inclusive range of a build-side key. Without any value, it holds only 0. */
public record ValueRange(long minimum, long maximum) {
    public static ValueRange findRange(
            long[] values, boolean @Nullable [] excluded, int count, OperatorContext context) {
        AtomicLong minimum = new AtomicLong(Long.MAX_VALUE);
        AtomicLong maximum = new AtomicLong(Long.MIN_VALUE);
        RowRanges.forEachRange(count, context, (start, end) -> {
            long low = Long.MAX_VALUE;
            long high = Long.MIN_VALUE;
            for (int row = start; row < end; row++) {
                if (excluded == null || !excluded[row]) {
                    low = Math.min(low, values[row]);
                    high = Math.max(high, values[row]);
                }
            }
            minimum.accumulateAndGet(low, Math::min);
            maximum.accumulateAndGet(high, Math::max);
        });
        return minimum.get() > maximum.get() ? new ValueRange(0, 0) : new ValueRange(minimum.get(), maximum.get());
    }
}
