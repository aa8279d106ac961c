package io.livemirror.query;

import com.fasterxml.jackson.core.type.TypeReference;
import io.livemirror.execution.aggregate.SavedAggregate;
import io.livemirror.execution.aggregate.SavedAggregates;
import io.livemirror.execution.executor.NodeContext;
import io.livemirror.execution.scheduler.QueryTask;
import io.livemirror.storage.CheckpointAttachments;
import io.livemirror.storage.SnapshotPin;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/** Stores a source's cached aggregates with its checkpoints. The content is a version byte, and a list of {@link SavedAggregate} in Smile. */
public final class AggregateAttachments implements CheckpointAttachments {
    /** Other versions are ignored. It rises with any change to a plan node, a state, or the result of a function. */
    private static final byte FORMAT_VERSION = 1;

    /** Stores are restored before the query service starts. */
    private final CompletableFuture<QueryNode> startedNode = new CompletableFuture<>();

    /** Takes the threads of {@code service} for saving aggregates, and for refreshing the restored ones. */
    public void attachService(QueryService service) {
        startedNode.complete(service.getNode());
    }

    @Override
    public @Nullable Future<byte[]> startSaving(int sourceId, SnapshotPin pin) {
        if (!startedNode.isDone() || !SavedAggregates.SHARED.mayHaveAggregates(sourceId)) {
            return NONE.startSaving(sourceId, pin);
        }
        QueryNode node = startedNode.join();
        QueryTask task = node.scheduler().createTask(true);
        FutureTask<byte[]> content = new FutureTask<>(() -> saveContent(node, task, sourceId, pin));
        try {
            task.start(content);
            return content;
        } catch (RejectedExecutionException _) {
            return NONE.startSaving(sourceId, pin);
        }
    }

    private static byte[] saveContent(QueryNode node, QueryTask task, int sourceId, SnapshotPin pin) {
        Map<ZoneId, NodeContext> contexts = new HashMap<>();
        try (pin) {
            List<SavedAggregate> aggregates = SavedAggregates.SHARED.saveAggregates(
                    sourceId,
                    pin,
                    timeZone -> contexts.computeIfAbsent(
                            timeZone, _ -> CacheRefresher.createContext(node, task, timeZone)));
            if (aggregates.isEmpty()) {
                return new byte[0];
            }
            byte[] encoded = FragmentCodec.encodeValue(aggregates);
            return ByteBuffer.allocate(1 + encoded.length)
                    .put(FORMAT_VERSION)
                    .put(encoded)
                    .array();
        } finally {
            contexts.values().forEach(NodeContext::close);
        }
    }

    @Override
    public void restoreContent(int sourceId, SnapshotPin pin, byte[] content) {
        if (content[0] == FORMAT_VERSION) {
            for (SavedAggregate saved : FragmentCodec.decodeValue(
                    Arrays.copyOfRange(content, 1, content.length), new TypeReference<List<SavedAggregate>>() {})) {
                SavedAggregates.SHARED.restoreAggregate(saved, sourceId, pin, refresh -> {
                    var _ = startedNode.thenAccept(
                            node -> node.createCacheRefresher(List.of()).accept(refresh));
                });
            }
        }
    }
}
