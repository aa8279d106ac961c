package io.livemirror.execution.exchange;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.KeyHashes;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.KeyColumns;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.RowBuffer;
import io.livemirror.execution.operator.join.KeySet;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The keys that each node of a stage has in some rows, as sets of one layout, which all nodes hold. A key that is in only
 * one node's set is <em>owned</em> by that node, so its rows need not move. False positives cost only transfers, because
 * every node computes the same owner. Thread-safe.
 */
public final class SharedKeys {
    static final int NO_OWNER = -1;

    private static final int CHUNK_WORD_COUNT = 1 << 14;
    /** A chunk starts with the index of its node and that of its first word. */
    private static final int CHUNK_HEADER_COUNT = 2;

    /** Lower than for a local set, because every word is sent. */
    private static final int MAX_EXACT_BITS_PER_KEY = 64;

    private static final int RECENT_KEY_COUNT = 4096;

    private final ExchangePeers peers;
    private final OperatorContext context;
    private final KeySet[] nodeKeys;
    private final KeySet allKeys;
    private final KeySet repeatedKeys;
    private final boolean hasNulls;
    private volatile boolean hasRepeatedKeys;

    private SharedKeys(KeySet.Layout layout, boolean hasNulls, ExchangePeers peers, OperatorContext context) {
        this.hasNulls = hasNulls;
        this.peers = peers;
        this.context = context;
        KeySet[] sets = new KeySet[peers.getNodeCount() + 2];
        context.runInParallel(sets.length, index -> sets[index] = layout.createSet());
        allKeys = sets[0];
        repeatedKeys = sets[1];
        nodeKeys = Arrays.copyOfRange(sets, 2, sets.length);
    }

    /**
     * Shares the {@code keys} of {@code rows}. Returns null on all nodes if their sets together exceed both {@code
     * maxBytes} and {@code maxBytesPerKey} for each key of an average node, or if one node has no memory for them.
     */
    public static @Nullable SharedKeys tryShare(
            RowBuffer rows,
            KeyColumns keys,
            long maxBytes,
            int maxBytesPerKey,
            ExchangePeers peers,
            OperatorContext context) {
        AtomicBoolean hasNulls = new AtomicBoolean();
        LongSummaryStatistics local = summarizeKeys(rows, keys, hasNulls, context);
        LongSummaryStatistics total = new LongSummaryStatistics();
        for (long[] values :
                peers.shareValues(local.getCount(), local.getMin(), local.getMax(), hasNulls.get() ? 1 : 0)) {
            hasNulls.compareAndSet(false, values[3] != 0);
            total.combine(new LongSummaryStatistics(values[0], values[1], values[2], 0));
        }
        KeySet.Layout layout = total.getCount() == 0
                ? KeySet.Layout.of(0, 0, 0, MAX_EXACT_BITS_PER_KEY)
                : KeySet.Layout.of(total.getMin(), total.getMax(), total.getCount(), MAX_EXACT_BITS_PER_KEY);
        int nodeCount = peers.getNodeCount();
        long setBytes = Long.BYTES * layout.wordCount();
        if (setBytes * nodeCount > Math.max(maxBytes, maxBytesPerKey * total.getCount() / nodeCount)) {
            return null;
        }

        MemoryReservation reservation = context.createReservation();
        if (!reservation.tryResize(setBytes * (nodeCount + 2))) {
            peers.openStream().receiveRemainingBatches(context, () -> _ -> {});
            return null;
        }
        SharedKeys shared = new SharedKeys(layout, hasNulls.get(), peers, context);
        KeySet localKeys = shared.nodeKeys[peers.getLocalIndex()];
        context.runPipeline(rows.getMorsels(), () -> batch -> {
            LongVector codes = computeCodes(keys, batch);
            localKeys.addKeys(codes.values(), codes.nulls(), 0, batch.rowCount(), true);
        });
        if (!shared.tryExchangeSets()) {
            reservation.close();
            return null;
        }
        shared.forEachChunk(shared::mergeWords);
        return shared;
    }

    /** Returns the keys of all nodes. They are the values themselves if the key is one LONG column. */
    public KeySet getAllKeys() {
        return allKeys;
    }

    /** Returns whether each node owns all its rows. */
    public boolean isDisjoint() {
        return !hasRepeatedKeys && !hasNulls;
    }

    /**
     * Returns false if this node owns all rows, and otherwise writes their {@code owners}. A key that no node has stays
     * here, and one that is null or on several nodes has {@link #NO_OWNER}.
     */
    boolean findOwners(KeyColumns keys, Batch batch, int[] owners, int[] selection) {
        int rowCount = batch.rowCount();
        int localIndex = peers.getLocalIndex();
        LongVector codes = computeCodes(keys, batch);
        long[] values = codes.values();
        boolean[] nulls = codes.nulls();
        boolean areAllLocal = nodeKeys[localIndex].selectMembers(values, rowCount, selection) == rowCount;
        if (areAllLocal && !hasRepeatedKeys && nulls == null) {
            return false;
        }

        Arrays.fill(owners, 0, rowCount, localIndex);
        int movedCount = 0;
        for (int node = 0; !areAllLocal && node < nodeKeys.length; node++) {
            if (node != localIndex) {
                movedCount +=
                        setOwners(owners, selection, nodeKeys[node].selectMembers(values, rowCount, selection), node);
            }
        }
        if (hasRepeatedKeys) {
            movedCount +=
                    setOwners(owners, selection, repeatedKeys.selectMembers(values, rowCount, selection), NO_OWNER);
        }
        for (int row = 0; nulls != null && row < rowCount; row++) {
            if (nulls[row]) {
                owners[row] = NO_OWNER;
                movedCount++;
            }
        }
        return movedCount > 0;
    }

    private static int setOwners(int[] owners, int[] rows, int count, int owner) {
        for (int index = 0; index < count; index++) {
            owners[rows[index]] = owner;
        }
        return count;
    }

    private static LongVector computeCodes(KeyColumns keys, Batch batch) {
        ColumnVector[] vectors = keys.computeKeys(batch);
        if (vectors.length == 1 && vectors[0] instanceof LongVector values) {
            return values;
        }
        long[] hashes = new long[batch.rowCount()];
        KeyHashes.hashRows(vectors, hashes.length, hashes);
        return new LongVector(hashes, null);
    }

    /** Returns the range of the keys, and an upper bound on the number of distinct ones. */
    private static LongSummaryStatistics summarizeKeys(
            RowBuffer rows, KeyColumns keys, AtomicBoolean hasNulls, OperatorContext context) {
        Queue<LongSummaryStatistics> summaries = new ConcurrentLinkedQueue<>();
        context.runPipeline(rows.getMorsels(), () -> {
            LongSummaryStatistics summary = new LongSummaryStatistics();
            summaries.add(summary);
            // No initial entry is a key that maps to its slot.
            long[] recentKeys = LongStream.rangeClosed(1, RECENT_KEY_COUNT).toArray();
            return batch -> {
                LongVector codes = computeCodes(keys, batch);
                for (int row = 0; row < batch.rowCount(); row++) {
                    long code = codes.values()[row];
                    int slot = (int) code & (RECENT_KEY_COUNT - 1);
                    if (codes.isNull(row)) {
                        hasNulls.setPlain(true);
                    } else if (recentKeys[slot] != code) {
                        recentKeys[slot] = code;
                        summary.accept(code);
                    }
                }
            };
        });
        LongSummaryStatistics total = new LongSummaryStatistics();
        summaries.forEach(total::combine);
        return total;
    }

    /** Returns whether every other node sent its set. */
    private boolean tryExchangeSets() {
        ExchangeStream stream = peers.openStream();
        AtomicLong receivedCount = new AtomicLong();
        BatchSink receiver = batch -> {
            long[] chunk = ((LongVector) batch.columns()[0]).values();
            int count = batch.rowCount() - CHUNK_HEADER_COUNT;
            System.arraycopy(chunk, CHUNK_HEADER_COUNT, nodeKeys[(int) chunk[0]].getWords(), (int) chunk[1], count);
            receivedCount.addAndGet(count);
        };
        long[] localWords = nodeKeys[peers.getLocalIndex()].getWords();
        forEachChunk((start, end) -> {
            long[] chunk = new long[CHUNK_HEADER_COUNT + end - start];
            chunk[0] = peers.getLocalIndex();
            chunk[1] = start;
            System.arraycopy(localWords, start, chunk, CHUNK_HEADER_COUNT, end - start);
            stream.sendToAll(new Batch(new ColumnVector[] {new LongVector(chunk, null)}, chunk.length));
            stream.receiveArrivedBatches(context, receiver);
        });
        stream.receiveRemainingBatches(context, () -> receiver);
        return receivedCount.get() == (long) localWords.length * (nodeKeys.length - 1);
    }

    private void mergeWords(int start, int end) {
        long[] all = allKeys.getWords();
        long[] repeated = repeatedKeys.getWords();
        long repeatedBits = 0;
        for (KeySet set : nodeKeys) {
            long[] words = set.getWords();
            for (int index = start; index < end; index++) {
                repeated[index] |= all[index] & words[index];
                repeatedBits |= repeated[index];
                all[index] |= words[index];
            }
        }
        if (repeatedBits != 0) {
            hasRepeatedKeys = true;
        }
    }

    private void forEachChunk(BiConsumer<Integer, Integer> action) {
        int wordCount = allKeys.getWords().length;
        context.runInParallel(Math.ceilDiv(wordCount, CHUNK_WORD_COUNT), index -> {
            int start = index * CHUNK_WORD_COUNT;
            action.accept(start, Math.min(wordCount, start + CHUNK_WORD_COUNT));
        });
    }
}
