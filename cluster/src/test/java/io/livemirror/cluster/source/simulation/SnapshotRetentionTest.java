package io.livemirror.cluster.source.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.NamedSnapshot;
import io.livemirror.cluster.retention.Holds;
import io.livemirror.cluster.retention.SnapshotObjects;
import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.objectstore.MemoryObjectStore;
import io.livemirror.storage.object.ObjectName;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A checkpoint that only a named snapshot or a backup references survives damage to that reference. Dropping the source makes it garbage. */
class SnapshotRetentionTest {
    private static final long SNAPSHOT_ID = 7;

    private record Sources(Set<Integer> ids) {}

    private record Cut(String checkpointName, long byteCount) {}

    private final SimulatedCluster cluster = new SimulatedCluster(4, 3);
    private final SimulatedSender sender = cluster.addSender();
    private final MemoryObjectStore store = cluster.objectStore.reliableStore;
    private String checkpointName;
    private List<String> keys;

    @BeforeEach
    void writeCheckpoint() throws IOException {
        cluster.holdsRandomPins = false;
        cluster.scheduler.runFor(7 * Scheduler.SECOND);
        sender.stop();
        cluster.scheduler.runFor(20 * Scheduler.SECOND);
        checkpointName = store.list("sources/").stream()
                .map(key -> ObjectName.parseKey(sender.sourceId, key))
                .filter(name -> name.kind() == ObjectName.Kind.CHECKPOINT)
                .max(Comparator.naturalOrder())
                .orElseThrow()
                .toString();
        keys = cluster.getNode(1)
                .process
                .engine
                .describeCheckpoint(sender.sourceId, checkpointName)
                .keys();
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({
        "READY, holds/, missing",
        "READY, holds/, flipped",
        "READY, holds/, truncated",
        "PENDING, holds/, missing",
        "READY, snapshots/7/source-, missing",
        "READY, snapshots/7/source-, flipped"
    })
    void snapshotKeepsItsObjectsUntilItIsDropped(NamedSnapshot.State state, String keyPrefix, String damage)
            throws IOException {
        putObject("snapshots/7/sources", ObjectEnvelope.encodeJson(new Sources(Set.of(sender.sourceId))));
        putObject(
                SnapshotObjects.formatCutKey(SNAPSHOT_ID, sender.sourceId),
                ObjectEnvelope.encodeJson(new Cut(checkpointName, 0)));
        String holdKey = SnapshotObjects.formatHoldKey(SNAPSHOT_ID, sender.sourceId, checkpointName);
        putObject(holdKey, ("format_version=1\n" + String.join("\n", keys)).getBytes(UTF_8));
        cluster.updateCatalog(editor -> editor.putSnapshot(new NamedSnapshot(SNAPSHOT_ID, "s", 0, state, 0, null)));
        damageObject(store.list(keyPrefix).getFirst(), damage);

        dropSource();
        assertThat(store.list("sources/")).containsAll(keys);

        cluster.updateCatalog(editor -> editor.removeSnapshot("s"));
        store.delete(holdKey);
        cluster.scheduler.runFor(30 * Scheduler.SECOND);
        assertThat(store.list("sources/")).isEmpty();
    }

    @Test
    void damagedHoldOfABackupKeepsAllObjects() throws IOException {
        String holdKey = Holds.formatPrefix(sender.sourceId) + "1-backup";
        new Holds(store).writeHold(holdKey, keys);
        damageObject(holdKey, "flipped");

        dropSource();

        assertThat(store.list("sources/")).containsAll(keys);
    }

    private void dropSource() {
        cluster.updateCatalog(editor -> editor.removeObject(sender.sourceId));
        cluster.scheduler.runFor(30 * Scheduler.SECOND);
    }

    private void damageObject(String key, String damage) throws IOException {
        byte[] content = store.get(key);
        String text = new String(content, UTF_8);
        switch (damage) {
            case "missing" -> store.delete(key);
            case "truncated" ->
                putObject(key, text.substring(0, text.lastIndexOf('\n')).getBytes(UTF_8));
            default -> {
                content[text.indexOf(".checkpoint") - 1] ^= 1;
                putObject(key, content);
            }
        }
    }

    private void putObject(String key, byte[] content) {
        store.put(key, MemorySegment.ofArray(content));
    }
}
