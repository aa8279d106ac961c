package io.livemirror.workload.model;

import java.nio.charset.StandardCharsets;

/** Converts the long that stands for a text value in a generated row to its bytes. */
@FunctionalInterface
public interface TextEncoder {
    int MAX_LENGTH = 512;

    /** Writes the ASCII text of {@code value} at the start of {@code target} and returns its length. */
    int encodeText(long value, byte[] target);

    /** Returns the encoder of {@code prefix} followed by exactly {@code digitCount} decimal digits. */
    static TextEncoder createDecimalCode(String prefix, int digitCount) {
        byte[] prefixBytes = prefix.getBytes(StandardCharsets.US_ASCII);
        int length = prefixBytes.length + digitCount;
        return (value, target) -> {
            System.arraycopy(prefixBytes, 0, target, 0, prefixBytes.length);
            int remainder = (int) value;
            for (int index = length - 1; index >= prefixBytes.length; index--) {
                target[index] = (byte) ('0' + remainder % 10);
                remainder /= 10;
            }
            return length;
        };
    }
}
