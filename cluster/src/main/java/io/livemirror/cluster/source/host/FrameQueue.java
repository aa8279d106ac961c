package io.livemirror.cluster.source.host;

import io.livemirror.cluster.source.ingest.IncomingMessage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * The senders' frames that wait for the log thread. A cycle takes only some, so the peers' messages pass a backlog of frames.
 * Late heartbeats would otherwise start elections, which add to an overload. For the log thread.
 */
final class FrameQueue {
    /** This many take a few milliseconds. */
    static final int MAX_MESSAGES_PER_CYCLE = 512;

    private final Queue<Frame> frames = new ArrayDeque<>();
    private int messageIndex;

    private record Frame(List<IncomingMessage> messages, Runnable handledListener) {}

    void addFrame(List<IncomingMessage> messages, Runnable handledListener) {
        frames.add(new Frame(messages, handledListener));
    }

    /** Passes one cycle's messages to {@code handler}, and returns whether more are waiting. */
    boolean drainMessages(Consumer<IncomingMessage> handler) {
        int remainingCount = MAX_MESSAGES_PER_CYCLE;
        for (Frame frame = frames.peek(); frame != null; frame = frames.peek()) {
            while (messageIndex < frame.messages.size()) {
                if (remainingCount-- == 0) {
                    return true;
                }
                handler.accept(frame.messages.get(messageIndex++));
            }
            messageIndex = 0;
            frames.remove().handledListener.run();
        }
        return false;
    }
}
