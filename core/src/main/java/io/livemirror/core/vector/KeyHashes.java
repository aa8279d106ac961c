package io.livemirror.core.vector;

import io.livemirror.core.memory.ByteArrays;
import java.util.Arrays;

/**
 * 64-bit hashes of key columns, for in-memory hash tables and spill partitions. Values are hashed by representation, so
 * callers first convert keys to a form in which equal values are identical. All bits of a hash are usable.
 */
public final class KeyHashes {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final long NODE_MULTIPLIER = 0xD6E8FEB86659FD93L;
    private static final long NULL_HASH = 0x6A09E667F3BCC909L;

    private KeyHashes() {}

    public static long hashLong(long value) {
        long hash = (value ^ (value >>> 32)) * MULTIPLIER;
        hash = (hash ^ (hash >>> 32)) * MULTIPLIER;
        return hash ^ (hash >>> 32);
    }

    /** Returns the node of a row. Hash tables and partitions use the bits of the hash itself, so this depends on a mix of all of them. */
    public static int findNodeIndex(long hash, int nodeCount) {
        return (int) ((((hash * NODE_MULTIPLIER) >>> 32) * nodeCount) >>> 32);
    }

    public static long hashBytes(byte[] data, int start, int length) {
        int end = start + length;
        long hash = length * MULTIPLIER;
        if (length < Long.BYTES) {
            return hashLong(hash ^ ByteArrays.getPartialLong(data, start, length));
        }
        // Each step reads two words. The last two may overlap earlier ones, and each other.
        int lastStart = Math.max(start, end - 2 * Long.BYTES);
        for (int position = start; position < lastStart; position += 2 * Long.BYTES) {
            hash = mixWords(hash, ByteArrays.getLong(data, position), ByteArrays.getLong(data, position + Long.BYTES));
        }
        return ByteArrays.mixBits(
                mixWords(hash, ByteArrays.getLong(data, lastStart), ByteArrays.getLong(data, end - Long.BYTES)));
    }

    private static long mixWords(long hash, long first, long second) {
        long left = first ^ NULL_HASH;
        long right = second ^ hash;
        return Math.unsignedMultiplyHigh(left, right) ^ (left * right + right);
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
            if (key instanceof LongVector longs && nulls == null) {
                addLongs(longs.values(), startRow, endRow, hashes);
            } else if (key instanceof LongVector longs) {
                long[] values = longs.values();
                for (int row = startRow; row < endRow; row++) {
                    hashes[row] = hashLong(hashes[row] + (key.isNull(row) ? NULL_HASH : values[row]));
                }
            } else if (key instanceof DictionaryVector coded && coded.dictionarySize() <= (endRow - startRow) / 2) {
                long[] entryHashes = new long[coded.dictionarySize()];
                hashRows(new ColumnVector[] {coded.dictionary()}, entryHashes.length, entryHashes);
                int[] codes = coded.codes();
                for (int row = startRow; row < endRow; row++) {
                    hashes[row] = hashes[row] * MULTIPLIER
                            + (nulls != null && nulls[row] ? NULL_HASH : entryHashes[codes[row]]);
                }
            } else {
                BytesVector bytes = Vectors.toBytes(key, endRow);
                byte[] data = bytes.data();
                int[] starts = bytes.starts();
                int[] lengths = bytes.lengths();
                for (int row = startRow; row < endRow; row++) {
                    long hash = nulls != null && nulls[row] ? NULL_HASH : hashBytes(data, starts[row], lengths[row]);
                    hashes[row] = hashes[row] * MULTIPLIER + hash;
                }
            }
        }
    }

    /** Replaces each hash with that of its sum with a value. The compiler vectorizes this loop. */
    public static void addLongs(long[] values, int startRow, int endRow, long[] hashes) {
        for (int row = startRow; row < endRow; row++) {
            hashes[row] = hashLong(hashes[row] + values[row]);
        }
    }
}
