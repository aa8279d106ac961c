package io.livemirror.cluster.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.CatalogStore;
import io.livemirror.catalog.NamedSnapshot;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.cluster.retention.SnapshotObjects;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.objectstore.MemoryObjectStore;
import io.livemirror.protocol.transport.FeatureRange;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a backup has of a pending snapshot whose timestamp every source has passed, so that its definitions are stored. */
class PendingSnapshotBackupTest {
    private static final NamedSnapshot SNAPSHOT = new NamedSnapshot(7, "s", 0, NamedSnapshot.State.PENDING, 0, null);
    private static final String MARKER_KEY = "snapshots/7/backup";
    private static final int TABLE_ID = 100;
    private static final int VIEW_ID = 101;

    private final MemoryObjectStore store = new MemoryObjectStore();
    private final SnapshotObjects objects = new SnapshotObjects(store);
    private CatalogService catalogs;

    @BeforeEach
    void createSnapshot() throws IOException {
        catalogs = new CatalogService(store);
        catalogs.update(editor -> {
            editor.registerFeatures(1, FeatureRange.SUPPORTED);
            ColumnSchema column = new ColumnSchema(1, "id", DataType.of(TypeKind.INTEGER), false, null);
            editor.putTable(new TableDefinition(
                    new TableSchema(TABLE_ID, 1, "public", "t", List.of(column), List.of(1)), List.of(), 2));
            editor.putView(createView("SELECT 1"));
            editor.putSnapshot(SNAPSHOT);
        });
        objects.proposeDefinitions(SNAPSHOT.id(), catalogs.getCatalog());
    }

    @Test
    void replacedViewIsIncluded() throws IOException {
        assertThat(prepareBackup(new CatalogEditor(catalogs.getCatalog()))).containsOnlyKeys(MARKER_KEY);
        catalogs.update(editor -> editor.putView(createView("SELECT 2")));
        CatalogEditor backup = new CatalogEditor(catalogs.getCatalog());

        Map<String, byte[]> formerObjects = prepareBackup(backup);

        String key = "snapshots/7/former-000000000000";
        assertThat(formerObjects).containsOnlyKeys(key, MARKER_KEY);
        assertThat(CatalogStore.decodeCatalog(formerObjects.get(key), key)
                        .views()
                        .values())
                .containsExactly(createView("SELECT 1"));
        assertThat(backup.getCatalog()).isEqualTo(catalogs.getCatalog());
    }

    @Test
    void droppedTableFailsTheSnapshot() throws IOException {
        catalogs.update(editor -> editor.removeObject(TABLE_ID));
        CatalogEditor backup = new CatalogEditor(catalogs.getCatalog());

        assertThat(prepareBackup(backup)).isEmpty();

        assertThat(backup.getCatalog().snapshots().getFirst().error()).startsWith("table \"t\" was dropped");
    }

    @Test
    void concurrentFailureFailsTheSnapshot() throws IOException {
        CatalogEditor backup = new CatalogEditor(catalogs.getCatalog());
        catalogs.update(editor -> editor.putSnapshot(SNAPSHOT.withFailure("a node had to free the history")));
        store.delete(SnapshotObjects.formatDefinitionsKey(SNAPSHOT.id()));

        assertThat(prepareBackup(backup)).isEmpty();

        assertThat(backup.getCatalog().snapshots().getFirst().state()).isEqualTo(NamedSnapshot.State.FAILED);
    }

    private Map<String, byte[]> prepareBackup(CatalogEditor backup) throws IOException {
        return new SnapshotDefinitions(objects).prepareBackup(backup, catalogs);
    }

    private static ViewDefinition createView(String queryText) {
        return new ViewDefinition(VIEW_ID, "public", "v", List.of("value"), queryText, List.of());
    }
}
