package io.livemirror.connector.postgres.session;

import io.livemirror.connector.postgres.source.LockWatchdog;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.postgres.source.SourceServer;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** The first connection of a load, and the watchdog of its locks. One load at a time uses it, and any thread may close it. */
final class LoadConnection implements AutoCloseable {
    /** The watchdog's snapshot holds back VACUUM, so only a young connection serves another load. */
    private static final long MAX_REUSE_NANOS = TimeUnit.SECONDS.toNanos(5);

    final SourceConnection reader;
    private final PostgresContext context;
    private final long openedNanos = System.nanoTime();
    private volatile @Nullable LockWatchdog watchdog;

    /** Keeps a connection for the next table, because a new server process takes longer to start than a small table to load. */
    static final class Cache implements AutoCloseable {
        private final PostgresContext context;
        private final AtomicReference<@Nullable LoadConnection> idleConnection = new AtomicReference<>();
        private volatile boolean isClosed;

        Cache(PostgresContext context) {
            this.context = context;
        }

        LoadConnection acquireConnection() throws SQLException {
            LoadConnection idle = idleConnection.getAndSet(null);
            if (idle != null && !idle.reader.isClosed() && System.nanoTime() - idle.openedNanos < MAX_REUSE_NANOS) {
                return idle;
            }
            CloseHelper.close(idle);
            return new LoadConnection(context);
        }

        /** {@code connection} must be outside a transaction. */
        void releaseConnection(LoadConnection connection) {
            CloseHelper.close(idleConnection.getAndSet(connection));
            if (isClosed) {
                closeIdleConnection();
            }
        }

        void closeIdleConnection() {
            CloseHelper.close(idleConnection.getAndSet(null));
        }

        @Override
        public void close() {
            isClosed = true;
            closeIdleConnection();
        }
    }

    private LoadConnection(PostgresContext context) throws SQLException {
        this.context = context;
        reader = context.connections().connect(SourceServer.Purpose.BULK);
    }

    /** Returns the watchdog, which the first call starts. That call must be outside a transaction. */
    LockWatchdog startWatchdog() throws SQLException {
        LockWatchdog started = watchdog;
        if (started == null) {
            started = LockWatchdog.start(
                    context.connections(), reader, context.slot().getLockKey());
            watchdog = started;
        }
        return started;
    }

    @Override
    public void close() {
        CloseHelper.closeAll(watchdog, reader);
    }
}
