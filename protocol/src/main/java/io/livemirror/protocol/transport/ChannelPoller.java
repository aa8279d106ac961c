package io.livemirror.protocol.transport;

import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * Lets a thread that has its own loop read and write the connections of some channels, so that their messages need no
 * hand-off to or from a network thread. Only that thread may call its methods, except for {@link #wakeUp}.
 */
public final class ChannelPoller {
    private final ManualIoEventLoop eventLoop = new ManualIoEventLoop(null, NioIoHandler.newFactory());

    public void bindToCurrentThread() {
        eventLoop.setOwningThread(Thread.currentThread());
    }

    /**
     * Delivers the messages that have arrived. If there are none, it first waits for one, for {@link #wakeUp}, or for
     * {@code timeoutNanos} rounded up to milliseconds.
     */
    public void receiveMessages(long timeoutNanos) {
        eventLoop.run(timeoutNanos > 0 ? timeoutNanos : -1);
    }

    /** Writes the messages that have been sent. */
    public void flushMessages() {
        eventLoop.runNonBlockingTasks(0);
    }

    /** Ends the current or the next wait of {@link #receiveMessages}. */
    public void wakeUp() {
        try {
            eventLoop.execute(() -> {});
        } catch (RejectedExecutionException _) {
            // The thread has closed the connections, so it does not wait.
        }
    }

    public void closeConnections() {
        var _ = eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        while (!eventLoop.isTerminated()) {
            eventLoop.runNow();
        }
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }
}
