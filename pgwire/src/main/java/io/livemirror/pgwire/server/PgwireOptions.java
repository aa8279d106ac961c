package io.livemirror.pgwire.server;

import java.net.InetSocketAddress;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of the SQL listener.
 *
 * @param address port 0 selects a free port
 * @param tlsContext null for no TLS; otherwise every connection must use TLS
 * @param requiresPassword whether a role without a password is refused; a role with one must always present it
 */
public record PgwireOptions(
        InetSocketAddress address, @Nullable SSLContext tlsContext, boolean requiresPassword, int maxConnectionCount) {
    public static final int DEFAULT_MAX_CONNECTION_COUNT = 2000;

    public PgwireOptions(InetSocketAddress address, @Nullable SSLContext tlsContext, boolean requiresPassword) {
        this(address, tlsContext, requiresPassword, DEFAULT_MAX_CONNECTION_COUNT);
    }
}
