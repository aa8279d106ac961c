package io.livemirror.pgwire.server;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.pgwire.protocol.FrontendMessage;
import io.livemirror.pgwire.protocol.MessageReader;
import io.livemirror.session.Session;
import io.livemirror.session.SessionActivity;
import io.livemirror.session.SqlService;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life cycle of one connection, from the startup message to its fatal error or termination. */
final class ClientConnection {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClientConnection.class);
    private static final long LOGIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long TERMINATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long DISCONNECT_CHECK_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long NO_DEADLINE = Long.MAX_VALUE;

    private record Established(ClientSocket socket, SessionActivity activity) {}

    private final Socket tcpSocket;
    private final SqlService service;
    private final PgwireOptions options;
    private final Semaphore sessionPermits;
    private volatile long closeDeadlineNanos = System.nanoTime() + LOGIN_TIMEOUT_NANOS;
    private volatile boolean isTerminated;
    private volatile boolean isClosing;
    private volatile boolean isInRequest;
    private volatile @Nullable Established established;

    ClientConnection(Socket tcpSocket, SqlService service, PgwireOptions options, Semaphore sessionPermits) {
        this.tcpSocket = tcpSocket;
        this.service = service;
        this.options = options;
        this.sessionPermits = sessionPermits;
    }

    /** Runs on the connection's own thread until the connection ends. */
    void serveClient() {
        try (tcpSocket) {
            tcpSocket.setTcpNoDelay(true);
            tcpSocket.setKeepAlive(true);
            StartupHandler startup = new StartupHandler(new ClientSocket(tcpSocket), service, options);
            try {
                StartupHandler.Login login = startup.acceptLogin();
                if (login != null) {
                    serveSession(startup.getSocket(), login);
                }
            } catch (LivemirrorException error) {
                boolean isWrongPassword = error.getSqlState() == SqlState.INVALID_PASSWORD;
                if (isWrongPassword || error.getSqlState() == SqlState.INVALID_AUTHORIZATION_SPECIFICATION) {
                    service.getHistory()
                            .addRefusedLogin(
                                    startup.findRequestedRole(),
                                    tcpSocket.getInetAddress().getHostAddress(),
                                    error.getSqlState());
                    // The role's name is not logged, because it can be a mistyped password.
                    LOGGER.info(
                            "Refused a SQL connection from {}: {}",
                            tcpSocket.getInetAddress().getHostAddress(),
                            isWrongPassword ? "wrong role or password" : "no TLS, or a role that cannot log in");
                }
                startup.getSocket().getResponses().writeError(error, true);
                startup.getSocket().getResponses().flush();
            }
        } catch (IOException | UncheckedIOException exception) {
            LOGGER.debug("A SQL connection ended: {}", exception.toString());
        }
    }

    /** Ends the connection from any thread. The client receives the cause unless it has stopped reading. */
    void terminate() {
        isTerminated = true;
        closeDeadlineNanos = System.nanoTime() + TERMINATION_TIMEOUT_NANOS;
        cancelStatement(createTermination());
        try {
            tcpSocket.shutdownInput();
        } catch (IOException exception) {
            LOGGER.debug("A SQL connection was already closed: {}", exception.toString());
        }
    }

    /** Ends the connection from any thread, once it has answered the request that it has begun. */
    void terminateAfterRequest() {
        isClosing = true;
        if (!isInRequest) {
            terminate();
        }
    }

    boolean isInRequest() {
        return isInRequest;
    }

    /** Closes a connection that missed its deadline, and stops the long statement of a client that has gone. */
    void checkLiveness() {
        Established current = established;
        if (System.nanoTime() >= closeDeadlineNanos) {
            try {
                tcpSocket.close();
            } catch (IOException exception) {
                LOGGER.debug("Cannot close a SQL connection: {}", exception.toString());
            }
        } else if (current != null && current.activity.getRunningNanos() > DISCONNECT_CHECK_DELAY_NANOS) {
            Thread.startVirtualThread(() -> {
                if (current.socket.isDisconnected()) {
                    cancelStatement(new LivemirrorException(SqlState.CONNECTION_FAILURE, "connection to client lost"));
                }
            });
        }
    }

    private void cancelStatement(LivemirrorException cause) {
        Established current = established;
        if (current != null) {
            current.activity.cancelStatement(cause);
        }
    }

    private void serveSession(ClientSocket socket, StartupHandler.Login login) throws IOException {
        if (!sessionPermits.tryAcquire()) {
            throw new LivemirrorException(
                    SqlState.TOO_MANY_CONNECTIONS,
                    "too many connections: this node's limit is " + options.maxConnectionCount());
        }
        String clientAddress = tcpSocket.getInetAddress().getHostAddress();
        ResponseEncoder responses = socket.getResponses();
        try (Session session =
                service.openSession(login.role(), login.settings(), clientAddress, responses, this::terminate)) {
            closeDeadlineNanos = NO_DEADLINE;
            established = new Established(socket, session.getActivity());
            MessageHandler handler = new MessageHandler(session, responses);
            responses.writeBackendKey(
                    session.getActivity().getProcessId(), session.getActivity().getSecretKey());
            handler.sendReadyForQuery();
            while (handler.handleMessage(readMessage(socket, session))) {
                session.getMemory().finishRequest();
                if (handler.isReadyForQuery()) {
                    isInRequest = false;
                    if (isClosing) {
                        throw createTermination();
                    }
                }
            }
        } finally {
            sessionPermits.release();
        }
    }

    private FrontendMessage readMessage(ClientSocket socket, Session session) throws IOException {
        int timeoutMillis = Math.clamp(Math.ceilDiv(session.getIdleTimeoutMicros(), 1000), 0, Integer.MAX_VALUE);
        try {
            FrontendMessage message = socket.readMessage(
                    MessageReader.MAX_MESSAGE_BYTES, timeoutMillis, session.getMemory()::reserveMessage);
            isInRequest = true;
            if (isTerminated) {
                throw createTermination();
            }
            return message;
        } catch (SocketTimeoutException _) {
            throw session.getTransactionIndicator() == 'I'
                    ? new LivemirrorException(
                            SqlState.IDLE_SESSION_TIMEOUT, "terminating connection due to idle-session timeout")
                    : new LivemirrorException(
                            SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
                            "terminating connection due to idle-in-transaction timeout");
        } catch (EOFException exception) {
            if (isTerminated) {
                throw createTermination();
            }
            throw exception;
        }
    }

    private static LivemirrorException createTermination() {
        return new LivemirrorException(SqlState.ADMIN_SHUTDOWN, "terminating connection due to administrator command");
    }
}
