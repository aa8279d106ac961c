package io.livemirror.connector.kafka;

import io.livemirror.connector.kafka.Heartbeat.RowCount;
import io.livemirror.connector.runtime.table.PublishedTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares the heartbeats' row counts and checksums with the applied records. */
final class CountVerifier {
    private static final String UNCOUNTED =
            "can have gained or lost rows through DDL, and the heartbeat has not counted them, for lack of SELECT, a statement_timeout or its max_counted_pages; "
                    + Remedies.NEW_SNAPSHOT;

    /** {@code id} is Debezium's name of the table. */
    private record PendingChecksums(String name, String id, XidSnapshot snapshot, RowCount count) {}

    private final RowCounter rows;

    /** By the oid of each table that the last applied heartbeat found locked, its rewritten columns. */
    private final Map<Long, Set<String>> deferredColumnNames;

    private final List<PendingChecksums> pendingChecksums = new ArrayList<>();

    /** It is not saved, so a session that ends before the heartbeat of a checksum can fail the table. */
    private final IdentityHashMap<RowCount, Set<String>> equalColumnNames = new IdentityHashMap<>();

    CountVerifier(RowCounter rows, Map<Long, Set<String>> deferredColumnNames) {
        this.rows = rows;
        this.deferredColumnNames = new HashMap<>(deferredColumnNames);
    }

    Map<Long, Set<String>> captureDeferrals() {
        return new TreeMap<>(deferredColumnNames);
    }

    /** Receives a heartbeat that was read ahead, and the latest {@code report}. Returns the tables that it counts. */
    Set<String> addPendingHeartbeat(Heartbeat heartbeat, CatalogReport report) {
        Set<String> names = new TreeSet<>();
        if (!heartbeat.rowCountsByOid().isEmpty()) {
            report.tablesByName().forEach((name, table) -> {
                RowCount count = heartbeat.rowCountsByOid().get(table.oid());
                if (count != null) {
                    names.add(name);
                    if (count.snapshot() != null
                            && !count.checksums().sumsByName().isEmpty()) {
                        pendingChecksums.add(new PendingChecksums(name, table.formatId(), count.snapshot(), count));
                    }
                }
            });
        }
        return names;
    }

    /** Updates lack their old values, so a checksum is compared before the first transaction on its table that it does not include. */
    void prepareTransaction(TopicRecord end, int xid, TopicTables tables) {
        for (PendingChecksums pending : pendingChecksums) {
            if (!pending.snapshot.containsXid(xid)
                    && end.payload()
                            .path("data_collections")
                            .findValuesAsText("data_collection")
                            .contains(pending.id)) {
                compareChecksums(pending.name, pending.count, tables);
            }
        }
    }

    /** Returns the counts of {@code heartbeat} by name. One that a skipped heartbeat has had counts as failed. */
    Map<String, RowCount> listCounts(Heartbeat heartbeat, CatalogReport report) {
        Map<Long, RowCount> countsByOid = new HashMap<>(heartbeat.rowCountsByOid());
        deferredColumnNames.keySet().forEach(oid -> countsByOid.putIfAbsent(oid, RowCount.FAILED));
        Map<String, RowCount> countsByName = new TreeMap<>();
        if (!countsByOid.isEmpty()) {
            report.tablesByName()
                    .forEach((name, table) -> countsByName.compute(name, (_, _) -> countsByOid.get(table.oid())));
        }
        return countsByName;
    }

    /** Returns {@code report} with the problems that {@code countsByName} show. All transactions before their heartbeat must be applied. */
    CatalogReport verifyCounts(
            CatalogReport report,
            Map<String, RowCount> countsByName,
            Map<String, Set<String>> rewrittenColumnNames,
            TopicTables tables) {
        Map<Long, Set<String>> earlierColumnNames = Map.copyOf(deferredColumnNames);
        deferredColumnNames.clear();
        Map<String, String> problemsByName = new TreeMap<>(report.problemsByName());
        report.tablesByName().forEach((name, table) -> {
            RowCount count = countsByName.get(name);
            if (count == null) {
                return;
            }
            Set<String> columnNames = new TreeSet<>(earlierColumnNames.getOrDefault(table.oid(), Set.of()));
            columnNames.addAll(rewrittenColumnNames.getOrDefault(name, Set.of()));
            if (count.isDeferred()) {
                deferredColumnNames.put(table.oid(), columnNames);
            } else {
                boolean hasRestoredName = columnNames.remove(ReportComparison.RESTORED_NAME);
                boolean isCopied =
                        (columnNames.remove(ReportComparison.EARLIER_ROWS) || hasRestoredName) && count.isCopied();
                if (hasRestoredName && !isCopied) {
                    problemsByName.putIfAbsent(name, ReportComparison.REPLACED);
                }
                Set<String> droppedNames = listDroppedNames(report, name, table);
                problemsByName.computeIfAbsent(
                        name, _ -> findProblem(name, table, count, columnNames, droppedNames, tables));
                if (isCopied
                        && count.count() > 0
                        && !problemsByName.containsKey(name)
                        && !hasEqualRows(name, count, tables, droppedNames)) {
                    problemsByName.put(
                            name, "can have been unlogged or renamed between two heartbeats; " + Remedies.NEW_SNAPSHOT);
                }
                // Later updates and deletes can have replaced the values that a rewrite has changed.
                if (count.isCopied() || !columnNames.isEmpty() || count.snapshot() == null) {
                    tables.resolveRefusal(name, false);
                }
            }
            pendingChecksums.removeIf(pending -> pending.count.equals(count));
            equalColumnNames.remove(count);
        });
        return new CatalogReport(report.labelsByOid(), report.tablesByName(), problemsByName);
    }

    private @Nullable String findProblem(
            String name,
            CatalogReport.Table table,
            RowCount count,
            Set<String> columnNames,
            Set<String> droppedNames,
            TopicTables tables) {
        for (String columnName : columnNames) {
            // A permutation of a key column's values shows only in the checksums of the other columns.
            if (!compareChecksums(name, count, tables).contains(columnName)
                    || (count.checksums().keyNames().contains(columnName)
                            && !hasEqualRows(name, count, tables, droppedNames))) {
                return ReportComparison.describeRewrite(columnName);
            }
        }
        if (count.snapshot() == null) {
            // A partitioned table is counted only for rows that it can have lost.
            return table.storage().fileNode() == 0 && rows.isEmpty(name) ? null : UNCOUNTED;
        }
        long rowCount = rows.countRows(name, count.snapshot());
        return rowCount == count.count()
                ? null
                : "has %d rows in the database and %d by its records, as after a snapshot with a select override, or a TRUNCATE or a drop of a partition; %s"
                        .formatted(count.count(), rowCount, Remedies.NEW_SNAPSHOT);
    }

    /** Returns whether each mirrored column other than {@code ignoredNames} has an equal checksum. */
    private boolean hasEqualRows(String name, RowCount count, TopicTables tables, Set<String> ignoredNames) {
        PublishedTable definition = tables.getDefinitions().get(name);
        return definition != null
                && definition.columns().stream()
                        .filter(column -> !ignoredNames.contains(column.name()))
                        .allMatch(
                                column -> compareChecksums(name, count, tables).contains(column.name()));
    }

    /** The mirrored table keeps a dropped column until its next record. A renamed one keeps its number. */
    private static Set<String> listDroppedNames(CatalogReport report, String name, CatalogReport.Table table) {
        Set<Integer> numbers = Set.copyOf(report.mapColumnNumbers(name).values());
        return table.columns().entrySet().stream()
                .filter(column -> !numbers.contains(column.getValue().number()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    private Set<String> compareChecksums(String name, RowCount count, TopicTables tables) {
        return equalColumnNames.computeIfAbsent(count, _ -> tables.listEqualColumnNames(name, count.checksums()));
    }
}
