package io.livemirror.cluster.source.host;

import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether this node is <em>failing</em>: it runs, but its disk is too full or too slow to save changes. One thread adds the samples. */
final class SaveMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(SaveMonitor.class);

    /** A checkpoint or the end of a query frees space sooner. The same time without trouble ends the state. */
    private static final long TRANSITION_MICROS = TimeUnit.SECONDS.toMicros(5);

    private volatile boolean isFailing;
    private long agreementMicros;

    SaveMonitor(long nowMicros) {
        agreementMicros = nowMicros;
    }

    void addSample(boolean canSave, long nowMicros) {
        if (canSave != isFailing) {
            agreementMicros = nowMicros;
        } else if (nowMicros - agreementMicros >= TRANSITION_MICROS) {
            agreementMicros = nowMicros;
            isFailing = !canSave;
            LOGGER.warn(
                    canSave
                            ? "This node saves changes again"
                            : "This node is failing, because its disk is full or stalled; its replicas move to other nodes");
        }
    }

    boolean isFailing() {
        return isFailing;
    }
}
