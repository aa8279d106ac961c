package io.livemirror.storage.index;

import io.livemirror.storage.memory.PairArray;
import java.util.Arrays;

/** Index entries on the heap: a code, a row id and the words of an {@link InlineKey} each. */
public final class RunEntries {
    private final int capacity;
    private final PairArray pairs;
    private long[] keyWords = {};
    /** That of the longest key so far. */
    private int keyWordCount;

    public RunEntries(int capacity) {
        this.capacity = capacity;
        pairs = new PairArray(capacity);
    }

    public int getSize() {
        return pairs.getSize();
    }

    public long getCode(int index) {
        return pairs.getKey(index);
    }

    public long getRowId(int index) {
        return pairs.getValue(index);
    }

    int getKeyWordCount() {
        return keyWordCount;
    }

    long getKeyWord(int index, int wordIndex) {
        return keyWords[index * keyWordCount + wordIndex];
    }

    /** Adds an entry whose key is absent until {@link #setLastKeyWord} sets it. */
    void addEntry(long code, long rowId) {
        pairs.addPair(code, rowId);
    }

    /** Setting a key's last word first avoids copies. */
    void setLastKeyWord(int wordIndex, long word) {
        if (wordIndex >= keyWordCount) {
            widenKeys(wordIndex + 1);
        }
        keyWords[(getSize() - 1) * keyWordCount + wordIndex] = word;
    }

    private void widenKeys(int wordCount) {
        long[] widened = new long[capacity * wordCount];
        for (int index = 0; keyWordCount > 0 && index < getSize(); index++) {
            System.arraycopy(keyWords, index * keyWordCount, widened, index * wordCount, keyWordCount);
        }
        keyWords = widened;
        keyWordCount = wordCount;
    }

    void copyEntry(RunEntries source, int index) {
        addEntry(source.getCode(index), source.getRowId(index));
        for (int wordIndex = source.keyWordCount - 1; wordIndex >= 0; wordIndex--) {
            setLastKeyWord(wordIndex, source.getKeyWord(index, wordIndex));
        }
    }

    /** Returns the size of the longest key, without its trailing zeros. */
    int computeKeyBytes() {
        for (int wordIndex = keyWordCount - 1; wordIndex >= 0; wordIndex--) {
            long bits = 0;
            for (int index = 0; index < getSize(); index++) {
                bits |= getKeyWord(index, wordIndex);
            }
            if (bits != 0) {
                return wordIndex * Long.BYTES + Math.ceilDiv(RunPartition.countBits(bits), Byte.SIZE);
            }
        }
        return 0;
    }

    /** With keys, it sorts the entries' indexes, and then moves one field at a time through a single array. */
    void sortByCode() {
        if (keyWordCount == 0) {
            pairs.sortByKey();
            return;
        }
        long[] field = new long[getSize()];
        for (int index = 0; index < field.length; index++) {
            field[index] = pairs.getValue(index);
            pairs.setValue(index, index);
        }
        pairs.sortByKey();
        int[] order = new int[field.length];
        for (int index = 0; index < field.length; index++) {
            order[index] = (int) pairs.getValue(index);
            pairs.setValue(index, field[order[index]]);
        }
        for (int wordIndex = 0; wordIndex < keyWordCount; wordIndex++) {
            for (int index = 0; index < field.length; index++) {
                field[index] = getKeyWord(order[index], wordIndex);
            }
            for (int index = 0; index < field.length; index++) {
                keyWords[index * keyWordCount + wordIndex] = field[index];
            }
        }
    }

    void clear() {
        Arrays.fill(keyWords, 0, getSize() * keyWordCount, 0);
        pairs.clear();
    }
}
