package io.livemirror.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** Can send the bytes with which every response starts before its status is known, and then omits them from that response. */
final class EarlyResponseOutput extends FilterOutputStream {
    private static final byte[] PREFIX = "HTTP/1.1 ".getBytes(US_ASCII);

    private int earlyByteCount;
    private int omittedByteCount;

    EarlyResponseOutput(OutputStream output) {
        super(output);
    }

    /** Does nothing once the whole prefix is sent. */
    void sendEarlyByte() throws IOException {
        if (earlyByteCount < PREFIX.length) {
            out.write(PREFIX[earlyByteCount++]);
            out.flush();
        }
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        int omittedLength = Math.min(length, earlyByteCount - omittedByteCount);
        omittedByteCount += omittedLength;
        out.write(bytes, offset + omittedLength, length - omittedLength);
    }
}
