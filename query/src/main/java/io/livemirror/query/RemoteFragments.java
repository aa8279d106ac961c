package io.livemirror.query;

import io.livemirror.execution.scheduler.QueryTask;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** The fragments that this gateway is running on other nodes. It routes their messages and detects failed nodes. */
final class RemoteFragments {
    private static final int MAX_FREQUENT_POLLS_PER_NODE = 8;
    private static final int RARE_POLL_TICKS = 2 * QueryService.TICKS_PER_SECOND;
    private static final int MAX_WARM_UP_FRAGMENTS = 8;
    private static final int WARM_UP_TIMEOUT_TICKS = 10 * QueryService.TICKS_PER_SECOND;

    private final QueryNode node;

    private final HedgeBudget hedgeBudget = new HedgeBudget();
    private final SlowNodes slowNodes = new SlowNodes();
    private final Set<Integer> silentNodeIds = ConcurrentHashMap.newKeySet();
    private final List<RemoteFragment> warmUpFragments = new ArrayList<>();
    // A random start keeps a restarted gateway from reusing an id that a worker still knows.
    private final AtomicLong nextFragmentId =
            new AtomicLong(ThreadLocalRandom.current().nextLong());
    private final Map<Long, RemoteFragment> fragments = new ConcurrentHashMap<>();
    private final Map<Integer, AtomicLong> lastMessageTicks = new ConcurrentHashMap<>();
    private final AtomicLong tickCount = new AtomicLong();

    RemoteFragments(QueryNode node) {
        this.node = node;
    }

    FragmentGroup createGroup(QueryTask task, boolean defersCompletions) {
        return new FragmentGroup(task, defersCompletions);
    }

    HedgeBudget getHedgeBudget() {
        return hedgeBudget;
    }

    SlowNodes getSlowNodes() {
        return slowNodes;
    }

    /** Makes queries avoid a node that has not answered in time, until it answers anything. */
    void recordSilence(int nodeId) {
        if (nodeId != node.getId() && silentNodeIds.add(nodeId)) {
            probeNode(nodeId);
        }
    }

    boolean isSilent(int nodeId) {
        return silentNodeIds.contains(nodeId);
    }

    /** Sends a fragment. It fails if its node sends nothing, for any query, during {@code timeoutTicks}. */
    RemoteFragment startFragment(
            int nodeId, FragmentAssignment assignment, FragmentRequest request, FragmentGroup group, int timeoutTicks) {
        long fragmentId = nextFragmentId.getAndIncrement();
        RemoteFragment fragment =
                new RemoteFragment(node.transport(), nodeId, fragmentId, request, group, tickCount.get(), timeoutTicks);
        group.recordStart();
        fragments.put(fragmentId, fragment);
        fragment.sendStart(assignment);
        return fragment;
    }

    /** Sends a fragment whose result is discarded, unless enough of those are running. */
    synchronized void startWarmUpFragment(int nodeId, FragmentAssignment assignment, FragmentRequest request) {
        closeEndedWarmUpFragments();
        if (warmUpFragments.size() < MAX_WARM_UP_FRAGMENTS) {
            warmUpFragments.add(startFragment(
                    nodeId,
                    assignment,
                    request,
                    createGroup(node.scheduler().createTask(false), false),
                    WARM_UP_TIMEOUT_TICKS));
        }
    }

    void closeFragment(RemoteFragment fragment) {
        fragments.remove(fragment.getId());
        fragment.cancelIfRunning();
    }

    void onMessage(MessageType type, int senderNodeId, long fragmentId, ByteBuffer message) {
        getLastMessageTick(senderNodeId).set(tickCount.get());
        silentNodeIds.remove(senderNodeId);
        RemoteFragment fragment = fragments.get(fragmentId);
        if (fragment == null) {
            if (type == MessageType.RESULT
                    && message.get(message.position() + Integer.BYTES) == MessageType.RUNNING_STATE) {
                MessageType.CANCEL.sendValues(node.transport(), senderNodeId, fragmentId);
            }
            return;
        }
        switch (type) {
            case RESULT -> fragment.onResult(message);
            case CHUNK_REQUEST -> fragment.sendChunk((int) message.getLong());
            case RELEASE_REQUEST -> fragment.getTask().requestRelease(message.getLong() != 0);
            case COST_REPORT -> fragment.getTask().recordCostReport(senderNodeId, message.getLong(), message.getLong());
            default -> fragment.onFailure(FragmentFailure.readFrom(message));
        }
    }

    void onDisconnected(int nodeId) {

        for (RemoteFragment fragment : fragments.values()) {
            if (fragment.getNodeId() == nodeId) {
                fragment.onFailure(FragmentFailure.createUnavailable(nodeId, "is disconnected"));
            }
        }
    }

    /** Counts ticks rather than time, so that a pause of this process does not look like a failure of the others. */
    void onTick() {
        long tick = tickCount.incrementAndGet();
        silentNodeIds.retainAll(node.catalogs().getCatalog().nodes().keySet());
        silentNodeIds.forEach(this::probeNode);
        slowNodes.onTick();
        closeEndedWarmUpFragments();
        Map<Integer, Integer> pollCounts = new HashMap<>();
        for (RemoteFragment fragment : fragments.values()) {
            fragment.updateSuspension(tick);
            // A few polls show that a node is alive. Hundreds of open cursors need only their leases renewed.
            if (fragment.onTick(tick, getLastMessageTick(fragment.getNodeId()).get())
                    && (pollCounts.merge(fragment.getNodeId(), 1, Integer::sum) <= MAX_FREQUENT_POLLS_PER_NODE
                            || (fragment.getId() + tick) % RARE_POLL_TICKS == 0)) {
                fragment.sendPoll();
            }
        }
    }

    private synchronized void closeEndedWarmUpFragments() {
        for (Iterator<RemoteFragment> iterator = warmUpFragments.iterator(); iterator.hasNext(); ) {
            RemoteFragment fragment = iterator.next();
            if (fragment.hasProgress() || tickCount.get() - fragment.getStartTick() > WARM_UP_TIMEOUT_TICKS) {
                closeFragment(fragment);
                iterator.remove();
            }
        }
    }

    /** A node answers a poll for an unknown fragment with a failure. */
    private void probeNode(int nodeId) {
        MessageType.POLL.sendValues(node.transport(), nodeId, nextFragmentId.getAndIncrement(), 0);
    }

    private AtomicLong getLastMessageTick(int nodeId) {
        return lastMessageTicks.computeIfAbsent(nodeId, _ -> new AtomicLong());
    }
}
