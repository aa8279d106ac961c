package io.livemirror.pgwire.server;

import com.ongres.scram.common.util.TlsServerEndpoint;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.pgwire.protocol.FrontendMessage;
import io.livemirror.pgwire.protocol.MessageReader;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntConsumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/** A client's socket after the negotiation of TLS. */
final class ClientSocket {
    private static final int BUFFER_BYTES = 8192;

    private final Socket socket;
    private final BufferedInputStream input;
    private final MessageReader reader;
    private final ResponseEncoder responses;
    private final ReentrantLock inputLock = new ReentrantLock();

    ClientSocket(Socket socket) throws IOException {
        this.socket = socket;
        input = new BufferedInputStream(socket.getInputStream(), BUFFER_BYTES);
        reader = new MessageReader(input);
        responses = new ResponseEncoder(socket.getOutputStream(), this::readCopyData);
    }

    ResponseEncoder getResponses() {
        return responses;
    }

    boolean usesTls() {
        return socket instanceof SSLSocket;
    }

    /** Accepts an SSLRequest. Bytes that were sent in clear text after it stay in this object, and are discarded. */
    ClientSocket startTls(SSLContext context) throws IOException {
        socket.getOutputStream().write('S');
        SSLSocket tlsSocket = (SSLSocket) context.getSocketFactory().createSocket(socket, null, true);
        tlsSocket.startHandshake();
        return new ClientSocket(tlsSocket);
    }

    void declineEncryption() throws IOException {
        socket.getOutputStream().write('N');
    }

    /** Returns the data for SCRAM channel binding, or null without TLS or if the certificate's algorithm defines none. */
    byte @Nullable [] findCertificateHash() {
        if (!(socket instanceof SSLSocket tlsSocket)) {
            return null;
        }
        try {
            return TlsServerEndpoint.getChannelBindingHash(
                    (X509Certificate) tlsSocket.getSession().getLocalCertificates()[0]);
        } catch (GeneralSecurityException _) {
            return null;
        }
    }

    FrontendMessage readStartupMessage() throws IOException {
        return reader.readStartupMessage();
    }

    /** Reads a message, and fails with {@link SocketTimeoutException} after {@code timeoutMillis} unless that is 0. */
    FrontendMessage readMessage(int maxMessageBytes, int timeoutMillis, IntConsumer reserveMemory) throws IOException {
        inputLock.lock();
        try {
            socket.setSoTimeout(timeoutMillis);
            return reader.readMessage(maxMessageBytes, reserveMemory);
        } finally {
            inputLock.unlock();
        }
    }

    /** Returns the next data of COPY FROM, or null at its end. */
    private byte @Nullable [] readCopyData() {
        try {
            while (true) {
                FrontendMessage message = readMessage(MessageReader.MAX_MESSAGE_BYTES, 0, _ -> {});
                switch (message.getType()) {
                    case 'd' -> {
                        return message.readRemainingBytes();
                    }
                    case 'c' -> {
                        return null;
                    }
                    case 'f' ->
                        throw new LivemirrorException(
                                SqlState.QUERY_CANCELED, "COPY from stdin failed: " + message.readString());
                    // A client can send Flush and Sync before it learns that its statement is a COPY.
                    case 'H', 'S' -> {}
                    default ->
                        throw new LivemirrorException(
                                SqlState.PROTOCOL_VIOLATION,
                                "unexpected message type %d during COPY from stdin".formatted((int) message.getType()));
                }
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** If unread messages hide the end of the stream, it writes, which fails once the client is gone. Any thread may call it. */
    boolean isDisconnected() {
        try {
            if (hasFullInputBuffer()) {
                responses.sendProbe();
            }
            return false;
        } catch (IOException _) {
            return true;
        }
    }

    /** Looks past the unread messages without consuming them, and throws at the end of the stream. */
    private boolean hasFullInputBuffer() throws IOException {
        if (!inputLock.tryLock()) {
            return false;
        }
        try {
            input.mark(BUFFER_BYTES);
            try {
                socket.setSoTimeout(1);

                if (input.readNBytes(BUFFER_BYTES - 1).length < BUFFER_BYTES - 1) {
                    throw new EOFException();
                }
                return true;
            } catch (SocketTimeoutException _) {
                return false;
            } finally {
                input.reset();
            }
        } finally {
            inputLock.unlock();
        }
    }
}
