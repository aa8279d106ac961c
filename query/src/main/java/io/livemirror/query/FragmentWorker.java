package io.livemirror.query;

import io.livemirror.cluster.source.WatermarkView;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.execution.executor.Fragment;
import io.livemirror.execution.executor.NodeContext;
import io.livemirror.execution.executor.QueryRuntime;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.memory.QueryOwner;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.RowBuffer;
import io.livemirror.execution.scheduler.QueryTask;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the fragments that other nodes' gateways send to this one. Its handlers run on network threads. */
final class FragmentWorker {
    private static final Logger LOGGER = LoggerFactory.getLogger(FragmentWorker.class);
    private static final int IDLE_TICKS = 30 * QueryService.TICKS_PER_SECOND;
    private static final int BLOCKED_TICKS = QueryService.TICKS_PER_SECOND;
    private static final long MIN_REPORTED_COST_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final int MAX_MOVED_SNAPSHOT_COUNT = 4096;

    private final QueryNode node;
    private final DiskProbe diskProbe;
    private final PinClient pinClient;
    private volatile @Nullable WorkerCache workerCache;

    /** A query leaves this node for a stalled download only once, so it finishes even if every replica stalls now and then. */
    private final SequencedSet<QueryKey> movedQueries = new LinkedHashSet<>();

    private final Map<FragmentKey, WorkerFragment> fragments = new ConcurrentHashMap<>();

    private final Map<Long, ExchangeSession> sessionsByStageId = new ConcurrentHashMap<>();

    private record FragmentKey(int gatewayNodeId, long fragmentId) {}

    /** The queries of a transaction share their snapshot. */
    private record QueryKey(long snapshotId, long startMicros) {}

    FragmentWorker(QueryNode node, PinClient pinClient) {
        this.pinClient = pinClient;
        this.node = node;
        diskProbe = new DiskProbe(node.options().spillSpace().getDirectory());
    }

    void setWorkerCache(WorkerCache cache) {
        workerCache = cache;
    }

    void onStart(MessageType type, int gatewayNodeId, long fragmentId, ByteBuffer message) {
        boolean hasSmallInput = message.get() != 0;
        byte flags = message.get();
        int requestLength = message.getInt();
        QueryTask task = node.scheduler()
                .createTask((flags & MessageType.FRESHNESS_LIMIT_FLAG) != 0, QueryOwner.readFrom(message));
        task.setGatewayNodeId(gatewayNodeId);
        task.setExpectedCost(
                TimeUnit.MILLISECONDS.toNanos(1L << (Byte.toUnsignedInt(flags) >>> MessageType.COST_SHIFT) >>> 1));
        FragmentKey key = new FragmentKey(gatewayNodeId, fragmentId);
        // Only the gateway knows whether the query has returned rows.
        task.setReleaseHandler(mayRestart -> MessageType.RELEASE_REQUEST.sendValues(
                node.transport(), gatewayNodeId, fragmentId, mayRestart ? 1 : 0));
        WorkerFragment fragment = new WorkerFragment(key, FragmentAssignment.readFrom(message), task);
        fragments.put(key, fragment);
        if (hasSmallInput) {
            fragment.task.markSmallInput();
        }
        if (!fragment.tryAllocateRequest(requestLength)) {
            return;
        }
        FragmentCodec.Header header = type == MessageType.START_CACHED
                ? node.codec().findHeader(new UUID(message.getLong(), message.getLong()))
                : null;
        if (header == null) {
            fragment.addChunk(0, message);
        } else {
            fragment.startTask(() -> header, ByteBuffer.allocate(0));
        }
    }

    /** Handles a message about a started fragment. */
    void onMessage(MessageType type, int gatewayNodeId, long fragmentId, ByteBuffer message) {
        WorkerFragment fragment = fragments.get(new FragmentKey(gatewayNodeId, fragmentId));
        if (fragment == null) {
            if (type == MessageType.POLL) {
                // If the fragment has finished, its last result arrives first and the gateway ignores this.
                FragmentFailure.createUnavailable(node.getId(), "has lost a fragment")
                        .sendTo(node.transport(), gatewayNodeId, fragmentId);
            }
            return;
        }
        fragment.idleTickCount.set(0);
        switch (type) {
            case CHUNK -> fragment.addChunk(message.getInt(), message);
            case CREDIT -> fragment.sender.recordCredit(message.getLong());
            case POLL -> {
                fragment.sender.recordCredit(message.getLong());
                fragment.answerPoll();
            }
            case SUSPEND -> fragment.suspend(message.getLong());
            default -> fragment.cancel("its gateway cancelled it");
        }
    }

    void onExchangeMessage(MessageType type, int senderNodeId, long stageId, ByteBuffer message) {
        ExchangeSession session = sessionsByStageId.get(stageId);
        if (session != null) {
            session.onMessage(type, senderNodeId, message);
        }
    }

    void onTick() {
        sessionsByStageId.values().forEach(ExchangeSession::onTick);
        fragments.values().forEach(WorkerFragment::countSuspendedTick);
        node.watermarks().getLocalScanCount().set((int) fragments.values().stream()
                .filter(WorkerFragment::sampleIsScanning)
                .count());
        fragments.values().forEach(WorkerFragment::reportCost);
        failFragmentsOnStalledDisk();
        failFragmentsOnStalledDownloads();
        for (WorkerFragment fragment : fragments.values()) {
            if (fragment.idleTickCount.incrementAndGet() <= IDLE_TICKS) {
                continue;
            }
            if (node.pins().getLeases().isLeased(fragment.assignment.snapshotId())) {
                // The gateway is paused, or its cancellation was lost. In that case this makes it send another.
                fragment.idleTickCount.set(0);
                fragment.answerPoll();
            } else {
                fragment.cancel("its snapshot has no lease");
            }
        }
    }

    /** A fragment that waits for the disk still answers polls, so its gateway would wait for as long as the stall lasts. */
    private void failFragmentsOnStalledDisk() {
        List<WorkerFragment> blockedFragments =
                fragments.values().stream().filter(WorkerFragment::isBlocked).toList();
        if (diskProbe.onTick(!blockedFragments.isEmpty())) {
            moveFragments(blockedFragments, "disk");
        }
    }

    private void failFragmentsOnStalledDownloads() {
        if (node.downloads().isStalled()) {
            List<WorkerFragment> blockedFragments = fragments.values().stream()
                    .filter(fragment -> fragment.blockedTickCount >= DownloadMonitor.STALLED_TICKS
                            && !movedQueries.contains(fragment.getQueryKey())
                            && hasOtherReplicas(
                                    fragment.assignment, node.watermarks().getView()))
                    .toList();
            blockedFragments.forEach(fragment -> movedQueries.add(fragment.getQueryKey()));
            while (movedQueries.size() > MAX_MOVED_SNAPSHOT_COUNT) {
                movedQueries.removeFirst();
            }
            moveFragments(blockedFragments, "object store");
        }
    }

    private void moveFragments(List<WorkerFragment> blockedFragments, String deviceName) {
        for (WorkerFragment fragment : blockedFragments) {
            if (hasOtherReplicas(fragment.assignment, node.watermarks().getView())) {
                fragment.reportFailure(FragmentFailure.createUnavailable(node.getId(), "has a stalled " + deviceName));
                fragment.cancel("its " + deviceName + " has stalled");
            }
        }
    }

    private boolean hasOtherReplicas(FragmentAssignment assignment, WatermarkView view) {
        return assignment.sources().stream()
                .allMatch(source -> view.listReplicas(source.id()).stream()
                        .anyMatch(replica -> replica.nodeId() != node.getId()
                                && replica.watermarkMicros()
                                        >= assignment.timestamps().getMicros(source.id())));
    }

    void cancelAllFragments() {
        fragments.values().forEach(fragment -> fragment.cancel("the node is shutting down"));
    }

    private final class WorkerFragment {
        private final FragmentKey key;
        private final FragmentAssignment assignment;
        private final QueryTask task;
        private final ResultSender sender;
        private final MemoryReservation requestMemory;
        private final AtomicInteger idleTickCount = new AtomicInteger();
        private @Nullable ByteBuffer incompleteRequest;
        private boolean hasProgressSincePoll;
        private long sampledCostNanos;
        private long reportedCostNanos;
        private long suspendedTickCount;
        private int blockedTickCount;

        WorkerFragment(FragmentKey key, FragmentAssignment assignment, QueryTask task) {
            requestMemory = task.getMemory().createReservation();
            this.key = key;
            this.assignment = assignment;
            this.task = task;
            sender = new ResultSender(node.transport(), key.gatewayNodeId, key.fragmentId, task);
        }

        QueryKey getQueryKey() {
            return new QueryKey(assignment.snapshotId(), task.getOwner().startMicros());
        }

        /** A network thread cannot wait for other roles' memory. A query thread then does, and asks for the whole request. */
        boolean tryAllocateRequest(int length) {
            try {
                allocateRequest(length);
                return true;
            } catch (LivemirrorException _) {
                task.start(() -> {
                    try {
                        requestChunk(allocateRequest(length));
                    } catch (RuntimeException | Error e) {
                        reportFailure(FragmentFailure.fromThrowable(e));
                    }
                });
                return false;
            }
        }

        private ByteBuffer allocateRequest(int length) {
            requestMemory.resize(Math.max(0, length - RowBuffer.UNRESERVED_BYTES), FragmentCodec.REQUEST_PURPOSE);
            synchronized (this) {
                if (task.isCancelled()) {
                    requestMemory.close();
                    return ByteBuffer.allocate(0);
                }
                incompleteRequest = ByteBuffer.allocate(length);
                return incompleteRequest;
            }
        }

        synchronized void addChunk(int offset, ByteBuffer chunk) {
            ByteBuffer request = incompleteRequest;
            if (request == null || offset != request.position()) {
                return;
            }
            hasProgressSincePoll = true;
            if (request.put(chunk).hasRemaining()) {
                requestChunk(request);
                return;
            }
            startTask(() -> node.codec().decodeHeader(request), request.flip());
        }

        /** {@code headerReader} runs on the query thread, and leaves the rest of the request in {@code request}. */
        synchronized void startTask(Supplier<FragmentCodec.Header> headerReader, ByteBuffer request) {
            incompleteRequest = null;
            try {
                // Pinning here, not on a query thread, keeps a wait for a core from outlasting the horizon's grace.
                PinRegistry.PinnedSources pins = node.pins().pinSources(assignment, task);
                task.start(() -> runFragment(headerReader, request, pins));
            } catch (RuntimeException e) {
                requestMemory.close();
                reportFailure(FragmentFailure.fromThrowable(e));
            }
        }

        /** Returns whether the fragment has run both before and since the last call. */
        boolean sampleIsScanning() {
            long previousNanos = sampledCostNanos;
            sampledCostNanos = task.getCostNanos();
            blockedTickCount = sampledCostNanos > previousNanos || sender.isWindowFull() ? 0 : blockedTickCount + 1;
            return previousNanos > 0 && sampledCostNanos > previousNanos;
        }

        /** The gateway needs the cost for its admission, and the fact that it grows for {@code max_execution_time}. */
        void reportCost() {
            if (sampledCostNanos > Math.max(reportedCostNanos, MIN_REPORTED_COST_NANOS)) {
                reportedCostNanos = sampledCostNanos;
                MessageType.COST_REPORT.sendValues(
                        node.transport(), key.gatewayNodeId, key.fragmentId, sampledCostNanos, task.getHeldBytes());
            }
        }

        /** Returns whether the recent samples show no CPU time, although the gateway accepts more results. */
        boolean isBlocked() {
            return blockedTickCount >= BLOCKED_TICKS;
        }

        synchronized void suspend(long tickCount) {
            suspendedTickCount = tickCount;
            task.setSuspended(tickCount > 0);
        }

        /** A suspension expires, because the message that ends it may be lost. */
        synchronized void countSuspendedTick() {
            if (suspendedTickCount > 0) {
                suspend(suspendedTickCount - 1);
            }
        }

        synchronized void answerPoll() {
            if (incompleteRequest != null && !hasProgressSincePoll) {
                requestChunk(incompleteRequest);
            }
            hasProgressSincePoll = false;
            sender.sendMessage(false);
        }

        synchronized void cancel(String reason) {
            if (incompleteRequest != null) {
                incompleteRequest = null;
                requestMemory.close();
            }
            fragments.remove(key);
            task.cancel(new LivemirrorException(
                    SqlState.ADMIN_SHUTDOWN, "node %d stopped a fragment because %s".formatted(node.getId(), reason)));
        }

        private void requestChunk(ByteBuffer request) {
            MessageType.CHUNK_REQUEST.sendValues(
                    node.transport(), key.gatewayNodeId, key.fragmentId, request.position());
        }

        private void runFragment(
                Supplier<FragmentCodec.Header> headerReader, ByteBuffer request, PinRegistry.PinnedSources pins) {
            try (pins;
                    requestMemory) {
                FragmentCodec.Header header = headerReader.get();
                QueryRuntime runtime = node.createRuntime(
                        task,
                        header.memoryLimitBytes(),
                        EvaluationContext.ofTimeZone(ZoneId.of(header.timeZone())),
                        header.isAggregateCacheEnabled() && !assignment.isForScanWorker(),
                        assignment.standbySources(),
                        header.isAnalyzed());
                try (NodeContext context = new NodeContext(runtime, header.plan())) {
                    Fragment fragment = FragmentCodec.decodeFragment(header, request, context);
                    try (PinRegistry.PinnedSources input =
                            assignment.isForScanWorker() ? pinOnReplicas(fragment, context) : pins) {
                        FragmentRunner runner = new FragmentRunner(fragment, assignment, input, runtime);
                        if (fragment.stage() != null) {
                            runStage(fragment.stage(), runner, context);
                        } else if (fragment.isResumable()) {
                            runner.runOrdered(sender::sendBatch);
                        } else {
                            runner.runUnordered(null, this::createResultSink);
                        }
                        sender.sendLastMessage(runner.exportCounters());
                    }
                }
                fragments.remove(key);
            } catch (RuntimeException | Error e) {
                reportFailure(FragmentFailure.fromThrowable(e));
            }
        }

        private PinRegistry.PinnedSources pinOnReplicas(Fragment fragment, NodeContext context) {
            WorkerCache cache = workerCache;
            if (cache == null) {
                throw FragmentFailure.createUnavailable(node.getId(), "is not a scan worker");
            }
            return RemotePins.pinSources(assignment, fragment, pinClient, cache, task, context);
        }

        private void runStage(Fragment.Stage stage, FragmentRunner runner, NodeContext context) {
            try (ExchangeSession session = new ExchangeSession(node.transport(), stage, task, context)) {
                sessionsByStageId.put(stage.id(), session);
                session.announceStart();
                runner.runUnordered(session, this::createResultSink);
            } finally {
                sessionsByStageId.remove(stage.id());
            }
        }

        private BatchSink createResultSink() {
            return batch -> sender.sendBatch(MessageType.UNORDERED_BATCH_TAG, batch);
        }

        private void reportFailure(FragmentFailure failure) {
            if (failure.getError().getSqlState() == SqlState.INTERNAL_ERROR) {
                LOGGER.error("a fragment from node {} failed", key.gatewayNodeId, failure.getError());
            }
            failure.sendTo(node.transport(), key.gatewayNodeId, key.fragmentId);
            fragments.remove(key);
        }
    }
}
