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

    public boolean overlapsWindow(TimeWindow other) {
        return startMicros < other.endMicros && other.startMicros < endMicros;
    }

    /** Returns the time at {@code fraction} of this window. */
    public long interpolateTime(double fraction) {
        return startMicros + (long) (fraction * (endMicros - startMicros));
    }

    public TimeWindow selectPart(double startFraction, double endFraction) {
        return new TimeWindow(interpolateTime(startFraction), interpolateTime(endFraction));
    }

    public double getSeconds() {
        return (endMicros - startMicros) / 1e6;
    }

    public List<TimeWindow> splitIntoMinutes() {
        return splitIntoParts(Timestamps.MICROS_PER_MINUTE);
    }

    /** Divides this window into parts of {@code partMicros}. A remainder of less than a sixth joins the last one. */
    public List<TimeWindow> splitIntoParts(long partMicros) {
        long count = Math.max(1, (endMicros - startMicros + partMicros * 5 / 6) / partMicros);
        return LongStream.range(0, count)
                .mapToObj(index -> new TimeWindow(
                        startMicros + index * partMicros,
                        index == count - 1 ? endMicros : startMicros + (index + 1) * partMicros))
                .toList();
    }

    public List<Observation> selectObservations(Collection<Observation> observations, QueryRole role) {
        return Distribution.selectObservations(observations, role, startMicros, endMicros);
    }
}
