package io.livemirror.workload.driver;

import io.livemirror.workload.model.Timestamps;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;

/** Measures the rate at which a cluster accepts the preload, and prints its progress. */
public final class PreloadMeter {
    private static final long PRINT_INTERVAL_MICROS = 10 * Timestamps.MICROS_PER_SECOND;
    private static final int PART_COUNT = 10;

    private record Progress(long timestampMicros, double fraction) {}

    private final long rowCount;
    private final PrintStream output;
    private final List<Long> ratesByTenth = new ArrayList<>();
    private final Progress start = new Progress(Timestamps.getCurrentMicros(), 0);
    private Progress lastPrinted = start;
    private Progress lastTenth = start;

    PreloadMeter(long rowCount, PrintStream output) {
        this.rowCount = rowCount;
        this.output = output;
    }

    /** Returns the rows per second in each tenth of the preload. A preload of fewer than ten steps has fewer values. */
    public List<Long> listRatesByTenth() {
        return List.copyOf(ratesByTenth);
    }

    public double getSeconds() {
        return (lastTenth.timestampMicros() - start.timestampMicros()) / 1e6;
    }

    void recordProgress(double fraction) {
        Progress current = new Progress(Timestamps.getCurrentMicros(), fraction);
        if ((int) (fraction * PART_COUNT) > (int) (lastTenth.fraction() * PART_COUNT)) {
            ratesByTenth.add(computeRate(lastTenth, current));
            lastTenth = current;
        }
        if (current.timestampMicros() - lastPrinted.timestampMicros() > PRINT_INTERVAL_MICROS) {
            output.printf("Preloading: %.0f%%, %,d rows/s%n", 100 * fraction, computeRate(lastPrinted, current));
            lastPrinted = current;
        }
    }

    private long computeRate(Progress first, Progress last) {
        return Math.round(rowCount
                * (last.fraction() - first.fraction())
                * 1e6
                / Math.max(1, last.timestampMicros() - first.timestampMicros()));
    }
}
