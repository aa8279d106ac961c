package io.livemirror.cluster.source.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.cluster.source.ingest.IncomingMessage;
import io.livemirror.protocol.ingest.Envelope;
import io.livemirror.protocol.ingest.StreamMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FrameQueueTest {
    @Test
    void cycleTakesABoundedPrefixAndFinishesOnlyWholeFrames() {
        int limit = FrameQueue.MAX_MESSAGES_PER_CYCLE;
        FrameQueue queue = new FrameQueue();
        List<String> finishedFrames = new ArrayList<>();
        List<Integer> sourceIds = new ArrayList<>();
        queue.addFrame(createMessages(0, 10), () -> finishedFrames.add("first"));
        queue.addFrame(createMessages(10, limit + 5), () -> finishedFrames.add("second"));

        assertThat(queue.drainMessages(message -> sourceIds.add(message.getSourceId())))
                .isTrue();
        assertThat(sourceIds).hasSize(limit);
        assertThat(finishedFrames).containsExactly("first");

        assertThat(queue.drainMessages(message -> sourceIds.add(message.getSourceId())))
                .isFalse();
        assertThat(sourceIds).hasSize(limit + 5).isSorted().doesNotHaveDuplicates();
        assertThat(finishedFrames).containsExactly("first", "second");
    }

    private static List<IncomingMessage> createMessages(int startSourceId, int endSourceId) {
        return IntStream.range(startSourceId, endSourceId)
                .mapToObj(sourceId -> new IncomingMessage(
                        null, new Envelope(sourceId, 1, new StreamMessage.Poll(1, 0, 0, 0)), 0, 0, false, null))
                .toList();
    }
}
