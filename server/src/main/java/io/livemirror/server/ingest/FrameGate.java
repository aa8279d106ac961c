package io.livemirror.server.ingest;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * Stops reading one ingest connection from the header of a large frame until the node has memory for it. It precedes the
 * codec, whose requests for more input it holds back meanwhile. It runs on the connection's event loop.
 */
final class FrameGate extends ChannelDuplexHandler {
    static final int MAX_UNRESERVED_BYTES = 64 << 10;
    /** A sender that stops inside a frame for this long is disconnected if others wait for the frame's memory. */
    static final long STALL_TIMEOUT_MILLIS = 1000;

    private final Channel socket;
    private final FrameMemory memory;
    private long frameNumber;
    private int reservedBytes;
    private boolean isWaiting;
    private boolean hasNewInput;
    private boolean isTimerScheduled;

    FrameGate(Channel socket, FrameMemory memory) {
        this.socket = socket;
        this.memory = memory;
    }

    /** Reports the header of a frame of {@code byteCount} bytes. */
    void startFrame(int byteCount) {
        if (byteCount <= MAX_UNRESERVED_BYTES) {
            return;
        }
        long number = frameNumber;
        if (memory.tryReserve(byteCount, () -> scheduleGrant(number, byteCount))) {
            holdBytes(byteCount);
        } else {
            setWaiting(true);
        }
    }

    /** Reports the end of a frame, and returns the action that frees its memory. Any thread may run that. */
    Runnable finishFrame() {
        int byteCount = reservedBytes;
        reservedBytes = 0;
        frameNumber++;
        // The input that had been read before the gate closed can complete a frame.
        setWaiting(false);
        return byteCount == 0 ? () -> {} : () -> memory.releaseBytes(byteCount);
    }

    private void scheduleGrant(long number, int byteCount) {
        try {
            socket.eventLoop().execute(() -> {
                if (number == frameNumber) {
                    holdBytes(byteCount);
                    setWaiting(false);
                } else {
                    memory.releaseBytes(byteCount);
                }
            });
        } catch (RejectedExecutionException _) {
            // The server has stopped, so nothing needs the memory.
        }
    }

    private void holdBytes(int byteCount) {
        reservedBytes = byteCount;
        hasNewInput = true;
        scheduleStallCheck();
    }

    private void scheduleStallCheck() {
        if (!isTimerScheduled) {
            isTimerScheduled = true;
            var _ = socket.eventLoop().schedule(this::checkStall, STALL_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void checkStall() {
        isTimerScheduled = false;
        if (reservedBytes > 0 && !hasNewInput && memory.hasWaitingRequests()) {
            var _ = socket.close();
        } else if (reservedBytes > 0) {
            hasNewInput = false;
            scheduleStallCheck();
        }
    }

    private void setWaiting(boolean waiting) {
        if (waiting != isWaiting) {
            isWaiting = waiting;
            socket.config().setAutoRead(!waiting);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
        hasNewInput = true;
        context.fireChannelRead(input);
    }

    @Override
    public void read(ChannelHandlerContext context) {
        if (!isWaiting) {
            context.read();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        context.fireChannelInactive();
        finishFrame().run();
    }
}
