package io.livemirror.log.raft;

import io.livemirror.core.time.ChangeStage;
import io.livemirror.log.wal.HeaderPool;
import io.livemirror.log.wal.WalEnvironment;
import io.livemirror.log.wal.WalRecord;
import io.livemirror.log.wal.WriteAheadLog;
import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.MessageReceiver;
import io.livemirror.protocol.transport.Transport;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;

/**
 * All Raft groups of one node, as a single-threaded state machine. Its driver runs the tasks of the environment's log
 * executor and calls {@link #runCycle} after each batch of them, so one cycle's work for all groups shares one disk
 * write and one message per node.
 */
public final class ReplicatedLog implements Closeable {
    private static final int MIN_UNSYNCED_BYTES = 8 << 20;
    private static final int MAX_UNSYNCED_BYTES = 64 << 20;
    /** A third of what a connection may queue. */
    private static final int MAX_SEND_WINDOW_BYTES = 32 << 20;

    private static final int MAX_WINDOW_BYTES = 4 << 20;

    private static final long MIN_STALL_NANOS = 20_000_000;

    private final WalEnvironment environment;
    private final LogOptions options;
    private final int nodeId;
    private final WriteAheadLog wal;
    private final Transport transport;
    private final Outbox outbox;
    private final Int2ObjectHashMap<SharedWindow> sendWindowsByPeerId = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<RaftGroup> groups = new Int2ObjectHashMap<>();
    private final Queue<RaftGroup> changedGroups = new ArrayDeque<>();
    private final WriteAheadLog.Listener walListener = new DurabilityListener();
    private final CatchUpWindows catchUpWindows = new CatchUpWindows();
    private final TickSlots<RaftGroup> tickSlots = new TickSlots<>(RaftGroup::getGroupId, group -> {
        if (!group.isDropped()) {
            group.tick();
        }
    });
    private final IntHashSet refusingPeerIds = new IntHashSet();

    private final TransferSchedule transferSchedule;
    private final HeaderPool headerPool = new HeaderPool();
    private final LogSpace space;
    private final TransactionArbiter arbiter;
    private IntConsumer unknownGroupHandler = _ -> {};
    private long nextTickNanos;
    private long nextDeadlineNanos;
    private boolean stopping;
    private boolean diskStalled;

    private long stallNanos;

    /**
     * Recovers the write-ahead log. Each recovered group must be opened or dropped before the first cycle.
     *
     * @param replicated whether every group has other members, from which a corrupt log can be restored
     */
    public ReplicatedLog(WalEnvironment environment, Transport transport, LogOptions options, boolean replicated)
            throws IOException {
        this.environment = environment;
        this.options = options;
        nodeId = transport.getLocalNodeId();
        wal = new WriteAheadLog(environment, options.segmentBytes(), replicated);
        this.transport = transport;
        space = new LogSpace(wal, options, headerPool);
        arbiter = new TransactionArbiter(space, wal, options);
        outbox = new Outbox(transport);
        nextTickNanos = getNowNanos();
        nextDeadlineNanos = nextTickNanos;

        transferSchedule = new TransferSchedule(nextTickNanos);
        transport.register(Channel.LOG, new Receiver());
    }

    /** Returns the groups in the write-ahead log that have been neither opened nor dropped. */
    public List<Integer> getRecoveredGroupIds() {
        return wal.getRecoveredGroupIds();
    }

    /**
     * Starts this node's member of a group.
     *
     * @param isNew whether the group was created after this process started, so that no earlier process on this node
     *     can have been a member
     */
    public RaftGroup openGroup(int groupId, TargetMembership target, boolean isNew, DigestFormat digestFormat) {
        RaftGroup group = new RaftGroup(
                groupId, this, target, isNew && target.initialVoterIds().contains(nodeId), digestFormat);
        groups.put(groupId, group);
        group.markChanged();
        return group;
    }

    /**
     * Sets the callback that may open a group whose candidate or leader contacts this node. A node that has lost its
     * disk can still be a voter of a group that is moving away from it.
     */
    public void setUnknownGroupHandler(IntConsumer handler) {
        unknownGroupHandler = handler;
    }

    /** Sets the check that the disk has room for new data. While it fails, the log counts as full. */
    public void setDiskSpaceCheck(BooleanSupplier check) {
        space.setDiskSpaceCheck(check);
    }

    /** Discards a group for ever. */
    public void dropGroup(int groupId) {
        RaftGroup group = groups.remove(groupId);
        if (group != null) {
            group.markDropped();
            group.getLog().getEntries().releaseAllHeaders();
        }
        wal.takeRecoveredGroup(groupId);
        wal.append(new WalRecord.Drop(groupId));
    }

    /** Makes every group that this node leads transfer its leadership. */
    public void beginStopping() {
        stopping = true;
        nextTickNanos = getNowNanos();
    }

    /** Runs timers, processes the changed groups and starts their I/O. Returns the nanoseconds to the next timer. */
    public long runCycle() {
        long nowNanos = getNowNanos();
        long slotDelayNanos = tickSlots.tickDueGroups(nowNanos);
        if (nowNanos - nextTickNanos >= 0) {
            nextTickNanos = nowNanos + options.getHeartbeatNanos();
            nextDeadlineNanos = nowNanos;
            slotDelayNanos = tick(nowNanos);
        }
        if (nowNanos - nextDeadlineNanos >= 0) {
            nextDeadlineNanos = nextTickNanos;
            groups.values().forEach(RaftGroup::checkElectionDeadline);
        }
        for (RaftGroup group = changedGroups.poll(); group != null; group = changedGroups.poll()) {
            if (!group.isDropped()) {
                group.processChanges();
            }
        }
        outbox.flush();
        wal.flush(walListener);
        return Math.min(slotDelayNanos, nextDeadlineNanos - nowNanos);
    }

    public int getNodeId() {
        return nodeId;
    }

    public LogOptions getOptions() {
        return options;
    }

    /** Returns the size of the write-ahead log that checkpoints have not released. */
    public long getLiveBytes() {
        return wal.getLiveBytes();
    }

    /** Returns false while the disk is stalled, or has no room for new data. */
    public boolean canSave() {
        return !diskStalled && !space.isDiskLow();
    }

    /** Returns the total duration of the writes that took 20 ms or more. */
    public long getStallNanos() {
        return stallNanos;
    }

    public long getWrittenBytes() {
        return wal.getWrittenBytes();
    }

    /** Closes the files. The executors must have stopped. */
    @Override
    public void close() throws IOException {
        wal.terminateStoppedLog();
        wal.close();
    }

    void scheduleGroup(RaftGroup group) {
        changedGroups.add(group);
    }

    /** Asks for a check of the election deadlines no later than {@code deadlineNanos}. */
    void requestDeadline(long deadlineNanos) {
        if (deadlineNanos - nextDeadlineNanos < 0) {
            nextDeadlineNanos = deadlineNanos;
        }
    }

    boolean hasBackpressure(RaftGroup group) {
        return isFull(group)
                || wal.getUnsyncedBytes()
                        > Math.clamp(2 * options.totalWindowBytes(), MIN_UNSYNCED_BYTES, MAX_UNSYNCED_BYTES);
    }

    int computeFlags(RaftGroup group) {
        return (isFull(group) ? MemberFlags.LOG_FULL : 0)
                | (arbiter.stopsWriter(group) && !diskStalled ? MemberFlags.STOPS_WRITER : 0)
                | (stopping || diskStalled ? MemberFlags.AVOIDS_LEADERSHIP : 0);
    }

    int getWindowBytes() {
        return (int) Math.min(MAX_WINDOW_BYTES, options.totalWindowBytes() / Math.max(1, groups.size()));
    }

    double computeRetention(GroupLog log) {
        // A group is responsible for the node's entries only if it has at least an equal share of them.
        long sharedEntryCount = Math.min(space.countEntries(), log.computeWeightedEntryCount() * groups.size());
        return Math.max(
                (double) wal.countBytesSince(log.getFirstPosition()) / options.getRetentionBytes(),
                (double) sharedEntryCount / options.maxEntryCount());
    }

    /** Returns whether some group has truncated the older half of the last {@code heldBytes}. */
    boolean hasTruncatedHalfOf(long heldBytes) {
        return groups.values().stream().anyMatch(group -> countHeldBytes(group) < heldBytes / 2);
    }

    /** Starts copying a group that holds the oldest live segment, if that is due and no other is being copied. */
    void startRelocation() {
        if (groups.values().stream().anyMatch(group -> group.getRelocator().isCopying())) {
            return;
        }
        long heldBytes =
                groups.values().stream().mapToLong(this::countHeldBytes).max().orElse(0);
        for (RaftGroup group : groups.values()) {
            if (countHeldBytes(group) == heldBytes) {
                group.getRelocator().startIfDue();
                if (group.getRelocator().isCopying()) {
                    return;
                }
            }
        }
    }

    /** Returns whether this node has no entry of a group up to {@code index}. */
    public boolean hasTruncated(int groupId, long index) {
        RaftGroup group = groups.get(groupId);
        return group == null || group.getLog().getSnapshot().index() >= index;
    }

    long measureUsableBytes() {
        try {
            return environment.disk().getUsableBytes(environment.directory());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    LogSpace getSpace() {
        return space;
    }

    HeaderPool getHeaderPool() {
        return headerPool;
    }

    boolean isStopping() {
        return stopping;
    }

    boolean isDiskStalled() {
        return diskStalled;
    }

    /** Returns whether members send {@link Message.Witness} and unsynced votes, instead of waiting for their disk. */
    boolean sendsUnsyncedResults() {
        return diskStalled;
    }

    /** Returns whether {@code peerId} has refused a connection since its last message. */
    boolean isRefusing(int peerId) {
        return refusingPeerIds.contains(peerId);
    }

    long getNowNanos() {
        return environment.clock().getMonotonicNanos();
    }

    RandomGenerator getRandom() {
        return environment.random();
    }

    public WriteAheadLog getWal() {
        return wal;
    }

    Outbox getOutbox() {
        return outbox;
    }

    SharedWindow getSendWindow(int peerId) {
        return sendWindowsByPeerId.computeIfAbsent(peerId, _ -> new SharedWindow(getSendWindowBytes()));
    }

    /** Returns whether the connection still queues a whole window, as it does when entries were repeated after a timeout. */
    boolean isCongested(int peerId) {
        return transport.getQueuedBytes(peerId, Channel.LOG) > getSendWindowBytes();
    }

    private long getSendWindowBytes() {
        return Math.min(options.totalWindowBytes(), MAX_SEND_WINDOW_BYTES);
    }

    CatchUpWindows getCatchUpWindows() {
        return catchUpWindows;
    }

    TransferSchedule getTransferSchedule() {
        return transferSchedule;
    }

    /** Returns why {@link #isFull} holds for {@code group}. */
    String describeFullLog(RaftGroup group) {
        return arbiter.isDeferred(group)
                ? "the log of node %d has no room for this transaction until a larger one of another source ends"
                        .formatted(nodeId)
                : "the log of node %d is full: %s".formatted(nodeId, space.describeLimit());
    }

    boolean isDeferred(RaftGroup group) {
        return arbiter.isDeferred(group);
    }

    boolean isFull(RaftGroup group) {
        return space.isFull() || arbiter.isDeferred(group);
    }

    private long countHeldBytes(RaftGroup group) {
        return wal.countBytesSince(group.getLog().getFirstPosition());
    }

    /** Returns the nanoseconds until the next groups must tick. */
    private long tick(long nowNanos) {
        diskStalled = wal.getWriteAgeNanos() > options.electionTimeoutNanos();
        catchUpWindows.startInterval();

        long firstPosition = wal.getEndPosition();
        // The first group that wants a transfer gets it. A small one lets a restarted successor compile its code.
        List<RaftGroup> smallestFirst = new ArrayList<>(groups.values());
        smallestFirst.sort(Comparator.comparingLong(group -> group.getLog().computeMeanEntryBytes()));
        tickSlots.startInterval(smallestFirst, nowNanos, options.getHeartbeatNanos());
        long slotDelayNanos = tickSlots.tickDueGroups(nowNanos);
        for (RaftGroup group : smallestFirst) {
            GroupLog log = group.getLog();
            firstPosition = Math.min(firstPosition, log.getFirstPosition());
        }
        space.measureUsage(smallestFirst);
        arbiter.assignVerdicts(smallestFirst);
        startRelocation();
        wal.release(firstPosition);
        wal.terminateIdleLog(options.getHeartbeatNanos() / 2);
        return slotDelayNanos;
    }

    private final class Receiver implements MessageReceiver {
        @Override
        public void onMessage(int senderNodeId, ByteBuffer encoded) {
            List<Message> messages = MessageCodec.decode(encoded);
            environment.logExecutor().execute(() -> {
                refusingPeerIds.remove(senderNodeId);
                for (Message message : messages) {
                    RaftGroup group = groups.get(message.groupId());
                    if (group != null) {
                        group.onMessage(senderNodeId, message);
                    } else if (message instanceof Message.VoteRequest || message instanceof Message.Append) {
                        unknownGroupHandler.accept(message.groupId());
                    }
                }
            });
        }

        @Override
        public void onRefused(int peerId) {
            environment.logExecutor().execute(() -> refusingPeerIds.add(peerId));
        }

        @Override
        public void onDisconnected(int peerId) {
            environment.logExecutor().execute(() -> groups.values().forEach(group -> group.onDisconnected(peerId)));
        }
    }

    private final class DurabilityListener implements WriteAheadLog.Listener {
        @Override
        public void onWriteCompleted(long durationNanos) {
            ChangeStage.LOG_WRITE.recordDelay(durationNanos);
            stallNanos += durationNanos >= MIN_STALL_NANOS ? durationNanos : 0;
        }

        @Override
        public void onEntryDurable(WalRecord.Entry record, long position) {
            RaftGroup group = groups.get(record.groupId());
            if (group != null) {
                group.getLog().onEntryDurable(record, position);
                group.markProgressed();
            }
        }

        @Override
        public void onStateDurable(int groupId) {
            RaftGroup group = groups.get(groupId);
            if (group != null) {
                group.markChanged();
            }
        }
    }
}
