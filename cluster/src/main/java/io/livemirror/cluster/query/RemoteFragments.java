package io.livemirror.cluster.query;

import io.livemirror.execution.scheduler.QueryTask;
import io.livemirror.protocol.transport.Transport;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** The fragments that this gateway is running on other nodes. It routes their messages and detects failed nodes. */
final class RemoteFragments {
    private final Transport transport;
    // A random start keeps a restarted gateway from reusing an id that a worker still knows.
    private final AtomicLong nextFragmentId =
            new AtomicLong(ThreadLocalRandom.current().nextLong());
    private final Map<Long, RemoteFragment> fragments = new ConcurrentHashMap<>();
    private final Map<Integer, AtomicLong> lastMessageTicks = new ConcurrentHashMap<>();
    private final AtomicLong tickCount = new AtomicLong();

    RemoteFragments(Transport transport) {
        this.transport = transport;
    }

    /** Sends a fragment. It fails if its node sends nothing, for any query, during {@code timeoutTicks}. */
    RemoteFragment startFragment(
            int nodeId, FragmentAssignment assignment, ByteBuffer request, QueryTask task, int timeoutTicks) {
        long fragmentId = nextFragmentId.getAndIncrement();
        RemoteFragment fragment =
                new RemoteFragment(transport, nodeId, fragmentId, request, task, tickCount.get(), timeoutTicks);
        fragments.put(fragmentId, fragment);
        fragment.sendStart(assignment);
        return fragment;
    }

    void closeFragment(RemoteFragment fragment) {
        fragments.remove(fragment.getId());
        fragment.cancelIfRunning();
    }

    void onMessage(MessageType type, int senderNodeId, long fragmentId, ByteBuffer message) {
        getLastMessageTick(senderNodeId).set(tickCount.get());
        RemoteFragment fragment = fragments.get(fragmentId);
        if (fragment == null) {
            return;
        }
        switch (type) {
            case RESULT -> fragment.onResult(message);
            case CHUNK_REQUEST -> fragment.sendChunk((int) message.getLong());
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
        fragments
                .values()
                .forEach(fragment -> fragment.onTick(
                        tick, getLastMessageTick(fragment.getNodeId()).get()));
    }

    private AtomicLong getLastMessageTick(int nodeId) {
        return lastMessageTicks.computeIfAbsent(nodeId, _ -> new AtomicLong());
    }
}
