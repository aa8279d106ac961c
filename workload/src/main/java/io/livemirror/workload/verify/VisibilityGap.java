package io.livemirror.workload.verify;

import io.livemirror.workload.history.History;
import io.livemirror.workload.history.Observation;
import io.livemirror.workload.query.QueryTemplate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A time during which the newest snapshot that any probe had received did not advance. */
record VisibilityGap(long startMicros, long endMicros) {
    /** A longer gap, or a larger lag, is an interruption of service. */
    static final long INTERRUPTION_MICROS = 250_000;

    static List<VisibilityGap> listGaps(History history) {
        List<VisibilityGap> gaps = new ArrayList<>();
        long newestSnapshotMicros = 0;
        long advancedMicros = history.startMicros();
        for (Observation observation : history.observations().stream()
                .sorted(Comparator.comparingLong(Observation::receivedMicros))
                .toList()) {
            Observation.Answer answer = observation.answer();
            if (observation.template() == QueryTemplate.PROBE
                    && answer != null
                    && answer.snapshotMicros() > newestSnapshotMicros) {
                gaps.add(new VisibilityGap(advancedMicros, observation.receivedMicros()));
                newestSnapshotMicros = answer.snapshotMicros();
                advancedMicros = observation.receivedMicros();
            }
        }
        return gaps;
    }

    long getMicros() {
        return endMicros - startMicros;
    }
}
