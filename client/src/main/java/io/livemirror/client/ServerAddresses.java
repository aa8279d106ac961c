package io.livemirror.client;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.net.InetSocketAddress;
import java.net.URI;

/** Parses server addresses. */
public final class ServerAddresses {
    private ServerAddresses() {}

    public static InetSocketAddress parse(String hostAndPort) {
        try {
            URI uri = URI.create("tcp://" + hostAndPort.strip());
            return InetSocketAddress.createUnresolved(uri.getHost(), uri.getPort());
        } catch (IllegalArgumentException e) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "server address \"%s\" is not HOST:PORT".formatted(hostAndPort),
                    e);
        }
    }
}
