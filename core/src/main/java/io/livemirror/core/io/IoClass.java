package io.livemirror.core.io;

import io.livemirror.core.thread.ResourceShare;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;

/** On whose behalf a thread reads, from the most urgent on. */
public enum IoClass {
    REPLAY(0),
    FRESH_QUERY(16),
    MAINTENANCE(4),
    SCAN(1);

    private static final ScopedValue<IoClass> CURRENT = ScopedValue.newInstance();
    private static final ScopedValue<ResourceShare> CURRENT_SHARE = ScopedValue.newInstance();

    /** The class's share of a device. Replay has none, because it never waits. */
    final int weight;

    IoClass(int weight) {
        this.weight = weight;
    }

    /** A thread whose class changes with its task. */
    public interface Provider {
        IoClass getIoClass();

        ResourceShare getShare();

        /** Runs {@code action} without occupying a slot of its scheduler. */
        void runBlocking(Runnable action);
    }

    public interface Action<E extends Exception> {
        void run() throws E;
    }

    /** Returns the class of the calling thread, which is {@link #REPLAY} unless it has stated another. */
    public static IoClass getCurrent() {
        return CURRENT.isBound()
                ? CURRENT.get()
                : Thread.currentThread() instanceof Provider provider ? provider.getIoClass() : REPLAY;
    }

    /** Returns the account for the calling thread's transfers. */
    static ResourceShare getCurrentShare() {
        return CURRENT_SHARE.orElse(
                Thread.currentThread() instanceof Provider provider ? provider.getShare() : ResourceShare.SYSTEM);
    }

    /** Runs an action that waits for a device. The calling thread must hold no lock. */
    public static void runBlocking(Runnable action) {
        if (Thread.currentThread() instanceof Provider provider) {
            provider.runBlocking(action);
        } else {
            action.run();
        }
    }

    /** Like {@link #runBlocking}, for a transfer that can fail. */
    public static void runBlockingTransfer(Action<IOException> transfer) throws IOException {
        try {
            runBlocking(() -> {
                try {
                    transfer.run();
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        } catch (UncheckedIOException e) {
            throw Objects.requireNonNull(e.getCause());
        }
    }

    <T> T callAction(ResourceShare share, ScopedValue.CallableOp<T, IOException> action) throws IOException {
        return ScopedValue.where(CURRENT_SHARE, share).call(() -> callAction(action));
    }

    public void runAction(Action<IOException> action) throws IOException {
        callAction(() -> {
            action.run();
            return true;
        });
    }

    public <T> T callAction(ScopedValue.CallableOp<T, IOException> action) throws IOException {
        return ScopedValue.where(CURRENT, this).call(action);
    }
}
