package io.livemirror.execution.operator;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a join's build side: an exact bitmap if their range is narrow enough, and a Bloom filter otherwise. It
 * rejects probe rows before the hash table is touched, in the join itself or as a runtime filter in a scan.
 */
public final class KeySet implements ValueFilter {
    /** A bitmap this small is exact and stays in the L2 cache, however few keys it holds. */
    private static final long ALWAYS_EXACT_RANGE = 1 << 20;

    private static final int MAX_EXACT_BITS_PER_KEY = 256;
    private static final long MAX_EXACT_RANGE = 1L << 33;
    private static final int MIN_BLOOM_BITS_PER_KEY = 12;
    /** 16 KiB: it fits the L1 cache, and gives a small set almost no false positives. */
    private static final int MIN_BLOOM_BITS = 1 << 17;

    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final int SAMPLED_VALUE_COUNT = 1 << 18;
    private static final int HEADER_WORDS = 3;
    private static final int MAX_SENT_WORDS = 1 << 20;
    private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

    private final long minimum;
    private final long maximum;
    private final boolean isExact;
    private final long[] words;
    // The sample's updates may race: it only decides whether the filter is worth its time.
    private int testedCount;
    private int acceptedCount;

    /** The form of a set. The words of sets with equal layouts can be combined. */
    public record Layout(long minimum, long maximum, boolean isExact, long wordCount) {
        public static Layout of(long minimum, long maximum, long keyCount, int maxExactBitsPerKey) {
            long range = maximum - minimum;
            boolean isExact = range >= 0
                    && range < Math.clamp(maxExactBitsPerKey * keyCount, ALWAYS_EXACT_RANGE, MAX_EXACT_RANGE);
            // An exact bitmap ends with a zero bit, to which all values outside the range are mapped.
            long bitCount = isExact
                    ? range + 2
                    : Long.highestOneBit(Math.max(2L * MIN_BLOOM_BITS_PER_KEY * keyCount, MIN_BLOOM_BITS));
            return new Layout(minimum, maximum, isExact, Math.ceilDiv(bitCount, Long.SIZE));
        }

        public KeySet createSet() {
            return new KeySet(minimum, maximum, isExact, new long[Math.toIntExact(wordCount)]);
        }
    }

    private KeySet(long minimum, long maximum, boolean isExact, long[] words) {
        this.minimum = minimum;
        this.maximum = maximum;
        this.isExact = isExact;
        this.words = words;
    }

    /** Returns the set of the first {@code count} of {@code keys}, without those that are {@code excluded}. */
    public static KeySet build(long[] keys, boolean @Nullable [] excluded, int count, OperatorContext context) {
        ValueRange bounds = ValueRange.findRange(keys, excluded, count, context);
        KeySet set = Layout.of(bounds.minimum(), bounds.maximum(), count, MAX_EXACT_BITS_PER_KEY)
                .createSet();
        boolean isShared = RowRanges.isSplit(count);
        RowRanges.forEachRange(count, context, (start, end) -> {
            if (isShared && set.isContended(RowRanges.RANGE_ROW_COUNT)) {
                KeySet part = set.createEmptyCopy();
                part.addKeys(keys, excluded, start, end, false, null);
                set.addSet(part, null);
            } else {
                set.addKeys(keys, excluded, start, end, isShared, null);
            }
        });
        return set;
    }

    /** Returns the set that {@link #toBatch} wrote. */
    public static KeySet fromBatch(Batch batch) {
        long[] values = ((LongVector) batch.columns()[0]).values();
        return new KeySet(
                values[0], values[1], values[2] != 0, Arrays.copyOfRange(values, HEADER_WORDS, batch.rowCount()));
    }

    /** Returns the set as one bigint column, to be sent with a fragment. */
    public Batch toBatch() {
        long[] values = new long[HEADER_WORDS + words.length];
        values[0] = minimum;
        values[1] = maximum;
        values[2] = isExact ? 1 : 0;
        System.arraycopy(words, 0, values, HEADER_WORDS, words.length);
        return new Batch(new ColumnVector[] {new LongVector(values, null)}, values.length);
    }

    /** Returns whether the set is small enough to be sent to other nodes. */
    public boolean isWorthSending() {
        return words.length <= MAX_SENT_WORDS;
    }

    @Override
    public Bounds getBounds() {
        return new Bounds(minimum, maximum, false);
    }

    @Override
    public @Nullable MemberTest findMemberTest() {
        return testedCount < SAMPLED_VALUE_COUNT || acceptedCount < testedCount / 4 * 3 ? this::filterValues : null;
    }

    /** Returns the same keys, with a separate count of how many values pass. */
    public KeySet withNewSample() {
        return new KeySet(minimum, maximum, isExact, words);
    }

    public long getMinimum() {
        return minimum;
    }

    private int filterValues(long[] values, int count, int[] selection) {
        int selectedCount = selectMembers(values, count, selection);
        recordTests(count, selectedCount);
        return selectedCount;
    }

    /** Records that {@code selectedCount} of {@code count} values were members. */
    public void recordTests(int count, int selectedCount) {
        if (testedCount < SAMPLED_VALUE_COUNT) {
            testedCount += count;
            acceptedCount += selectedCount;
        }
    }

    public boolean isExact() {
        return isExact;
    }

    /** Returns the bitmap of an exact set, in which bit {@code i} stands for the minimum plus {@code i}. */
    public long[] getWords() {
        return words;
    }

    /** Writes the indexes of the values that may be in the set to {@code selection}, and returns their count. */
    public int selectMembers(long[] values, int count, int[] selection) {
        return isExact ? selectByBitmap(values, count, selection) : selectByBloomFilter(values, count, selection);
    }

    private int selectByBitmap(long[] values, int count, int[] selection) {
        long[] bitmap = words;
        long base = minimum;
        long outsideOffset = maximum - minimum + 1;
        int selectedCount = 0;
        for (int index = 0; index < count; index++) {
            long offset = values[index] - base;
            offset = Long.compareUnsigned(offset, outsideOffset) < 0 ? offset : outsideOffset;
            selection[selectedCount] = index;
            selectedCount += (int) (bitmap[(int) (offset >>> 6)] >>> offset) & 1;
        }
        return selectedCount;
    }

    private int selectByBloomFilter(long[] values, int count, int[] selection) {
        long[] filter = words;
        int indexShift = getBloomIndexShift();
        int selectedCount = 0;
        for (int index = 0; index < count; index++) {
            long hash = hashKey(values[index]);
            long word = filter[(int) (hash >>> indexShift) & (filter.length - 1)];
            selection[selectedCount] = index;
            selectedCount += (int) (word >>> (hash >>> 22) & word >>> (hash >>> 28) & word >>> (hash >>> 34)) & 1;
        }
        return selectedCount;
    }

    /** Adds the keys from {@code start} to before {@code end}, atomically if the set {@code isShared} between threads.
     * It also adds each key that this set already has to {@code repeatedKeys}, a set of the same layout. */
    public void addKeys(
            long[] keys,
            boolean @Nullable [] excluded,
            int start,
            int end,
            boolean isShared,
            @Nullable KeySet repeatedKeys) {
        // Consecutive keys often share a word, which then takes one atomic operation.
        int pendingIndex = 0;
        long pendingBits = 0;
        for (int row = start; row < end; row++) {
            if (excluded != null && excluded[row]) {
                continue;
            }
            long position = isExact ? keys[row] - minimum : hashKey(keys[row]);
            int wordIndex = isExact ? (int) (position >>> 6) : (int) (position >>> getBloomIndexShift());
            if (wordIndex != pendingIndex) {
                setBits(pendingIndex, pendingBits, isShared, repeatedKeys);
                pendingIndex = wordIndex;
                pendingBits = 0;
            }
            long bits = isExact ? 1L << position : computeBloomMask(position);
            if (repeatedKeys != null && (pendingBits & bits) != 0) {
                repeatedKeys.setBits(wordIndex, pendingBits & bits, true, null);
            }
            pendingBits |= bits;
        }
        setBits(pendingIndex, pendingBits, isShared, repeatedKeys);
    }

    /** Returns whether a thread with {@code keyCount} keys should fill its own set. Atomic updates of few words wait for each other. */
    public boolean isContended(long keyCount) {
        return words.length <= Math.min(keyCount, RowRanges.RANGE_ROW_COUNT);
    }

    public KeySet createEmptyCopy() {
        return new KeySet(minimum, maximum, isExact, new long[words.length]);
    }

    /** Like {@link #addKeys} for a set of the same layout. No thread may call that method on this set meanwhile. */
    public synchronized void addSet(KeySet other, @Nullable KeySet repeatedKeys) {
        for (int index = 0; repeatedKeys != null && index < words.length; index++) {
            repeatedKeys.setBits(index, words[index] & other.words[index], true, null);
        }
        for (int index = 0; index < words.length; index++) {
            words[index] |= other.words[index];
        }
    }

    private void setBits(int wordIndex, long bits, boolean isShared, @Nullable KeySet repeatedKeys) {
        long previous = words[wordIndex];
        if (!isShared) {
            words[wordIndex] = previous | bits;
        } else if ((previous & bits) != bits) {
            previous = (long) WORDS.getAndBitwiseOr(words, wordIndex, bits);
        }
        if (repeatedKeys != null && (previous & bits) != 0) {
            repeatedKeys.setBits(wordIndex, previous & bits, true, null);
        }
    }

    /** One multiplication, after folding the high half into the low one, which reaches the bits that are used. */
    private static long hashKey(long key) {
        return (key ^ (key >>> 32)) * MULTIPLIER;
    }

    private int getBloomIndexShift() {
        return Long.SIZE - Integer.numberOfTrailingZeros(words.length);
    }

    private static long computeBloomMask(long hash) {
        return 1L << (hash >>> 22) | 1L << (hash >>> 28) | 1L << (hash >>> 34);
    }
}
