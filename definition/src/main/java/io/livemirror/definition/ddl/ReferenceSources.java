package io.livemirror.definition.ddl;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.definition.relation.CatalogLookup;
import io.livemirror.sql.relation.Relation;
import java.util.List;
import java.util.Objects;

/** Keeps each table's reference source among the sources that queries read, and protects views against its changes. */
public final class ReferenceSources {
    private ReferenceSources() {}

    static void requireActiveSource(Catalog catalog, String sourceName) {
        SourceDefinition source = catalog.findSource(sourceName);
        if (source == null) {
            throw new LivemirrorException(SqlState.UNDEFINED_OBJECT, "source \"" + sourceName + "\" does not exist");
        }
        if (source.staged()) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "source \"" + sourceName + "\" is staged; activate it before it becomes a reference source");
        }
    }

    /**
     * Fails if a transaction that changes {@code before} to {@code after} makes a view read other copies of a table, unless it
     * also replaces that view. One copy can replace another, except for a view that distinguishes them by {@code _source}.
     */
    @SuppressWarnings("ReferenceEquality") // The editor keeps untouched instances, and a replaced view can be equal.
    public static void requireUnchangedViews(Catalog before, Catalog after) {
        for (TableDefinition table : after.tables().values()) {
            int tableId = table.schema().id();
            TableDefinition previous = before.tables().get(tableId);
            if (previous == null || Objects.equals(previous.referenceSourceName(), table.referenceSourceName())) {
                continue;
            }
            List<String> previousNames = listScannedSources(after, previous);
            List<String> currentNames = listScannedSources(after, table);
            if (currentNames.isEmpty() || currentNames.equals(previousNames)) {
                continue;
            }
            for (ViewDefinition view : after.views().values()) {
                if (view.referencedRelationIds().contains(tableId)
                        && after.getAccess().getRowSecurity(tableId).policies().stream()
                                .noneMatch(policy -> policy.viewId() == view.id())
                        && view == before.views().get(view.id())
                        && (currentNames.size() != previousNames.size()
                                || mayReadSourceColumn(before, view, tableId))) {
                    throw new LivemirrorException(
                            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                            "view \"%s\" would read table \"%s\" from %s instead of %s, which changes its answer; run CREATE OR REPLACE VIEW or DROP VIEW in the same transaction"
                                    .formatted(
                                            view.name(),
                                            table.schema().formatName(),
                                            describeSources(table),
                                            describeSources(previous)));
                }
            }
        }
    }

    private static List<String> listScannedSources(Catalog catalog, TableDefinition table) {
        String sourceName = table.referenceSourceName();
        return sourceName != null
                ? List.of(sourceName)
                : catalog.sources().values().stream()
                        .filter(source -> !source.staged())
                        .map(SourceDefinition::name)
                        .toList();
    }

    private static String describeSources(TableDefinition table) {
        return table.referenceSourceName() == null ? "all sources" : "source \"" + table.referenceSourceName() + "\"";
    }

    private static boolean mayReadSourceColumn(Catalog catalog, ViewDefinition view, int tableId) {
        try {
            return CatalogLookup.planView(catalog, view).reads().stream()
                    .anyMatch(read -> read.relation() instanceof Relation.MirroredTable table
                            && table.schema().id() == tableId
                            && read.columnNames().contains(TableEditor.SOURCE_COLUMN_NAME));
        } catch (LivemirrorException _) {
            return true; // The view may work again once every shard has migrated.
        }
    }

    static void requireExistingSources(Catalog catalog) {
        for (TableDefinition table : catalog.tables().values()) {
            String sourceName = table.referenceSourceName();
            if (sourceName != null && catalog.findSource(sourceName) == null) {
                throw new LivemirrorException(
                        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                        "source \"%s\" is the reference source of table \"%s\"; first choose another with ALTER TABLE ... SET REFERENCE SOURCE"
                                .formatted(sourceName, table.schema().formatName()));
            }
        }
    }
}
