package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.ReleasedName;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.SourceOrigin;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.connector.runtime.schema.PublicationReconciler.Input;
import io.livemirror.connector.runtime.table.PublishedTable;
import java.util.HashSet;
import java.util.Set;

/** Keeps an excluded table out of the mirror under its later names. */
final class ExcludedSuccessors {
    private ExcludedSuccessors() {}

    /** Adds the new names of renamed tables and detached partitions to {@code excluded_tables}. A former name stays, for its next table. */
    static void extendExclusions(Input input, CatalogEditor editor, RemovedTables removedTables) {
        Catalog catalog = editor.getCatalog();
        SourceDefinition source = catalog.sources().get(input.sourceId());
        SourceOrigin origin = source == null ? null : source.origin();
        if (source == null || origin == null) {
            return;
        }
        Set<String> names = new HashSet<>(origin.excludedTables());
        for (String name : origin.excludedTables()) {
            TableMapping excluded = input.mappings().get(name);
            if (excluded == null) {
                continue;
            }
            PublishedTable former = excluded.source();
            input.publication().tables().stream()
                    .filter(table -> table.oid() == former.oid()
                            ? !replacesMirroredTable(input, catalog, name, table)
                            : !excluded.hasDiscardedOid()
                                    && former.isPartitioned()
                                    && hasMember(former, table)
                                    && !fillsMirroredTable(input, table))
                    .forEach(table -> names.add(table.formatName()));
        }
        for (PublishedTable table : input.publication().tables()) {
            String name = removedTables.findOmittedName(table);
            if (name != null
                    && origin.excludedTables().contains(name)
                    && !replacesMirroredTable(input, catalog, name, table)) {
                names.add(table.formatName());
            }
        }
        if (!names.equals(origin.excludedTables())) {
            editor.putSource(source.withOrigin(origin.withExcludedTables(names)));
        }
    }

    /** Excluding such a table, as the copy of a migration, would remove the source's rows from the one that it replaces. */
    private static boolean replacesMirroredTable(
            Input input, Catalog catalog, String formerName, PublishedTable table) {
        if (fillsMirroredTable(input, table)) {
            return true;
        }
        TableDefinition namesake = catalog.findTable(table.schemaName(), table.name());
        if (namesake == null) {
            ReleasedName released = NameSuccession.findReleasedName(catalog, table);
            return released != null
                    && input.mappings().values().stream()
                            .anyMatch(mapping -> TableReplacement.findCurrentId(catalog, mapping.tableId())
                                    == TableReplacement.findCurrentId(catalog, released.tableId()));
        }
        TableOrigin origin = catalog.bindings().getOrigin(namesake.schema().id());
        boolean hasLeft =
                origin.validFromMicros().getOrDefault(input.sourceId(), TableOrigin.UNSEEN) != TableOrigin.UNSEEN;
        // With the former name, it is the same table of the other shards, which mirror it and have renamed it already.
        return origin.awaitedSourceIds().contains(input.sourceId())
                || (hasLeft && !origin.formerNames().contains(formerName));
    }

    /** Returns whether the source's last table of that name was mirrored. */
    private static boolean fillsMirroredTable(Input input, PublishedTable table) {
        TableMapping mapping = input.mappings().get(table.formatName());
        return mapping != null && mapping.tableId() != 0;
    }

    private static boolean hasMember(PublishedTable parent, PublishedTable table) {
        return parent.hierarchy().members().containsKey(Integer.toUnsignedLong(table.oid()));
    }
}
