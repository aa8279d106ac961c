package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.storage.object.ObjectName;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ListingIntervalTest {
    @Test
    void sourceIsListedOncePerTenSecondsAndThousandObjects() throws IOException {
        SimulatedCluster cluster = new SimulatedCluster(4, 3);
        try {
            cluster.holdsRandomPins = false;
            String prefix = ObjectName.formatPrefix(cluster.addSender().sourceId);
            cluster.waitUntil("the source has a leader", cluster::isSettled);
            cluster.scheduler.runFor(15 * Scheduler.SECOND);
            for (int number = 1; number <= 3000; number++) {
                // The objects of a later term are never garbage.
                ObjectName name = new ObjectName(1_000_000, number, ObjectName.Kind.FLUSH);
                cluster.objectStore.put(prefix + name, MemorySegment.ofArray(new byte[1]));
            }
            cluster.scheduler.runFor(15 * Scheduler.SECOND);
            List<String> manifestKeys = cluster.objectStore.list(prefix).stream()
                    .filter(key -> key.endsWith(".checkpoint"))
                    .toList();
            List<String> listedPrefixes = new ArrayList<>();
            cluster.objectStore.listListener = listedPrefixes::add;

            cluster.scheduler.runFor(60 * Scheduler.SECOND);

            assertThat(listedPrefixes).filteredOn(prefix::equals).hasSize(2);
            assertThat(cluster.objectStore.list(prefix)).doesNotContainAnyElementsOf(manifestKeys);
        } finally {
            cluster.close();
        }
    }
}
