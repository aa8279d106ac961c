package io.livemirror.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.cluster.retention.Holds;
import io.livemirror.cluster.source.CheckpointReport;
import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.cluster.source.entry.Epoch;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.cluster.source.entry.SourceProgress;
import io.livemirror.cluster.source.entry.SourceSnapshot;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.objectstore.MemoryObjectStore;
import io.livemirror.protocol.ingest.LoadedSequences;
import io.livemirror.storage.CheckpointContents;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The choice of checkpoints while definitions change. Two sources have sequence 1 saved and checkpointed. */
class CutSelectionTest {
    private final MemoryObjectStore store = new MemoryObjectStore();
    private final CatalogService catalogs = new CatalogService(store);
    private CutSelection selection;
    private final Map<Integer, CheckpointReport> reports = new HashMap<>();
    private int checkpointCount;

    private static final int TABLE_ID = 2;
    private static final int FIRST_ID = 3;
    private static final int SECOND_ID = 4;

    CutSelectionTest() throws IOException {
        catalogs.update(editor -> {
            editor.putNode(new NodeDefinition(1, "localhost", 1, 2, 3, 4, "a", false));
            putTable(editor, editor.allocateId(), 1);
            editor.createSource("first", false, null);
            editor.createSource("second", false, null);
        });
        writeCheckpoint(FIRST_ID, 1);
        writeCheckpoint(SECOND_ID, 1);
        beginBackup();
    }

    static Stream<Consumer<CatalogEditor>> listDestructiveEdits() {
        return Stream.of(
                editor -> editor.removeObject(TABLE_ID),
                editor -> putTable(editor, TABLE_ID, 2),
                editor -> editor.removeObject(SECOND_ID));
    }

    @ParameterizedTest
    @MethodSource("listDestructiveEdits")
    void checkpointBeforeDestructiveDdlIsReplaced(Consumer<CatalogEditor> edit) throws IOException {
        var _ = pollCut();
        catalogs.update(edit);
        writeCheckpoint(SECOND_ID, 2);

        assertThat(pollCut()).contains("\"first\"", "since the last DDL");
        assertThat(pollCut()).isNotNull();
        writeCheckpoint(FIRST_ID, 2);

        assertThat(pollCut()).isNull();
        assertThat(listSequences()).containsOnly(2L);
    }

    @ParameterizedTest
    @MethodSource("listDestructiveEdits")
    void earlierDdlNeedsNoCheckpointOfASourceThatHasSavedNothingSince(Consumer<CatalogEditor> edit) throws IOException {
        catalogs.update(edit);
        beginBackup();

        assertThat(pollCut()).isNull();
        assertThat(listSequences()).containsOnly(1L);
    }

    @Test
    void newTableDelaysNothing() throws IOException {
        var _ = pollCut();
        catalogs.update(editor -> putTable(editor, editor.allocateId(), 1));

        assertThat(pollCut()).isNull();
        assertThat(listSequences()).containsExactly(1L, 1L);
    }

    @Test
    void tableThatWasCreatedBeforeTheBackupDelaysNothing() throws IOException {
        catalogs.update(editor -> putTable(editor, editor.allocateId(), 1));
        beginBackup();

        assertThat(pollCut()).isNull();
    }

    @Test
    void checkpointWithIdsThatTheCatalogLacksIsNotUsed() throws IOException {
        Catalog older = catalogs.getCatalog();
        catalogs.update(editor -> putTable(editor, editor.allocateId(), 1));
        writeCheckpoint(FIRST_ID, 1);

        var _ = selection.addReports(older, Map.copyOf(reports), reports::get);

        assertThat(selection.addReports(older, Map.copyOf(reports), reports::get))
                .contains("\"first\"");
    }

    @Test
    void cutIsFoundAlthoughEachPollNamesANewCheckpoint() throws IOException {
        Map<Integer, CheckpointReport> outdatedReports = Map.copyOf(reports);
        writeCheckpoint(FIRST_ID, 2);
        var _ = selection.addReports(catalogs.getCatalog(), outdatedReports, reports::get);
        writeCheckpoint(FIRST_ID, 3);

        assertThat(pollCut()).isNull();
        assertThat(listSequences()).containsExactly(2L, 1L);
        assertThat(new Holds(store).readHolds(store.list("holds/" + FIRST_ID)))
                .endsWith(selection.listSourceCuts().getFirst().keys().getFirst());
    }

    @ParameterizedTest
    @CsvSource({"false, 5, false", "true, 5, true", "true, 9223372036854775807, false"})
    void raisedOldestSnapshotDelaysTheCutOnlyUntilTheTimeout(
            boolean hasTimedOut, long micros, boolean isExpectedComplete) throws IOException {
        var _ = pollCut();
        if (hasTimedOut) {
            selection.acceptRefusedSnapshots();
        }
        catalogs.update(editor -> {
            TableOrigin.Builder origin = new TableOrigin.Builder(TableOrigin.EMPTY, editor.getCatalog());
            origin.validFromMicros.put(FIRST_ID, micros);
            editor.putOrigin(TABLE_ID, origin.build());
        });

        assertThat(pollCut() == null).isEqualTo(isExpectedComplete);
    }

    private void beginBackup() {
        selection = new CutSelection(
                UUID.randomUUID(),
                catalogs.getCatalog(),
                (_, name) -> new CheckpointContents(0, List.of(name)),
                new CheckpointHolds(store, 1));
    }

    private String pollCut() throws IOException {
        return selection.addReports(catalogs.getCatalog(), Map.copyOf(reports), reports::get);
    }

    private List<Long> listSequences() {
        return selection.listSourceCuts().stream()
                .map(cut -> SourceEntryCodec.decodeSnapshot(cut.snapshot())
                        .state()
                        .progress()
                        .sequence())
                .toList();
    }

    private void writeCheckpoint(int sourceId, long sequence) {
        Catalog catalog = catalogs.getCatalog();
        SortedMap<Integer, Integer> versions = new TreeMap<>();
        catalog.tables().forEach((id, table) -> versions.put(id, table.schema().version()));
        SourceProgress progress = new SourceProgress(
                sequence, sequence, sequence, sequence, SourceProgress.INITIAL.contact(), SenderPosition.NONE);
        SourceState state =
                new SourceState(progress, false, false, catalog.version(), versions, Epoch.NONE, LoadedSequences.NONE);
        byte[] snapshot = SourceEntryCodec.encodeSnapshot(
                new SourceSnapshot(state, "1-%d.checkpoint".formatted(++checkpointCount)));
        reports.put(sourceId, new CheckpointReport(sourceId, snapshot, sequence, sequence, false));
    }

    private static void putTable(CatalogEditor editor, int tableId, int version) {
        List<ColumnSchema> columns = List.of(new ColumnSchema(1, "id", DataType.BIGINT, false, null));
        String name = "table_%d_%d".formatted(tableId, version);
        editor.putTable(new TableDefinition(
                new TableSchema(tableId, version, "public", name, columns, List.of(1)), List.of(), 2));
    }
}
