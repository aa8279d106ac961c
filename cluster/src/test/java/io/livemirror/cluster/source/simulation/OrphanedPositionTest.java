package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.storage.object.ObjectName;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A store that has one checkpoint's position without its manifest, and a later manifest without its position. */
class OrphanedPositionTest {
    @Test
    void recoveryDoesNotContinueALaterManifestFromAnEarlierPosition() throws IOException {
        try (SimulatedCluster cluster = new SimulatedCluster(4, 3)) {
            cluster.holdsRandomPins = false;
            SimulatedSender sender = cluster.addSender();
            cluster.moveSource(sender.sourceId, List.of(1, 2, 3));
            Map<String, byte[]> objects = new HashMap<>();
            cluster.waitUntil("the source has a leader", cluster::isSettled);
            for (int step = 0; step < 1000; step++) {
                cluster.scheduler.runFor(10 * Scheduler.MILLISECOND);
                for (String key : cluster.objectStore.list("sources/")) {
                    objects.put(key, cluster.objectStore.get(key));
                }
            }
            cluster.nodes.forEach(SimulatedNode::kill);
            String prefix = ObjectName.formatPrefix(sender.sourceId);
            List<ObjectName> manifests = listNewestFirst(objects, sender.sourceId, ObjectName.Kind.CHECKPOINT);
            objects.remove(prefix + manifests.get(1));
            listNewestFirst(objects, sender.sourceId, ObjectName.Kind.POSITION).stream()
                    .filter(position -> position.compareTo(manifests.get(1)) > 0)
                    .forEach(position -> objects.remove(prefix + position));
            cluster.objectStore.list("sources/").forEach(cluster.objectStore.reliableStore::delete);
            objects.forEach(
                    (key, content) -> cluster.objectStore.reliableStore.put(key, MemorySegment.ofArray(content)));
            cluster.nodes.forEach(SimulatedNode::wipeDisk);
            cluster.nodes.forEach(SimulatedNode::start);
            cluster.scheduler.runFor(3 * Scheduler.SECOND);

            assertThat(new SimulatedOperator(cluster).recoverSources())
                    .singleElement()
                    .asString()
                    .contains("send again");

            cluster.checkConvergence();
        }
    }

    private static List<ObjectName> listNewestFirst(Map<String, byte[]> objects, int sourceId, ObjectName.Kind kind) {
        return objects.keySet().stream()
                .map(key -> ObjectName.parseKey(sourceId, key))
                .filter(name -> name != null && name.kind() == kind)
                .sorted()
                .toList()
                .reversed();
    }
}
