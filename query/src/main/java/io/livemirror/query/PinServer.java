package io.livemirror.query;

import com.fasterxml.jackson.core.type.TypeReference;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.io.IoClass;
import io.livemirror.core.libc.ThreadPriority;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.log.wal.Fields;
import io.livemirror.protocol.transport.Channel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A replica's end of the {@link PinClient}s of scan workers. It holds the pins of their fragments while they renew them. Thread-safe. */
final class PinServer implements AutoCloseable {
    private static final int RENEWAL_TIMEOUT_TICKS = 30 * QueryService.TICKS_PER_SECOND;
    private static final int MIN_THREAD_COUNT = 2;

    private final QueryNode node;
    private final long processId = ThreadLocalRandom.current().nextLong();
    private final Map<SessionKey, Session> sessions = new ConcurrentHashMap<>();
    private final ThreadPoolExecutor executor;

    private record SessionKey(int workerNodeId, long sessionId) {}

    private interface Handler {
        List<ByteBuffer> createReply(ExportedPins pins) throws IOException;
    }

    private final class Session {
        final AtomicInteger idleTickCount = new AtomicInteger();
        final PinRegistry.PinnedSources pins;
        final ExportedPins exported;
        volatile boolean isClosed;
        volatile @Nullable LivemirrorException revocation;

        Session(FragmentAssignment assignment) {
            pins = node.pins().pinSources(assignment, cause -> revocation = cause);
            exported = new ExportedPins(processId, pins);
        }

        void releasePins() {
            isClosed = true;
            pins.close();
        }

        /** What was read from a released pin can be wrong. */
        void checkOpen() {
            LivemirrorException cause = revocation;
            if (cause != null) {
                throw cause;
            }
            if (isClosed) {
                throw createExpiry();
            }
        }
    }

    PinServer(QueryNode node) {
        this.node = node;
        ThreadFactory factory =
                Thread.ofPlatform().name("pin-server-", 0).daemon().factory();
        executor = (ThreadPoolExecutor) Executors.newFixedThreadPool(
                Math.max(MIN_THREAD_COUNT, node.options().threadCount() / 2),
                body -> factory.newThread(() -> {
                    ThreadPriority.lowerCurrentThreadByHalf();
                    body.run();
                }));
        executor.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
    }

    /** Runs on a network thread. */
    void onMessage(MessageType type, int workerNodeId, long requestId, ByteBuffer message) {
        SessionKey key = new SessionKey(workerNodeId, message.getLong());
        ByteBuffer body = ByteBuffer.allocate(message.remaining()).put(message).flip();
        try {
            switch (type) {
                case PIN_OPEN -> {
                    sessions.put(key, new Session(FragmentAssignment.readFrom(body)));
                    submitRequest(
                            key,
                            requestId,
                            pins -> List.of(pins.startListing(FragmentCodec.decodeValue(
                                    Fields.getBytes(body), new TypeReference<PlanNode>() {}))));
                }
                case PIN_LIST -> submitRequest(key, requestId, pins -> List.of(pins.listNextPage()));
                case PIN_READ -> submitRequest(key, requestId, pins -> pins.readItems(body));
                case PIN_RENEW -> {
                    renewSession(sessions.get(key), body);
                    sendReply(workerNodeId, requestId, List.of());
                }
                default -> closeSession(key);
            }
        } catch (RuntimeException e) {
            sendFailure(workerNodeId, requestId, e);
        }
    }

    void onTick() {
        sessions.forEach((key, session) -> {
            if (session.idleTickCount.incrementAndGet() > RENEWAL_TIMEOUT_TICKS) {
                closeSession(key);
            } else if (session.revocation != null) {
                // The session stays, so that the worker's next request learns the cause.
                session.releasePins();
            }
        });
    }

    void onDisconnected(int nodeId) {
        sessions.keySet().stream().filter(key -> key.workerNodeId == nodeId).forEach(this::closeSession);
    }

    int getSessionCount() {
        return sessions.size();
    }

    @Override
    public void close() {
        executor.shutdown();
        sessions.keySet().forEach(this::closeSession);
    }

    private static void renewSession(@Nullable Session session, ByteBuffer finishedSourceIds) {
        if (session != null) {
            session.idleTickCount.set(0);
            while (finishedSourceIds.hasRemaining()) {
                session.pins.releaseSource(finishedSourceIds.getInt());
            }
        }
    }

    private void closeSession(SessionKey key) {
        Session session = sessions.remove(key);
        if (session != null) {
            session.releasePins();
        }
    }

    private void submitRequest(SessionKey key, long requestId, Handler handler) {
        Session session = sessions.get(key);
        if (session == null) {
            throw createExpiry();
        }
        executor.execute(() -> {
            try {
                sendReply(key.workerNodeId, requestId, runRequest(session, handler));
            } catch (IOException | RuntimeException | Error e) {
                sendFailure(key.workerNodeId, requestId, e);
            }
        });
    }

    private static List<ByteBuffer> runRequest(Session session, Handler handler) throws IOException {
        session.checkOpen();
        List<ByteBuffer> reply;
        try {
            reply = IoClass.SCAN.callAction(() -> handler.createReply(session.exported));
        } catch (RuntimeException e) {
            session.checkOpen();
            throw e;
        }
        session.checkOpen();
        return reply;
    }

    private FragmentFailure createExpiry() {
        return FragmentFailure.createUnavailable(node.getId(), "has released the pins of a scan worker's fragment");
    }

    private void sendReply(int workerNodeId, long requestId, List<ByteBuffer> parts) {
        node.transport()
                .send(
                        workerNodeId,
                        Channel.QUERY,
                        Stream.concat(
                                        Stream.of(MessageType.PIN_REPLY
                                                .createMessage(requestId, 0)
                                                .flip()),
                                        parts.stream())
                                .toArray(ByteBuffer[]::new));
    }

    private void sendFailure(int workerNodeId, long requestId, Throwable cause) {
        FragmentFailure.fromThrowable(cause).sendTo(node.transport(), MessageType.PIN_FAILURE, workerNodeId, requestId);
    }
}
