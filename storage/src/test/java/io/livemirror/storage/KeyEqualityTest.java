package io.livemirror.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.storage.fixture.ReplicaPair;
import io.livemirror.storage.fixture.ReplicaPairTest;
import io.livemirror.storage.fixture.SnapshotReader;
import io.livemirror.storage.fixture.TestReplica;
import io.livemirror.storage.fixture.TestSchemas;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys that are stored as text, and that SQL calls equal although their texts differ. */
class KeyEqualityTest extends ReplicaPairTest {
    private static final int KEYED_ID = 2;
    private static final int FILLER_COUNT = 2 * ReplicaPair.RUN_ROW_COUNT;
    private static final TableSchema BY_BYTES = TestSchemas.createSchema(KEYED_ID, DataType.of(TypeKind.CITEXT));

    static Stream<Arguments> listEqualKeys() {
        return Stream.of(
                Arguments.of(DataType.of(TypeKind.CITEXT), "Éva", "éVA"),
                Arguments.of(DataType.ofArray(DataType.of(TypeKind.CITEXT)), "{A}", "{a}"),
                Arguments.of(DataType.ofArray(DataType.NUMERIC), "{1.0}", "{1.00}"),
                Arguments.of(DataType.ofArray(DataType.DOUBLE), "{0}", "{-0}"),
                Arguments.of(DataType.ofArray(DataType.INTERVAL), "{\"1 day\"}", "{24:00:00}"),
                Arguments.of(DataType.ofArray(DataType.JSONB), "{1.0}", "{1.00}"));
    }

    @ParameterizedTest
    @MethodSource("listEqualKeys")
    void findsARowByAnotherSpelling(DataType type, String key, String equalKey) {
        source.defineTable(TestSchemas.createSchema(KEYED_ID, type).withKeysComparedByValue());
        pair.commitChanges(() -> insertRow(key, "first"));

        pair.commitChanges(() -> insertRow(equalKey, "second"));
        assertRows(equalKey + "|second|1");
        assertState(TableState.READY);

        pair.commitCheckpoint();
        pair.follower.restartStore();
        pair.commitChanges(() -> source.deleteRow(KEYED_ID, Map.of(1, key)));
        assertRows();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void raisesTheVersionOfListingsOnlyForKeysComparedByValue(boolean comparesByValue) throws IOException {
        source.defineTable(comparesByValue ? BY_BYTES.withKeysComparedByValue() : BY_BYTES);
        pair.commitChanges(() -> {
            insertRow("Ann", "old");
            insertFillers(0);
        });
        pair.finishDelayedWork();
        pair.commitCheckpoint();

        assertThat(pair.objectStore.listKeys(".listing")).isNotEmpty();
        for (String key : pair.objectStore.listKeys(".listing")) {
            byte[] content = pair.objectStore.get(key);
            int versionOffset = content.length - 2 * Integer.BYTES;
            assertThat(content[versionOffset]).as(key).isEqualTo((byte) (comparesByValue ? 3 : 2));
            // Builds before release 0.4.0 wrote the same content as version 2.
            content[versionOffset] = 2;
            pair.objectStore.put(key, MemorySegment.ofArray(content));
        }
        pair.follower.restartStore();
        pair.commitChanges(() -> insertRow(comparesByValue ? "ANN" : "Ann", "new"));
        assertRows(comparesByValue ? "ANN|new|1" : "Ann|new|1");
    }

    /** The buffers, the runs, a build in progress and the announcements all have the earlier codes. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsKeysThatWereStoredTwiceUntilTheirNextChange(boolean restoresAfterwards) {
        source.defineTable(BY_BYTES);
        pair.commitChanges(() -> {
            List.of("Ann", "Bob", "Cy", "Dee").forEach(key -> insertRow(key, "old"));
            insertFillers(0);
        });
        pair.finishDelayedWork();
        pair.commitCheckpoint();
        pair.commitChanges(() -> {
            insertRow("ANN", "new");
            insertFillers(FILLER_COUNT);
        });
        pair.advanceHorizons();
        boolean[] hasSwitched = {false};
        pair.objectStore.setPutListener(key -> {
            if (key.endsWith(".index") && !hasSwitched[0]) {
                hasSwitched[0] = true;
                pair.commitChanges(() -> List.of("bob", "cy").forEach(spelling -> insertRow(spelling, "new")));
                source.defineTable(BY_BYTES.withKeysComparedByValue());
                pair.replicas.forEach(TestReplica::replayAll);
            }
        });
        pair.finishDelayedWork();
        assertThat(hasSwitched[0]).isTrue();
        if (restoresAfterwards) {
            pair.commitCheckpoint();
        }
        pair.follower.restartStore();
        pair.finishWork(Duration.ofSeconds(1));
        assertRows("ANN|new|1", "Ann|old|1", "Bob|old|1", "Cy|old|1", "Dee|old|1", "bob|new|1", "cy|new|1");
        assertState(TableState.DUPLICATE_KEYS);

        pair.commitChanges(() -> {
            source.deleteRow(KEYED_ID, Map.of(1, "ann"));
            source.updateRow(KEYED_ID, Map.of(1, "Bob"), Map.of(1, "Bob", 3, "2"));
            insertRow("DEE", "new");
            IntStream.range(0, 2 * FILLER_COUNT)
                    .forEach(index -> source.deleteRow(KEYED_ID, Map.of(1, "FILLER " + index)));
        });

        assertRows("Bob|new|2", "Cy|old|1", "DEE|new|1", "cy|new|1");
        assertThat(pair.follower.getStatistics(KEYED_ID).liveRowCount()).isEqualTo(4);
        assertState(TableState.DUPLICATE_KEYS);

        pair.commitChanges(() -> insertRow("CY", "new"));
        assertState(TableState.READY);
    }

    @Test
    void rebuildsTheIndexWhenAKeyBecomesText() {
        source.defineTable(BY_BYTES.withKeysComparedByValue());
        pair.commitChanges(() -> {
            insertRow("Ann", "old");
            insertFillers(0);
        });
        pair.finishDelayedWork();
        source.defineTable(TestSchemas.alterSchema(
                BY_BYTES, TestSchemas.createSchema(KEYED_ID, DataType.TEXT).columns()));

        pair.commitChanges(() -> List.of("Ann", "ann").forEach(key -> insertRow(key, "new")));

        assertRows("Ann|new|1", "ann|new|1");
    }

    @Test
    void uniqueSnapshotBeforeTheNewComparisonDoesNotHideALaterDuplicate() {
        source.defineTable(BY_BYTES);
        long uniqueTimestamp = pair.commitChanges(() -> insertRow("Ann", "old"));
        pair.commitChanges(() -> insertRow("ann", "new"));
        source.defineTable(BY_BYTES.withKeysComparedByValue());
        pair.commitChanges(() -> insertRow("Bob", "new"));

        try (SnapshotPin pin = pair.pinSnapshot(pair.uploader, uniqueTimestamp)) {
            assertThat(pin.getTableState(KEYED_ID)).isEqualTo(TableState.READY);
        }
        assertState(TableState.DUPLICATE_KEYS);
    }

    /** Every key has a later version, and each attempt is cancelled after a part of the search. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelledChecksOfAnOldSnapshotContinueEachOther(boolean hasDuplicate) {
        source.defineTable(BY_BYTES);
        pair.commitChanges(() -> List.of("Ann", hasDuplicate ? "ann" : "Bob").forEach(key -> insertRow(key, "old")));
        source.defineTable(BY_BYTES.withKeysComparedByValue());
        long timestamp = pair.commitChanges(() -> insertFillers(0));
        try (SnapshotPin pin = pair.pinSnapshot(pair.uploader, timestamp)) {
            pair.commitChanges(() -> insertFillers(0));
            pair.finishDelayedWork();
            int attemptCount = 0;
            TableState state = null;
            while (state == null) {
                assertThat(++attemptCount).isLessThan(FILLER_COUNT);
                ThreadBudget.setCurrent(new CancellingBudget());
                try {
                    state = pin.getTableState(KEYED_ID);
                } catch (CancellationException _) {
                    // The next attempt continues.
                } finally {
                    ThreadBudget.setCurrent(null);
                }
            }
            assertThat(state).isEqualTo(hasDuplicate ? TableState.DUPLICATE_KEYS : TableState.READY);
            assertThat(attemptCount).isGreaterThan(hasDuplicate ? 0 : 1);
        }
    }

    private static final class CancellingBudget extends ThreadBudget {
        private int remainingCheckCount = 500;

        @Override
        protected void throwIfCancelled() {
            if (--remainingCheckCount < 0) {
                throw new CancellationException();
            }
        }

        @Override
        protected void resizeReservation(long byteCount) {}

        @Override
        protected void yieldIfDue() {}
    }

    private void assertState(TableState expectedState) {
        for (TestReplica replica : pair.replicas) {
            try (SnapshotPin pin = pair.pinSnapshot(replica, pair.getWatermark())) {
                assertThat(pin.getTableState(KEYED_ID)).isEqualTo(expectedState);
            }
        }
    }

    private void insertRow(String key, String status) {
        source.insertRow(KEYED_ID, Map.of(1, key, 2, status, 3, "1"));
    }

    private void insertFillers(int firstIndex) {
        IntStream.range(firstIndex, firstIndex + FILLER_COUNT).forEach(index -> insertRow("filler " + index, "filler"));
    }

    private void assertRows(String... expectedRows) {
        for (TestReplica replica : pair.replicas) {
            try (SnapshotPin pin = pair.pinSnapshot(replica, pair.getWatermark())) {
                assertThat(SnapshotReader.readRows(pin.getRowGroups(KEYED_ID), source.getSchema(KEYED_ID)).stream()
                                .filter(row -> !row.startsWith("filler")))
                        .containsExactly(expectedRows);
            }
        }
    }
}
