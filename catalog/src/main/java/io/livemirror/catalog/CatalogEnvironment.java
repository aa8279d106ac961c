package io.livemirror.catalog;

import io.livemirror.core.io.Disk;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** What node registration and catalog propagation use of their machine. The simulator overrides every method. */
public interface CatalogEnvironment {
    CatalogEnvironment SYSTEM = new CatalogEnvironment() {};

    default Disk getDisk() {
        return Disk.LOCAL;
    }

    default long getMonotonicNanos() {
        return System.nanoTime();
    }

    default void parkNanos(long nanos) {
        LockSupport.parkNanos(nanos);
    }

    /** Waits on {@code monitor}, which the caller holds. It can return early. */
    default void waitForNotification(Object monitor, long timeoutNanos) throws InterruptedException {
        TimeUnit.NANOSECONDS.timedWait(monitor, timeoutNanos);
    }

    /** Returns an executor that discards tasks after its shutdown. */
    default ScheduledExecutorService createExecutor(String name, int threadCount) {
        return new ScheduledThreadPoolExecutor(
                threadCount,
                Thread.ofPlatform().name(name + "-", 1).daemon().factory(),
                new ThreadPoolExecutor.DiscardPolicy());
    }

    /** Returns whether the peer port of {@code node} keeps a connection open. False does not show that the node has ended. */
    default boolean acceptsConnection(NodeDefinition node) {
        return PeerPorts.acceptsConnection(node);
    }
}
