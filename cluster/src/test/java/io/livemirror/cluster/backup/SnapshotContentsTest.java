package io.livemirror.cluster.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogStore;
import io.livemirror.catalog.NamedSnapshot;
import io.livemirror.cluster.retention.ObjectRoots;
import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.objectstore.MemoryObjectStore;
import io.livemirror.storage.CheckpointContents;
import io.livemirror.storage.StorageEngine;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a backup has of a snapshot whose stored hold is truncated. */
class SnapshotContentsTest {
    private static final List<String> CHECKPOINT_KEYS = List.of("sources/2/1-1.flush", "sources/2/1-2.checkpoint");
    private static final String HOLD_KEY = "holds/2/snapshot-7-1-2.checkpoint";

    private record Sources(Set<Integer> ids) {}

    private record Cut(String checkpointName, long byteCount) {}

    private final MemoryObjectStore store = new MemoryObjectStore();

    @BeforeEach
    void writeSnapshot() throws IOException {
        putObject("snapshots/7/definitions", CatalogStore.encodeCatalog(Catalog.createInitial("cluster")));
        putObject("snapshots/7/sources", ObjectEnvelope.encodeJson(new Sources(Set.of(2))));
        putObject("snapshots/7/source-2", ObjectEnvelope.encodeJson(new Cut("1-2.checkpoint", 0)));
        putObject(HOLD_KEY, "format_version=1\n".getBytes(UTF_8));
    }

    @Test
    void objectsAreListed() throws IOException {
        SnapshotContents contents = readContents();

        assertThat(contents.keys())
                .containsAll(CHECKPOINT_KEYS)
                .contains("snapshots/7/definitions", "snapshots/7/source-2");
    }

    private SnapshotContents readContents() throws IOException {
        StorageEngine storage = (StorageEngine) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {StorageEngine.class},
                (_, method, _) ->
                        method.getName().equals("getObjectStore") ? store : new CheckpointContents(0, CHECKPOINT_KEYS));
        return SnapshotContents.readContents(
                new ObjectRoots(storage), List.of(new NamedSnapshot(7, "s", 0, NamedSnapshot.State.READY, 0, null)));
    }

    private void putObject(String key, byte[] content) {
        store.put(key, MemorySegment.ofArray(content));
    }
}
