package io.livemirror.connector.postgres;

import io.livemirror.cluster.connector.SourceConnector.ConnectorStatus;
import io.livemirror.connector.postgres.session.ConnectorContext;
import io.livemirror.connector.postgres.session.SourceSession;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs sessions of one source for as long as this node holds its log. Only the leader's session gets past opening the log. */
final class SourceFollower {
    private static final Logger LOGGER = LoggerFactory.getLogger(SourceFollower.class);
    private static final Duration LEADERSHIP_POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(3);

    private final ConnectorContext context;
    private final String connectionUrl;
    private volatile SourceSession session;
    private volatile @Nullable String error;
    private boolean isStopped;

    SourceFollower(ConnectorContext context, String connectionUrl) {
        this.context = context;
        this.connectionUrl = connectionUrl;
        session = new SourceSession(context);
        Thread.ofVirtual().name("postgres-follower-" + context.sourceName()).start(this::runSessions);
    }

    boolean usesConnection(String url) {
        return connectionUrl.equals(url);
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

    private synchronized boolean prepareSession() {
        if (!isStopped) {
            session = new SourceSession(context);
        }
        return !isStopped;
    }
}
