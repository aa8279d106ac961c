package io.livemirror.core.encoding;

import io.livemirror.core.vector.BytesVector;
import java.util.Arrays;

/** The distinct strings of a column's dictionary blocks, in order of first appearance. Each is a value of the column. Immutable. */
public record Dictionary(BytesVector values, int size) {
    public long estimateHeapBytes() {
        return values.data().length + 2L * Integer.BYTES * size;
    }

    public int computeMaxByteLength() {
        return Arrays.stream(values.lengths(), 0, size).max().orElse(0);
    }

    public boolean equalsEntry(int code, byte[] data, int start, int length) {
        int entryStart = values.starts()[code];
        return Arrays.equals(
                values.data(), entryStart, entryStart + values.lengths()[code], data, start, start + length);
    }
}
