package io.livemirror.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.storage.fixture.ReplicaPairTest;
import io.livemirror.storage.fixture.SnapshotReader;
import io.livemirror.storage.fixture.TestReplica;
import io.livemirror.storage.fixture.TestSchemas;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** An update whose row omits a key column keeps the stored form of that column. */
class OmittedKeyTest extends ReplicaPairTest {
    private static final int KEYED_ID = 2;
    private static final DataType CITEXT = DataType.of(TypeKind.CITEXT);

    static Stream<Arguments> listEqualKeys() {
        return Stream.concat(
                KeyEqualityTest.listEqualKeys(),
                Stream.of(
                        Arguments.of(DataType.DOUBLE, "0", "-0"),
                        Arguments.of(DataType.INTERVAL, "1 day", "24:00:00"),
                        Arguments.of(DataType.JSONB, "[1.0]", "[1.00]")));
    }

    @ParameterizedTest
    @MethodSource("listEqualKeys")
    void keepsTheKeyOfARowInTheBatchInABufferOrInAFile(DataType type, String key, String equalKey) {
        defineTable(type);
        pair.commitChanges(() -> {
            source.insertRow(KEYED_ID, Map.of(1, key, 2, "inserted", 3, "1"));
            source.updateRow(KEYED_ID, Map.of(1, equalKey), Map.of(2, "batch"));
        });
        assertRows(key + "|batch|1");

        pair.commitChanges(() -> source.updateRow(KEYED_ID, Map.of(1, equalKey), Map.of(2, "buffer", 3, "2")));
        assertRows(key + "|buffer|2");

        pair.commitCheckpoint();
        pair.follower.restartStore();
        pair.commitChanges(() -> source.updateRow(KEYED_ID, Map.of(1, equalKey), Map.of(2, "file")));
        assertRows(key + "|file|2");

        pair.commitChanges(() -> source.updateRow(KEYED_ID, Map.of(1, key), Map.of(1, equalKey)));
        assertRows(equalKey + "|file|2");
        assertThat(pair.follower.getStore().getAnomalyCount()).isZero();
    }

    @Test
    void keepsOneKeyColumnWhileAnotherChanges() {
        defineTable(CITEXT, CITEXT);
        pair.commitChanges(() -> source.insertRow(KEYED_ID, Map.of(1, "Ann", 2, "Bob", 3, "inserted", 4, "1")));

        pair.commitChanges(() -> {
            source.deleteRow(KEYED_ID, Map.of(1, "other", 2, "key"));
            source.updateRow(KEYED_ID, Map.of(1, "ANN", 2, "BOB"), Map.of(2, "Cy"));
            source.updateRow(KEYED_ID, Map.of(1, "ann", 2, "cy"), Map.of(3, "updated"));
        });

        assertRows("Ann|Cy|updated|1");
    }

    @Test
    void keepsTheKeyOfALargeRow() {
        defineTable(CITEXT);
        String status = "x".repeat(3 << 20);
        pair.commitChanges(() -> source.insertRow(KEYED_ID, Map.of(1, "Ann", 2, status, 3, "1")));

        pair.commitChanges(() -> source.updateRow(KEYED_ID, Map.of(1, "ANN"), Map.of(3, "2")));

        assertRows("Ann|" + status + "|2");
    }

    @Test
    void insertsAMissingKeyIfTheRowHasAllOtherColumns() {
        defineTable(CITEXT);

        pair.commitChanges(() -> source.updateRow(KEYED_ID, Map.of(1, "Ann"), Map.of(2, "updated", 3, "1")));

        assertRows("Ann|updated|1");
    }

    private void defineTable(DataType... keyTypes) {
        source.defineTable(TestSchemas.createSchema(KEYED_ID, keyTypes).withKeysComparedByValue());
    }

    private void assertRows(String... expectedRows) {
        for (TestReplica replica : pair.replicas) {
            try (SnapshotPin pin = pair.pinSnapshot(replica, pair.getWatermark())) {
                assertThat(pin.getTableState(KEYED_ID)).isEqualTo(TableState.READY);
                assertThat(SnapshotReader.readRows(pin.getRowGroups(KEYED_ID), source.getSchema(KEYED_ID)))
                        .containsExactly(expectedRows);
            }
        }
    }
}
