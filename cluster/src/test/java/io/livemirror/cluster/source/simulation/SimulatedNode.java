package io.livemirror.cluster.source.simulation;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.time.Clock;
import io.livemirror.log.raft.RaftGroup;
import io.livemirror.log.raft.ReplicatedLog;
import java.io.IOException;
import java.io.UncheckedIOException;

/** A machine with a disk and clocks, which runs at most one process at a time. */
final class SimulatedNode implements Clock {
    static final long HEALTHY_LATENCY_NANOS = Scheduler.MILLISECOND;

    final int id;
    final RemoteObjectStore objectStore;

    SimulatedDisk disk;
    long wallOffsetMicros;
    long maximumWriteNanos = HEALTHY_LATENCY_NANOS;
    long addedWriteNanos;
    long addedBackgroundNanos;
    long maximumReplayNanos = HEALTHY_LATENCY_NANOS;
    long lowPriorityDelayNanos;
    long replayNanosPerChange;
    int coreCount = 1;
    /** The delay of each task that may use the object store. */
    long maximumBackgroundNanos = 20 * Scheduler.MILLISECOND;
    /** The size of the live log above which the disk counts as full. */
    long maxLogBytes = Long.MAX_VALUE;

    long storageMemoryBytes = 256 << 20;
    long metadataLimitBytes = 256 << 20;
    int restoreCount;
    Runnable restoreListener = () -> {};

    /** Null while the node is down. */
    SimulatedProcess process;

    /** Whether the machine is gone for good. */
    boolean isLost;

    /** The setting {@code disk_never_rolls_back} of its next process. */
    boolean diskNeverRollsBack;
    /** Whether a fault has been injected that may stop the process. */
    boolean expectsFatalError;

    private final SimulatedCluster cluster;
    private final long monotonicOffsetNanos;

    SimulatedNode(SimulatedCluster cluster, int id) {
        this.cluster = cluster;
        this.id = id;
        objectStore = new RemoteObjectStore(cluster);
        monotonicOffsetNanos = cluster.scheduler.random.nextLong();
        wipeDisk();
    }

    @Override
    public long getWallMicros() {
        return cluster.scheduler.getWallMicros() + wallOffsetMicros;
    }

    @Override
    public long getMonotonicNanos() {
        return cluster.scheduler.getNowNanos() + monotonicOffsetNanos / 2;
    }

    void start() {
        if (process == null && !isLost) {
            cluster.scheduler.trace(() -> "nodeId=%d starts".formatted(id));
            cluster.checksLag &= wallOffsetMicros == 0;
            try {
                process = new SimulatedProcess(cluster, this);
                ReplicatedLog log = process.sourceNode.getLog();
                log.setDiskSpaceCheck(() -> log.getLiveBytes() <= maxLogBytes);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    void kill() {
        stop(true);
    }

    void cutPower() {
        stop(false);
        disk = disk.copy();
    }

    /** Transfers leaderships, as a graceful stop does before the process ends. */
    void beginStopping() {
        if (process != null) {
            process.sourceNode.getLog().beginStopping();
        }
    }

    void wipeDisk() {
        disk = new SimulatedDisk(cluster.scheduler.random);
    }

    boolean isReady() {
        return process != null && process.sourceNode.isReady();
    }

    /** Returns null unless the process runs and has a member of the source's group. */
    RaftGroup findGroup(int sourceId) {
        return process == null ? null : process.sourceNode.findGroup(sourceId);
    }

    void onCycleEnded() {
        Exception failure = process.sourceNode.getReplayFailure();
        if (failure != null && !isInjectedReadFailure(failure)) {
            throw new AssertionError(Invariant.REPLAY_NEVER_FAILS + ": " + failure, failure);
        }
        cluster.logChecker.checkNode(this);
    }

    /** Returns whether an injected fault explains {@code failure}. Only a node that has timed out may find an object deleted. */
    boolean isInjectedReadFailure(Exception failure) {
        return (failure instanceof UnreadableFileException || failure instanceof UncheckedIOException)
                ? mayFindDamage()
                : failure instanceof LivemirrorException error && error.getSqlState() == SqlState.IO_ERROR;
    }

    boolean mayFindDamage() {
        return objectStore.hasReturnedZeros || cluster.hasCorruptObject || cluster.hasLongFault;
    }

    void onFatalError(LivemirrorException error) {
        if (!expectsFatalError) {
            throw error;
        }
        kill();
    }

    private void stop(boolean closesConnections) {
        if (process != null) {
            cluster.scheduler.trace(() -> "nodeId=%d stops".formatted(id));
            process.end();
            process = null;
            disk.cancelWriteFailure();
            cluster.network.disconnect(id, closesConnections);
        }
    }
}
