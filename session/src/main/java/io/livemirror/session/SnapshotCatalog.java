package io.livemirror.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.ColumnIdentities;
import io.livemirror.catalog.NamedSnapshot;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.catalog.WritableTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.definition.setting.Settings;
import io.livemirror.sql.relation.Relation;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The catalog of a query at a named snapshot.
 *
 * @param catalog the snapshot's sources, mirrored tables and views, with the rights, the writable tables and the later views of the current catalog
 * @param stored the definitions of the snapshot's time
 */
record SnapshotCatalog(NamedSnapshot snapshot, Catalog catalog, Catalog stored, Catalog current) {
    /** Returns null unless the session has set {@code snapshot_name}. */
    static @Nullable SnapshotCatalog resolveSetting(SessionState state, Catalog current) {
        String name = state.settings.getValue(Settings.SNAPSHOT_NAME);
        if (name.isEmpty()) {
            return null;
        }
        // No watermark shows that another node has given the name to a new snapshot.
        NamedSnapshot snapshot =
                getSnapshot(state.service.environment.propagator().confirmCatalog(), name);
        snapshot.requireReady();
        Catalog stored = state.service.environment.namedSnapshots().loadDefinitions(snapshot);
        SortedMap<Integer, ViewDefinition> views = new TreeMap<>(current.views());
        views.values()
                .removeIf(view -> stored.findView(view.schemaName(), view.name()) != null
                        || stored.findTable(view.schemaName(), view.name()) != null);
        views.putAll(stored.views());
        CatalogEditor editor = new CatalogEditor(current);
        editor.replaceMirror(stored.sources(), stored.tables(), views);
        editor.setBindings(stored.bindings());
        stored.schemaNames().forEach(editor::addSchema);
        return new SnapshotCatalog(snapshot, editor.getCatalog(), stored, current);
    }

    /** A later view or policy is written for one copy of {@code table} or for all, whichever the current catalog selects. */
    Relation.MirroredTable adaptTable(ViewDefinition view, Relation.MirroredTable table) {
        if (!stored.views().containsKey(view.id()) && ColumnIdentities.readsOtherValues(view, stored, current)) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "%s reads a column that has been replaced since snapshot \"%s\"; query its table directly"
                            .formatted(view.formatDescription(), snapshot.name()));
        }
        TableDefinition later = current.tables().get(table.schema().id());
        String sourceName = later == null ? null : later.referenceSourceName();
        if (later == null
                || stored.views().containsKey(view.id())
                || (sourceName == null) == (table.referenceSourceName() == null)) {
            return table;
        }
        if (sourceName != null && stored.findSource(sourceName) == null) {
            if (stored.sources().size() <= 1) {
                return table;
            }
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "%s reads table \"%s\" from its reference source \"%s\", which snapshot \"%s\" lacks; query the table with a condition on _source"
                            .formatted(view.formatDescription(), table.name(), sourceName, snapshot.name()));
        }
        return new Relation.MirroredTable(table.schema(), table.shardKeyColumnIds(), sourceName);
    }

    static NamedSnapshot getSnapshot(Catalog catalog, String name) {
        NamedSnapshot snapshot = NamedSnapshot.findByName(catalog, name);
        if (snapshot == null) {
            throw new LivemirrorException(SqlState.UNDEFINED_OBJECT, "snapshot \"%s\" does not exist".formatted(name));
        }
        return snapshot;
    }

    /** The query of a write finds its target by name, which must not mean one of the snapshot's relations. */
    static void requireVisibleTable(SessionState state, Catalog current, TableSchema table) {
        SnapshotCatalog named = table.id() >= WritableTable.FIRST_TEMPORARY_ID ? null : resolveSetting(state, current);
        if (named != null
                && (named.catalog.findTable(table.schemaName(), table.name()) != null
                        || named.catalog.findView(table.schemaName(), table.name()) != null)) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "\"%s\" is another relation in snapshot \"%s\"; rename the writable table, or reset snapshot_name"
                            .formatted(table.formatName(), named.snapshot.name()));
        }
    }
}
