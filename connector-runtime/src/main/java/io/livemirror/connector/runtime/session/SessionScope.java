package io.livemirror.connector.runtime.session;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** Threads and connections that end together. The first failure ends the scope; closing its resources unblocks the rest. */
public final class SessionScope implements AutoCloseable {
    /** The body of a thread. */
    @FunctionalInterface
    public interface Task {
        void run() throws Exception;
    }

    private final CountDownLatch ended = new CountDownLatch(1);
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private boolean isClosed;
    private volatile @Nullable Throwable failure;

    public synchronized <T extends AutoCloseable> T addResource(T resource) {
        if (isClosed) {
            CloseHelper.quietClose(resource);
            throw new CancellationException("the scope is closed");
        }
        resources.push(resource);
        return resource;
    }

    public synchronized void removeResource(AutoCloseable resource) {
        resources.remove(resource);
    }

    public void startThread(String name, Task task) {
        Thread.ofPlatform().name(name).daemon().start(() -> {
            try {
                task.run();
            } catch (Exception | Error cause) {
                endScope(cause);
            }
        });
    }

    /** Ends the scope without blocking. Only the first call counts. */
    public synchronized void endScope(@Nullable Throwable cause) {
        if (ended.getCount() > 0) {
            failure = cause;
            ended.countDown();
        }
    }

    /** Blocks until the scope ends, and returns its failure, or null if it had none. */
    @Nullable
    Throwable waitForEnd() throws InterruptedException {
        ended.await();
        return failure;
    }

    /** Sleeps, and throws {@link CancellationException} as soon as the scope has ended. */
    public void sleepNanos(long nanos) throws InterruptedException {
        if (ended.await(nanos, TimeUnit.NANOSECONDS)) {
            throw new CancellationException("the scope has ended");
        }
    }

    boolean isActive() {
        return ended.getCount() > 0;
    }

    public void requireActive() {
        if (!isActive()) {
            throw new CancellationException("the scope has ended");
        }
    }

    @Override
    public void close() {
        AutoCloseable[] open;
        synchronized (this) {
            endScope(null);
            isClosed = true;
            open = resources.toArray(AutoCloseable[]::new);
            resources.clear();
        }
        CloseHelper.quietCloseAll(open);
    }
}
