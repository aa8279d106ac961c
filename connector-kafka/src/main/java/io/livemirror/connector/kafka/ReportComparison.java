package io.livemirror.connector.kafka;

import io.livemirror.connector.kafka.CatalogReport.Table;
import io.livemirror.connector.runtime.table.PublishedTable;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the tables whose rows DDL has changed without a record, between two consecutive {@link CatalogReport}s. */
final class ReportComparison {
    private static final String REPLACED = "was dropped, renamed or replaced; " + TopicTables.SNAPSHOT_REMEDY;
    private static final String UNPUBLISHED =
            "is or was outside the publication that heartbeat.action.query names; let that publish all its rows and operations, and "
                    + TopicTables.SNAPSHOT_REMEDY;
    private static final String REPARTITIONED =
            "had a partition attached, detached or dropped; " + TopicTables.SNAPSHOT_REMEDY;

    private final CatalogReport previous;
    private final CatalogReport next;
    private final Map<String, PublishedTable> definitions;
    private final Map<Long, String> previousNamesByOid;
    private final Map<Long, String> nextNamesByOid;
    private final Map<String, String> problemsByName;

    /** {@code definitions} has the tables that have had a record, by name. */
    ReportComparison(@Nullable CatalogReport previous, CatalogReport next, Map<String, PublishedTable> definitions) {
        this.previous = previous == null ? next : previous;
        this.next = next;
        this.definitions = definitions;
        previousNamesByOid = mapNamesByOid(this.previous);
        nextNamesByOid = mapNamesByOid(next);
        problemsByName = new TreeMap<>(this.previous.problemsByName());
    }

    /** Returns the later report with all problems so far. It must have the tables {@code requiredNames}. */
    CatalogReport mergeReports(Set<String> requiredNames) {
        requiredNames.stream()
                .filter(name -> !next.tablesByName().containsKey(name))
                .forEach(name -> problemsByName.putIfAbsent(name, REPLACED));
        previous.tablesByName().forEach(this::checkPreviousTable);
        Map<String, Table> tablesByName = new TreeMap<>();
        next.tablesByName().forEach((name, table) -> {
            checkNextTable(name, table);
            tablesByName.put(
                    name, table.withEarlierColumns(previous.tablesByName().get(name)));
        });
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
        String rootName = previousNamesByOid.get(old.rootOid());
        // A partitioned table has records only under publish_via_partition_root, and then its partitions have none.
        if (old.rootOid() != old.oid()
                && (table == null || table.rootOid() != old.rootOid())
                && rootName != null
                && definitions.containsKey(rootName)) {
            problemsByName.putIfAbsent(rootName, REPARTITIONED);
            if (nextName != null) {
                problemsByName.putIfAbsent(nextName, REPARTITIONED);
            }
        }
    }

    private void checkNextTable(String name, Table table) {
        if (table.isParent()) {
            problemsByName.putIfAbsent(
                    name,
                    "has inheritance children, whose changes Debezium does not send for it; add it to excluded_tables, or remove the inheritance and "
                            + TopicTables.SNAPSHOT_REMEDY);
        }
        String rootName = nextNamesByOid.getOrDefault(table.rootOid(), name);
        Table old = previous.tablesByName().get(previousNamesByOid.getOrDefault(table.oid(), name));
        checkPublication(name, rootName, old, table);
        boolean isAttached = table.rootOid() != table.oid() && (old == null || old.rootOid() != table.rootOid());
        if (isAttached && (definitions.containsKey(name) || problemsByName.containsKey(name))) {
            problemsByName.putIfAbsent(rootName, REPARTITIONED);
            if (definitions.containsKey(rootName)) {
                problemsByName.putIfAbsent(name, REPARTITIONED);
            }
        }
        checkColumns(
                name, previous.tablesByName().get(rootName), next.tablesByName().getOrDefault(rootName, table));
    }

    /** A table can have left the publication and returned between the reports, or have had rows before it joined. */
    private void checkPublication(String name, String rootName, @Nullable Table old, Table table) {
        boolean hasGap = (old == null || old.oid() != table.oid())
                ? table.isListed() && table.rootOid() == table.oid()
                : old.rootOid() == table.rootOid()
                        && !Objects.equals(old.publicationVersion(), table.publicationVersion());
        if (hasGap || table.publicationVersion() == null) {
            problemsByName.putIfAbsent(name, UNPUBLISHED);
        }
        if (hasGap) {
            problemsByName.putIfAbsent(rootName, UNPUBLISHED);
        }
    }

    private void checkColumns(String name, @Nullable Table oldRoot, Table root) {
        PublishedTable definition = definitions.get(name);
        if (oldRoot == null || definition == null) {
            return;
        }
        root.columnNumbers().forEach((columnName, number) -> {
            if (!oldRoot.columnNumbers().getOrDefault(columnName, number).equals(number)
                    && definition.columns().stream()
                            .anyMatch(column -> column.name().equals(columnName))) {
                problemsByName.putIfAbsent(
                        name,
                        "had a migration that gave the name of column \"%s\" to another column; %s"
                                .formatted(columnName, TopicTables.SNAPSHOT_REMEDY));
            }
        });
    }

    private static Map<Long, String> mapNamesByOid(CatalogReport report) {
        Map<Long, String> names = new HashMap<>();
        report.tablesByName().forEach((name, table) -> names.put(table.oid(), name));
        return names;
    }
}
