package io.livemirror.execution.function;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** PostgreSQL's {@code hashtext}: a variant of Bob Jenkins' lookup3, as computed on a little-endian machine. */
public final class TextHash {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int BLOCK_BYTES = 12;

    private TextHash() {}

    public static int hashText(byte[] data, int start, int length) {
        int a = 0x9E3779B9 + length + 3923095;
        int b = a;
        int c = a;
        int end = start + length;
        int index = start;
        for (; end - index >= BLOCK_BYTES; index += BLOCK_BYTES) {
            a += (int) INTS.get(data, index);
            b += (int) INTS.get(data, index + 4);
            c += (int) INTS.get(data, index + 8);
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
        a += readPartialWord(data, index, end);
        b += readPartialWord(data, index + 4, end);
        c += readPartialWord(data, index + 8, end) << Byte.SIZE;
        c = (c ^ b) - Integer.rotateLeft(b, 14);
        a = (a ^ c) - Integer.rotateLeft(c, 11);
        b = (b ^ a) - Integer.rotateLeft(a, 25);
        c = (c ^ b) - Integer.rotateLeft(b, 16);
        a = (a ^ c) - Integer.rotateLeft(c, 4);
        b = (b ^ a) - Integer.rotateLeft(a, 14);
        return (c ^ b) - Integer.rotateLeft(b, 24);
    }

    private static int readPartialWord(byte[] data, int start, int end) {
        int word = 0;
        for (int index = Math.min(end, start + Integer.BYTES) - 1; index >= start; index--) {
            word = word << Byte.SIZE | (data[index] & 0xFF);
        }
        return word;
    }
}
