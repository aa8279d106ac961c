package io.livemirror.query;

import io.livemirror.catalog.SourceDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BatchCodec;
import io.livemirror.execution.executor.Fragment;
import io.livemirror.execution.executor.PlanCounters;
import io.livemirror.execution.executor.QueryRuntime;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.RowBuffer;
import io.livemirror.execution.operator.SinkPool;
import io.livemirror.execution.operator.StreamingSink;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNode.Gather;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.scan.KeyLookups;
import io.livemirror.execution.scan.Stripes;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link Gather} over the cluster, and delivers each row exactly once although nodes fail.
 *
 * <p>The rows of a {@linkplain Fragment#isResumable resumable} fragment are passed on as they arrive and counted per
 * {@link Split}, and another node skips that many. The rows of any other remote fragment are held until it completes, and
 * discarded if it fails. The local fragment pushes straight into the consumer, since it rarely fails without the gateway.
 *
 * <p>Beyond {@link QueryServiceOptions#maxHeldBytes}, rows are passed on and recorded as {@link DeliveredRows}.
 *
 * <p>The nodes pull a long scan from a {@link StripeQueue}, as many small fragments. The gateway's node then runs its own like remote ones.
 *
 * <p>A late fragment is <em>hedged</em>: other nodes run it too, and the first complete result is used.
 *
 * <p>Fragments with an exchange form a <em>stage</em>. Their rows are held until all complete, and any failure restarts all.
 */
final class GatherExecution {
    /** The first timeout for a silent node. It doubles with each failure, in case the node is only overloaded. */
    private static final int TIMEOUT_TICKS = 6;

    private static final int MAX_TIMEOUT_DOUBLINGS = 3;

    /** Restarting a stage repeats the work of all its nodes, so it tolerates a longer silence. */
    private static final int MIN_STAGE_TIMEOUT_TICKS = 20;

    private static final long MAX_HEDGE_BYTES = 16 << 20;

    /** A fragment is small if its tables have at most this many rows per source, which cost less than its messages. */
    private static final int MAX_SMALL_ROW_COUNT = 4096;

    /** A unit takes at least this much CPU time for each row of a stripe, which is 8 ms by default. */
    private static final long MIN_UNIT_NANOS_PER_STRIPE_ROW = 8;

    /** Four times what it costs to send a broadcast input and to build its hash table, which each unit does again. */
    private static final long MIN_UNIT_NANOS_PER_REQUEST_BYTE = 50;

    private final Query query;
    private final QueryNode node;
    private final RemoteFragments remoteFragments;
    private final QuerySnapshot snapshot;
    private final ReplicaChooser replicas;
    private final QueryRuntime runtime;
    private final Gather gather;
    private Fragment fragment;
    private final boolean isStage;
    private final List<Attempt> stageAttempts = new ArrayList<>();
    private final OperatorContext context;
    private final SinkPool sinks;
    private final Map<Integer, Long> finishedSlotMasks = new ConcurrentHashMap<>();
    private final Map<RemoteFragment, Attempt> attempts = new HashMap<>();
    private final FragmentGroup group;
    private final ScanMode mode;
    private final boolean isSmall;

    private final Deque<LocalPart> localParts = new ArrayDeque<>();
    // The request cannot spill, so it counts against the node's memory and not against the query's limit.
    private final MemoryReservation requestMemory;
    private @Nullable FragmentRequest encodedRequest;
    private @Nullable StripeQueue stripeQueue;
    private final Set<Integer> pullingNodeIds = new HashSet<>();

    /** What a {@link GatherExecution} takes from its query. It {@code isCheap} if its last runs took under 2 ms. {@code predictedCostNanos} is for its busiest node. */
    record Query(
            QueryNode node,
            RemoteFragments remoteFragments,
            QuerySnapshot snapshot,
            ReplicaChooser replicas,
            SplitAssigner assigner,
            CostPredictor predictor,
            QueryRuntime runtime,
            QueryRequest request,
            long lastScannedRowCount,
            boolean isCheap,
            long predictedCostNanos,
            boolean readsAfterFirstRow,
            List<List<Split>> runningLocalSplits) {
        /** Returns whether other replicas could take over a local part that is running. Thread-safe. */
        boolean hasMovableLocalPart() {
            return runningLocalSplits.stream().anyMatch(this::hasOtherReplicas);
        }

        private boolean hasOtherReplicas(List<Split> splits) {
            return !replicas.findAlternatives(Split.listSources(splits), node.getId())
                    .isEmpty();
        }
    }

    private record LocalPart(List<Split> splits, FragmentAssignment assignment, PinRegistry.PinnedSources pins) {}

    /** A fragment on another node. */
    private static final class Attempt {
        final RemoteFragment remote;
        final List<Split> splits;
        final RowBuffer heldRows;
        final MemoryReservation windowMemory;
        final Map<Integer, ByteBuffer> incompleteRows = new HashMap<>();
        boolean canRestart = true;
        boolean hasDeliveredRows;
        long receivedRowCount;
        long cpuNanos;
        boolean wasHedged;
        boolean isLate;
        StripeQueue.@Nullable Unit unit;
        /** Set if the held rows were passed on before the attempt, or its stage, had completed. A stage shares one. */
        @Nullable
        DeliveredRows deliveredRows;
        /** The late attempt that this one can replace, together with the others of its {@link #hedges}. */
        @Nullable
        Attempt hedged;

        final List<Attempt> hedges = new ArrayList<>();

        Attempt(RemoteFragment remote, List<Split> splits, RowBuffer heldRows, MemoryReservation windowMemory) {
            this.windowMemory = windowMemory;
            this.remote = remote;
            this.splits = splits;
            this.heldRows = heldRows;
        }
    }

    GatherExecution(
            Query query, Gather gather, Fragment fragment, OperatorContext context, Supplier<BatchSink> sinkFactory) {
        this.query = query;
        node = query.node;
        remoteFragments = query.remoteFragments;
        snapshot = query.snapshot;
        replicas = query.replicas;
        runtime = query.runtime;
        this.gather = gather;
        this.fragment = fragment;
        this.context = context;
        sinks = new SinkPool(sinkFactory);
        requestMemory = runtime.task().getMemory().createReservation();
        isStage = PlanNodes.hasExchange(fragment.plan());
        mode = ScanMode.chooseMode(query.request, fragment, query.lastScannedRowCount, isRepeated());
        isSmall = !mode.isLong()
                && !isStage
                && (query.isCheap || fragment.broadcasts().isEmpty())
                && (hasOnlySmallScans(fragment.plan(), query, false) || isSelectiveLookup());

        if (isSmall) {
            runtime.task().markSmallInput();
        }
        group = remoteFragments.createGroup(runtime.task(), isSmall);
    }

    /** An aggregate can be cheap because it is cached on its usual replicas, or match many rows of an index. */
    private static boolean hasOnlySmallScans(PlanNode plan, Query query, boolean isAggregated) {
        if (plan instanceof PlanNode.TableScan scan) {
            long rowCount =
                    query.request.estimatedRowCounts().applyAsLong(scan.table().id());
            // An estimate of 0 can also mean that there are no statistics yet.
            return (rowCount > 0
                            && rowCount
                                    <= (long) MAX_SMALL_ROW_COUNT
                                            * query.snapshot.getSources().size())
                    || KeyLookups.isLookup(
                            scan,
                            isAggregated
                                    ? List.of()
                                    : query.node
                                            .catalogs()
                                            .getCatalog()
                                            .listIndexedColumnIds(scan.table().id()))
                    || (query.isCheap && !isAggregated);
        }
        return PlanNodes.getInputs(plan).stream()
                .allMatch(input -> hasOnlySmallScans(input, query, isAggregated || plan instanceof PlanNode.Aggregate));
    }

    /** An aggregate of one tenant's rows has no cache on the usual replicas, so it needs neither all of them nor to wait for them. */
    private boolean isSelectiveLookup() {
        return query.lastScannedRowCount != QueryCosts.UNKNOWN_ROW_COUNT
                && query.lastScannedRowCount
                        <= (long) MAX_SMALL_ROW_COUNT * snapshot.getSources().size()
                && query.predictor.hasSelectiveScan(fragment.plan(), query.request.catalog());
    }

    private List<SourceDefinition> listSources() {
        List<String> names = gather.sourceNames();
        return snapshot.getSources().stream()
                .filter(source -> names == null || names.contains(source.name()))
                .toList();
    }

    void produceRows() {
        List<SourceDefinition> sources = listSources();
        if (gather.requiresSingleSource() && sources.size() > 1) {
            throw new LivemirrorException(
                    SqlState.SERIALIZATION_FAILURE,
                    "the plan is for one source, and the snapshot has %d; run the statement again"
                            .formatted(sources.size()));
        }
        produceRows(listSplits());
    }

    private List<Split> listSplits() {
        return listSources().stream().map(Split::new).toList();
    }

    private void produceRows(List<Split> splits) {
        try (requestMemory) {
            if (splits.isEmpty()) {
                startLocalPart(splits);
            }
            stripeQueue = createStripeQueue(splits);
            if (stripeQueue == null) {
                startSplits(splits);
                enableHedging();
            } else {
                runUnits(stripeQueue);
            }
            while (!localParts.isEmpty() || !attempts.isEmpty()) {
                runStartedParts();
            }
        } finally {
            attempts.keySet().forEach(remoteFragments::closeFragment);
            localParts.forEach(part -> part.pins.close());
        }
        sinks.finishSinks(context);
    }

    private void enableHedging() {
        if (!isStage && runtime.counters() == null && query.assigner.usesWorkers(mode)) {
            remoteFragments.getHedgeBudget().recordFragments(1);
            group.enableLongHedging(attempts.size());
        } else if (isHedgeable()) {
            remoteFragments.getHedgeBudget().recordFragments(attempts.size());
            group.enableHedging(attempts.size() + localParts.size());
        }
    }

    /** Returns null if the fragment is too short to be divided, must keep its nodes, or runs at the pace of its consumer. */
    private @Nullable StripeQueue createStripeQueue(List<Split> splits) {
        if (!mode.isLong()
                || isStage
                || fragment.isResumable()
                || fragment.findRowLimit() != Long.MAX_VALUE
                || !query.assigner.hasSeveralReaders(splits)) {
            return null;
        }
        long rowCount = countRows(fragment.plan());
        double nodeNanos =
                (double) query.predictedCostNanos * rowCount / Math.max(rowCount, countRows(query.request.plan()));
        long minUnitNanos = MIN_UNIT_NANOS_PER_STRIPE_ROW * query.request.stripeRowCount();
        if (nodeNanos < 2 * minUnitNanos) {
            return null;
        }
        Map<Integer, List<List<Split>>> pieces = query.assigner.cutPieces(
                splits, mode, rowCount / snapshot.getSources().size());
        return new StripeQueue(
                pieces,
                query.assigner,
                (long) (nodeNanos * Math.max(2, pieces.size())),
                Math.max(
                        minUnitNanos,
                        MIN_UNIT_NANOS_PER_REQUEST_BYTE * getRequest().content().limit()),
                System.nanoTime());
    }

    private long countRows(PlanNode plan) {
        return FragmentRunner.listScans(plan).stream()
                .mapToLong(scan -> query.request
                        .estimatedRowCounts()
                        .applyAsLong(scan.table().id()))
                .sum();
    }

    /** Returns when no fragment runs on another task. Failover may leave local parts. */
    private void runUnits(StripeQueue queue) {
        while (true) {
            startUnits(queue);
            if (queue.isStalled(System.nanoTime())) {
                // This waits for a replica, or reports why there is none.
                startSplits(queue.takeRemainingSplits());
            }
            if (attempts.isEmpty() && queue.isEmpty()) {
                return;
            }
            consumeProgress(group.waitToDispatch(hedgeLateUnits(queue)));
        }
    }

    private void startUnits(StripeQueue queue) {
        for (StripeQueue.Unit unit : queue.takeUnits(System.nanoTime())) {
            startRemotePart(unit.nodeId(), unit.splits()).unit = unit;
            remoteFragments.getHedgeBudget().recordFragments(1);
            if (pullingNodeIds.add(unit.nodeId())) {
                countFragment(unit.splits());
            }
            context.addCounter("Fragments pulled", 1);
            if (unit.hasMoved()) {
                context.addCounter("Fragments moved", 1);
            }
        }
    }

    /** Repeats the late units on nodes that have nothing left. Returns how long nothing is due unless a fragment ends. */
    private long hedgeLateUnits(StripeQueue queue) {
        long nowNanos = System.nanoTime();
        long pollNanos = queue.getPollNanos(nowNanos);
        long timeoutNanos = queue.isEmpty() ? Long.MAX_VALUE : pollNanos;
        // The counters of an analyzed query would include both runs.
        for (Attempt attempt : runtime.counters() == null ? List.copyOf(attempts.values()) : List.<Attempt>of()) {
            if (attempt.unit != null && !attempt.wasHedged) {
                long delayNanos = queue.getNanosUntilLate(attempt.unit, nowNanos);
                if (delayNanos <= 0) {
                    startHedges(attempt, queue::isIdle);
                }
                timeoutNanos = Math.min(timeoutNanos, delayNanos > 0 ? delayNanos : pollNanos);
            }
        }
        return timeoutNanos;
    }

    /** Runs one local part and receives the remote ones. Failover may leave further parts. */
    private void runStartedParts() {
        LocalPart part = localParts.poll();
        if (part == null) {
            receiveResults();
            return;
        }
        AtomicReference<@Nullable FragmentFailure> localFailure = new AtomicReference<>();
        try (PinRegistry.PinnedSources _ = part.pins) {
            // A tiny query does both on one thread, while the other nodes work.
            context.runInParallel(attempts.isEmpty() ? 1 : 2, index -> {
                if (index == 0) {
                    localFailure.set(tryRunLocalPart(part));
                    group.recordEnd();
                } else {
                    receiveResults();
                }
            });
        }
        FragmentFailure failure = localFailure.get();
        if (failure != null) {
            restartSplits(node.getId(), part.splits, failure);
        }
    }

    private void startSplits(List<Split> splits) {
        List<SourceDefinition> sources = Split.listSources(splits);
        // Scan workers cache the buffered rows of the usual replica.
        boolean prefersUsualReplica = !mode.isLong()
                ? isCached() || (isRepeated() && exchangesAggregates(fragment.plan()))
                : query.assigner.usesWorkers(mode);
        Map<Integer, List<SourceDefinition>> sourcesByNode = isSmall
                ? replicas.assignSmallFragment(sources, node.nodeCover().findNodeIds(sources))
                : replicas.assignScan(sources, prefersUsualReplica);
        Map<Integer, List<Split>> splitsByNode = query.assigner.assignSplits(splits, sourcesByNode, mode);
        splitsByNode.values().forEach(this::countFragment);
        if (isStage) {
            startStage(splitsByNode);
            return;
        }
        List<Split> localSplits = splitsByNode.getOrDefault(node.getId(), List.of());
        boolean isRefused = false;
        if (!localSplits.isEmpty() && !localSplits.getFirst().isOnScanWorker() && !needsOwnTask(localSplits)) {
            splitsByNode.remove(node.getId());
            isRefused = !startLocalPart(localSplits);
        }
        splitsByNode.forEach(this::startRemotePart);
        if (fragment.broadcasts().isEmpty() && fragment.filters().isEmpty() && !query.assigner.usesWorkers(mode)) {
            replicas.findWarmingSources(sourcesByNode)
                    .forEach((nodeId, copied) -> remoteFragments.startWarmUpFragment(
                            nodeId,
                            createAssignment(
                                    nodeId, copied.stream().map(Split::new).toList()),
                            getRequest()));
        }
        if (isRefused) {
            startSplits(localSplits);
        }
    }

    /**
     * A thread leaves a stalled download only if its task is cancelled, so the query can leave a local part only by starting again, before its first row. Where that
     * has been needed, or may come too late, this node runs the part like a remote one.
     */
    private boolean needsOwnTask(List<Split> localSplits) {
        return (runtime.task().getOwner().preemptionCount() > 0
                        || node.downloads().hasStalledDownload()
                        || (node.downloads().mayScanDownload() && !isSmall && query.readsAfterFirstRow))
                && query.hasOtherReplicas(localSplits);
    }

    private void countFragment(List<Split> splits) {
        if (splits.getFirst().isOnScanWorker()) {
            context.addCounter("Fragments on scan workers", 1);
        }
        if (splits.stream().anyMatch(split -> !split.stripes.hasAllRows())) {
            context.addCounter("Striped fragments", 1);
        }
    }

    private void startStage(Map<Integer, List<Split>> splitsByNode) {
        List<Integer> nodeIds = List.copyOf(splitsByNode.keySet());
        fragment = fragment.withStage(
                nodeIds.size() > 1
                        ? new Fragment.Stage(
                                ThreadLocalRandom.current().nextLong(),
                                nodeIds,
                                runtime.isAggregateCacheEnabled()
                                        && !mode.isLong()
                                        && query.request.catalog().features().hasLevel5())
                        : null);
        encodedRequest = null;
        splitsByNode.forEach((nodeId, splits) -> stageAttempts.add(startRemotePart(nodeId, splits)));
    }

    private void advanceStage(Attempt attempt, boolean isComplete) {
        if (isComplete && attempt.receivedRowCount >= fragment.findRowLimit()) {
            // This node has left its exchanges, so the others cannot complete.
            stageAttempts.forEach(this::endAttempt);
            if (attempt.canRestart) {
                deliverHeldRows(attempt);
            }
        } else if (attempt.canRestart && attempts.isEmpty()) {
            stageAttempts.forEach(this::deliverHeldRows);
        } else if (attempt.canRestart) {
            limitHeldRows(attempt, stageAttempts);
        }
    }

    /** Stops holding the rows of {@code related}, which restart together, if {@code attempt} has too many. */
    private void limitHeldRows(Attempt attempt, List<Attempt> related) {
        if (attempt.heldRows.getByteCount() > node.options().maxHeldBytes()) {
            DeliveredRows deliveredRows = new DeliveredRows(PlanNodes.getOutputTypes(fragment.plan()), context);
            for (Attempt each : related) {
                each.deliveredRows = deliveredRows;
                deliverHeldRows(each);
            }
        }
    }

    private Supplier<BatchSink> getSinks(Attempt attempt) {
        return attempt.deliveredRows == null ? sinks : attempt.deliveredRows.recordRows(sinks);
    }

    private boolean isHedgeable() {
        return !isStage
                && runtime.counters() == null
                && (isSmall
                        || (runtime.task().hasFreshnessLimit() && !mode.isLong())
                        || (!fragment.isResumable() && attempts.size() + localParts.size() > 1));
    }

    private boolean isCached() {
        return fragment.plan() instanceof PlanNode.Aggregate && isRepeated();
    }

    private boolean isRepeated() {
        return runtime.isAggregateCacheEnabled() && node.codec().hasEncoded(gather);
    }

    private static boolean exchangesAggregates(PlanNode plan) {
        return PlanNodes.getInputs(plan).stream()
                .anyMatch(input -> (plan instanceof PlanNode.Exchange && input instanceof PlanNode.Aggregate)
                        || exchangesAggregates(input));
    }

    private boolean startLocalPart(List<Split> splits) {
        FragmentAssignment assignment = createAssignment(node.getId(), splits);
        try {
            localParts.add(new LocalPart(splits, assignment, node.pins().pinSources(assignment, runtime.task())));
            return true;
        } catch (FragmentFailure failure) {
            replicas.recordFailure(node.getId(), Split.listSources(splits), failure);
            return false;
        }
    }

    private Attempt startRemotePart(int nodeId, List<Split> splits) {

        int timeoutTicks = TIMEOUT_TICKS << Math.min(replicas.getFailureCount(nodeId), MAX_TIMEOUT_DOUBLINGS);
        RemoteFragment remote = remoteFragments.startFragment(
                nodeId,
                createAssignment(nodeId, splits),
                getRequest(),
                group,
                isStage ? Math.max(timeoutTicks, MIN_STAGE_TIMEOUT_TICKS) : timeoutTicks);

        Attempt attempt = new Attempt(
                remote,
                splits,
                new RowBuffer(PlanNodes.getOutputTypes(fragment.plan()), context),
                context.createReservation());
        attempts.put(remote, attempt);
        return attempt;
    }

    private void startHedges(Attempt late, Predicate<Integer> isAvailable) {
        Map<Integer, List<Split>> splitsByNode =
                query.assigner.findAlternatives(late.splits, late.remote.getNodeId(), mode);
        if (!late.hasDeliveredRows
                && !splitsByNode.isEmpty()
                && splitsByNode.keySet().stream().allMatch(isAvailable)
                && remoteFragments.getHedgeBudget().tryStartHedge()) {
            late.wasHedged = true;
            splitsByNode.forEach((nodeId, splits) -> late.hedges.add(startRemotePart(nodeId, splits)));
            late.hedges.forEach(hedge -> hedge.hedged = late);
        }
    }

    private void cancelHedges(Attempt late) {
        late.hedges.forEach(this::discardAttempt);
        late.hedges.clear();
    }

    private void discardAttempt(Attempt attempt) {
        endAttempt(attempt);
        attempt.heldRows.close();
    }

    private void endAttempt(Attempt attempt) {
        if (attempts.remove(attempt.remote) != null) {
            attempt.windowMemory.close();
            remoteFragments.closeFragment(attempt.remote);
            if (stripeQueue != null && attempt.unit != null) {
                stripeQueue.recordEnd(attempt.unit);
            }
        }
    }

    private void deliverHeldRows(Attempt attempt) {
        attempt.canRestart = false;
        attempt.hasDeliveredRows = true;
        cancelHedges(attempt);
        try (RowBuffer rows = attempt.heldRows) {
            context.runPipeline(rows.getMorsels(), getSinks(attempt));
        }
    }

    private void advanceHedge(Attempt hedge, Attempt late, boolean hasFailed) {
        if (hasFailed || hedge.heldRows.getByteCount() > MAX_HEDGE_BYTES) {
            cancelHedges(late);
        } else if (late.hedges.stream().noneMatch(other -> attempts.containsKey(other.remote))) {
            discardAttempt(late);
            remoteFragments.recordSilence(late.remote.getNodeId());
            recordLateness(late);
            late.hedges.forEach(this::deliverHeldRows);
        }
    }

    private FragmentRequest getRequest() {
        if (encodedRequest == null) {
            encodedRequest = node.codec().encodeRequest(gather, fragment, runtime, requestMemory);
        }
        return encodedRequest;
    }

    private FragmentAssignment createAssignment(int nodeId, List<Split> splits) {
        List<SourceDefinition> sources = Split.listSources(splits);
        List<Split> standbySplits = isSmall || mode.isLong() || !isCached()
                ? List.of()
                : listSources().stream()
                        .filter(source ->
                                source.placement().servingNodeIds().contains(nodeId) && !sources.contains(source))
                        .map(Split::new)
                        .toList();
        return new FragmentAssignment(
                snapshot.getId(),
                snapshot.getTimestamps(),
                splits.stream().map(Split::describeSource).toList(),
                standbySplits.stream().map(Split::describeSource).toList());
    }

    /** Returns the failure if another replica can take over, which it cannot after the first row. */
    private @Nullable FragmentFailure tryRunLocalPart(LocalPart part) {
        AtomicBoolean hasOutput = new AtomicBoolean();
        query.runningLocalSplits.add(part.splits);
        try {
            runLocalPart(part, StreamingSink.mapBatches(sinks, batch -> {
                if (!hasOutput.get()) {
                    hasOutput.set(true);
                }
                return batch;
            }));
            finishSplits(part.splits);
            return null;
        } catch (LivemirrorException e) {
            FragmentFailure failure = FragmentFailure.fromThrowable(e);
            if (hasOutput.get() || part.splits.isEmpty() || failure.getKind() == FragmentFailure.Kind.QUERY_ERROR) {
                throw e;
            }
            return failure;
        } finally {
            query.runningLocalSplits.remove(part.splits);
        }
    }

    /** Only a resumable fragment never reads a source again once its rows have arrived. */
    private void finishSplits(List<Split> splits) {
        if (fragment.isResumable()) {
            splits.forEach(this::finishSplit);
        }
    }

    private void finishSplit(Split split) {
        if (!split.isFinished) {
            split.isFinished = true;
            long slotMask = finishedSlotMasks.merge(
                    split.source.id(), split.stripes.slotMask(), (first, second) -> first | second);
            if (slotMask == Stripes.ALL.slotMask()) {
                snapshot.finishSource(split.source.id());
            }
        }
    }

    /** A resumable fragment reads its splits in order, so those before the one of {@code sourceId} are finished. */
    private void recordDeliveredRows(Attempt attempt, int sourceId, int rowCount) {
        for (Split split : attempt.splits) {
            if (split.source.id() == sourceId) {
                split.deliveredRowCount += rowCount;
                return;
            }
            finishSplit(split);
        }
    }

    private void runLocalPart(LocalPart part, Supplier<BatchSink> sinkFactory) {
        FragmentRunner runner = new FragmentRunner(
                fragment,
                part.assignment,
                part.pins,
                runtime.createFragmentRuntime(node.createCacheRefresher(part.assignment.standbySources())));
        if (part.assignment.sources().stream().anyMatch(source -> source.deliveredRowCount() > 0)) {
            BatchSink sink = sinkFactory.get();
            runner.runOrdered((_, batch) -> sink.accept(batch));
            sink.finish();
        } else {
            runner.runUnordered(null, sinkFactory);
        }
        importCounters(runner.exportCounters());
    }

    private void receiveResults() {
        while (!attempts.isEmpty()) {
            consumeProgress(group.waitForProgress());
            if (group.takeHedgeSignal()) {
                for (Attempt late : List.copyOf(attempts.values())) {
                    // Small fragments cost the same, so a late one shows a slow node even if no hedge overtakes it.
                    if (isSmall) {
                        recordLateness(late);
                    }
                    startHedges(late, _ -> true);
                }
            }
        }
    }

    private void consumeProgress(List<RemoteFragment> progressedFragments) {
        for (RemoteFragment remote : progressedFragments) {
            Attempt attempt = attempts.get(remote);
            if (attempt != null) {
                consumeProgress(attempt);
            }
        }
    }

    private void recordLateness(Attempt attempt) {
        if (!attempt.isLate) {
            attempt.isLate = true;
            remoteFragments.getSlowNodes().recordLateness(attempt.remote.getNodeId());
        }
    }

    /** The node gets its next unit before the gateway processes the rows of this one. */
    private void recordCompletion(Attempt attempt) {
        if (!attempt.isLate) {
            remoteFragments.getSlowNodes().recordCompletion(attempt.remote.getNodeId());
        }
        if (stripeQueue != null && attempt.unit != null) {
            stripeQueue.recordCompletion(attempt.unit, attempt.cpuNanos, attempt.receivedRowCount, System.nanoTime());
            startUnits(stripeQueue);
        }
    }

    private void consumeProgress(Attempt attempt) {
        RemoteFragment.Progress progress = attempt.remote.takeProgress(attempt.windowMemory);
        List<Batch> streamedBatches = new ArrayList<>();
        for (ByteBuffer entries : progress.results()) {
            while (entries.hasRemaining()) {
                consumeEntry(attempt, entries.getInt(), FragmentCodec.readPart(entries), streamedBatches);
            }
            context.yieldToScheduler();
        }
        if (!streamedBatches.isEmpty()) {
            attempt.hasDeliveredRows = true;
            cancelHedges(attempt);
            replicas.recordProgress(attempt.remote.getNodeId());
            context.runPipeline(MorselSource.ofBatches(streamedBatches), getSinks(attempt));
        }
        FragmentFailure failure = progress.failure();
        if (failure != null || progress.isComplete()) {
            endAttempt(attempt);
        }
        if (progress.isComplete()) {
            recordCompletion(attempt);
        }
        if (attempt.hedged != null) {
            advanceHedge(attempt, attempt.hedged, failure != null);
        } else if (failure != null) {
            cancelHedges(attempt);
            restartAttempt(attempt, failure);
        } else if (isStage) {
            advanceStage(attempt, progress.isComplete());
        } else if (attempt.canRestart && progress.isComplete()) {
            deliverHeldRows(attempt);
            finishSplits(attempt.splits);
        } else if (attempt.canRestart) {
            limitHeldRows(attempt, List.of(attempt));
        }
    }

    private void consumeEntry(Attempt attempt, int tag, ByteBuffer content, List<Batch> streamedBatches) {
        if (tag == MessageType.COUNTERS_TAG) {
            importCounters(FragmentCodec.decodeCounters(content));
            return;
        }
        if (tag == MessageType.COST_TAG) {
            attempt.cpuNanos = content.getLong();
            runtime.task().recordRemoteCost(attempt.remote.getNodeId(), attempt.cpuNanos);
            runtime.task().recordScannedRows(content.hasRemaining() ? content.getLong() : 0);
            return;
        }
        if (tag == MessageType.ROW_SLICE_TAG) {
            consumeRowSlice(attempt, content, streamedBatches);
            return;
        }
        Batch batch = BatchCodec.decodeBatch(content);
        attempt.receivedRowCount += batch.rowCount();
        if (tag != MessageType.UNORDERED_BATCH_TAG && attempt.hedged == null) {
            recordDeliveredRows(attempt, tag, batch.rowCount());
            streamedBatches.add(batch);
        } else if (attempt.canRestart) {
            attempt.heldRows.addBatch(batch, content.remaining());
        } else {
            streamedBatches.add(batch);
        }
    }

    private void consumeRowSlice(Attempt attempt, ByteBuffer slice, List<Batch> streamedBatches) {
        int batchTag = slice.getInt();
        int rowNumber = slice.getInt();
        int length = slice.getInt();
        ByteBuffer row = attempt.incompleteRows.computeIfAbsent(rowNumber, _ -> {
            ThreadBudget.holdBytes(length);
            return ByteBuffer.allocate(length);
        });
        if (!row.put(slice).hasRemaining()) {
            attempt.incompleteRows.remove(rowNumber);
            ThreadBudget.reserveForVector(length, 1);
            consumeEntry(attempt, batchTag, row.flip(), streamedBatches);
            ThreadBudget.holdBytes(-length);
        }
    }

    private void restartAttempt(Attempt attempt, FragmentFailure failure) {
        attempt.heldRows.close();
        if (attempt.canRestart) {
            restartSplits(attempt.remote.getNodeId(), attempt.splits, failure);
            return;
        }
        try (DeliveredRows deliveredRows = attempt.deliveredRows;
                RowBuffer rows = new RowBuffer(PlanNodes.getOutputTypes(fragment.plan()), context)) {
            if (deliveredRows == null || !deliveredRows.hasAllRows()) {
                throw failure.getError();
            }
            recordFailure(attempt.remote.getNodeId(), attempt.splits, failure);
            new GatherExecution(query, gather, fragment, context, rows::createSink)
                    .produceRows(isStage ? listSplits() : attempt.splits);
            MorselSource remainingRows = deliveredRows.findRemainingRows(rows);
            if (remainingRows == null) {
                throw new LivemirrorException(
                        SqlState.SERIALIZATION_FAILURE,
                        "node %d failed after a part of a large result, and another run gave other rows; run the statement again (%s)"
                                .formatted(attempt.remote.getNodeId(), failure.getMessage()));
            }
            context.runPipeline(remainingRows, sinks);
        }
    }

    private void restartSplits(int failedNodeId, List<Split> splits, FragmentFailure failure) {
        recordFailure(failedNodeId, splits, failure);
        startSplits(
                isStage
                        ? listSplits()
                        : splits.stream().filter(split -> !split.isFinished).toList());
    }

    private void recordFailure(int failedNodeId, List<Split> splits, FragmentFailure failure) {
        stageAttempts.forEach(this::discardAttempt);
        stageAttempts.clear();
        runtime.task().throwIfCancelled();
        query.assigner.recordFailure(failedNodeId, splits, failure);
        context.addCounter("Fragments restarted", 1);
    }

    private void importCounters(List<Map<String, Long>> fragmentCounters) {
        PlanCounters counters = runtime.counters();
        if (counters != null) {
            counters.importFragment(gather, fragment, fragmentCounters);
        }
    }
}
