package io.livemirror.workload.query;

import io.livemirror.workload.model.TextEncoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** The oracle's own {@code hashtext}: Bob Jenkins's lookup3 as PostgreSQL uses it, independent of the server's. */
final class TextHash {
    private static final int BLOCK_BYTES = 12;

    private final byte[] text = new byte[TextEncoder.MAX_LENGTH + BLOCK_BYTES];
    private final ByteBuffer words = ByteBuffer.wrap(text).order(ByteOrder.LITTLE_ENDIAN);

    int hashText(TextEncoder encoder, long value) {
        int length = encoder.encodeText(value, text);
        Arrays.fill(text, length, length + BLOCK_BYTES, (byte) 0);
        int a = 0x9e3779b9 + length + 3923095;
        int b = a;
        int c = a;
        int offset = 0;
        for (; offset + BLOCK_BYTES <= length; offset += BLOCK_BYTES) {
            a += words.getInt(offset);
            b += words.getInt(offset + 4);
            c += words.getInt(offset + 8);
            a = (a - c) ^ Integer.rotateLeft(c, 4);
            c += b;
            b = (b - a) ^ Integer.rotateLeft(a, 6);
            a += c;
            c = (c - b) ^ Integer.rotateLeft(b, 8);
            b += a;
            a = (a - c) ^ Integer.rotateLeft(c, 16);
            c += b;
            b = (b - a) ^ Integer.rotateLeft(a, 19);
            a += c;
            c = (c - b) ^ Integer.rotateLeft(b, 4);
            b += a;
        }
        return finishHash(a + words.getInt(offset), b + words.getInt(offset + 4), c + (words.getInt(offset + 8) << 8));
    }

    private static int finishHash(int a, int b, int c) {
        c = (c ^ b) - Integer.rotateLeft(b, 14);
        a = (a ^ c) - Integer.rotateLeft(c, 11);
        b = (b ^ a) - Integer.rotateLeft(a, 25);
        c = (c ^ b) - Integer.rotateLeft(b, 16);
        a = (a ^ c) - Integer.rotateLeft(c, 4);
        b = (b ^ a) - Integer.rotateLeft(a, 14);
        return (c ^ b) - Integer.rotateLeft(b, 24);
    }
}
