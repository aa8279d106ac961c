package io.livemirror.cluster.source.watermark;

import io.livemirror.cluster.source.LagStage;
import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.core.time.ProcessPauses;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Times the watermarks of one replica from their arrival to their replay, on the steady clock. For the log thread. */
public final class LagTracer {
    /** In a longer backlog, the newest sample stands for the later batches too. */
    private static final int MAX_SAMPLE_COUNT = 1_024;

    private static final long NO_ARRIVAL = Long.MAX_VALUE;

    private final Deque<Sample> unsavedSamples = new ArrayDeque<>();
    private final Deque<Sample> savedSamples = new ArrayDeque<>();
    private long sentMicros = NO_ARRIVAL;
    private long arrivalMicros = NO_ARRIVAL;
    private long waitingArrivalMicros;
    private boolean isBatchWaiting;
    private boolean wasBatchWaiting;
    private long sampledWatermark = SourceWatermark.NO_WATERMARK;
    private @Nullable LagTrace appliedTrace;

    private static final class Sample {
        long watermark;
        long sentMicros;
        long arrivalMicros;
        long appendedMicros;
        long savedMicros;
    }

    /** Records an attempt to append a batch to the log. */
    public void recordBatch(long batchSentMicros, long batchArrivalMicros, boolean isWaiting) {
        if (isWaiting) {
            waitingArrivalMicros = batchArrivalMicros;
        } else {
            sentMicros = batchSentMicros;
            arrivalMicros = batchArrivalMicros;
        }
        isBatchWaiting = isWaiting;
    }

    /** Follows the replica's three watermarks. */
    public void followWatermarks(long appendedWatermark, long savedWatermark, long appliedWatermark, long nowMicros) {
        if (appendedWatermark < sampledWatermark) {
            unsavedSamples.removeIf(sample -> sample.watermark > appendedWatermark);
            savedSamples.removeIf(sample -> sample.watermark > appendedWatermark);
        } else if (appendedWatermark > sampledWatermark) {
            addSample(appendedWatermark, nowMicros);
        }
        sampledWatermark = appendedWatermark;
        while (!unsavedSamples.isEmpty() && unsavedSamples.getFirst().watermark <= savedWatermark) {
            unsavedSamples.getFirst().savedMicros = nowMicros;
            addBounded(savedSamples, unsavedSamples.removeFirst());
        }
        Sample applied = null;
        while (!savedSamples.isEmpty() && savedSamples.getFirst().watermark <= appliedWatermark) {
            applied = savedSamples.removeFirst();
        }
        if (applied != null) {
            appliedTrace = createTrace(applied, applied.savedMicros, nowMicros, LagStage.SENDER, nowMicros);
        }
        wasBatchWaiting = isBatchWaiting;
        recordBatch(NO_ARRIVAL, NO_ARRIVAL, false);
    }

    /**
     * Returns null until a watermark that the tracer has seen appended is applied. The interval between two batches is in no trace,
     * and so counts for the sender.
     */
    public @Nullable LagTrace computeTrace(long nowMicros) {
        if (appliedTrace == null) {
            return null;
        }
        Sample next = savedSamples.peekFirst();
        if (next != null) {
            return createTrace(next, next.savedMicros, next.savedMicros, LagStage.REPLAY, nowMicros);
        }
        next = unsavedSamples.peekFirst();
        if (next != null) {
            return createTrace(next, next.appendedMicros, next.appendedMicros, LagStage.SYNC, nowMicros);
        }
        return wasBatchWaiting ? new LagTrace(0, 0, 0, 0, 0, waitingArrivalMicros, LagStage.ADMISSION) : appliedTrace;
    }

    /** An entry that another member has sent counts as sent when it is appended. */
    private void addSample(long watermark, long nowMicros) {
        Sample sample = new Sample();
        sample.watermark = watermark;
        sample.sentMicros = Math.min(sentMicros, nowMicros);
        sample.arrivalMicros = Math.min(arrivalMicros, nowMicros);
        sample.appendedMicros = nowMicros;
        addBounded(unsavedSamples, sample);
    }

    private static void addBounded(Deque<Sample> samples, Sample sample) {
        if (samples.size() == MAX_SAMPLE_COUNT) {
            samples.removeLast();
        }
        samples.addLast(sample);
    }

    private static LagTrace createTrace(
            Sample sample, long savedMicros, long endMicros, LagStage waitingStage, long nowMicros) {
        long[] boundaries = {sample.sentMicros, sample.arrivalMicros, sample.appendedMicros, savedMicros, endMicros};
        long[] durations = new long[boundaries.length - 1];
        long totalPausedMicros = 0;
        for (int index = 0; index < durations.length; index++) {
            long pausedMicros =
                    ProcessPauses.computePausedMicros(nowMicros - boundaries[index], nowMicros - boundaries[index + 1]);
            durations[index] = boundaries[index + 1] - boundaries[index] - pausedMicros;
            totalPausedMicros += pausedMicros;
        }
        return new LagTrace(
                durations[0], durations[1], durations[2], durations[3], totalPausedMicros, endMicros, waitingStage);
    }
}
