package io.livemirror.connector.postgres.session;

import io.livemirror.connector.postgres.source.ReplicationStream;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The messages of the replication stream, with a view of those that follow the current one. */
final class MessageQueue {
    private static final int MAX_MESSAGE_COUNT = 4096;
    private static final int MAX_BYTE_COUNT = 4 << 20;
    /** A heartbeat that arrives sooner is part of a backlog, so reading on adds no lag. */
    private static final long MIN_READ_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final int MESSAGE_OVERHEAD_BYTES = 128;

    private final ReplicationStream stream;
    private final Queue<ByteBuffer> messages = new ArrayDeque<>();
    private ByteBuffer current = ByteBuffer.allocate(0);
    private int currentPosition;

    MessageQueue(ReplicationStream stream) {
        this.stream = stream;
    }

    ByteBuffer readMessage() throws SQLException {
        ByteBuffer message = messages.isEmpty() ? stream.readMessage() : messages.remove();
        current = message;
        currentPosition = message.position();
        return message;
    }

    /** Returns views of the message that is being applied and of the prefetched ones, each positioned at its type. */
    List<ByteBuffer> copyUnappliedMessages() {
        return Stream.concat(
                        Stream.of(current.duplicate().position(currentPosition)),
                        messages.stream().map(ByteBuffer::duplicate))
                .toList();
    }

    /** Blocks for the next message, and returns its type. */
    byte peekType() throws SQLException {
        if (messages.isEmpty()) {
            messages.add(stream.readMessage());
        }
        return messages.element().get(messages.element().position());
    }

    /** Returns the next messages, which the caller must not modify. It can block until the next heartbeat. */
    Iterable<ByteBuffer> peekMessages() throws SQLException {
        long startNanos = System.nanoTime();
        boolean isComplete = !messages.isEmpty();
        for (long byteCount = 0; !isComplete; ) {
            ByteBuffer message = stream.readMessage();
            messages.add(message);
            byteCount += message.remaining();
            isComplete = messages.size() == MAX_MESSAGE_COUNT
                    || byteCount >= MAX_BYTE_COUNT
                    || (message.get(message.position()) == 'M' && System.nanoTime() - startNanos > MIN_READ_NANOS);
        }
        return messages.size() <= MAX_MESSAGE_COUNT
                ? messages
                : messages.stream().limit(MAX_MESSAGE_COUNT).toList();
    }

    /** Blocks until the queue has the current transaction's commit. Returns false if that exceeds its capacity. */
    boolean prefetchCommit() throws SQLException {
        return prefetchUntil(message -> message.get(message.position()) == 'C');
    }

    /** Blocks until the queue has every transaction that has committed before {@code lsn}. Returns false if that exceeds its capacity. */
    boolean prefetchThrough(long lsn) throws SQLException {
        return prefetchUntil(message -> switch (message.get(message.position())) {
            case 'B' -> message.getLong(message.position() + 1) >= lsn;
            case 'M' -> message.getLong(message.position() + 2) > lsn;
            default -> false;
        });
    }

    private boolean prefetchUntil(Predicate<ByteBuffer> condition) throws SQLException {
        if (messages.stream().anyMatch(condition)) {
            return true;
        }
        long byteCount = messages.stream()
                .mapToLong(message -> message.remaining() + MESSAGE_OVERHEAD_BYTES)
                .sum();
        while (byteCount < MAX_BYTE_COUNT) {
            ByteBuffer message = stream.readMessage();
            messages.add(message);
            if (condition.test(message)) {
                return true;
            }
            byteCount += message.remaining() + MESSAGE_OVERHEAD_BYTES;
        }
        return false;
    }
}
