package io.livemirror.connector.postgres;

import io.livemirror.cluster.connector.SourceConnector.ConnectorStatus;
import io.livemirror.connector.postgres.session.ConnectorContext;
import io.livemirror.connector.postgres.session.SourceSession;
import io.livemirror.connector.postgres.source.ReplicationSlot;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs sessions of one source for as long as this node holds its log. Only the leader's session gets past opening the log. */
final class SourceFollower {
    private static final Logger LOGGER = LoggerFactory.getLogger(SourceFollower.class);
    private static final Duration LEADERSHIP_POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration STATE_REFRESH_INTERVAL = Duration.ofSeconds(10);
    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(3);

    private final ConnectorContext context;
    private final String connectionUrl;
    private volatile SourceSession session;
    private volatile @Nullable String error;
    private volatile boolean isStopped;

    SourceFollower(ConnectorContext context, String connectionUrl) {
        this.context = context;
        this.connectionUrl = connectionUrl;
        session = new SourceSession(context);
        Thread.ofVirtual().name("postgres-follower-" + context.sourceName()).start(this::runSessions);
        Thread.ofVirtual().name("postgres-state-" + context.sourceName()).start(this::refreshStates);
    }

    boolean usesSlot(String url, ReplicationSlot slot) {
        return connectionUrl.equals(url) && context.slot().equals(slot);
    }

    /** Returns null unless this node leads the source. */
    @Nullable
    ConnectorStatus findStatus() {
        SourceSession current = session;
        String currentError = current.hasProgressed() ? null : error;
        return current.isLeading() || currentError != null ? current.getStatus(currentError) : null;
    }

    synchronized void stopSessions() {
        isStopped = true;
        Thread.startVirtualThread(session::stopSession);
    }

    private void runSessions() {
        Duration delay = LEADERSHIP_POLL_INTERVAL;
        try {
            do {
                String failure = session.runSession();
                if (failure != null && (session.hasProgressed() || !failure.equals(error))) {
                    LOGGER.warn(
                            "Source {} stopped following PostgreSQL and will retry; system.sources has the cause",
                            context.sourceName());
                }
                boolean isRepeated = failure != null && error != null && !session.hasProgressed();
                delay = isRepeated
                        ? Duration.ofMillis(Math.min(delay.toMillis() * 2, MAX_RETRY_DELAY.toMillis()))
                        : LEADERSHIP_POLL_INTERVAL;
                error = failure;
                if (!prepareSession()) {
                    return;
                }
                Thread.sleep(delay);
            } while (true);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Keeps the source's state cached, so that this node can take over during an outage of the object store. */
    private void refreshStates() {
        while (!isStopped) {
            try {
                if (!session.isLeading()) {
                    context.store().refreshCache();
                }
            } catch (IOException | RuntimeException exception) {
                LOGGER.debug("Cannot read the state of source {}", context.sourceName(), exception);
            }
            LockSupport.parkNanos(STATE_REFRESH_INTERVAL.toNanos());
        }
    }

    private synchronized boolean prepareSession() {
        if (!isStopped) {
            session = session.createSuccessor();
        }
        return !isStopped;
    }
}
