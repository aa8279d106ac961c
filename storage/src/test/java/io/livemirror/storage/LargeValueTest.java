package io.livemirror.storage;

import static io.livemirror.storage.fixture.ReplicaPair.createKey;
import static io.livemirror.storage.fixture.ReplicaPair.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import io.livemirror.protocol.change.ChangeBatchCodec;
import io.livemirror.protocol.change.ChangeRow;
import io.livemirror.storage.fixture.ReplicaPairTest;
import io.livemirror.storage.fixture.SnapshotReader;
import io.livemirror.storage.fixture.TestSchemas;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Replay's memory depends on its budget, and not on the size of the values that a batch supplies or omits. */
class LargeValueTest extends ReplicaPairTest {
    private static final long LIMIT_BYTES = 32 << 20;
    private static final Duration STEP = Duration.ofMillis(100);

    @Override
    protected long getMemoryLimitBytes() {
        return LIMIT_BYTES;
    }

    private static String createValue(int seed, int length) {
        return (seed + ";").repeat(length).substring(0, length);
    }

    private void assertSnapshotSurvivesRestart(long timestamp) {
        pair.finishWork(STEP);
        pair.assertSnapshot(timestamp);
        pair.advanceHorizons();
        pair.finishDelayedWork();
        pair.commitCheckpoint();
        pair.follower.restartStore();
        pair.finishWork(STEP);
        pair.assertSnapshot(timestamp);
    }

    @Test
    void appliesUpdatesThatOmitALongValueInBoundedSteps() {
        String value = createValue(1, 1 << 20);
        long timestamp = pair.commitChanges(() -> source.insertRow(TABLE_ID, createRow(1, value))) + 1;
        TableSchema schema = source.getSchema(TABLE_ID);
        SourceStore store = pair.uploader.getStore();
        List<BatchReplay> replays = new ArrayList<>();
        ChangeBatchBuilder builder = new ChangeBatchBuilder(
                0,
                (_, encoded) -> replays.add(
                        store.startBatch(ChangeBatchCodec.decode(ByteBuffer.wrap(encoded), (_, _) -> schema))));
        builder.beginTransaction(1, timestamp);
        for (int amount = 1; amount <= 100; amount++) {
            ChangeRow row = new ChangeRow(schema);
            row.setText(0, "1");
            row.setText(2, String.valueOf(amount));
            builder.update(row, row);
        }
        builder.commit();
        builder.flush();

        assertThat(replays).hasSize(1);
        int pauseCount = 0;
        while (replays.getFirst().applyStep()) {
            assertThat(pair.uploader.engine.getMemoryUsage().writeBufferBytes()).isLessThan(2 * LIMIT_BYTES);
            for (; store.isOverloaded(); pauseCount++) {
                pair.uploader.finishWork(STEP);
            }
        }
        store.advanceWatermark(timestamp);

        assertThat(pauseCount).isPositive();
        try (SnapshotPin pin = store.pinSnapshot(timestamp)) {
            assertThat(SnapshotReader.readRows(pin.getRowGroups(TABLE_ID), schema))
                    .containsExactly("1|" + value + "|100");
        }
    }

    @Test
    void storesARowThatUpdatesHaveMadeLargerThanTheBudget() {
        TableSchema schema = source.getSchema(TABLE_ID);
        List<ColumnSchema> columns = new ArrayList<>(schema.columns());
        IntStream.range(10, 22)
                .forEach(id -> columns.add(new ColumnSchema(id, "text_" + id, DataType.TEXT, true, null)));
        source.defineTable(TestSchemas.alterSchema(schema, columns));
        long timestamp = pair.insertKeys(IntStream.range(0, 3));
        for (int id = 10; id < 22; id++) {
            Map<Integer, String> row = Map.of(1, "1", id, createValue(id, 3 << 20));
            timestamp = pair.commitChanges(() -> {
                source.insertRow(TABLE_ID, createRow(2, "before"));
                source.updateRow(TABLE_ID, createKey(1), row);
                source.insertRow(TABLE_ID, createRow(0, "after"));
            });
            assertThat(pair.follower.engine.getMemoryUsage().writeBufferBytes()).isLessThan(LIMIT_BYTES);
        }
        assertSnapshotSurvivesRestart(timestamp);
    }

    @Test
    void matchesTheOracleWithValuesOfEverySize() {
        Random random = new Random(1);
        long timestamp = pair.insertKeys(IntStream.range(0, 3000));
        for (int round = 0; round < 4; round++) {
            timestamp = pair.commitChanges(() -> random.ints(3000, 0, 3000).forEach(key -> changeRow(key, random)));
            pair.assertSnapshot(timestamp);
            pair.finishWork(STEP);
        }
        assertSnapshotSurvivesRestart(timestamp);
        assertThat(pair.follower.getStore().getAnomalyCount()).isEqualTo(source.getAnomalyCount());
    }

    private void changeRow(int key, Random random) {
        Map<Integer, String> row = new HashMap<>(createRow(
                key, createValue(key, random.nextInt(random.nextInt(400) == 0 ? 3 << 20 : 900))));
        if (random.nextInt(10) == 0) {
            row.put(2, null);
        }
        if (!source.containsKey(TABLE_ID, createKey(key)) || random.nextBoolean()) {
            source.insertRow(TABLE_ID, row);
        }
        switch (random.nextInt(4)) {
            case 0 -> source.deleteRow(TABLE_ID, createKey(key));
            case 1 -> source.updateRow(TABLE_ID, createKey(key), createKey(random.nextInt(3000)));
            case 2 -> source.updateRow(TABLE_ID, createKey(key), Map.of(1, String.valueOf(key), 3, "7"));
            default -> {}
        }
    }
}
