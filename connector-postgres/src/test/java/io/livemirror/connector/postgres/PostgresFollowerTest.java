package io.livemirror.connector.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.cluster.source.IngestService;
import io.livemirror.cluster.source.IngestStream;
import io.livemirror.connector.postgres.schema.MappingState;
import io.livemirror.connector.postgres.schema.MappingStore;
import io.livemirror.connector.postgres.session.ConnectorContext;
import io.livemirror.connector.postgres.source.SessionConnections;
import io.livemirror.connector.postgres.source.SourceServer;
import io.livemirror.objectstore.MemoryObjectStore;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.Proxy;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A member that does not lead its source, and so never connects to PostgreSQL. */
class PostgresFollowerTest {
    @Test
    @Timeout(60)
    void formerLeaderRepairsTheStateThatOnlyItHasCached() throws Exception {
        MemoryObjectStore objects = new MemoryObjectStore();
        MappingStore formerLeaderStore = new MappingStore(objects, 7);
        MappingStore newLeaderStore = new MappingStore(objects, 7);
        MappingState state = new MappingState(null, Map.of());
        long stateId = formerLeaderStore.writeState(state, 0);
        objects.put(objects.list("postgres/").getFirst(), MemorySegment.ofArray(new byte[1]));
        assertThat(newLeaderStore.findState(stateId)).isNull();
        IngestService log = (_, listener) -> {
            listener.onNotLeader(2);
            return (IngestStream) Proxy.newProxyInstance(
                    IngestStream.class.getClassLoader(), new Class<?>[] {IngestStream.class}, (_, _, _) -> null);
        };
        SessionConnections connections =
                new SessionConnections(new SourceServer("postgresql://unused@127.0.0.1:1/unused"));
        ConnectorContext context =
                new ConnectorContext(7, "shard", connections, null, null, null, log, null, formerLeaderStore, null);

        PostgresFollower follower = new PostgresFollower(7, "shard", () -> context);
        try {
            while (newLeaderStore.findState(stateId) == null) {
                Thread.sleep(10);
            }
        } finally {
            follower.stopFollowing();
        }

        assertThat(newLeaderStore.findState(stateId)).isEqualTo(state);
    }
}
