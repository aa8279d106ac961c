package io.livemirror.connector.postgres.source;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;

/**
 * Creates sockets with a fixed receive buffer. A buffer that shrank after the handshake could be smaller than the sender's
 * segments, which would then wait for a timer. The driver creates this class by its name, and connects the socket itself.
 */
public final class ReceiveBufferSocketFactory extends SocketFactory {
    private final int bufferBytes;

    public ReceiveBufferSocketFactory(String bufferBytes) {
        this.bufferBytes = Integer.parseInt(bufferBytes);
    }

    @Override
    public Socket createSocket() throws IOException {
        Socket socket = new Socket();
        socket.setReceiveBufferSize(bufferBytes);
        return socket;
    }

    @Override
    public Socket createSocket(String host, int port) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
        throw new UnsupportedOperationException();
    }
}
