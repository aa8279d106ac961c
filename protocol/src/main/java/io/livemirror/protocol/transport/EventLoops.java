package io.livemirror.protocol.transport;

import io.livemirror.core.libc.TimeSlice;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;

/** Creates and stops groups of network threads. */
public final class EventLoops {
    private EventLoops() {}

    public static EventLoopGroup create(String threadName, int threadCount) {
        return new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory(threadName, true), NioIoHandler.newFactory());
    }

    /** Creates a group whose threads preempt a node's other work. The client library avoids it, as it needs native access. */
    public static EventLoopGroup createForNode(String threadName, int threadCount) {
        EventLoopGroup group = create(threadName, threadCount);
        group.forEach(eventLoop -> eventLoop.execute(TimeSlice.FORWARDING::applyToCurrentThread));
        return group;
    }

    /** Closes the group's connections and waits for its threads. */
    public static void stop(EventLoopGroup group) {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
    }
}
