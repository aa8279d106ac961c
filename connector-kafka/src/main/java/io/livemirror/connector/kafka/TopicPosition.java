package io.livemirror.connector.kafka;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Where a session starts to read: at the start of {@code snapshot} if it loads one, and otherwise at {@code offsets}. */
record TopicPosition(@Nullable Snapshot snapshot, Map<String, Long> offsets) {
    TopicPosition withOffset(String partitionName, long offset) {
        Map<String, Long> next = new HashMap<>(offsets);
        next.put(partitionName, offset);
        return new TopicPosition(snapshot, next);
    }

    void seekQueues(PartitionQueues queues) {
        if (snapshot == null) {
            queues.seekTo(offsets);
        } else {
            queues.seekToTime(snapshot.scan().startMillis());
        }
    }
}
