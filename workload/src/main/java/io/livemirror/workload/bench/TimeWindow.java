package io.livemirror.workload.bench;

import io.livemirror.workload.history.Distribution;
import io.livemirror.workload.history.Observation;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.query.QueryRole;
import java.util.Collection;
import java.util.List;
import java.util.stream.LongStream;

/** The interval {@code [startMicros, endMicros)} on the generator's clock. */
public record TimeWindow(long startMicros, long endMicros) {
    public boolean containsTime(long micros) {
        return micros >= startMicros && micros < endMicros;
    }

    /** Returns the time at {@code fraction} of this window. */
    public long interpolateTime(double fraction) {
        return startMicros + (long) (fraction * (endMicros - startMicros));
    }

    public TimeWindow selectPart(double startFraction, double endFraction) {
        return new TimeWindow(interpolateTime(startFraction), interpolateTime(endFraction));
    }

    /** Divides this window into minutes. A remainder of less than 10 seconds joins the last one. */
    public List<TimeWindow> splitIntoMinutes() {
        long minute = Timestamps.MICROS_PER_MINUTE;
        long count = Math.max(1, (endMicros - startMicros + minute * 5 / 6) / minute);
        return LongStream.range(0, count)
                .mapToObj(index -> new TimeWindow(
                        startMicros + index * minute,
                        index == count - 1 ? endMicros : startMicros + (index + 1) * minute))
                .toList();
    }

    public List<Observation> selectObservations(Collection<Observation> observations, QueryRole role) {
        return Distribution.selectObservations(observations, role, startMicros, endMicros);
    }
}
