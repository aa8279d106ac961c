package io.livemirror.cluster.source.watermark;

import io.livemirror.cluster.source.LagStage;
import java.util.EnumMap;
import java.util.Map;

/**
 * How long each stage took for the batch that will give a replica its next watermark, or for the last one if the log has no other.
 *
 * @param appliedMicros when the last of these stages ended, on the replica's steady clock
 * @param waitingStage the stage to which the time since then belongs
 */
public record LagTrace(
        long networkMicros,
        long admissionMicros,
        long syncMicros,
        long replayMicros,
        long pauseMicros,
        long appliedMicros,
        LagStage waitingStage) {

    /** Divides {@code lagMicros} among all stages. What no node has measured passed before the batch was sent. */
    Map<LagStage, Long> divideLag(long lagMicros, long reportMicros, long waitingMicros) {
        Map<LagStage, Long> microsByStage = new EnumMap<>(LagStage.class);
        long remainingMicros = Math.max(0, lagMicros);
        for (LagStage stage : LagStage.values()) {
            long measuredMicros = switch (stage) {
                case SENDER -> 0;
                case NETWORK -> networkMicros;
                case ADMISSION -> admissionMicros;
                case SYNC -> syncMicros;
                case REPLAY -> replayMicros;
                case REPORT -> reportMicros;
                case PAUSE -> pauseMicros;
            };
            long stageMicros =
                    Math.clamp(measuredMicros + (stage == waitingStage ? waitingMicros : 0), 0, remainingMicros);
            microsByStage.put(stage, stageMicros);
            remainingMicros -= stageMicros;
        }
        microsByStage.merge(LagStage.SENDER, remainingMicros, Long::sum);
        return microsByStage;
    }
}
