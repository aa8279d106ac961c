package io.livemirror.server.http;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import org.jspecify.annotations.Nullable;

/**
 * Detects that the client of a running request has closed its connection. The JDK's server has no API for that, and does not read
 * the connection meanwhile, so this reads its channel. bin/jvm.options opens that package. Thread-safe.
 *
 * <p>A client that has closed only its sending side ends the stream too. Only a write tells it from a closed socket, which answers
 * with a reset that fails the next write.
 */
final class DisconnectionProbe {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int RESET_DELAY_MILLIS = 300;

    private final HttpExchange exchange;
    private volatile boolean isDisconnected;
    private boolean hasDiscardedInput;
    private boolean isStopped;
    private int endOfStreamCheckCount;
    private @Nullable EarlyResponseOutput output;

    /** A write blocks if the client has not read an earlier response. */
    private @Nullable Thread writer;

    /** The caller must have read the whole request before the first check. */
    DisconnectionProbe(HttpExchange exchange) {
        this.exchange = exchange;
    }

    /** Does not block. It discards what precedes the end of the stream: a TLS alert or pipelined requests. */
    synchronized boolean checkDisconnected() {
        if (isStopped || isDisconnected || (writer != null && writer.isAlive())) {
            return isDisconnected;
        }
        try {
            SocketChannel channel = (SocketChannel)
                    callGetter(callGetter(callGetter(exchange, "getExchangeImpl"), "getConnection"), "getChannel");
            int byteCount;
            channel.configureBlocking(false);
            try {
                ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
                do {
                    byteCount = channel.read(buffer);
                } while (byteCount > 0);
                hasDiscardedInput |= buffer.position() > 0;
            } finally {
                channel.configureBlocking(true);
            }
            // The intervals double, because only a few bytes can be sent early.
            if (byteCount < 0 && Integer.bitCount(++endOfStreamCheckCount) == 1) {
                startWrite();
            }
        } catch (IOException _) {
            isDisconnected = true;
        }
        return isDisconnected;
    }

    /** Must precede the response. Returns whether the connection can take another request. */
    boolean stopChecks() throws InterruptedIOException {
        Thread lastWriter;
        synchronized (this) {
            isStopped = true;
            if (writer == null) {
                return !hasDiscardedInput;
            }
            lastWriter = writer;
        }
        try {
            lastWriter.join();
        } catch (InterruptedException _) {
            lastWriter.interrupt();
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the client does not read its response");
        }
        return false;
    }

    private void startWrite() {
        EarlyResponseOutput earlyOutput = output == null ? replaceOutput() : output;
        output = earlyOutput;
        writer = Thread.startVirtualThread(() -> {
            try {
                earlyOutput.sendEarlyByte();
                Thread.sleep(RESET_DELAY_MILLIS);
                earlyOutput.sendEarlyByte();
            } catch (IOException | InterruptedException _) {
                isDisconnected = true;
            }
        });
    }

    /** Wraps the stream to which the JDK writes the status line, above TLS. */
    private EarlyResponseOutput replaceOutput() {
        Object implementation = callGetter(exchange, "getExchangeImpl");
        try {
            Field field = implementation.getClass().getDeclaredField("ros");
            field.setAccessible(true);
            EarlyResponseOutput replacement = new EarlyResponseOutput((OutputStream) field.get(implementation));
            field.set(implementation, replacement);
            return replacement;
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the JDK's HTTP server lacks the field ros", e);
        }
    }

    private static Object callGetter(Object target, String methodName) {
        try {
            Method method = target.getClass().getDeclaredMethod(methodName);
            method.setAccessible(true);
            return method.invoke(target);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the JDK's HTTP server lacks the method " + methodName, e);
        }
    }
}
