package io.livemirror.server.node;

import io.livemirror.core.libc.TimeSlice;
import io.livemirror.core.time.ChangeStage;
import io.livemirror.core.time.ProcessPauses;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records the pauses of the process. Logs once a second, at the level DEBUG, the stages in which changes were delayed. */
final class DelayMonitor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DelayMonitor.class);

    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("delay-monitor").daemon().factory());

    private final Thread pauseThread = Thread.ofPlatform()
            .name("pause-monitor")
            .daemon()
            .start(TimeSlice.FORWARDING.wrapThreadBody(ProcessPauses::recordPauses));

    DelayMonitor() {
        if (LOGGER.isDebugEnabled()) {
            var _ = executor.scheduleWithFixedDelay(DelayMonitor::logDelays, 1, 1, TimeUnit.SECONDS);
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
        pauseThread.interrupt();
    }

    private static void logDelays() {
        List<String> descriptions = new ArrayList<>();
        for (ChangeStage stage : ChangeStage.values()) {
            ChangeStage.Delay delay = stage.takeLongestDelay();
            if (delay != null) {
                descriptions.add("%s %d ms%s"
                        .formatted(
                                stage.name().toLowerCase(Locale.ROOT),
                                delay.nanos() / 1_000_000,
                                delay.sourceId() == 0 ? "" : " (sourceId=" + delay.sourceId() + ")"));
            }
        }
        if (!descriptions.isEmpty()) {
            LOGGER.debug("Longest delays: {}", String.join(", ", descriptions));
        }
    }
}
