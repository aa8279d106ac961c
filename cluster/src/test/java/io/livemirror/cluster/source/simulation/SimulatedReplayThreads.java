package io.livemirror.cluster.source.simulation;

import io.livemirror.cluster.source.replay.ReplayThreads;
import io.livemirror.protocol.change.ChangeBatch;
import io.livemirror.storage.BatchReplay;
import io.livemirror.storage.SourceStore;
import java.lang.reflect.Proxy;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs each task on its own thread. If replaying a change takes time, the threads share the node's cores equally. */
final class SimulatedReplayThreads implements ReplayThreads {
    private final Scheduler scheduler;
    private final SimulatedNode node;
    private final Executor processExecutor;
    int taskCount;
    private int busyThreadCount;
    private long cpuNanos;

    /** The CPU time of the running task, which passes before its continuation starts. */
    private long pendingNanos;

    SimulatedReplayThreads(Scheduler scheduler, SimulatedNode node, Executor processExecutor) {
        this.scheduler = scheduler;
        this.node = node;
        this.processExecutor = processExecutor;
    }

    @Override
    public void executeTask(Priority priority, Runnable task) {
        taskCount++;
        int threadCount = Long.signum(pendingNanos);
        busyThreadCount += threadCount;
        long delayNanos = (priority == Priority.CATCH_UP ? node.lowPriorityDelayNanos : 0)
                + scheduler.random.nextLong(node.maximumReplayNanos)
                + pendingNanos * Math.max(busyThreadCount, node.coreCount) / node.coreCount;
        pendingNanos = 0;
        scheduler.schedule(delayNanos, () -> {
            busyThreadCount -= threadCount;
            processExecutor.execute(task);
        });
    }

    /** A simulated task ends before another can start, so no thread is idle for it. */
    @Override
    public void offerTask(Runnable task) {}

    @Override
    public long measureTask(Runnable task, boolean isExact) {
        long startNanos = cpuNanos;
        task.run();
        return cpuNanos - startNanos;
    }

    /** Returns a store in which each change takes a step of {@link SimulatedNode#replayNanosPerChange}. */
    @SuppressWarnings("ReferenceEquality") // It implements equals for the proxy.
    SourceStore addReplayCost(SourceStore store) {
        return node.replayNanosPerChange == 0
                ? store
                : (SourceStore) Proxy.newProxyInstance(
                        SourceStore.class.getClassLoader(),
                        new Class<?>[] {SourceStore.class},
                        (proxy, method, arguments) -> switch (method.getName()) {
                            case "startBatch" -> startBatch(store, (ChangeBatch) arguments[0]);
                            case "equals" -> proxy == arguments[0];
                            default -> method.invoke(store, arguments);
                        });
    }

    private BatchReplay startBatch(SourceStore store, ChangeBatch batch) {
        BatchReplay replay = store.startBatch(batch);
        AtomicInteger remainingStepCount = new AtomicInteger(batch.getChangeCount());
        return () -> {
            if (remainingStepCount.getAndDecrement() <= 0) {
                return replay.applyStep();
            }
            cpuNanos += node.replayNanosPerChange;
            pendingNanos += node.replayNanosPerChange;
            return true;
        };
    }
}
