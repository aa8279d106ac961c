package io.livemirror.execution.operator.join;

import io.livemirror.core.encoding.NullFlags;
import io.livemirror.core.vector.KeyHashes;
import io.livemirror.execution.operator.KeySet;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.RowRanges;
import io.livemirror.execution.operator.ValueFilter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * Maps a 64-bit code, which is a key or a hash of keys, to the chain of build rows that have it. If the codes have an
 * exact {@link KeySet}, a code's slot is its rank in that bitmap: no collision, no comparison, and sequential access
 * for probe rows in key order. Otherwise the slots are an open-addressing table.
 */
final class JoinIndex {
    static final int NO_ROW = -1;
    /** An upper bound on the size of an index, apart from a sparse bitmap. */
    static final int BYTES_PER_ROW = 28;

    private static final int SLOTS_PER_ROW = 3;

    /** A direct index of this many slots stays in the L1 cache, however few are used. */
    private static final int MAX_SPARSE_SLOT_COUNT = 4096;

    private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(int[].class);

    private final long[] codes;
    private final KeySet keySet;
    private final KeySet probedSet;
    /** Whether the codes are so dense that the slot of one is its offset in the bitmap. */
    private final boolean isDirect;

    private final int[] wordRanks;
    // Both hold a row index plus 1, so that a new array is empty.
    private final int[] slots;
    private final int[] nextRows;
    private boolean hasDuplicates;

    /** If {@code needsOneRow}, the index may keep only one of the rows of each code. */
    JoinIndex(long[] codes, boolean @Nullable [] excluded, int rowCount, boolean needsOneRow, OperatorContext context) {
        this.codes = codes;
        keySet = KeySet.build(codes, excluded, rowCount, context);
        probedSet = keySet.withNewSample();
        long[] words = keySet.getWords();
        isDirect = keySet.isExact()
                && (long) Long.SIZE * words.length <= (long) SLOTS_PER_ROW * rowCount + MAX_SPARSE_SLOT_COUNT;
        wordRanks = new int[keySet.isExact() && !isDirect ? words.length : 0];
        int distinctCount = 0;
        for (int wordIndex = 0; keySet.isExact() && wordIndex < words.length; wordIndex++) {
            if (!isDirect) {
                wordRanks[wordIndex] = distinctCount;
            }
            distinctCount += Long.bitCount(words[wordIndex]);
        }
        slots = new int
                [isDirect
                        ? Long.SIZE * words.length
                        : keySet.isExact() ? Math.max(1, distinctCount) : SLOTS_PER_ROW * rowCount + 1];
        boolean hasNoChains = distinctCount == rowCount || (needsOneRow && keySet.isExact());
        nextRows = new int[hasNoChains ? 0 : rowCount];
        boolean isShared = RowRanges.isSplit(rowCount) && !hasNoChains;
        RowRanges.forEachRange(rowCount, context, (start, end) -> {
            for (int row = end - 1; row >= start; row--) {
                if (excluded != null && excluded[row]) {
                    continue;
                }
                if (hasNoChains) {
                    slots[findRank(codes[row])] = row + 1;
                } else {
                    insertRow(row, isShared);
                }
            }
        });
    }

    KeySet getKeySet() {
        return keySet;
    }

    boolean hasDuplicates() {
        return hasDuplicates;
    }

    /** Returns the next build row with the same code, or {@link #NO_ROW}. */
    int getNextRow(int buildRow) {
        return hasDuplicates ? nextRows[buildRow] - 1 : NO_ROW;
    }

    /** Writes each probe row that has a chain, in ascending order, and the chain's first row. Returns their count. */
    int findChains(long[] probeCodes, boolean @Nullable [] excluded, int count, int[] probeRows, int[] buildRows) {
        int candidateCount = selectCandidates(probeCodes, count, probeRows);
        if (keySet.isExact()) {
            findRankedRows(probeCodes, probeRows, candidateCount, buildRows);
            if (excluded == null) {
                return candidateCount;
            }
        } else {
            findHashedRows(probeCodes, probeRows, candidateCount, buildRows);
        }
        int chainCount = 0;
        for (int index = 0; index < candidateCount; index++) {
            int probeRow = probeRows[index];
            int buildRow = buildRows[index];
            probeRows[chainCount] = probeRow;
            buildRows[chainCount] = buildRow;
            chainCount += buildRow == NO_ROW || (excluded != null && excluded[probeRow]) ? 0 : 1;
        }
        return chainCount;
    }

    /** With an exact key set, writes each probe row's first build row or {@link #NO_ROW}, and returns whether all have one. */
    boolean findUniqueRows(long[] probeCodes, boolean @Nullable [] nulls, int count, int[] buildRows) {
        long minimum = keySet.getMinimum();
        // The bitmap ends with a zero bit, whose slot is empty.
        long outsideOffset = (long) Long.SIZE * keySet.getWords().length - 1;
        if (isDirect) {
            findDirectRows(probeCodes, minimum, outsideOffset, count, buildRows);
        } else {
            findSparseRows(probeCodes, minimum, outsideOffset, count, buildRows);
        }
        for (int row = 0; nulls != null && row < count; row++) {
            buildRows[row] |= NullFlags.countPresent(nulls, row) - 1;
        }
        int signs = 0;
        for (int row = 0; row < count; row++) {
            signs |= buildRows[row];
        }
        return signs >= 0;
    }

    private void findDirectRows(long[] probeCodes, long minimum, long outsideOffset, int count, int[] buildRows) {
        for (int row = 0; row < count; row++) {
            long offset = probeCodes[row] - minimum;
            buildRows[row] =
                    slots[(int) (Long.compareUnsigned(offset, outsideOffset) < 0 ? offset : outsideOffset)] - 1;
        }
    }

    private void findSparseRows(long[] probeCodes, long minimum, long outsideOffset, int count, int[] buildRows) {
        long[] words = keySet.getWords();
        for (int row = 0; row < count; row++) {
            long offset = probeCodes[row] - minimum;
            offset = Long.compareUnsigned(offset, outsideOffset) < 0 ? offset : outsideOffset;
            long word = words[(int) (offset >>> 6)];
            int memberMask = -((int) (word >>> offset) & 1);
            int rank = wordRanks[(int) (offset >>> 6)] + Long.bitCount(word & ((1L << offset) - 1));
            buildRows[row] = (slots[rank & memberMask] & memberMask) - 1;
        }
    }

    /** Skips a Bloom filter that most rows pass, as they do once a scan has applied it. */
    private int selectCandidates(long[] probeCodes, int count, int[] probeRows) {
        ValueFilter.MemberTest test = keySet.isExact() ? keySet::selectMembers : probedSet.findMemberTest();
        if (test != null) {
            return test.filterValues(probeCodes, count, probeRows);
        }
        for (int row = 0; row < count; row++) {
            probeRows[row] = row;
        }
        return count;
    }

    private void findRankedRows(long[] probeCodes, int[] probeRows, int count, int[] buildRows) {
        for (int index = 0; index < count; index++) {
            buildRows[index] = findRank(probeCodes[probeRows[index]]);
        }
        for (int index = 0; index < count; index++) {
            buildRows[index] = slots[buildRows[index]] - 1;
        }
    }

    /** The first two loops have no unpredictable branch, so their cache misses overlap. The third resolves collisions. */
    private void findHashedRows(long[] probeCodes, int[] probeRows, int count, int[] buildRows) {
        for (int index = 0; index < count; index++) {
            buildRows[index] = slots[findHomeSlot(probeCodes[probeRows[index]])] - 1;
        }
        for (int index = 0; index < count; index++) {
            int buildRow = buildRows[index];
            long difference = codes[Math.max(buildRow, 0)] ^ probeCodes[probeRows[index]];
            buildRows[index] = buildRow | (int) ((difference | -difference) >> 63);
        }
        for (int index = 0; index < count; index++) {
            if (buildRows[index] == NO_ROW) {
                buildRows[index] = slots[findSlot(probeCodes[probeRows[index]])] - 1;
            }
        }
    }

    private int findRank(long code) {
        long offset = code - keySet.getMinimum();
        if (isDirect) {
            return (int) offset;
        }
        int wordIndex = (int) (offset >>> 6);
        return wordRanks[wordIndex] + Long.bitCount(keySet.getWords()[wordIndex] & ((1L << offset) - 1));
    }

    private int findHomeSlot(long code) {
        return (int) (((KeyHashes.hashLong(code) >>> 32) * slots.length) >>> 32);
    }

    /** Returns the slot of {@code code}, or the empty one that it would take. With a bitmap, it must be a member. */
    private int findSlot(long code) {
        if (keySet.isExact()) {
            return findRank(code);
        }
        int slot = findHomeSlot(code);
        for (int entry = slots[slot]; entry != 0 && codes[entry - 1] != code; entry = slots[slot]) {
            slot = slot + 1 == slots.length ? 0 : slot + 1;
        }
        return slot;
    }

    private void insertRow(int row, boolean isShared) {
        long code = codes[row];
        int slot = findSlot(code);
        int previous = slots[slot];
        if (isShared) {
            // Another thread may have taken an empty slot for a different code.
            while ((previous != 0 && !keySet.isExact() && codes[previous - 1] != code)
                    || !SLOTS.compareAndSet(slots, slot, previous, row + 1)) {
                slot = findSlot(code);
                previous = (int) SLOTS.getVolatile(slots, slot);
            }
        } else {
            slots[slot] = row + 1;
        }
        if (previous != 0) {
            nextRows[row] = previous;
            if (!hasDuplicates) {
                hasDuplicates = true;
            }
        }
    }
}
