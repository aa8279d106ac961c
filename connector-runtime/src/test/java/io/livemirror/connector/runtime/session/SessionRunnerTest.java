package io.livemirror.connector.runtime.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.cluster.source.IngestService;
import io.livemirror.cluster.source.IngestStream;
import io.livemirror.connector.runtime.schema.MappingState;
import io.livemirror.connector.runtime.schema.MappingStore;
import io.livemirror.connector.runtime.schema.SourceCheckpoint;
import io.livemirror.objectstore.MemoryObjectStore;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.Proxy;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A member that does not lead its source, and so never connects to its database. */
class SessionRunnerTest {
    record TestCheckpoint(String serverName) implements SourceCheckpoint {}

    @Test
    @Timeout(60)
    void formerLeaderRepairsTheStateThatOnlyItHasCached() throws Exception {
        MemoryObjectStore objects = new MemoryObjectStore();
        MappingStore formerLeaderStore = new MappingStore(objects, "test", 7, TestCheckpoint.class);
        MappingStore newLeaderStore = new MappingStore(objects, "test", 7, TestCheckpoint.class);
        MappingState state = new MappingState(new TestCheckpoint("primary"), Map.of());
        long stateId = formerLeaderStore.writeState(state, 0);
        objects.put(objects.list("test/").getFirst(), MemorySegment.ofArray(new byte[1]));
        assertThat(newLeaderStore.findState(stateId)).isNull();
        IngestService log = (_, listener) -> {
            listener.onNotLeader(2);
            return (IngestStream) Proxy.newProxyInstance(
                    IngestStream.class.getClassLoader(), new Class<?>[] {IngestStream.class}, (_, _, _) -> null);
        };
        SourceDatabase database = (SourceDatabase) Proxy.newProxyInstance(
                SourceDatabase.class.getClassLoader(), new Class<?>[] {SourceDatabase.class}, (_, _, _) -> null);
        ConnectorContext context =
                new ConnectorContext(7, "shard", 0, null, database, null, log, null, formerLeaderStore, null);

        SessionRunner follower = new SessionRunner(7, "shard", () -> context);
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
