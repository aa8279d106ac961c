package io.livemirror.pgwire.server;

import io.livemirror.execution.scheduler.QueryTask;
import io.livemirror.session.SqlService;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts PostgreSQL clients. Each connection has a platform thread that blocks in its socket, so a query costs one
 * wake-up, and a long planning or formatting step cannot delay another connection (journal/decisions/sql-connections.md).
 */
public final class PgwireServer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(PgwireServer.class);
    private static final int ACCEPT_BACKLOG = 4096;
    /** Sockets beyond the session limit, so that cancel requests and refusals are still served at the limit. */
    private static final int SPARE_SOCKET_COUNT = 500;

    private final SqlService service;
    private final PgwireOptions options;
    private final ServerSocket listener = new ServerSocket();
    private final Semaphore sessionPermits;
    private final Set<ClientConnection> connections = ConcurrentHashMap.newKeySet();
    private long connectionCount;
    private final ScheduledExecutorService monitor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("sql-monitor").daemon().factory());
    private final Future<?> monitorTask;

    /** Binds the address and starts to accept connections. */
    public PgwireServer(SqlService service, PgwireOptions options) throws IOException {
        this.service = service;
        this.options = options;
        sessionPermits = new Semaphore(options.maxConnectionCount());
        listener.setReuseAddress(true);
        try {
            listener.bind(options.address(), ACCEPT_BACKLOG);
        } catch (IOException exception) {
            listener.close();
            throw new IOException(
                    "cannot listen for SQL on " + options.address() + ": " + exception.getMessage(), exception);
        }
        monitorTask = monitor.scheduleWithFixedDelay(
                () -> connections.forEach(ClientConnection::checkLiveness), 1, 1, TimeUnit.SECONDS);
        Thread.ofPlatform().name("sql-acceptor").daemon().start(this::acceptConnections);
    }

    public int getPort() {
        return listener.getLocalPort();
    }

    /** Stops listening, and ends each connection after its running request. Returns when none is left, or at {@code deadlineNanos}. */
    public void finishRequests(long deadlineNanos) throws IOException {
        listener.close();
        connections.forEach(ClientConnection::terminateAfterRequest);
        while (connections.stream().anyMatch(ClientConnection::isInRequest) && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
        }
    }

    /** Stops listening, and ends each connection with SQLSTATE 57P01. */
    @Override
    public void close() throws IOException {
        listener.close();
        monitorTask.cancel(false);
        monitor.shutdownNow();
        connections.forEach(ClientConnection::terminate);
    }

    private void acceptConnections() {
        while (!listener.isClosed()) {
            try {
                startConnection(listener.accept());
            } catch (IOException | OutOfMemoryError exception) {
                if (!listener.isClosed()) {
                    LOGGER.warn("Cannot accept a SQL connection: {}", exception.toString());
                    // The usual cause is the limit on open files or threads, which a retry at once would hit again.
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
                }
            }
        }
    }

    private void startConnection(Socket socket) throws IOException {
        if (connections.size() >= options.maxConnectionCount() + SPARE_SOCKET_COUNT) {
            socket.close();
            return;
        }
        ClientConnection connection = new ClientConnection(socket, service, options, sessionPermits);
        connections.add(connection);
        Thread thread = QueryTask.createSessionThread("sql-connection-" + ++connectionCount, () -> {
            try {
                connection.serveClient();
            } finally {
                connections.remove(connection);
            }
        });
        // The default handler stops the node, but a session changes nothing that replay depends on.
        thread.setUncaughtExceptionHandler((_, error) -> LOGGER.error("A SQL connection failed", error));
        thread.start();
    }
}
