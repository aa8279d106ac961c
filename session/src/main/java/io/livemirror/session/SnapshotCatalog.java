package io.livemirror.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.NamedSnapshot;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.definition.security.Privileges;
import io.livemirror.definition.setting.Settings;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationRead;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The catalog of a query at a named snapshot.
 *
 * @param catalog the snapshot's sources, mirrored tables and views, with the rights, the writable tables and the later views of {@code current}
 */
record SnapshotCatalog(NamedSnapshot snapshot, Catalog catalog, Catalog current) {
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
        SortedMap<Integer, TableDefinition> tables = new TreeMap<>(stored.tables());
        SortedMap<Integer, ViewDefinition> views = new TreeMap<>(current.views());
        views.values()
                .removeIf(view -> stored.findView(view.schemaName(), view.name()) != null
                        || stored.findTable(view.schemaName(), view.name()) != null);
        views.putAll(stored.views());
        // A write finds its target by name.
        Set<List<String>> writableNames = current.getWorkspaces().tables().values().stream()
                .map(table -> List.of(
                        table.getSchema().schemaName(), table.getSchema().name()))
                .collect(Collectors.toSet());
        tables.values()
                .removeIf(table -> writableNames.contains(
                        List.of(table.schema().schemaName(), table.schema().name())));
        views.values().removeIf(view -> writableNames.contains(List.of(view.schemaName(), view.name())));
        CatalogEditor editor = new CatalogEditor(current);
        editor.replaceMirror(stored.sources(), tables, views);
        editor.setBindings(stored.bindings());
        stored.schemaNames().forEach(editor::addSchema);
        return new SnapshotCatalog(snapshot, editor.getCatalog(), current);
    }

    static NamedSnapshot getSnapshot(Catalog catalog, String name) {
        NamedSnapshot snapshot = NamedSnapshot.findByName(catalog, name);
        if (snapshot == null) {
            throw new LivemirrorException(SqlState.UNDEFINED_OBJECT, "snapshot \"%s\" does not exist".formatted(name));
        }
        return snapshot;
    }

    /** The grants on a view and its owner's rights apply to its current query. An earlier one can show other rows and columns. */
    void requireCurrentViews(List<RelationRead> reads, RoleDefinition reader) {
        for (RelationRead read : reads) {
            if (read.relation() instanceof Relation.View relation && !reader.administrator()) {
                ViewDefinition stored =
                        Objects.requireNonNull(catalog.findView(relation.schemaName(), relation.name()));
                ViewDefinition view = current.views().get(stored.id());
                if (view == null
                        || !view.queryText().equals(stored.queryText())
                        || !view.referencedRelationIds().equals(stored.referencedRelationIds())) {
                    throw Privileges.createDenial(
                            "view %s, which has been dropped or replaced since the snapshot".formatted(stored.name()));
                }
            }
        }
    }
}
