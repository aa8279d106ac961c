package io.livemirror.cluster.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.catalog.BindingRegistry;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.CatalogStore;
import io.livemirror.catalog.NamedSnapshot;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.catalog.Workspaces;
import io.livemirror.cluster.retention.SnapshotObjects;
import io.livemirror.cluster.source.ClusterWatermarks;
import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.cluster.source.WatermarkView;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives a pending snapshot the definitions of its timestamp. They are stored once every source has passed it, because a connector
 * brings an earlier migration only then. DDL that commits in between first stores what it replaces and creates, or fails the snapshot if a
 * late source's rows would not fit that. All methods block.
 */
public record SnapshotDefinitions(SnapshotObjects objects) {
    private static final String BACKUP_MARKER = "format_version=1";

    /** {@code tables} and {@code views} are the relations of {@code before} that {@code after} has changed or dropped. */
    private record Difference(
            Catalog before,
            Catalog after,
            Map<Integer, TableDefinition> tables,
            Map<Integer, ViewDefinition> views,
            Map<Integer, TableDefinition> createdTables,
            Map<Integer, ViewDefinition> createdViews) {
        static Difference compareCatalogs(Catalog before, Catalog after) {
            Difference difference = new Difference(
                    before,
                    after,
                    new HashMap<>(before.tables()),
                    new HashMap<>(before.views()),
                    new HashMap<>(after.tables()),
                    new HashMap<>(after.views()));
            difference.tables.entrySet().removeAll(after.tables().entrySet());
            difference.views.entrySet().removeAll(after.views().entrySet());
            difference.createdTables.keySet().removeAll(before.tables().keySet());
            difference.createdViews.keySet().removeAll(before.views().keySet());
            return difference;
        }

        boolean createsRelations() {
            return !createdTables.isEmpty() || !createdViews.isEmpty();
        }

        boolean changesDefinitions() {
            return !tables.isEmpty()
                    || !views.isEmpty()
                    || !listActiveIds(before).equals(listActiveIds(after));
        }

        @Nullable
        String findIncompatibleChange() {
            if (!listActiveIds(before).equals(listActiveIds(after))) {
                return "a source was added or dropped";
            }
            return tables.values().stream()
                    .filter(table -> !keepsValues(table, after))
                    .map(table -> "table \"%s\" was dropped, or one of its columns was dropped or altered,"
                            .formatted(table.schema().formatName()))
                    .findFirst()
                    .orElse(null);
        }

        /** Returns the objects, by key, that undo this difference. Among several, that of the lowest {@code catalogVersion} applies. */
        Map<String, byte[]> encodeObjects(NamedSnapshot snapshot, long catalogVersion) throws IOException {
            String suffix = "%012d".formatted(catalogVersion);
            Map<String, byte[]> contentsByKey = new TreeMap<>();
            if (changesDefinitions()) {
                contentsByKey.put(formatFormerPrefix(snapshot) + suffix, encodeRelations(before, tables, views));
            }
            if (createsRelations()) {
                // Statements on several nodes can compete for one version.
                contentsByKey.put(
                        formatCreatedPrefix(snapshot) + UUID.randomUUID() + "-" + suffix,
                        encodeRelations(after, createdTables, createdViews));
            }
            return contentsByKey;
        }
    }

    /** Returns the cluster's time, or a later one that every source has reached. */
    static long getCurrentMicros(Catalog catalog, WatermarkView view) {
        long appliedMicros = getAppliedMicros(catalog, view);
        return Math.max(
                view.getClusterMicros(),
                appliedMicros == SourceWatermark.FINISHED_WATERMARK ? Long.MIN_VALUE : appliedMicros);
    }

    static Set<Integer> listActiveIds(Catalog catalog) {
        return SnapshotCapture.listActiveSources(catalog).stream()
                .map(SourceDefinition::id)
                .collect(Collectors.toSet());
    }

    /** Call this before the DDL in {@code editor}, which has changed {@code before}, commits. */
    public void prepareChange(Catalog before, CatalogEditor editor, ClusterWatermarks watermarks) {
        Catalog after = editor.getCatalog();
        List<NamedSnapshot> pending = before.snapshots().stream()
                .filter(snapshot -> snapshot.state() == NamedSnapshot.State.PENDING
                        && after.snapshots().contains(snapshot))
                .toList();
        if (pending.isEmpty()) {
            return;
        }
        Difference difference = Difference.compareCatalogs(before, after);
        if (!difference.createsRelations() && !difference.changesDefinitions()) {
            return;
        }
        WatermarkView view = watermarks.getView();
        for (NamedSnapshot snapshot : pending) {
            try {
                if (snapshot.timestampMicros() > getCurrentMicros(before, view)
                        || hasDefinitions(snapshot)
                        || (objects.proposeSources(snapshot.id(), listActiveIds(before))
                                        .equals(listActiveIds(before))
                                && tryProposeDefinitions(snapshot, before, view))) {
                    continue;
                }
                String change = difference.findIncompatibleChange();
                if (change != null) {
                    editor.putSnapshot(snapshot.withFailure(change + " before all sources had reached the timestamp"));
                    continue;
                }
                for (Map.Entry<String, byte[]> object :
                        difference.encodeObjects(snapshot, before.version()).entrySet()) {
                    objects.store().putIfAbsent(object.getKey(), MemorySegment.ofArray(object.getValue()));
                }
            } catch (IOException e) {
                throw new LivemirrorException(
                        SqlState.IO_ERROR,
                        "cannot store the definitions of pending snapshot \"%s\": %s".formatted(snapshot.name(), e),
                        e);
            }
        }
    }

    /**
     * Returns the objects, by key, from which a cluster that is restored with {@code editor} derives the definitions of its pending snapshots. Its
     * sources can be late again, so all DDL since a timestamp counts as one change that preceded them, and fails the snapshot if that would.
     */
    public Map<String, byte[]> prepareBackup(CatalogEditor editor, CatalogService catalogs) throws IOException {
        Catalog catalog = editor.getCatalog();
        Map<String, byte[]> contentsByKey = new TreeMap<>();
        List<NamedSnapshot> pending = catalog.snapshots().stream()
                .filter(snapshot -> snapshot.state() == NamedSnapshot.State.PENDING)
                .toList();
        for (NamedSnapshot snapshot : pending) {
            try {
                Catalog stored = hasDefinitions(snapshot) ? objects.readDefinitions(snapshot.id()) : null;
                Catalog definitions = stored != null && stored.version() <= catalog.version()
                        ? stored
                        : deriveDefinitions(snapshot, catalog);
                Difference difference = Difference.compareCatalogs(definitions, catalog);
                String change = difference.findIncompatibleChange();
                if (change != null) {
                    editor.putSnapshot(snapshot.withFailure(change + " while it was pending in the restored backup"));
                } else {
                    contentsByKey.putAll(difference.encodeObjects(snapshot, 0));
                    contentsByKey.put(formatBackupMarkerKey(snapshot), BACKUP_MARKER.getBytes(UTF_8));
                }
            } catch (NoSuchFileException | UnreadableFileException e) {
                editor.putSnapshot(
                        snapshot.withFailure("the restored backup could not read its definitions: " + e.getMessage()));
            }
        }
        // The objects of a dropped or failed snapshot are deleted, so the catalog is read after them.
        Catalog newest = pending.isEmpty() ? catalog : catalogs.refresh();
        for (NamedSnapshot snapshot : pending) {
            NamedSnapshot current = NamedSnapshot.findById(newest, snapshot.id());
            if (current == null || current.state() == NamedSnapshot.State.FAILED) {
                editor.putSnapshot(snapshot.withFailure("it was dropped or had failed during the restored backup"));
                contentsByKey.remove(formatBackupMarkerKey(snapshot));
            }
        }
        return contentsByKey;
    }

    /** A backup has this object if it has the DDL since the timestamp of {@code snapshot}. Release 0.5.0 stored neither. */
    public static String formatBackupMarkerKey(NamedSnapshot snapshot) {
        return SnapshotObjects.PREFIX + snapshot.id() + "/backup";
    }

    boolean hasDefinitions(NamedSnapshot snapshot) throws IOException {
        return !objects.store()
                .list(SnapshotObjects.formatDefinitionsKey(snapshot.id()))
                .isEmpty();
    }

    /** Returns false if a source has yet to pass the timestamp, or {@code catalog} lacks a version that one has saved. */
    boolean tryProposeDefinitions(NamedSnapshot snapshot, Catalog catalog, WatermarkView view) throws IOException {
        if (catalog.version() < view.getCatalogVersion()
                || getAppliedMicros(catalog, view) < snapshot.timestampMicros()) {
            return false;
        }
        objects.proposeDefinitions(snapshot.id(), deriveDefinitions(snapshot, catalog));
        return true;
    }

    /** Returns {@code catalog} without the DDL that has followed the snapshot's timestamp. */
    private Catalog deriveDefinitions(NamedSnapshot snapshot, Catalog catalog) throws IOException {
        Map<Integer, TableDefinition> tables = new HashMap<>(catalog.tables());
        Map<Integer, ViewDefinition> views = new HashMap<>(catalog.views());
        // Each of these objects precedes its DDL, so the listing has those of all DDL in the catalog. The oldest one
        // wins.
        for (String key : objects.store().list(formatFormerPrefix(snapshot)).stream()
                .sorted(Comparator.reverseOrder())
                .toList()) {
            Catalog former = CatalogStore.decodeCatalog(objects.store().get(key), key);
            for (TableDefinition table : former.tables().values()) {
                // Otherwise a connector has changed the table too, and its origin tells from when that applies.
                if (keepsValues(table, catalog)) {
                    removeNamesake(
                            tables,
                            views,
                            table.schema().schemaName(),
                            table.schema().name());
                    tables.put(table.schema().id(), table);
                }
            }
            for (ViewDefinition formerView : former.views().values()) {
                removeNamesake(tables, views, formerView.schemaName(), formerView.name());
                views.put(formerView.id(), formerView);
            }
        }
        for (String key : objects.store().list(formatCreatedPrefix(snapshot))) {
            // If that DDL has not committed, another relation can have its id.
            Catalog created = CatalogStore.decodeCatalog(objects.store().get(key), key);
            tables.values().removeIf(table -> {
                TableDefinition namesake = created.findTable(
                        table.schema().schemaName(), table.schema().name());
                return namesake != null
                        && namesake.schema().id() == table.schema().id();
            });
            views.values().removeIf(later -> {
                ViewDefinition namesake = created.findView(later.schemaName(), later.name());
                return namesake != null && namesake.id() == later.id();
            });
        }
        Map<Integer, SourceDefinition> sources = new HashMap<>(catalog.sources());
        sources.values().removeIf(SourceDefinition::staged);
        CatalogEditor editor = createEditor(catalog, sources, tables, views);
        views.values().stream()
                .map(ViewDefinition::schemaName)
                .filter(name -> !name.startsWith("pg_"))
                .forEach(editor::addSchema);
        return editor.getCatalog();
    }

    private static long getAppliedMicros(Catalog catalog, WatermarkView view) {
        return listActiveIds(catalog).stream()
                .map(view::findSource)
                .mapToLong(source -> source == null ? SourceWatermark.NO_WATERMARK : source.watermarkMicros())
                .min()
                .orElse(SourceWatermark.FINISHED_WATERMARK);
    }

    /** Returns whether rows that are stored under the definition in {@code later} can be read as {@code table}. */
    private static boolean keepsValues(TableDefinition table, Catalog later) {
        TableSchema schema = later.findTableSchema(table.schema().id());
        return schema != null
                && table.schema().columns().stream().allMatch(column -> {
                    int index = schema.findColumnIndex(column.id());
                    ColumnSchema altered = index < 0 ? null : schema.columns().get(index);
                    return altered != null
                            && altered.type().equals(column.type())
                            && altered.nullable() == column.nullable();
                });
    }

    private static void removeNamesake(
            Map<Integer, TableDefinition> tables, Map<Integer, ViewDefinition> views, String schemaName, String name) {
        tables.values()
                .removeIf(table -> table.schema().schemaName().equals(schemaName)
                        && table.schema().name().equals(name));
        views.values()
                .removeIf(view ->
                        view.schemaName().equals(schemaName) && view.name().equals(name));
    }

    private static byte[] encodeRelations(
            Catalog catalog, Map<Integer, TableDefinition> tables, Map<Integer, ViewDefinition> views)
            throws IOException {
        CatalogEditor editor = createEditor(catalog, Map.of(), tables, views);
        editor.setBindings(BindingRegistry.EMPTY);
        return CatalogStore.encodeCatalog(editor.getCatalog());
    }

    /** Rights and writable tables are always the current ones, so a stored catalog needs no password verifier and no file list. */
    private static CatalogEditor createEditor(
            Catalog catalog,
            Map<Integer, SourceDefinition> sources,
            Map<Integer, TableDefinition> tables,
            Map<Integer, ViewDefinition> views) {
        CatalogEditor editor = new CatalogEditor(catalog);
        catalog.roles().keySet().forEach(editor::removeObject);
        editor.updateWorkspaces(_ -> new Workspaces(new TreeMap<>(), Map.of(), List.of()));
        editor.replaceMirror(sources, tables, views);
        return editor;
    }

    private static String formatFormerPrefix(NamedSnapshot snapshot) {
        return "snapshots/" + snapshot.id() + "/former-";
    }

    private static String formatCreatedPrefix(NamedSnapshot snapshot) {
        return "snapshots/" + snapshot.id() + "/created-";
    }
}
