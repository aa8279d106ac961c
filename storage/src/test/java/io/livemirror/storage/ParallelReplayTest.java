package io.livemirror.storage;

import static io.livemirror.storage.fixture.ReplicaPair.createKey;
import static io.livemirror.storage.fixture.ReplicaPair.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.type.DataType;
import io.livemirror.storage.fixture.ReplicaPairTest;
import io.livemirror.storage.fixture.TestSchemas;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ParallelReplayTest extends ReplicaPairTest {
    private static final int TABLE_COUNT = 6;

    private final Random random = new Random(1);

    @Test
    void tablesMatchTheOracleWhetherOrNotTheForksRun() {
        for (int tableId = 2; tableId <= TABLE_COUNT; tableId++) {
            source.defineTable(TestSchemas.createSchema(tableId, DataType.BIGINT));
        }
        AtomicInteger ignoredForkCount = new AtomicInteger();
        try (ExecutorService threads = Executors.newFixedThreadPool(3)) {
            pair.uploader.getStore().setForkExecutor(threads);
            pair.follower.getStore().setForkExecutor(_ -> ignoredForkCount.incrementAndGet());
            pair.commitChanges(() -> addRandomChanges(300));
            assertThat(ignoredForkCount).hasValue(0);
            for (int round = 0; round < 20; round++) {
                assertAllTables(pair.commitChanges(() -> addRandomChanges(6_000)));
                if (round % 5 == 4) {
                    pair.finishDelayedWork();
                    pair.commitCheckpoint();
                }
            }
        }
        assertThat(ignoredForkCount).hasPositiveValue();
    }

    private void addRandomChanges(int changeCount) {
        for (int index = 0; index < changeCount; index++) {
            int tableId = 1 + random.nextInt(TABLE_COUNT);
            int key = random.nextInt(2_000);
            if (tableId % 2 == 0 && random.nextInt(500) == 0) {
                source.beginLoad(tableId);
                source.endLoad(tableId);
            } else if (!source.containsKey(tableId, createKey(key))) {
                source.insertRow(tableId, createRow(key, "created"));
            } else if (random.nextInt(4) == 0) {
                source.deleteRow(tableId, createKey(key));
            } else {
                source.updateRow(tableId, createKey(key), Map.of(1, Integer.toString(key), 2, "updated " + index));
            }
        }
    }

    private void assertAllTables(long timestamp) {
        pair.replicas.forEach(replica -> {
            try (SnapshotPin pin = pair.pinSnapshot(replica, timestamp)) {
                for (int tableId = 1; tableId <= TABLE_COUNT; tableId++) {
                    source.assertSnapshot(pin, source.getSchema(tableId));
                }
            }
        });
    }
}
