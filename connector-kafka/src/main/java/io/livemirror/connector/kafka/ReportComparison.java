package io.livemirror.connector.kafka;

import io.livemirror.connector.kafka.CatalogReport.Column;
import io.livemirror.connector.kafka.CatalogReport.Publication;
import io.livemirror.connector.kafka.CatalogReport.Table;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds the tables whose rows DDL has changed without a record, between two consecutive {@link CatalogReport}s. */
final class ReportComparison {
    static final String REPLACED = "was dropped, renamed or replaced; " + Remedies.NEW_SNAPSHOT;
    static final String RENAMED_LABEL = "has an enum column, and an enum's label was renamed; " + Remedies.NEW_SNAPSHOT;
    static final String FILTERED = "is or was outside Debezium's filters or its snapshot; include it, and "
            + Remedies.NEW_SNAPSHOT + ", or add it to excluded_tables";
    static final String UNPUBLISHED =
            "is or was outside the publication that heartbeat.action.query names; let that publish all its rows and operations, and "
                    + Remedies.NEW_SNAPSHOT;

    /** Among the rewritten columns, it stands for a rewrite of rows that records can have put there before. */
    static final String EARLIER_ROWS = "";

    /** Among the rewritten columns, it stands for a possible rename that was undone. */
    static final String RESTORED_NAME = "\0";

    private static final String REPARTITIONED =
            "had a partition attached, detached or dropped; " + Remedies.NEW_SNAPSHOT;
    private static final String TRUNCATED =
            "can have been truncated in whole or in part, without a record; " + Remedies.NEW_SNAPSHOT;

    private final CatalogReport previous;
    private final CatalogReport next;
    private final Map<String, PublishedTable> definitions;
    private final Set<String> countedNames;
    private final @Nullable RowCounter rows;
    private final Set<Long> filledOids;
    private final Map<Long, String> previousNamesByOid;
    private final Map<Long, String> nextNamesByOid;
    private final Map<String, String> problemsByName;

    /** By counted table, the columns that a rewrite has altered. Their checksums decide. */
    private final Map<String, Set<String>> rewrittenColumnNames = new TreeMap<>();

    /** The tables that fail if they have had a record. */
    private final Set<String> suspectNames = new TreeSet<>();

    /**
     * @param definitions the tables that have had a record, by name
     * @param countedNames the tables that a row count will judge
     * @param rows null before the records up to {@code next} are applied
     * @param filledOids see {@link Heartbeat#filledOids}
     */
    ReportComparison(
            CatalogReport previous,
            CatalogReport next,
            Map<String, PublishedTable> definitions,
            Set<String> countedNames,
            @Nullable RowCounter rows,
            Set<Long> filledOids) {
        this.previous = previous;
        this.next = next;
        this.definitions = definitions;
        this.countedNames = countedNames;
        this.rows = rows;
        this.filledOids = filledOids;
        previousNamesByOid = mapNamesByOid(previous);
        nextNamesByOid = mapNamesByOid(next);
        problemsByName = new TreeMap<>(previous.problemsByName());
    }

    /** Returns the tables that can have a problem once the records up to the later report have been applied. */
    Set<String> listSuspectNames(DebeziumSettings settings) {
        Set<String> failedNames = mergeReports(settings).problemsByName().keySet();
        suspectNames.addAll(failedNames);
        return suspectNames;
    }

    static String describeRewrite(String columnName) {
        return "was rewritten with a change of column \"%s\", which USING can have given any values; %s"
                .formatted(columnName, Remedies.NEW_SNAPSHOT);
    }

    /** It is complete after {@link #mergeReports}. */
    Map<String, Set<String>> getRewrittenColumnNames() {
        return rewrittenColumnNames;
    }

    /** Returns the later report with all problems so far. */
    CatalogReport mergeReports(DebeziumSettings settings) {
        previous.tablesByName().forEach(this::checkPreviousTable);
        Map<String, Table> tablesByName = new TreeMap<>();
        next.tablesByName().forEach((name, table) -> {
            checkNextTable(name, table);
            tablesByName.put(
                    name, table.withEarlierColumns(previous.tablesByName().get(name)));
        });
        // These come last, because a problem of a newly attached partition is one of its root too.
        next.tablesByName().forEach((name, table) -> {
            if (table.isSilent()) {
                problemsByName.putIfAbsent(
                        name,
                        "has its changes published under the name of its root or its partitions, as publish_via_partition_root decides; query those, and add it to excluded_tables");
            } else if (!settings.capturesTable(table.schemaName(), table.name())) {
                problemsByName.putIfAbsent(name, FILTERED);
            }
        });
        if (next.hasRenamedLabel(previous)) {
            definitions.forEach((name, definition) -> {
                if (definition.versions().containsValue(RecordShape.ENUM_VERSION)) {
                    problemsByName.putIfAbsent(name, RENAMED_LABEL);
                }
            });
        }
        return new CatalogReport(next.labelsByOid(), tablesByName, problemsByName);
    }

    private void checkPreviousTable(String name, Table old) {
        String nextName = nextNamesByOid.get(old.oid());
        // A name without a record has no rows to lose.
        if (!name.equals(nextName) && definitions.containsKey(name)) {
            problemsByName.putIfAbsent(name, REPLACED);
        }
        if (nextName != null
                && !name.equals(nextName)
                && (definitions.containsKey(name) || problemsByName.containsKey(name))) {
            problemsByName.putIfAbsent(nextName, REPLACED);
        }
        Table table = nextName == null ? null : next.tablesByName().get(nextName);
        // Under another name or schema, its changes can have had another table's topic, or none.
        if (name.equals(nextName)
                && table != null
                && table.publication() != null
                && !table.isSilent()
                && table.nameVersion().typeXmin() != old.nameVersion().typeXmin()) {
            boolean hasSameOwner =
                    table.nameVersion().ownerOid() == old.nameVersion().ownerOid();
            if (countedNames.contains(name)) {
                rewrittenColumnNames
                        .computeIfAbsent(name, _ -> new TreeSet<>())
                        .add(hasSameOwner ? RESTORED_NAME : EARLIER_ROWS);
            } else if (hasSameOwner) {
                problemsByName.putIfAbsent(name, REPLACED);
            }
        }
        if (old.rootOid() != old.oid() && old.isSilent() && (table == null || table.rootOid() != old.rootOid())) {
            failTablesWithRows(listReceiverNames(previous, name, old), REPARTITIONED);
        }
        if (nextName != null
                && table != null
                && table.storage().fileNode() != old.storage().fileNode()) {
            checkNewFile(nextName, old, table);
        }
    }

    /** VACUUM FULL, CLUSTER and a new column keep the values. ALTER ... USING looks like any other rewrite that alters a column. */
    private void checkNewFile(String name, Table old, Table table) {
        List<String> receiverNames = listReceiverNames(next, name, table);
        checkTruncation(receiverNames, table);
        if (table.storage().wasEmpty() && (table.isSilent() || (rows != null && rows.wasEmpty(name)))) {
            return;
        }
        Map<String, Column> oldColumns =
                getRoot(previous, previousNamesByOid, old).columns();
        Map<String, Column> columns = getRoot(next, nextNamesByOid, table).columns();
        for (String receiverName : receiverNames) {
            if (countedNames.contains(receiverName)) {
                rewrittenColumnNames
                        .computeIfAbsent(receiverName, _ -> new TreeSet<>())
                        .add(EARLIER_ROWS);
            }
            for (String columnName : listColumnNames(receiverName)) {
                Column oldColumn = oldColumns.get(columnName);
                if (oldColumn != null && !oldColumn.equals(columns.getOrDefault(columnName, oldColumn))) {
                    if (countedNames.contains(receiverName)) {
                        rewrittenColumnNames
                                .computeIfAbsent(receiverName, _ -> new TreeSet<>())
                                .add(columnName);
                    } else {
                        problemsByName.putIfAbsent(receiverName, describeRewrite(columnName));
                    }
                }
            }
        }
    }

    /** {@code table} has a new file. A record of TRUNCATE, or a rewrite without rows, explains that unless it is a silent partition. */
    private void checkTruncation(List<String> receiverNames, Table table) {
        if (table.storage().looksTruncated()) {
            failTablesWithRows(
                    receiverNames.stream()
                            .filter(name -> !countedNames.contains(name)
                                    && (rows == null || !(table.isSilent() ? rows.isEmpty(name) : rows.wasEmpty(name))))
                            .toList(),
                    TRUNCATED);
        }
    }

    private void checkNextTable(String name, Table table) {
        if (table.isParent()) {
            problemsByName.putIfAbsent(
                    name,
                    "has inheritance children, whose changes Debezium does not send for it; add it to excluded_tables, or remove the inheritance and "
                            + Remedies.NEW_SNAPSHOT);
        }
        String rootName = nextNamesByOid.getOrDefault(table.rootOid(), name);
        Table old = previous.tablesByName().get(previousNamesByOid.getOrDefault(table.oid(), name));
        checkPublication(name, rootName, old, table);
        if (table.rootOid() != table.oid() && (old == null || old.rootOid() != table.rootOid())) {
            if (hasPublishedAncestor(table) && !filledOids.contains(table.oid()) && !definitions.containsKey(name)) {
                // It is empty, so it lacks nothing from the time before its root has published it.
                problemsByName.remove(name, UNPUBLISHED);
            }
            boolean hasUnknownRows = problemsByName.containsKey(name) || filledOids.contains(table.oid());
            if (table.isSilent() && (hasUnknownRows || definitions.containsKey(name))) {
                listReceiverNames(next, name, table)
                        .forEach(receiverName -> problemsByName.putIfAbsent(receiverName, REPARTITIONED));
            } else if (hasUnknownRows
                    && table.publication() != null
                    && table.publication().isListed()) {
                problemsByName.putIfAbsent(name, UNPUBLISHED);
            }
        }
        long fileNode = table.storage().fileNode();
        if (!previousNamesByOid.containsKey(table.oid()) && fileNode != 0 && fileNode != table.oid()) {
            checkFirstFile(name, table);
        }
        checkColumns(name, previous.tablesByName().get(rootName), getRoot(next, nextNamesByOid, table));
    }

    /** A new table has already replaced its file, and no earlier report shows its columns or whether it was logged. */
    private void checkFirstFile(String name, Table table) {
        if (table.isSilent()) {
            checkTruncation(listReceiverNames(next, name, table), table);
        } else if (!table.storage().wasEmpty()) {
            problemsByName.putIfAbsent(
                    name,
                    "was created and rewritten between two heartbeats, as by SET LOGGED or USING; "
                            + Remedies.NEW_SNAPSHOT);
        }
    }

    /** A table can have left the publication and returned between the reports, or have had rows before it joined. */
    private void checkPublication(String name, String rootName, @Nullable Table old, Table table) {
        Publication publication = table.publication();
        boolean hasGap = (old == null || old.oid() != table.oid())
                ? publication != null && publication.isListed() && !hasPublishedAncestor(table)
                : old.rootOid() == table.rootOid() && !getVersion(old).equals(getVersion(table));
        if (hasGap || publication == null) {
            problemsByName.putIfAbsent(name, UNPUBLISHED);
        }
        if (hasGap) {
            problemsByName.putIfAbsent(rootName, UNPUBLISHED);
        }
    }

    /** Returns whether the earlier report publishes an ancestor of {@code table}, whose version is part of a partition's. */
    private boolean hasPublishedAncestor(Table table) {
        List<String> parts = List.of(getVersion(table).split(" "));
        return table.rootOid() != table.oid()
                && previous.tablesByName().values().stream()
                        .filter(other -> other.rootOid() == table.rootOid() && other.publication() != null)
                        .anyMatch(other ->
                                parts.containsAll(List.of(getVersion(other).split(" "))));
    }

    private void checkColumns(String name, @Nullable Table oldRoot, Table root) {
        for (String columnName : listColumnNames(name)) {
            Column old = oldRoot == null ? null : oldRoot.columns().get(columnName);
            if (old != null && root.columns().getOrDefault(columnName, old).number() != old.number()) {
                problemsByName.putIfAbsent(
                        name,
                        "had a migration that gave the name of column \"%s\" to another column; %s"
                                .formatted(columnName, Remedies.NEW_SNAPSHOT));
            }
        }
    }

    private void failTablesWithRows(List<String> names, String problem) {
        suspectNames.addAll(names);
        names.stream().filter(definitions::containsKey).forEach(name -> problemsByName.putIfAbsent(name, problem));
    }

    private List<String> listColumnNames(String name) {
        PublishedTable definition = definitions.get(name);
        return definition == null
                ? List.of()
                : definition.columns().stream().map(PublishedColumn::name).toList();
    }

    /** Returns the tables under whose names the changes of {@code table} can be published. */
    private static List<String> listReceiverNames(CatalogReport report, String name, Table table) {
        return !table.isSilent()
                ? List.of(name)
                : report.tablesByName().entrySet().stream()
                        .filter(other -> other.getValue().rootOid() == table.rootOid()
                                && !other.getValue().isSilent()
                                && other.getValue().storage().fileNode() == 0)
                        .map(Map.Entry::getKey)
                        .toList();
    }

    private static Table getRoot(CatalogReport report, Map<Long, String> namesByOid, Table table) {
        return report.tablesByName().getOrDefault(namesByOid.getOrDefault(table.rootOid(), ""), table);
    }

    private static String getVersion(Table table) {
        return table.publication() == null ? "" : table.publication().version();
    }

    private static Map<Long, String> mapNamesByOid(CatalogReport report) {
        Map<Long, String> names = new HashMap<>();
        report.tablesByName().forEach((name, table) -> names.put(table.oid(), name));
        return names;
    }
}
