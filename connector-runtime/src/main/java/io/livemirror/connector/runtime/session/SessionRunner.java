package io.livemirror.connector.runtime.session;

import io.livemirror.connector.runtime.schema.MappingStore;
import io.livemirror.connector.spi.ConnectorStatus;
import io.livemirror.connector.spi.SourceFollower;
import io.livemirror.core.error.LivemirrorException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs sessions of one source for as long as this node holds its log. Only the leader's session gets past opening the log. */
public final class SessionRunner implements SourceFollower {
    private static final Logger LOGGER = LoggerFactory.getLogger(SessionRunner.class);
    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(100);
    private static final Duration STATE_REFRESH_INTERVAL = Duration.ofSeconds(10);
    private static final Duration STATE_CHECK_INTERVAL = Duration.ofMillis(500);
    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(3);

    private final int sourceId;
    private volatile @Nullable SourceSession session;
    private volatile @Nullable String error;
    private volatile boolean isStopped;

    /** {@code contextFactory} can block and fail, because it decrypts the URL. */
    public SessionRunner(int sourceId, String sourceName, Supplier<ConnectorContext> contextFactory) {
        this.sourceId = sourceId;
        Thread.ofVirtual().name("source-follower-" + sourceName).start(() -> followSource(contextFactory));
    }

    @Override
    public @Nullable ConnectorStatus findStatus() {
        SourceSession current = session;
        if (current == null) {
            return error == null ? null : new ConnectorStatus(sourceId, null, null, error);
        }
        String currentError = current.hasProgressed() ? null : error;
        return current.isLeading() || currentError != null ? current.getStatus(currentError) : null;
    }

    @Override
    public synchronized void stopFollowing() {
        isStopped = true;
        if (session != null) {
            Thread.startVirtualThread(session::stopSession);
        }
    }

    private void followSource(Supplier<ConnectorContext> contextFactory) {
        while (!isStopped) {
            ConnectorContext context;
            try {
                context = contextFactory.get();
            } catch (LivemirrorException exception) {
                error = exception.getMessage();
                LockSupport.parkNanos(MAX_RETRY_DELAY.toNanos());
                continue;
            }
            Thread.ofVirtual().name("source-state-" + context.sourceName()).start(() -> refreshStates(context));
            runSessions(context);
            return;
        }
    }

    private void runSessions(ConnectorContext context) {
        Duration delay = MIN_RETRY_DELAY;
        ServerProbe probe = new ServerProbe(context.database(), () -> isStopped);
        try {
            for (SourceSession current = new SourceSession(context); setSession(current); ) {
                long startNanos = System.nanoTime();
                String failure = current.runSession(probe::isCutOff);
                if (failure != null) {
                    probe.startProbing();
                }
                if (failure != null && (current.hasProgressed() || !failure.equals(error))) {
                    LOGGER.warn(
                            "Source {} stopped following {} and will retry; system.sources has the cause",
                            context.sourceName(),
                            context.database().getProductName());
                }
                boolean isRepeated = failure != null && error != null && !current.hasProgressed();
                delay = isRepeated
                        ? Duration.ofMillis(Math.min(delay.toMillis() * 2, MAX_RETRY_DELAY.toMillis()))
                        : MIN_RETRY_DELAY;
                error = failure;
                current = new SourceSession(context);
                // A session that has waited for the leadership is followed at once, so that one is always waiting.
                Thread.sleep(failure == null ? delay.minusNanos(System.nanoTime() - startNanos) : delay);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Keeps the source's state cached, so that this node can take over during an outage of the object store. */
    private void refreshStates(ConnectorContext context) {
        long refreshedStateId = 0;
        long cachedStateId = 0;
        long refreshNanos = System.nanoTime() - STATE_REFRESH_INTERVAL.toNanos();
        while (!isStopped) {
            try {
                long savedStateId = MappingStore.setFingerprint(
                        context.log().getSavedPosition(sourceId).stateId(), 0);
                if ((session == null || !session.isLeading())
                        && (savedStateId != refreshedStateId
                                || System.nanoTime() - refreshNanos >= STATE_REFRESH_INTERVAL.toNanos())) {
                    refreshedStateId = savedStateId;
                    refreshNanos = System.nanoTime();
                    List<Long> stateIds = context.store().refreshCache();
                    // A former leader can have the only intact copy.
                    if (!stateIds.isEmpty()) {
                        context.store().repairState(stateIds.getLast());
                        if (stateIds.getLast() != cachedStateId) {
                            cachedStateId = stateIds.getLast();
                            LOGGER.info(
                                    "This node can follow source {} from state {}",
                                    context.sourceName(),
                                    Long.toHexString(cachedStateId));
                        }
                    }
                }
            } catch (IOException | RuntimeException exception) {
                LOGGER.debug("Cannot read the state of source {}", context.sourceName(), exception);
            }
            LockSupport.parkNanos(STATE_CHECK_INTERVAL.toNanos());
        }
    }

    private synchronized boolean setSession(SourceSession next) {
        session = next;
        return !isStopped;
    }
}
