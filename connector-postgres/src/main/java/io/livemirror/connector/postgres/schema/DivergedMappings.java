package io.livemirror.connector.postgres.schema;

import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.connector.postgres.source.Publication;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.postgres.source.XidSnapshot;
import io.livemirror.connector.runtime.schema.AffectedTables;
import io.livemirror.connector.runtime.schema.TableMapping;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Adapts the mappings to a server that may have lost DDL, and so can give an OID or an {@code attnum} to another object. A
 * number then shows a rename only if the server still has a catalog row that is no older (journal/bugs/h116-reused-column-number.md).
 */
public final class DivergedMappings {
    /** Above every {@code attnum}. */
    private static final int FORGOTTEN_NUMBER_OFFSET = 1600;

    private final Map<String, TableMapping> mappings;
    private final Map<Integer, PublishedTable> tablesByOid;

    /** The transactions of the saved {@code pg_attribute} rows that the server still has. */
    private final Set<Integer> keptXids = new HashSet<>();

    /** The highest OID of a table or an enum value that the server still has. It cannot have reused a lower one. */
    private long maxKeptOid;

    /** The {@code xmin} of each column that has kept it under another name, which a rename would not have. */
    private final Set<Integer> reusedXids = new HashSet<>();

    public DivergedMappings(Map<String, TableMapping> mappings, Publication publication) {
        this.mappings = mappings;
        tablesByOid = AffectedTables.mapTablesByOid(publication);
        for (TableMapping mapping : mappings.values()) {
            PublishedTable current = tablesByOid.get(mapping.source().oid());
            if (current != null) {
                compareTables(mapping.source(), current);
            }
        }
    }

    private void compareTables(PublishedTable old, PublishedTable current) {
        for (PublishedColumn column : old.columns()) {
            PublishedColumn kept = current.findColumn(column.number());
            if (kept != null
                    && keepsName(column, current)
                    && kept.typeOid() == column.typeOid()
                    && kept.rowVersion().equals(column.rowVersion())) {
                keptXids.add(parseXid(column));
                maxKeptOid = Math.max(maxKeptOid, Integer.toUnsignedLong(old.oid()));
            }
            maxKeptOid = column.enumLabels().stream()
                    .filter(entry -> kept != null && kept.enumLabels().contains(entry))
                    .mapToLong(DivergedMappings::parseLabelOid)
                    .reduce(maxKeptOid, Math::max);
            if (kept != null && !keepsName(column, current) && kept.rowVersion().equals(column.rowVersion())) {
                reusedXids.add(parseXid(column));
            }
        }
    }

    /** Returns false for a database whose objects were created again, as from a dump. */
    public boolean hasCommonHistory() {
        return !keptXids.isEmpty() && Collections.disjoint(keptXids, reusedXids);
    }

    /** Negates each enum value's OID that the server can have reused, so that no other label counts as its rename. */
    public void forgetUnprovenLabels() {
        UnaryOperator<PublishedColumn> converter = column -> column.withEnumLabels(column.enumLabels().stream()
                .map(entry -> parseLabelOid(entry) > maxKeptOid ? "-" + entry : entry)
                .toList());
        mappings.replaceAll((_, mapping) -> mapping.withSource(
                mapping.source().withColumns(mapping.source().oid(), converter), mapping.columnIds()));
    }

    /** Renumbers each table and column that has lost its name, unless the server has its history. */
    public void forgetUnprovenNumbers(SourceConnection connection) throws SQLException {
        Set<Integer> savedXids = new HashSet<>();
        Set<Integer> usedOids = new HashSet<>();
        Set<Long> memberOids = new HashSet<>();
        for (TableMapping mapping : mappings.values()) {
            usedOids.add(mapping.source().oid());
            memberOids.addAll(mapping.source().hierarchy().members().keySet());
            mapping.source().columns().forEach(column -> savedXids.add(parseXid(column)));
        }
        savedXids.removeAll(keptXids);
        // A kept row of a later transaction shows only that the id is not reused. A lost commit counts as aborted.
        Set<Integer> abortedXids = XidSnapshot.readAbortedXids(connection, savedXids);
        Predicate<PublishedColumn> isProven = column -> !abortedXids.contains(parseXid(column))
                && keptXids.stream().anyMatch(xid -> xid - parseXid(column) >= 0);
        Iterator<Integer> unusedOids = IntStream.iterate(1, oid -> oid + 1)
                .filter(oid -> !usedOids.contains(oid))
                .iterator();
        mappings.replaceAll((name, mapping) -> {
            PublishedTable old = mapping.source();
            PublishedTable current = tablesByOid.get(old.oid());
            boolean keepsName = current == null
                    ? memberOids.contains(Integer.toUnsignedLong(old.oid()))
                    : current.formatName().equals(name);
            if (!keepsName && old.columns().stream().noneMatch(isProven)) {
                return mapping.withOid(unusedOids.next());
            }
            Set<Integer> forgottenNumbers = old.columns().stream()
                    .filter(column -> current != null && !keepsName(column, current) && !isProven.test(column))
                    .map(PublishedColumn::number)
                    .collect(Collectors.toSet());
            return mapping.withColumnNumbers(
                    number -> forgottenNumbers.contains(number) ? number + FORGOTTEN_NUMBER_OFFSET : number);
        });
    }

    /** Gives the catalog's column numbers of the source those that {@link #forgetUnprovenNumbers} has left in the mappings. */
    public void renumberMovedColumns(CatalogEditor editor, int sourceId) {
        for (TableMapping mapping : mappings.values()) {
            TableOrigin.Builder origin =
                    new TableOrigin.Builder(editor.getBindings().getOrigin(mapping.tableId()), editor.getCatalog());
            Map<Integer, Integer> movedIds = new HashMap<>();
            origin.movedColumnIds
                    .getOrDefault(sourceId, Map.of())
                    .forEach((number, columnId) -> movedIds.put(
                            mapping.columnIds().containsKey(number + FORGOTTEN_NUMBER_OFFSET)
                                    ? number + FORGOTTEN_NUMBER_OFFSET
                                    : number,
                            columnId));
            if (!movedIds.isEmpty()) {
                origin.movedColumnIds.put(sourceId, Map.copyOf(movedIds));
                editor.putOrigin(mapping.tableId(), origin.build());
            }
        }
    }

    private static boolean keepsName(PublishedColumn old, PublishedTable current) {
        PublishedColumn column = current.findColumn(old.number());
        return column != null && column.name().equals(old.name());
    }

    private static long parseLabelOid(String entry) {
        return Long.parseLong(entry.split(":", 2)[0]);
    }

    private static int parseXid(PublishedColumn column) {
        return Integer.parseUnsignedInt(column.rowVersion());
    }
}
