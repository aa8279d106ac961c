package io.livemirror.query;

import io.livemirror.execution.scheduler.QueryTask;
import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.Transport;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A scan worker's requests to the {@link PinServer}s of replicas. Thread-safe. */
final class PinClient {
    /** Bounds the replies in the queue of a replica's connection. */
    private static final int MAX_SENT_COUNT = 16;

    private static final int SILENCE_TIMEOUT_TICKS = QueryService.TICKS_PER_SECOND;
    /** Ends the wait for a lost message, or for a replica that answers probes while its disk has stalled. */
    private static final int REPLY_TIMEOUT_TICKS = 10 * QueryService.TICKS_PER_SECOND;
    /** The id of a request whose reply is not awaited, and of the session of a probe. */
    private static final long NO_ID = 0;

    private final Transport transport;
    private final Map<Integer, Link> links = new ConcurrentHashMap<>();
    private final Set<Session> sessions = ConcurrentHashMap.newKeySet();
    // A random start keeps a restarted worker from reusing an id that a replica still knows.
    private final AtomicLong nextId = new AtomicLong(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE / 2));
    private final AtomicLong tickCount = new AtomicLong();

    PinClient(Transport transport) {
        this.transport = transport;
    }

    /** {@code sourceId} is one of the session's sources. Its failures name that one, so that the gateway knows the replica. */
    Session createSession(int replicaNodeId, int sourceId, QueryTask task) {
        Session session = new Session(links.computeIfAbsent(replicaNodeId, Link::new), sourceId, task);
        sessions.add(session);
        return session;
    }

    void onMessage(MessageType type, int replicaNodeId, long requestId, ByteBuffer message) {
        Link link = links.get(replicaNodeId);
        Request request = link == null ? null : link.removeRequest(requestId);
        if (link == null || request == null) {
            return;
        }
        if (type == MessageType.PIN_REPLY) {
            request.reply =
                    ByteBuffer.allocate(message.remaining()).put(message).flip();
            request.session.task.signalWaiters();
        } else {
            request.fail(FragmentFailure.readFrom(message));
        }
        link.sendRequests();
    }

    void onDisconnected(int nodeId) {
        Link link = links.get(nodeId);
        if (link != null) {
            link.failRequests("is disconnected from scan worker " + transport.getLocalNodeId());
        }
    }

    void onTick() {
        long tick = tickCount.incrementAndGet();
        links.values().forEach(link -> link.onTick(tick));
        for (Session session : sessions) {
            if ((tick - session.startTick) % QueryService.TICKS_PER_SECOND == 0) {
                session.sendRenewal();
            }
        }
    }

    /** The pins that one replica holds for one fragment. */
    final class Session implements AutoCloseable {
        private final long id = nextId.getAndIncrement();
        private final long startTick = tickCount.get();
        private final Link link;
        private final int sourceId;
        private final QueryTask task;
        private final Queue<Integer> finishedSourceIds = new ConcurrentLinkedQueue<>();

        private Session(Link link, int sourceId, QueryTask task) {
            this.link = link;
            this.sourceId = sourceId;
            this.task = task;
        }

        Request sendRequest(MessageType type, ByteBuffer body) {
            Request request = new Request(this, type, body);
            link.addRequest(request);
            link.sendRequests();
            return request;
        }

        /** Releases the pin of a source with the next renewal. */
        void finishSource(int finishedSourceId) {
            finishedSourceIds.add(finishedSourceId);
        }

        private void sendRenewal() {
            List<Integer> sourceIds = List.copyOf(finishedSourceIds);
            ByteBuffer body = ByteBuffer.allocate(Integer.BYTES * sourceIds.size());
            sourceIds.forEach(body::putInt);
            link.sendMessage(MessageType.PIN_RENEW, NO_ID, id, body.flip());
        }

        @Override
        public void close() {
            if (sessions.remove(this)) {
                link.removeQueuedRequests(this);
                link.sendMessage(MessageType.PIN_CLOSE, NO_ID, id, ByteBuffer.allocate(0));
            }
        }
    }

    final class Request {
        private final long id = nextId.getAndIncrement();
        private final Session session;
        private final MessageType type;
        private final ByteBuffer body;
        private long sentTick;
        private volatile @Nullable ByteBuffer reply;
        private volatile @Nullable FragmentFailure failure;

        private Request(Session session, MessageType type, ByteBuffer body) {
            this.session = session;
            this.type = type;
            this.body = body;
        }

        /** For the threads of the session's task. */
        ByteBuffer waitForReply() {
            if (reply == null) {
                session.task.waitUntil(() -> reply != null || failure != null);
            }
            ByteBuffer content = reply;
            if (content == null) {
                throw Objects.requireNonNull(failure);
            }
            return content.duplicate();
        }

        private void fail(FragmentFailure cause) {
            failure = cause.getSourceId() == FragmentFailure.ALL_SOURCES
                    ? new FragmentFailure(cause.getKind(), session.sourceId, cause.getError())
                    : cause;
            session.task.signalWaiters();
        }
    }

    /** The requests to one replica. It sends without its lock, because the transport can report a failure at once. */
    private final class Link {
        private final int nodeId;
        private final Deque<Request> queuedRequests = new ArrayDeque<>();
        private final SequencedMap<Long, Request> sentRequests = new LinkedHashMap<>();
        private long silenceStartTick;

        Link(int nodeId) {
            this.nodeId = nodeId;
        }

        synchronized void addRequest(Request request) {
            queuedRequests.add(request);
        }

        synchronized @Nullable Request removeRequest(long requestId) {
            silenceStartTick = tickCount.get();
            return sentRequests.remove(requestId);
        }

        synchronized void removeQueuedRequests(Session session) {
            queuedRequests.removeIf(request -> request.session.equals(session));
        }

        void sendRequests() {
            for (Request request = takeSendableRequest(); request != null; request = takeSendableRequest()) {
                sendMessage(request.type, request.id, request.session.id, request.body);
            }
        }

        private synchronized @Nullable Request takeSendableRequest() {
            Request request = sentRequests.size() < MAX_SENT_COUNT ? queuedRequests.poll() : null;
            if (request != null) {
                request.sentTick = tickCount.get();
                silenceStartTick = sentRequests.isEmpty() ? request.sentTick : silenceStartTick;
                sentRequests.put(request.id, request);
            }
            return request;
        }

        void sendMessage(MessageType type, long requestId, long sessionId, ByteBuffer body) {
            transport.send(
                    nodeId,
                    Channel.QUERY,
                    type.createMessage(requestId, Long.BYTES).putLong(sessionId).flip(),
                    body);
        }

        void onTick(long tick) {
            long waitTicks;
            long silenceTicks;
            synchronized (this) {
                if (sentRequests.isEmpty()) {
                    return;
                }
                waitTicks = tick - sentRequests.firstEntry().getValue().sentTick;
                silenceTicks = tick - silenceStartTick;
            }
            if (waitTicks > REPLY_TIMEOUT_TICKS || silenceTicks > SILENCE_TIMEOUT_TICKS) {
                failRequests("does not answer scan worker " + transport.getLocalNodeId());
            } else if (silenceTicks > 1) {
                sendMessage(MessageType.PIN_RENEW, NO_ID, NO_ID, ByteBuffer.allocate(0));
            }
        }

        synchronized void failRequests(String reason) {
            FragmentFailure failure = FragmentFailure.createUnavailable(nodeId, reason);
            sentRequests.values().forEach(request -> request.fail(failure));
            sentRequests.clear();
            queuedRequests.forEach(request -> request.fail(failure));
            queuedRequests.clear();
        }
    }
}
