package io.livemirror.execution.exchange;

import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.KeyHashes;
import io.livemirror.core.vector.LongRange;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.KeyColumns;
import io.livemirror.execution.operator.KeySet;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.RowBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys that each node of a stage has in some rows, as sets of one layout, which all nodes hold. A key that is in only
 * one node's set is <em>owned</em> by that node, so its rows need not move. False positives cost only transfers, because
 * every node computes the same owner. Thread-safe.
 */
public final class SharedKeys {
    static final int NO_OWNER = -1;

    /** Higher than for a hash table's set, because far more rows are tested than it has keys. */
    private static final int MAX_EXACT_BITS_PER_KEY = 1024;

    /** A bitmap with this many is no larger than a Bloom filter. */
    private static final int MIN_EXACT_BITS_PER_KEY = 16;

    private static final int RECENT_KEY_COUNT = 4096;
    private static final int MAX_THREAD_WORDS_PER_KEY = 4;

    private final ExchangePeers peers;
    private final KeySet.Layout layout;
    private final boolean hasNulls;
    private final KeySet localKeys;
    private final @Nullable KeySet locallyRepeatedKeys;
    private final KeySet allKeys;
    private final List<Queue<WordChunk>> chunks;
    private volatile boolean hasRepeatedKeys;
    private volatile @Nullable NodeSets nodeSets;

    /** Each node's keys, and those of more than one. They are needed only if a row moves. */
    private record NodeSets(List<KeySet> nodeKeys, KeySet repeatedKeys) {}

    private SharedKeys(KeySet.Layout layout, boolean hasNulls, boolean findsUniqueKeys, ExchangePeers peers) {
        locallyRepeatedKeys = findsUniqueKeys ? layout.createSet() : null;
        this.layout = layout;
        this.hasNulls = hasNulls;
        this.peers = peers;
        localKeys = layout.createSet();
        allKeys = layout.createSet();
        chunks = Stream.<Queue<WordChunk>>generate(ArrayDeque::new)
                .limit(Math.ceilDiv(layout.wordCount(), WordChunk.WORD_COUNT))
                .toList();
    }

    /**
     * Shares the {@code keys} of {@code rows}. Returns null on all nodes if their sets together exceed both {@code
     * maxBytes} and {@code maxBytesPerKey} for each key of an average node, or if one node has no memory for them.
     *
     * @param findsUniqueKeys whether {@link #flagRepeatedRows} will be called
     */
    public static @Nullable SharedKeys tryShare(
            RowBuffer rows,
            KeyColumns keys,
            long maxBytes,
            int maxBytesPerKey,
            boolean findsUniqueKeys,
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
        int nodeCount = peers.getNodeCount();
        long maxWordCount = Math.max(maxBytes, maxBytesPerKey * total.getCount() / nodeCount) / nodeCount / Long.BYTES;
        if (total.getCount() == 0) {
            total.accept(0);
        }
        KeySet.Layout layout = IntStream.of(MAX_EXACT_BITS_PER_KEY, MIN_EXACT_BITS_PER_KEY)
                .mapToObj(bitCount -> KeySet.Layout.of(total.getMin(), total.getMax(), total.getCount(), bitCount))
                .filter(candidate -> candidate.wordCount() <= maxWordCount)
                .findFirst()
                .orElse(null);
        if (layout == null) {
            return null;
        }

        MemoryReservation reservation = context.createReservation();
        if (!reservation.tryResize(Long.BYTES * layout.wordCount() * (2L * nodeCount + 4))) {
            peers.openStream().receiveRemainingBatches(context, () -> _ -> {});
            return null;
        }
        SharedKeys shared = new SharedKeys(layout, hasNulls.get(), findsUniqueKeys, peers);

        context.runPipeline(
                rows.getMorsels(), () -> shared.createKeySink(keys, rows.getRowCount() / context.getParallelism()));
        if (!shared.tryExchangeSets(context)) {
            reservation.close();
            return null;
        }

        return shared;
    }

    /** Returns a sink that adds about {@code rowCount} rows to this node's keys. */
    private BatchSink createKeySink(KeyColumns keys, long rowCount) {
        KeySet threadKeys =
                localKeys.isContended(rowCount * MAX_THREAD_WORDS_PER_KEY) ? localKeys.createEmptyCopy() : null;
        return new BatchSink() {
            @Override
            public void accept(Batch batch) {
                LongVector codes = computeCodes(keys, batch);
                (threadKeys == null ? localKeys : threadKeys)
                        .addKeys(
                                codes.values(),
                                codes.nulls(),
                                0,
                                batch.rowCount(),
                                threadKeys == null,
                                locallyRepeatedKeys);
            }

            @Override
            public void finish() {
                if (threadKeys != null) {
                    localKeys.addSet(threadKeys, locallyRepeatedKeys);
                }
            }
        };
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
        int localCount = localKeys.selectMembers(values, rowCount, selection);
        boolean areAllLocal =
                localCount == rowCount || localCount == allKeys.selectMembers(values, rowCount, selection);
        if (areAllLocal && !hasRepeatedKeys && nulls == null) {
            return false;
        }

        NodeSets sets = getNodeSets();

        Arrays.fill(owners, 0, rowCount, localIndex);
        int movedCount = 0;
        for (int node = 0; !areAllLocal && node < peers.getNodeCount(); node++) {
            if (node != localIndex) {
                movedCount += fillSelected(
                        owners, selection, sets.nodeKeys.get(node).selectMembers(values, rowCount, selection), node);
            }
        }
        if (hasRepeatedKeys) {
            movedCount += fillSelected(
                    owners, selection, sets.repeatedKeys.selectMembers(values, rowCount, selection), NO_OWNER);
        }
        for (int row = 0; nulls != null && row < rowCount; row++) {
            if (nulls[row]) {
                owners[row] = NO_OWNER;
                movedCount++;
            }
        }
        return movedCount > 0;
    }

    /** Returns 0 for each of this node's rows whose key no other row on any node has, and 1 for the others. */
    int[] flagRepeatedRows(KeyColumns keys, Batch batch, int[] selection) {
        int rowCount = batch.rowCount();
        LongVector codes = computeCodes(keys, batch);
        int[] flags = new int[rowCount];
        fillSelected(
                flags,
                selection,
                Objects.requireNonNull(locallyRepeatedKeys).selectMembers(codes.values(), rowCount, selection),
                1);
        if (hasRepeatedKeys) {
            fillSelected(
                    flags, selection, getNodeSets().repeatedKeys.selectMembers(codes.values(), rowCount, selection), 1);
        }
        for (int row = 0; codes.nulls() != null && row < rowCount; row++) {
            flags[row] |= codes.isNull(row) ? 1 : 0;
        }
        return flags;
    }

    private static int fillSelected(int[] target, int[] rows, int count, int value) {
        for (int index = 0; index < count; index++) {
            target[rows[index]] = value;
        }
        return count;
    }

    private static LongVector computeCodes(KeyColumns keys, Batch batch) {
        ColumnVector[] vectors = keys.computeSharedKeys(batch);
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
                if (codes.nulls() == null) {
                    LongRange range = LongRange.ofValues(codes.values(), batch.rowCount());
                    summary.combine(new LongSummaryStatistics(
                            countNewKeys(codes.values(), batch.rowCount(), recentKeys),
                            range.minimum(),
                            range.maximum(),
                            0));
                    return;
                }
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

    private static int countNewKeys(long[] codes, int rowCount, long[] recentKeys) {
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            int slot = (int) codes[row] & (recentKeys.length - 1);
            long difference = recentKeys[slot] ^ codes[row];
            recentKeys[slot] = codes[row];
            count += (int) ((difference | -difference) >>> (Long.SIZE - 1));
        }
        return count;
    }

    /** Returns whether every other node sent its set. */
    private boolean tryExchangeSets(OperatorContext context) {
        ExchangeStream stream = peers.openStream();
        BatchSink receiver = batch -> addChunk(new WordChunk(((LongVector) batch.columns()[0]).values()));
        context.runInParallel(chunks.size(), index -> {
            WordChunk chunk = WordChunk.encodeWords(peers.getLocalIndex(), index, localKeys.getWords());
            stream.sendValues(chunk.values());
            addChunk(chunk);
            stream.receiveArrivedBatches(context, receiver);
        });
        stream.receiveRemainingBatches(context, () -> receiver);
        return chunks.getLast().size() == peers.getNodeCount();
    }

    private void addChunk(WordChunk chunk) {
        Queue<WordChunk> sameWords = chunks.get(chunk.getChunkIndex());
        synchronized (sameWords) {
            sameWords.add(chunk);
            if (chunk.addBits(allKeys.getWords())) {
                hasRepeatedKeys = true;
            }
        }
    }

    private NodeSets getNodeSets() {
        NodeSets sets = nodeSets;
        return sets == null ? buildNodeSets() : sets;
    }

    private synchronized NodeSets buildNodeSets() {
        if (nodeSets != null) {
            return nodeSets;
        }
        NodeSets sets = new NodeSets(
                Stream.generate(layout::createSet).limit(peers.getNodeCount()).toList(), layout.createSet());
        chunks.stream()
                .flatMap(Queue::stream)
                .forEach(chunk ->
                        chunk.addBits(sets.nodeKeys.get(chunk.getNodeIndex()).getWords()));
        long[][] nodeWords = sets.nodeKeys.stream().map(KeySet::getWords).toArray(long[][]::new);
        long[] repeatedWords = sets.repeatedKeys.getWords();
        for (int index = 0; index < repeatedWords.length; index++) {
            long seenBits = 0;
            for (long[] words : nodeWords) {
                repeatedWords[index] |= seenBits & words[index];
                seenBits |= words[index];
            }
        }
        nodeSets = sets;
        return sets;
    }
}
