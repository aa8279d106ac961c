package io.livemirror.client;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.protocol.ingest.IngestCodec;
import io.livemirror.protocol.ingest.IngestMessage;
import io.livemirror.protocol.transport.Connectors;
import io.livemirror.protocol.transport.HostResolver;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.timeout.ReadTimeoutException;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Opens authenticated connections to ingest ports, and knows the nodes' addresses. */
final class Connector {
    /** The callbacks of one connection, on its event loop. */
    interface ConnectionListener {
        void onMessage(Channel connection, IngestMessage message);

        default void onWritable() {}

        /** Called exactly once, also if the connection never opened. */
        void onClosed(String cause);
    }

    private final ClientOptions options;
    private final @Nullable SslContext tls;
    private final CopyOnWriteArrayList<String> servers;

    Connector(ClientOptions options) {
        HostResolver.limitJdkCache();
        this.options = options;
        tls = options.trustedCertificates() == null ? null : createTls(options.trustedCertificates());
        servers = new CopyOnWriteArrayList<>(options.servers());
    }

    List<String> getServers() {
        return servers;
    }

    /** Makes another node the first to be asked, because this one's definitions may be outdated. */
    void rotateServers() {
        String first = servers.getFirst();
        servers.sort(Comparator.comparing(first::equals));
    }

    /** Makes {@code server} the first to be asked, so that only one request waits for the nodes that have left. */
    void preferServer(String server) {
        servers.sort(Comparator.comparing(other -> !other.equals(server)));
    }

    void addServers(Collection<String> addresses) {
        servers.addAllAbsent(addresses);
    }

    /**
     * Connects and requests a session or a description. The connection closes if the
     * node is silent for {@code timeoutMillis}.
     */
    Channel connect(
            EventLoop eventLoop,
            String server,
            @Nullable String sourceName,
            boolean startsSession,
            int timeoutMillis,
            ConnectionListener listener) {
        Handler handler = new Handler(listener);
        ChannelFuture attempt = Connectors.connect(
                eventLoop,
                ServerAddresses.parse(server),
                tls,
                timeoutMillis,
                new ReadTimeoutHandler(timeoutMillis, TimeUnit.MILLISECONDS),
                IngestCodec.createForClient(),
                new PasswordProver(),
                handler);
        Channel connection = attempt.channel();
        var _ = attempt.addListener(_ -> {
            if (!attempt.isSuccess()) {
                listener.onClosed(server + ": " + describeError(attempt.cause()));
                return;
            }
            var _ = connection.closeFuture().addListener(_ -> listener.onClosed(server + ": " + handler.closeCause));
            var _ = connection.writeAndFlush(new IngestMessage.Request(
                    IngestMessage.PROTOCOL_VERSION,
                    options.user(),
                    options.password(),
                    sourceName,
                    startsSession,
                    true,
                    true,
                    true));
        });
        return connection;
    }

    private static SslContext createTls(Path trustedCertificates) {
        try {
            return SslContextBuilder.forClient()
                    .trustManager(trustedCertificates.toFile())
                    .build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new LivemirrorException(
                    SqlState.CONFIG_FILE_ERROR,
                    "cannot read certificates from %s: %s".formatted(trustedCertificates, describeError(e)),
                    e);
        }
    }

    private static String describeError(Throwable error) {
        if (error instanceof ReadTimeoutException) {
            return "no response";
        }
        return error.getCause() == null ? String.valueOf(error.getMessage()) : describeError(error.getCause());
    }

    private static final class Handler extends SimpleChannelInboundHandler<IngestMessage> {
        private final ConnectionListener listener;
        private String closeCause = "the connection was closed (is it an ingest port, and does it require TLS?)";

        Handler(ConnectionListener listener) {
            this.listener = listener;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, IngestMessage message) {
            if (context.channel().isOpen()) {
                listener.onMessage(context.channel(), message);
            }
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            if (context.channel().isWritable()) {
                listener.onWritable();
            }
        }

        /** A failed handshake closes the channel before {@link #exceptionCaught} runs. */
        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof SslHandshakeCompletionEvent handshake
                    && handshake.cause() instanceof SSLException error) {
                // That exception's message is a hexadecimal dump of the response.
                closeCause = error instanceof NotSslRecordException
                        ? "the response is not TLS (is it an ingest port, and does its node use TLS?)"
                        : "the TLS handshake failed: " + describeError(error);
            }
            context.fireUserEventTriggered(event);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
            closeCause = describeError(error);
            var _ = context.close();
        }
    }
}
