package io.livemirror.protocol.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Opens outgoing connections. */
public final class Connectors {
    private Connectors() {}

    /** Connects to {@code address}, with {@code handlers} behind any TLS handler. */
    public static ChannelFuture connect(
            EventLoopGroup group,
            InetSocketAddress address,
            @Nullable SslContext tls,
            int timeoutMillis,
            ChannelHandler... handlers) {
        return new Bootstrap()
                .group(group)
                .resolver(HostResolver.SYSTEM)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, timeoutMillis)
                .handler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel socket) {
                        if (tls != null) {
                            socket.pipeline()
                                    .addLast(
                                            tls.newHandler(socket.alloc(), address.getHostString(), address.getPort()));
                        }
                        socket.pipeline().addLast(handlers);
                    }
                })
                .connect(address);
    }
}
