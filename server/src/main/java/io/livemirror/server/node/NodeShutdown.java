package io.livemirror.server.node;

import io.livemirror.cluster.placement.PlannedRestarts;
import io.livemirror.cluster.source.host.SourceHost;
import io.livemirror.cluster.source.host.SourceNode;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.pgwire.server.PgwireServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node does on SIGTERM. Each deadline counts from the signal, and the last is within the 30 s that Kubernetes allows by default.
 * The process can end at any point, because the next one recovers as it does after a crash.
 *
 * @param isStoreUnavailable tells whether the object store fails or is silent, in which case no step waits for it
 */
record NodeShutdown(
        PlannedRestarts restarts, SourceHost host, PgwireServer sqlServer, BooleanSupplier isStoreUnavailable) {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeShutdown.class);
    private static final Duration HANDOVER_DEADLINE = Duration.ofSeconds(12);
    private static final Duration REQUEST_DEADLINE = Duration.ofSeconds(20);
    private static final Duration EXIT_DEADLINE = Duration.ofSeconds(24);

    /** Without the object store, the services get this long to write their local files. */
    private static final Duration LOCAL_CLOSE_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration HANDOVER_POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration JOIN_INTERVAL = Duration.ofMillis(50);

    void stopNode(List<AutoCloseable> services) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        restarts.markStopping();
        long handoverDeadlineNanos = startNanos + HANDOVER_DEADLINE.toNanos();
        runStep("handover", () -> handOverRoles(handoverDeadlineNanos), handoverDeadlineNanos, Duration.ZERO);
        sqlServer.finishRequests(startNanos + REQUEST_DEADLINE.toNanos());
        runStep("close", () -> closeServices(services), startNanos + EXIT_DEADLINE.toNanos(), LOCAL_CLOSE_TIMEOUT);
    }

    private void runStep(String name, Runnable step, long deadlineNanos, Duration timeoutWithoutStore)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        Thread thread = Thread.ofPlatform().name("shutdown-" + name).daemon().start(step);
        while (!thread.join(JOIN_INTERVAL)) {
            if (System.nanoTime() - deadlineNanos > 0
                    || (System.nanoTime() - startNanos > timeoutWithoutStore.toNanos()
                            && isStoreUnavailable.getAsBoolean())) {
                LOGGER.info("Stopping without waiting for step={}", name);
                return;
            }
        }
    }

    private void handOverRoles(long deadlineNanos) {
        try {
            if (host.callNode(SourceNode::hasLiveQueries)) {
                while (System.nanoTime() - deadlineNanos < 0 && restarts.continueHandover()) {
                    LockSupport.parkNanos(HANDOVER_POLL_INTERVAL.toNanos());
                }
            }
        } catch (IOException | LivemirrorException e) {
            LOGGER.info("Stopping without a handover of the replicas: {}", e.getMessage());
        }
    }

    private static void closeServices(List<AutoCloseable> services) {
        for (AutoCloseable service : services) {
            try {
                service.close();
            } catch (Exception e) {
                LOGGER.warn("{} did not stop cleanly", service.getClass().getSimpleName(), e);
            }
        }
    }
}
