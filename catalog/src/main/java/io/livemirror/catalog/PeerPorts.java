package io.livemirror.catalog;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;

/** Finds running nodes by their peer ports. A refused or dropped connection does not show that a node has ended. */
final class PeerPorts {
    private static final int CONNECT_TIMEOUT_MILLIS = 2000;
    /** Allows for a forwarder's retries, and is below the 10 s after which a node ends a TLS handshake. */
    private static final int CLOSE_TIMEOUT_MILLIS = 5000;

    private PeerPorts() {}

    /**
     * The kernel accepts connections for a process that is paused or has lost the object store. So does a port forwarder
     * whose node has ended, but it then closes them.
     */
    static boolean acceptsConnection(NodeDefinition node) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(node.host(), node.peerPort()), CONNECT_TIMEOUT_MILLIS);
            socket.setSoTimeout(CLOSE_TIMEOUT_MILLIS);
            try {
                return socket.getInputStream().read() >= 0;
            } catch (SocketTimeoutException _) {
                return true;
            }
        } catch (IOException _) {
            return false;
        }
    }
}
