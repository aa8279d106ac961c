package io.livemirror.cluster.placement;

import io.livemirror.cluster.source.SourceHost;
import io.livemirror.cluster.source.SourceStatus;
import io.livemirror.storage.SourceStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * What a node tells the balancer.
 *
 * @param ready whether every replica that {@code catalogVersion} places on the node has caught up
 */
public record LoadReport(long catalogVersion, boolean ready, List<SourceLoad> sources) {
    /** A source that the node serves. The balancer derives its rate from the growth of {@code savedSequence}. */
    public record SourceLoad(int sourceId, long savedSequence, long fileBytes) {}

    private static final int SOURCE_BYTES = Integer.BYTES + 2 * Long.BYTES;

    /** Describes the replicas of {@code host}. */
    public static LoadReport collect(long catalogVersion, SourceHost host) {
        List<SourceLoad> sources = new ArrayList<>();
        for (SourceStatus status : host.getLocalSourceStatuses()) {
            SourceStore store = host.findStore(status.sourceId());
            if (store != null) {
                sources.add(new SourceLoad(status.sourceId(), status.savedSequence(), store.getFileBytes()));
            }
        }
        return new LoadReport(catalogVersion, host.isReady(), sources);
    }

    ByteBuffer encode() {
        ByteBuffer message = ByteBuffer.allocate(Long.BYTES + 1 + SOURCE_BYTES * sources.size());
        message.putLong(catalogVersion).put((byte) (ready ? 1 : 0));
        sources.forEach(source -> message.putInt(source.sourceId())
                .putLong(source.savedSequence())
                .putLong(source.fileBytes()));
        return message.flip();
    }

    static LoadReport decode(ByteBuffer message) {
        long catalogVersion = message.getLong();
        boolean ready = message.get() != 0;
        List<SourceLoad> sources = new ArrayList<>();
        while (message.hasRemaining()) {
            sources.add(new SourceLoad(message.getInt(), message.getLong(), message.getLong()));
        }
        return new LoadReport(catalogVersion, ready, sources);
    }
}
