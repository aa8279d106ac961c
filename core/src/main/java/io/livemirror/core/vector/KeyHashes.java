package io.livemirror.core.vector;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * 64-bit hashes of key columns, for in-memory hash tables and spill partitions. Values are hashed by representation, so
 * callers first convert keys to a form in which equal values are identical. All bits of a hash are usable.
 */
public final class KeyHashes {
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final long NULL_HASH = 0x6A09E667F3BCC909L;

    private KeyHashes() {}

    public static long hashLong(long value) {
        long hash = (value ^ (value >>> 32)) * MULTIPLIER;
        hash = (hash ^ (hash >>> 32)) * MULTIPLIER;
        return hash ^ (hash >>> 32);
    }

    public static long hashBytes(byte[] data, int start, int length) {
        long hash = length * MULTIPLIER;
        int position = start;
        int end = start + length;
        for (; position + Long.BYTES <= end; position += Long.BYTES) {
            hash = (hash ^ (long) LONG_VIEW.get(data, position)) * MULTIPLIER;
            hash ^= hash >>> 29;
        }
        long tail = 0;
        if (position + Long.BYTES <= data.length) {
            tail = (long) LONG_VIEW.get(data, position) & ((1L << (8 * (end - position))) - 1);
        } else {
            for (int shift = 0; position < end; position++, shift += 8) {
                tail |= (data[position] & 0xFFL) << shift;
            }
        }
        return hashLong(hash ^ tail);
    }

    /** Writes the hash of each row of {@code keys} to {@code hashes}. */
    public static void hashRows(ColumnVector[] keys, int rowCount, long[] hashes) {
        hashRange(keys, 0, rowCount, hashes);
    }

    /** Writes the hashes of the rows from {@code startRow} to before {@code endRow}, at the same indexes. */
    public static void hashRange(ColumnVector[] keys, int startRow, int endRow, long[] hashes) {
        Arrays.fill(hashes, startRow, endRow, 0);
        for (ColumnVector key : keys) {
            boolean[] nulls = key.nulls();
            if (key instanceof LongVector longs) {
                long[] values = longs.values();
                for (int row = startRow; row < endRow; row++) {
                    hashes[row] = hashLong(hashes[row] + (nulls != null && nulls[row] ? NULL_HASH : values[row]));
                }
            } else {
                BytesVector bytes = Vectors.toBytes(key, endRow);
                for (int row = startRow; row < endRow; row++) {
                    long hash = nulls != null && nulls[row]
                            ? NULL_HASH
                            : hashBytes(bytes.data(), bytes.starts()[row], bytes.lengths()[row]);
                    hashes[row] = hashes[row] * MULTIPLIER + hash;
                }
            }
        }
    }
}
