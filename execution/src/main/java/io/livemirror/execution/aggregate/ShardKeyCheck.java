package io.livemirror.execution.aggregate;

import io.livemirror.core.Thresholds;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.KeyHashes;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.aggregate.ShardKeyOwners.Coverage;
import io.livemirror.execution.exchange.ExchangePeers;
import io.livemirror.execution.exchange.ExchangeStream;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.scan.PinnedSource;
import io.livemirror.storage.TableHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One node's part of the proof that no shard key is in two sources at a query's snapshot, so that a join on it may run source by
 * source. Each node keeps the {@link ShardKeyOwners} of one hash partition. All nodes take the same three steps:
 *
 * <ol>
 *   <li>They share which rows of each source their partitions already have.
 *   <li>Each sends the keys of its sources' later rows to their partitions, so the cost follows the insertions.
 *   <li>They share whether their partitions cover the snapshot and have no key of two sources.
 * </ol>
 *
 * No step depends on which node reads a source, because row ids are equal on all replicas.
 */
final class ShardKeyCheck {
    private static final long BUILD_TIMEOUT_MILLIS = 60_000;
    private static final int MAX_ATTEMPT_COUNT = 3;
    /** The first keys include the rows that were deleted this recently, for concurrent queries with earlier snapshots. */
    private static final long RECENT_DELETION_MICROS = TimeUnit.SECONDS.toMicros(5);

    /** A node starts no further source in a step after this many rows, so a query that times out has still made progress. */
    private static final long MAX_STEP_ROW_COUNT =
            Thresholds.chooseValue("ShardKeyCheck.MAX_STEP_ROW_COUNT", 1 << 22, 1000, 100_000);

    private static final int RECENT_KEY_COUNT = 1024;
    private static final int SENT_KEY_COUNT = 4096;
    private static final int COVERAGE_LENGTH = 4;

    private final JoinCache cache;
    private final List<KeyedTable> tables;
    private final @Nullable ExchangePeers peers;
    private final OperatorContext context;
    private final int nodeCount;
    private final int localIndex;

    /** In ascending order of precedence, if the nodes differ. */
    private enum Vote {
        PROCEED,
        /** Some sources have been left for the next step. */
        CONTINUE,
        /** Another query has added the first keys meanwhile. */
        RETRY,
        REFUSE,
        /** A key is in two sources, or a partition has no memory. */
        DISCARD
    }

    /** The rows of one table whose keys are sent. */
    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    private record Morsel(
            PinnedSource source, KeyedTable table, TableHistory.Span span, long @Nullable [] deletedRowIds) {}

    ShardKeyCheck(JoinCache cache, List<KeyedTable> tables, @Nullable ExchangePeers peers, OperatorContext context) {
        this.cache = cache;
        this.tables = tables;
        this.peers = peers;
        this.context = context;
        nodeCount = peers == null ? 1 : peers.getNodeCount();
        localIndex = peers == null ? 0 : peers.getLocalIndex();
    }

    /** Returns the same on all nodes, which is false unless each {@code isRequested} it. */
    boolean areKeysDisjoint(List<PinnedSource> sources, boolean isRequested) {
        if (!isRequested) {
            shareValues(encodeMessage(Vote.REFUSE, List.of()));
            return false;
        }
        ShardKeyOwners owners = cache.getOwners(tables, localIndex, nodeCount);
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            Vote result = localIndex == 0 && !owners.isComplete()
                    ? runFirstCheck(owners, sources)
                    : runCheck(owners, sources, Vote.PROCEED);
            if (result != Vote.RETRY) {
                context.addCounter(
                        result == Vote.PROCEED ? "Nodes with disjoint shard keys" : "Nodes with unproven shard keys",
                        1);
                return result == Vote.PROCEED;
            }
        }
        return false;
    }

    /** The first node lets one query send all keys. The holder of its lock never waits for another query, so this cannot deadlock. */
    private Vote runFirstCheck(ShardKeyOwners owners, List<PinnedSource> sources) {
        AtomicReference<@Nullable Vote> result = new AtomicReference<>();
        boolean wasLocked = owners.buildLock.tryRunExclusively(BUILD_TIMEOUT_MILLIS, context, () -> {
            if (!owners.isComplete()) {
                result.set(runCheck(owners, sources, Vote.PROCEED));
            }
        });
        Vote vote = result.get();
        return vote != null ? vote : runCheck(owners, sources, wasLocked ? Vote.RETRY : Vote.REFUSE);
    }

    private Vote runCheck(ShardKeyOwners owners, List<PinnedSource> sources, Vote localVote) {
        Vote result = runStep(owners, sources, localVote);
        while (result == Vote.CONTINUE) {
            result = runStep(owners, sources, localVote);
        }
        return result;
    }

    private Vote runStep(ShardKeyOwners owners, List<PinnedSource> sources, Vote localVote) {
        ShardKeyOwners.State state = owners.getState();
        List<long[]> messages =
                shareValues(encodeMessage(state.isUsable() ? localVote : Vote.REFUSE, state.coverages()));
        Vote vote = combineVotes(messages);
        if (vote != Vote.PROCEED) {
            return vote;
        }
        Map<Integer, List<Coverage>> known = messages.stream()
                .flatMap(message -> decodeCoverages(message).stream())
                .collect(Collectors.groupingBy(Coverage::sourceId));
        List<Morsel> morsels = new ArrayList<>();
        // The first half is what the keys add to the coverage, and the second has the snapshot's timestamps.
        List<Coverage> report = new ArrayList<>();
        for (int index = 0; index < sources.size() && countRows(morsels) < MAX_STEP_ROW_COUNT; index++) {
            PinnedSource source = sources.get(index);
            report.add(listMorsels(source, known.getOrDefault(source.id(), List.of()), morsels));
        }
        boolean isLastStep = report.size() == sources.size();
        sources.subList(0, report.size())
                .forEach(source ->
                        report.add(new Coverage(source.id(), source.pin().getTimestamp(), 0, 0)));
        List<Coverage> added = new ArrayList<>();
        List<Coverage> needed = new ArrayList<>();
        for (long[] message : exchangeKeys(morsels, encodeMessage(Vote.PROCEED, report), owners, state.generation())) {
            List<Coverage> coverages = decodeCoverages(message);
            added.addAll(coverages.subList(0, coverages.size() / 2));
            needed.addAll(coverages.subList(coverages.size() / 2, coverages.size()));
        }
        Map<Integer, Coverage> covered = owners.extendCoverage(state.generation(), added);
        Vote verdict = isLastStep ? Vote.PROCEED : Vote.CONTINUE;
        if (covered == null) {
            verdict = Vote.DISCARD;
        } else if (needed.stream()
                .anyMatch(need ->
                        Objects.requireNonNull(covered.get(need.sourceId())).minTimestamp() > need.minTimestamp())) {
            verdict = Vote.REFUSE;
        }
        Vote result = combineVotes(shareValues(encodeMessage(verdict, List.of())));
        if (result == Vote.DISCARD) {
            owners.discardKeys(state.generation());
        } else if (result == Vote.PROCEED) {
            owners.recordSuccess(state.generation());
        }
        return result;
    }

    /** Lists the rows of {@code source} that one of the partitions' {@code coverages} lacks, and returns what their keys cover. */
    private Coverage listMorsels(PinnedSource source, List<Coverage> coverages, List<Morsel> morsels) {
        long timestamp = source.pin().getTimestamp();
        long minTimestamp = Long.MIN_VALUE;
        long[] endRowIds = new long[tables.size()];
        for (int index = 0; index < tables.size(); index++) {
            int table = index;
            TableHistory history =
                    source.pin().findHistory(tables.get(table).schema().id());
            if (history == null) {
                continue;
            }
            endRowIds[table] = history.getEndRowId();
            long knownEndRowId = coverages.size() < nodeCount
                    ? 0
                    : coverages.stream()
                            .mapToLong(coverage -> coverage.getEndRowId(table))
                            .min()
                            .orElseThrow();
            if (knownEndRowId >= history.getEndRowId()) {
                continue;
            }
            List<TableHistory.Span> spans =
                    history.listSpans(Math.max(knownEndRowId, history.getFloorRowId()), history.getEndRowId());
            long[] deletedRowIds = null;
            if (knownEndRowId == 0) {
                // Older deleted rows can be those of a tenant that has moved to another source.
                long after = Math.clamp(history.getHorizon(), timestamp - RECENT_DELETION_MICROS, timestamp);
                LongStream.Builder rowIds = LongStream.builder();
                boolean isKept = history.tryVisitDeletions(after, timestamp, (_, rowId) -> rowIds.add(rowId));
                deletedRowIds = rowIds.build().sorted().toArray();
                minTimestamp = Math.max(minTimestamp, isKept ? after : timestamp);
            } else if (spans.stream()
                            .mapToLong(span -> span.toRow() - span.fromRow())
                            .sum()
                    < history.getEndRowId() - knownEndRowId) {
                minTimestamp = Math.max(minTimestamp, Math.min(timestamp, history.getHorizon()));
            }
            if (knownEndRowId < history.getFloorRowId()) {
                minTimestamp = timestamp;
            }
            for (TableHistory.Span span : spans) {
                morsels.add(new Morsel(source, tables.get(table), span, deletedRowIds));
            }
        }
        return new Coverage(source.id(), minTimestamp, endRowIds[0], endRowIds[1]);
    }

    /** Sends the keys of {@code morsels} and adds those of this partition. Returns the {@code report} of every node. */
    private List<long[]> exchangeKeys(List<Morsel> morsels, long[] report, ShardKeyOwners owners, long generation) {
        Queue<long[]> reports = new ConcurrentLinkedQueue<>(List.of(report));
        BatchSink receiver = batch -> {
            long[] values = ((LongVector) batch.columns()[0]).values();
            if (batch.columns().length == 1) {
                reports.add(values);
            } else {
                owners.addKeys(generation, values, ((LongVector) batch.columns()[1]).values(), batch.rowCount());
            }
        };
        ExchangeStream stream = peers == null ? null : peers.openStream();
        context.expectRows(countRows(morsels));
        context.runPipeline(
                MorselSource.ofReader(morsels.size(), (index, sink) -> readKeys(morsels.get(index), sink)),
                () -> new KeySender(stream, receiver));
        if (stream != null) {
            stream.sendValues(report);
            stream.receiveRemainingBatches(context, () -> receiver);
        }
        return List.copyOf(reports);
    }

    private static long countRows(List<Morsel> morsels) {
        return morsels.stream()
                .mapToLong(morsel -> morsel.span.toRow() - morsel.span.fromRow())
                .sum();
    }

    /** Outputs hashes and their source's id, without most repetitions. */
    private void readKeys(Morsel morsel, BatchSink sink) {
        long[] recentHashes = new long[RECENT_KEY_COUNT];
        morsel.table.scanKeys(morsel.source, morsel.span, morsel.deletedRowIds, context, (_, _, hashes) -> {
            int count = 0;
            for (long hash : hashes) {
                int slot = (int) hash & (RECENT_KEY_COUNT - 1);
                hashes[count] = hash;
                count += hash == 0 || recentHashes[slot] == hash ? 0 : 1;
                recentHashes[slot] = hash;
            }
            if (count > 0) {
                sink.accept(new Batch(
                        new ColumnVector[] {new LongVector(hashes, null), Vectors.repeatLong(morsel.source.id(), count)
                        },
                        count));
            }
        });
    }

    /** One thread's buffers of keys for all partitions. */
    private final class KeySender implements BatchSink {
        private final @Nullable ExchangeStream stream;
        private final BatchSink receiver;
        private final long[][] hashes = new long[nodeCount][Math.max(256, SENT_KEY_COUNT / nodeCount)];
        private final long[][] sourceIds = new long[nodeCount][hashes[0].length];
        private final int[] counts = new int[nodeCount];

        KeySender(@Nullable ExchangeStream stream, BatchSink receiver) {
            this.stream = stream;
            this.receiver = receiver;
        }

        @Override
        public void accept(Batch batch) {
            long[] batchHashes = ((LongVector) batch.columns()[0]).values();
            long sourceId = ((LongVector) batch.columns()[1]).values()[0];
            for (int row = 0; row < batch.rowCount(); row++) {
                int node = KeyHashes.findNodeIndex(batchHashes[row], nodeCount);
                hashes[node][counts[node]] = batchHashes[row];
                sourceIds[node][counts[node]++] = sourceId;
                if (counts[node] == hashes[node].length) {
                    flushKeys(node);
                }
            }
            if (stream != null) {
                stream.receiveArrivedBatches(context, receiver);
            }
        }

        @Override
        public void finish() {
            IntStream.range(0, nodeCount).filter(node -> counts[node] > 0).forEach(this::flushKeys);
        }

        private void flushKeys(int node) {
            Batch keys = new Batch(
                    new ColumnVector[] {new LongVector(hashes[node], null), new LongVector(sourceIds[node], null)},
                    counts[node]);
            if (stream == null || node == localIndex) {
                receiver.accept(keys);
            } else {
                stream.sendBatch(node, keys);
            }
            counts[node] = 0;
        }
    }

    private List<long[]> shareValues(long[] values) {
        return peers == null ? List.of(values) : peers.shareValues(values);
    }

    private static long[] encodeMessage(Vote vote, List<Coverage> coverages) {
        return LongStream.concat(
                        LongStream.of(List.of(Vote.values()).indexOf(vote), coverages.size()),
                        coverages.stream()
                                .flatMapToLong(coverage -> LongStream.of(
                                        coverage.sourceId(),
                                        coverage.minTimestamp(),
                                        coverage.firstEndRowId(),
                                        coverage.lastEndRowId())))
                .toArray();
    }

    private static List<Coverage> decodeCoverages(long[] message) {
        return IntStream.range(0, (int) message[1])
                .map(index -> 2 + COVERAGE_LENGTH * index)
                .mapToObj(start ->
                        new Coverage((int) message[start], message[start + 1], message[start + 2], message[start + 3]))
                .toList();
    }

    private static Vote combineVotes(List<long[]> messages) {
        return Vote.values()[
                messages.stream().mapToInt(message -> (int) message[0]).max().orElseThrow()];
    }
}
