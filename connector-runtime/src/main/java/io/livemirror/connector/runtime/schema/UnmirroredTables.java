package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.ReleasedName;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.SourceOrigin;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.connector.runtime.schema.PublicationReconciler.Input;
import io.livemirror.connector.runtime.schema.PublicationReconciler.Result;
import io.livemirror.connector.runtime.table.PublishedTable;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Keeps a source's DDL from giving readers the rows of a table that the mirror has not had. */
final class UnmirroredTables {
    private UnmirroredTables() {}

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
            if (excluded == null || excluded.hasDiscardedOid()) {
                continue;
            }
            PublishedTable former = excluded.source();
            input.publication().tables().stream()
                    .filter(table -> table.oid() == former.oid()
                            ? !replacesMirroredTable(input, catalog, name, table)
                            : former.isPartitioned() && hasMember(former, table) && !fillsMirroredTable(input, table))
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

    /**
     * Ends the grants on each table that an unmirrored one has replaced which is no copy of it, because it is older than that
     * table or than the source. A newer one is a rebuild, and keeps them. {@code results} are those of the edit since {@code base}.
     */
    static void restrictReplacements(
            Input input, Catalog base, CatalogEditor editor, Map<String, Result> results, RemovedTables removedTables) {
        SourceDefinition source = base.sources().get(input.sourceId());
        // The other connectors number the tables as they find them.
        if (source == null
                || source.origin() == null
                || !source.origin().connectorName().equals("postgres")) {
            return;
        }
        Set<Integer> mirroredOids = new HashSet<>();
        input.mappings().values().stream()
                .filter(mapping -> mapping.tableId() != 0)
                .forEach(mapping -> mirroredOids.add(mapping.source().oid()));
        for (Result result : results.values()) {
            int tableId = result.mapping().tableId();
            PublishedTable table = result.mapping().source();
            if (tableId == 0 || mirroredOids.contains(table.oid())) {
                continue;
            }
            ReleasedName released = NameSuccession.findReleasedName(base, table);
            if (input.mappings().values().stream()
                    .filter(mapping -> mapping.tableId() != 0
                            && (mapping.source().formatName().equals(table.formatName())
                                    || (released != null && mapping.tableId() == released.tableId())))
                    .map(TableMapping::source)
                    .anyMatch(replaced -> (Integer.compareUnsigned(table.oid(), replaced.oid()) < 0
                                    || (removedTables.isInitialTable(table) && !hasMember(table, replaced)))
                            && !hasMember(replaced, table))) {
                GrantRevoker.restrictTable(editor, editor.getCatalog(), input.sourceId(), 0, tableId);
            }
        }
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
