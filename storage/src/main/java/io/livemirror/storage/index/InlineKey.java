package io.livemirror.storage.index;

import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import java.util.List;

/**
 * A hashed key in the form in which an index entry stores it, so that a match needs no read of the row. Each column is 8
 * bytes, the 16 bytes of a uuid, or a length byte and the normalized value. Zeros follow, so trailing zeros need not be stored.
 *
 * <p>Only zeros stand for an <em>absent</em> key: one above {@link #MAX_BYTES}, or that of an entry which was written
 * without it. Such a match is confirmed against the row. An instance is scratch space for one thread.
 */
public final class InlineKey {
    static final int MAX_BYTES = 40;

    private final byte[] bytes = new byte[MAX_BYTES + ByteArrays.COPY_PADDING];
    private int wordCount;

    /** Supplies the keys of a batch of codes. */
    public interface Source {
        /** Stores the key of a code in {@code target}. */
        void encodeKey(int codeIndex, InlineKey target);
    }

    void clearKey() {
        wordCount = 0;
    }

    /** Stores a row of the normalized {@code keys}, which have the types of {@code columns}. */
    void encodeKey(List<ColumnSchema> columns, ColumnVector[] keys, int rowIndex) {
        wordCount = 0;
        int size = 0;
        for (int index = 0; index < keys.length; index++) {
            if (keys[index] instanceof BytesVector values) {
                int length = values.lengths()[rowIndex];
                if (columns.get(index).type().kind() != TypeKind.UUID) {
                    bytes[size++] = (byte) length;
                }
                if (length > MAX_BYTES - size) {
                    return;
                }
                ByteArrays.copyPadded(values.data(), values.starts()[rowIndex], bytes, size, length);
                size += length;
            } else {
                if (Long.BYTES > MAX_BYTES - size) {
                    return;
                }
                ByteArrays.putLong(bytes, size, ((LongVector) keys[index]).values()[rowIndex]);
                size += Long.BYTES;
            }
        }
        ByteArrays.putLong(bytes, size, 0);
        wordCount = Math.ceilDiv(size, Long.BYTES);
        while (wordCount > 0 && getWord(wordCount - 1) == 0) {
            wordCount--;
        }
    }

    /** Returns the number of words without the trailing zeros, which is 0 for an absent key. */
    int getWordCount() {
        return wordCount;
    }

    long getWord(int wordIndex) {
        return wordIndex < wordCount ? ByteArrays.getLong(bytes, wordIndex * Long.BYTES) : 0;
    }
}
