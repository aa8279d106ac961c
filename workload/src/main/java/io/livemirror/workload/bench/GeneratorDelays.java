package io.livemirror.workload.bench;

import io.livemirror.workload.driver.ChangeDriver;
import io.livemirror.workload.model.Timestamps;
import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.Histogram;

/** The generator's delays by interval, so that those of a disruption can be left out once its end is known. */
final class GeneratorDelays {
    private record Interval(TimeWindow window, Histogram delayMicros) {}

    private final ChangeDriver changes;
    private final List<Interval> intervals = new ArrayList<>();
    private long intervalStartMicros = Timestamps.getCurrentMicros();

    /** Discards the delays until now. */
    GeneratorDelays(ChangeDriver changes) {
        this.changes = changes;
        changes.takeDelays();
    }

    void finishInterval() {
        long nowMicros = Timestamps.getCurrentMicros();
        intervals.add(new Interval(new TimeWindow(intervalStartMicros, nowMicros), changes.takeDelays()));
        intervalStartMicros = nowMicros;
    }

    Histogram mergeDelaysOutside(List<TimeWindow> disruptions) {
        Histogram merged = new Histogram(2);
        intervals.stream()
                .filter(interval -> disruptions.stream().noneMatch(interval.window()::overlapsWindow))
                .forEach(interval -> merged.add(interval.delayMicros()));
        return merged;
    }
}
