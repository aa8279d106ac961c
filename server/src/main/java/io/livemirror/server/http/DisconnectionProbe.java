package io.livemirror.server.http;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

/**
 * Detects that the client of a running request has closed its connection. The JDK's server has no API for that, and does not read
 * the connection meanwhile, so this reads its channel. bin/jvm.options opens that package. Thread-safe.
 */
final class DisconnectionProbe {
    private static final int BUFFER_BYTES = 64 << 10;

    private final HttpExchange exchange;
    private boolean isDisconnected;
    private boolean hasDiscardedInput;
    private boolean isStopped;

    /** The caller must have read the whole request before the first check. */
    DisconnectionProbe(HttpExchange exchange) {
        this.exchange = exchange;
    }

    /** Does not block. It discards what precedes the end of the stream: a TLS alert or pipelined requests. */
    synchronized boolean checkDisconnected() {
        if (isStopped || isDisconnected) {
            return isDisconnected;
        }
        try {
            SocketChannel channel = (SocketChannel)
                    callGetter(callGetter(callGetter(exchange, "getExchangeImpl"), "getConnection"), "getChannel");
            channel.configureBlocking(false);
            try {
                ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
                int byteCount;
                do {
                    byteCount = channel.read(buffer);
                } while (byteCount > 0);
                hasDiscardedInput |= buffer.position() > 0;
                isDisconnected = byteCount < 0;
            } finally {
                channel.configureBlocking(true);
            }
        } catch (IOException _) {
            isDisconnected = true;
        }
        return isDisconnected;
    }

    /** Must precede the response. Returns whether the connection can take another request. */
    synchronized boolean stopChecks() {
        isStopped = true;
        return !hasDiscardedInput;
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
