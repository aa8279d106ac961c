package io.livemirror.connector.postgres.schema;

import io.livemirror.connector.postgres.source.Publication;
import io.livemirror.connector.postgres.source.PublishedColumn;
import io.livemirror.connector.postgres.source.PublishedTable;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Adapts the mappings to a server that may have lost DDL, and so can give an OID or an {@code attnum} to another object. A
 * number then shows a rename only if the server still has a catalog row that is no older (journal/h116-reused-column-number.md).
 */
public final class DivergedMappings {
    /** Above every {@code attnum}. */
    private static final int FORGOTTEN_NUMBER_OFFSET = 1600;

    private DivergedMappings() {}

    /** Renumbers each table and column that has lost its name in {@code publication}, unless the server has its history. */
    public static void forgetUnprovenNumbers(Map<String, TableMapping> mappings, Publication publication) {
        Map<Integer, PublishedTable> tablesByOid = AffectedTables.mapTablesByOid(publication);
        Set<Integer> keptXids = new HashSet<>();
        Set<Integer> usedOids = new HashSet<>();
        Set<Long> memberOids = new HashSet<>();
        for (TableMapping mapping : mappings.values()) {
            usedOids.add(mapping.source().oid());
            memberOids.addAll(mapping.source().hierarchy().members().keySet());
            PublishedTable current = tablesByOid.get(mapping.source().oid());
            mapping.source().columns().stream()
                    .filter(column -> current != null && current.columns().contains(column))
                    .forEach(column -> keptXids.add(parseXid(column)));
        }
        Predicate<PublishedColumn> isProven = column -> keptXids.stream().anyMatch(xid -> xid - parseXid(column) >= 0);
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

    private static boolean keepsName(PublishedColumn old, PublishedTable current) {
        PublishedColumn column = current.findColumn(old.number());
        return column != null && column.name().equals(old.name());
    }

    private static int parseXid(PublishedColumn column) {
        return Integer.parseUnsignedInt(column.rowVersion());
    }
}
