package io.livemirror.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FrameGateTest {
    private static final int FRAME_BYTES = 1 << 20;

    private final FrameMemory memory = new FrameMemory(FRAME_BYTES);
    private final EmbeddedChannel firstSocket = new EmbeddedChannel();
    private final EmbeddedChannel secondSocket = new EmbeddedChannel();
    private final FrameGate first = addGate(firstSocket);
    private final FrameGate second = addGate(secondSocket);

    @Test
    void pausesAConnectionUntilAnEarlierFrameHasBeenHandled() {
        first.startFrame(FRAME_BYTES);
        second.startFrame(FrameGate.MAX_UNRESERVED_BYTES);
        assertThat(secondSocket.config().isAutoRead()).isTrue();
        second.finishFrame().run();

        second.startFrame(FRAME_BYTES);
        Runnable release = first.finishFrame();
        secondSocket.runPendingTasks();
        assertThat(secondSocket.config().isAutoRead()).isFalse();

        release.run();
        secondSocket.runPendingTasks();
        assertThat(secondSocket.config().isAutoRead()).isTrue();
    }

    @Test
    void disconnectsASenderThatStallsInsideAFrameOnlyIfAnotherWaits() {
        first.startFrame(FRAME_BYTES);
        advanceStallTimeouts(3);
        assertThat(firstSocket.isOpen()).isTrue();

        second.startFrame(FRAME_BYTES);
        advanceStallTimeouts(1);
        secondSocket.runPendingTasks();

        assertThat(firstSocket.isOpen()).isFalse();
        assertThat(secondSocket.config().isAutoRead()).isTrue();
    }

    private void advanceStallTimeouts(int count) {
        for (int index = 0; index < count; index++) {
            firstSocket.advanceTimeBy(FrameGate.STALL_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
            firstSocket.runPendingTasks();
        }
    }

    private FrameGate addGate(EmbeddedChannel socket) {
        FrameGate gate = new FrameGate(socket, memory);
        socket.freezeTime();
        socket.pipeline().addLast(gate);
        return gate;
    }
}
