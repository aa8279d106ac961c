package io.livemirror.cluster.source.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.cluster.retention.Holds;
import io.livemirror.cluster.source.watermark.WatermarkTable;
import io.livemirror.objectstore.MemoryObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What remains of a source that is dropped, or no longer served by a node. Node 1 leads, and node 2 also serves. */
class DroppedAndMovedSourceTest {
    private final SimulatedCluster cluster = new SimulatedCluster(4, 3);
    private final Scheduler scheduler = cluster.scheduler;
    private final SimulatedSender sender = cluster.addSender();
    private final MemoryObjectStore store = cluster.objectStore.reliableStore;

    @BeforeEach
    void startSource() {
        cluster.holdsRandomPins = false;
        cluster.moveSource(sender.sourceId, List.of(1, 2, 3));
        scheduler.runFor(7 * Scheduler.SECOND);
        sender.stop();
        scheduler.runFor(20 * Scheduler.SECOND);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void droppedSourceKeepsTheObjectsOfABackupUntilThatEnds() {
        List<String> heldKeys = store.list("sources/");
        String holdKey = "holds/%d/1-backup".formatted(sender.sourceId);
        store.put(holdKey, MemorySegment.ofArray(("format_version=1\n" + String.join("\n", heldKeys)).getBytes(UTF_8)));

        cluster.updateCatalog(editor -> editor.removeObject(sender.sourceId));
        scheduler.runFor(30 * Scheduler.SECOND);
        assertThat(store.list("sources/")).isNotEmpty().isEqualTo(heldKeys);

        store.delete(holdKey);
        scheduler.runFor(30 * Scheduler.SECOND);
        assertThat(store.list("sources/")).isEmpty();
        assertThat(store.list("dropped/")).isEmpty();
    }

    @Test
    void liveSourceKeepsTheReplacedObjectsOfABackupUntilThatEnds() throws IOException {
        List<String> heldKeys = store.list("sources/");
        String holdKey = Holds.formatPrefix(sender.sourceId) + "1-backup";
        new Holds(store).writeHold(holdKey, heldKeys);
        sender.reconnect();
        scheduler.runFor(40 * Scheduler.SECOND);
        assertThat(store.list("sources/")).containsAll(heldKeys);

        store.delete(holdKey);
        scheduler.runFor(15 * Scheduler.SECOND);
        assertThat(heldKeys)
                .filteredOn(key -> !store.list("sources/").contains(key))
                .anyMatch(key -> key.endsWith(".checkpoint"))
                .anyMatch(key -> key.endsWith(".flush") || key.endsWith(".rewrite"));
    }

    @Test
    void memberThatNoLongerServesForgetsItsReplayError() {
        SimulatedNode follower = cluster.getNode(2);
        follower.objectStore.zeroedKeys = key -> key.endsWith(".checkpoint");
        follower.kill();
        follower.start();
        scheduler.runFor(5 * Scheduler.SECOND);
        assertThat(findError(follower)).contains(".checkpoint");

        cluster.moveSource(sender.sourceId, List.of(1, 3, 2));
        scheduler.runFor(10 * Scheduler.SECOND);

        assertThat(findError(follower)).isNull();
    }

    private String findError(SimulatedNode node) {
        WatermarkTable watermarks = node.process.sourceNode.getWatermarks();
        watermarks.noteDemand();
        scheduler.runFor(Scheduler.SECOND);
        return watermarks.getStatuses().getFirst().error();
    }
}
