package io.livemirror.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.io.Disk;
import io.livemirror.core.time.Clock;
import io.livemirror.log.wal.WalEnvironment;
import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.MessageReceiver;
import io.livemirror.protocol.transport.Transport;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two nodes on one thread, whose groups have windows far below the size of an entry. */
class SendWindowsTest implements Clock {
    private static final int GROUP_COUNT = 20;
    private static final int ENTRY_BYTES = 300_000;
    private static final int TOTAL_WINDOW_BYTES = 500_000;

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final List<Node> nodes = new ArrayList<>();
    private long nowNanos;

    @Test
    void boundsTheBytesInFlightToAPeerOverAllGroups(@TempDir Path directory) throws IOException {
        nodes.add(new Node(1, directory));
        nodes.add(new Node(2, directory));
        for (int tick = 0; tick < 1000; tick++) {
            nowNanos += 3_000_000;
            deliverMessages();
        }
        List<RaftGroup> leaders = nodes.stream()
                .flatMap(node -> node.groups.stream())
                .filter(RaftGroup::canAppend)
                .toList();
        assertThat(leaders).hasSize(GROUP_COUNT);

        leaders.forEach(group -> group.append(new byte[1], new byte[ENTRY_BYTES]));
        long maxQueuedBytes = deliverMessages();

        assertThat(maxQueuedBytes).isBetween((long) ENTRY_BYTES, (long) TOTAL_WINDOW_BYTES + 2 * ENTRY_BYTES);
        assertThat(leaders)
                .allMatch(group -> group.getCommitIndex() == group.getLog().getLastIndex());
        for (Node node : nodes) {
            node.log.close();
        }
    }

    /** Runs until nothing is left to do, and returns the most that a node has sent without an answer. */
    private long deliverMessages() {
        long maxQueuedBytes = 0;
        do {
            do {
                for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
                    task.run();
                }
                nodes.forEach(node -> node.log.runCycle());
            } while (!tasks.isEmpty());
            for (Node node : nodes) {
                maxQueuedBytes = Math.max(
                        maxQueuedBytes,
                        node.sent.stream().mapToLong(ByteBuffer::remaining).sum());
                node.sent.forEach(message -> nodes.get(2 - node.nodeId).receiver.onMessage(node.nodeId, message));
                node.sent.clear();
            }
        } while (!tasks.isEmpty());
        return maxQueuedBytes;
    }

    @Override
    public long getWallMicros() {
        return nowNanos / 1000;
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    private final class Node implements Transport {
        final int nodeId;
        final ReplicatedLog log;
        final List<RaftGroup> groups = new ArrayList<>();
        final List<ByteBuffer> sent = new ArrayList<>();
        MessageReceiver receiver;

        Node(int nodeId, Path directory) throws IOException {
            this.nodeId = nodeId;
            WalEnvironment environment = new WalEnvironment(
                    Disk.LOCAL,
                    directory.resolve("node-" + nodeId),
                    SendWindowsTest.this,
                    new SplittableRandom(nodeId),
                    tasks::add,
                    tasks::add,
                    tasks::add);
            log = new ReplicatedLog(
                    environment, this, new LogOptions(4 << 20, 1 << 30, 10_000, TOTAL_WINDOW_BYTES, 600_000_000), true);
            for (int groupId = 1; groupId <= GROUP_COUNT; groupId++) {
                groups.add(log.openGroup(
                        groupId,
                        new TargetMembership(List.of(1, 2), List.of(1, 2), List.of(1)),
                        true,
                        DigestFormat.NONE));
            }
        }

        @Override
        public int getLocalNodeId() {
            return nodeId;
        }

        @Override
        public void send(int receiverId, Channel channel, ByteBuffer... parts) {
            sent.add(ByteBuffer.allocate(parts[0].remaining())
                    .put(parts[0].duplicate())
                    .flip());
        }

        @Override
        public void register(Channel channel, MessageReceiver newReceiver) {
            receiver = newReceiver;
        }
    }
}
