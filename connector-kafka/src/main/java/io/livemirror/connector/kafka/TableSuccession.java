package io.livemirror.connector.kafka;

import io.livemirror.catalog.BindingRegistry;
import io.livemirror.connector.mysql.schema.MysqlTable;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Matches the tables from before a snapshot with those that it has, so that a renamed one keeps its policies, views and exclusions. A
 * table's {@link PublishedTable#membership} has its identity: PostgreSQL's OID, or MySQL's name after the renames in the stream.
 * For PostgreSQL, a NUL and {@code number=attnum} follow for each column. MySQL's columns are in its {@link TableLineage}.
 */
final class TableSuccession {
    /** The identity of a table that a snapshot has lacked. */
    private static final String DROPPED = "dropped";

    /** With the time of a snapshot, the identity of a table that this snapshot can have under another name. */
    private static final String AMBIGUOUS_PREFIX = "ambiguous ";

    /** A key of {@link PublishedTable#versions} for a table that has had no row in or since the last snapshot. */
    private static final String EMPTY_MARKER = "empty";

    record TableName(String schemaName, String name) {
        String formatName() {
            return BindingRegistry.formatName(schemaName, name);
        }
    }

    private TableSuccession() {}

    /**
     * Returns the tables of {@code saved} by their present names, without their problems. {@code tracker} learns the ambiguous ones.
     */
    static Map<String, PublishedTable> matchTables(
            Map<String, PublishedTable> saved, Snapshot snapshot, StreamTracker tracker) {
        Map<String, PublishedTable> previous = new TreeMap<>(saved);
        previous.replaceAll((_, table) -> rewindTable(table, snapshot));
        for (PublishedTable table : List.copyOf(previous.values())) {
            PublishedTable truncated = truncateNames(table);
            if (previous.getOrDefault(truncated.formatName(), table).oid() == table.oid()) {
                previous.remove(table.formatName());
                previous.put(truncated.formatName(), truncated);
            }
        }
        Map<String, PublishedTable> tables = followNames(previous, snapshot, tracker);
        Set<String> filledNames =
                snapshot.shapes().stream().map(RecordShape::formatName).collect(Collectors.toSet());
        tables.replaceAll((name, table) -> replaceEmptyMarker(table, !filledNames.contains(name)));
        return tables;
    }

    /**
     * Returns the OIDs of those {@code tables} of {@code snapshot} whose identity with a table of {@code saved} nothing proves. A
     * snapshot of MySQL skips statements. In PostgreSQL, a new table can be a saved one if that has lost its OID, as in a dump.
     */
    static Set<Integer> listUnprovenOids(
            Collection<PublishedTable> saved, Collection<PublishedTable> tables, Snapshot snapshot) {
        Map<Integer, String> identities = new HashMap<>();
        saved.forEach(table -> identities.put(table.oid(), getIdentity(table)));
        Set<Integer> oids = tables.stream()
                .filter(table -> snapshot.history() instanceof MysqlTracker.Position
                        || !getIdentity(table).equals(identities.get(table.oid())))
                .map(PublishedTable::oid)
                .collect(Collectors.toSet());
        return oids.stream().anyMatch(identities::containsKey) ? oids : Set.of();
    }

    /**
     * Returns whether {@code old} has had no row since its snapshot, so that the record {@code shape} can define it anew. That matches
     * by name, so no name may have passed to another table or column. {@code tables} has all saved tables.
     */
    static boolean canRedefine(
            PublishedTable old, RecordShape shape, Collection<PublishedTable> tables, StreamTracker tracker) {
        if (!old.versions().containsKey(EMPTY_MARKER) || old.keyProblem() != null || tracker.addShape(shape) != null) {
            return false;
        }
        String identity = tracker.findIdentity(shape);
        if (getIdentity(old).equals(DROPPED)) {
            return tables.stream().noneMatch(other -> getIdentity(other).equals(identity));
        }
        TableLineage lineage = TableLineage.findLineage(old);
        Map<String, String> names = lineage == null ? mapPostgresNames(old, tracker) : lineage.columnNames();
        return getIdentity(old).equals(identity)
                && old.columns().stream().allMatch(column -> column.name().equals(names.get(column.name())));
    }

    private static PublishedTable replaceEmptyMarker(PublishedTable table, boolean isEmpty) {
        Map<String, String> versions = new HashMap<>(table.versions());
        versions.compute(EMPTY_MARKER, (_, _) -> isEmpty ? "" : null);
        return TopicTables.createTable(
                table, table.columns(), table.keyNames(), table.keyProblem(), table.unpublishedNames(), versions);
    }

    /** Release 0.5.0 saved MySQL's long names in full. */
    private static PublishedTable truncateNames(PublishedTable table) {
        if (!table.membership().isEmpty()) {
            return table;
        }
        SequencedMap<String, String> names = new LinkedHashMap<>();
        table.columns().forEach(column -> names.put(column.name(), MysqlTable.truncateName(column.name())));
        return copyTable(
                renameColumns(table, names),
                new TableName(table.schemaName(), MysqlTable.truncateName(table.name())),
                "",
                table.keyProblem());
    }

    private static Map<String, PublishedTable> followNames(
            Map<String, PublishedTable> previous, Snapshot snapshot, StreamTracker tracker) {
        Map<String, TableName> namesByIdentity = tracker.mapNamesByIdentity();
        Map<String, String> identitiesByName = new HashMap<>();
        namesByIdentity.forEach((identity, name) -> identitiesByName.put(name.formatName(), identity));
        Map<String, PublishedTable> tables = new TreeMap<>();
        Set<Integer> renamedOids = new HashSet<>();
        for (PublishedTable old : previous.values().stream()
                .sorted(Comparator.comparingInt(PublishedTable::oid))
                .toList()) {
            TableName next = namesByIdentity.get(getIdentity(old));
            if (next == null || next.formatName().equals(old.formatName()) || tables.containsKey(next.formatName())) {
                continue;
            }
            // A restore from a dump can give a table the OID of another, so a known name is taken only by its swap, by
            // a vanished table, or after a rename that the source has read.
            PublishedTable holder = previous.get(next.formatName());
            if (holder == null
                    || getIdentity(holder).equals(getIdentity(old))
                    || getIdentity(holder).equals(identitiesByName.get(old.formatName()))
                    || !identitiesByName.containsKey(old.formatName())
                    || isRenameRead(old)
                    || isInReadCycle(old, previous, namesByIdentity)) {
                tables.put(
                        next.formatName(),
                        followColumns(copyTable(old, next, old.membership(), null), getIdentity(old), tracker));
                renamedOids.add(old.oid());
            }
        }
        String ambiguousIdentity = AMBIGUOUS_PREFIX + snapshot.scan().startMillis();
        previous.forEach((name, old) -> {
            if (renamedOids.contains(old.oid()) || tables.containsKey(name)) {
                return;
            }
            // An interrupted load has already recorded the new tables.
            boolean isRepeat = old.membership().equals(ambiguousIdentity);
            List<RecordShape> candidates = snapshot.shapes().stream()
                    .filter(shape -> !identitiesByName.containsKey(name)
                            && (isRepeat
                                    || (isUntraced(old, shape)
                                            && !previous.containsKey(shape.formatName())
                                            && !tables.containsKey(shape.formatName())))
                            && hasSimilarColumns(old, shape))
                    .toList();
            candidates.forEach(shape -> tracker.addProblem(shape.formatId(), describeAmbiguity(name, shape)));
            TableName sameName = new TableName(old.schemaName(), old.name());
            tables.put(
                    name,
                    candidates.isEmpty()
                            ? followColumns(
                                    copyTable(old, sameName, old.membership(), null),
                                    identitiesByName.getOrDefault(name, DROPPED),
                                    tracker)
                            : copyTable(
                                    old, sameName, ambiguousIdentity, describeAmbiguity(name, candidates.getFirst())));
        });
        return tables;
    }

    /** Returns whether the names of several {@code tables} were rotated, with that of {@code first}, and the stream has shown it. */
    private static boolean isInReadCycle(
            PublishedTable first, Map<String, PublishedTable> tables, Map<String, TableName> namesByIdentity) {
        Set<Integer> visitedOids = new HashSet<>();
        boolean isRead = false;
        PublishedTable table = first;
        while (table != null && visitedOids.add(table.oid())) {
            isRead |= isRenameRead(table);
            TableName next = namesByIdentity.get(getIdentity(table));
            table = next == null ? null : tables.get(next.formatName());
        }
        return isRead && first.equals(table);
    }

    /** Returns whether the stream has shown the rename of {@code table}, whose identity has another name in the snapshot. */
    private static boolean isRenameRead(PublishedTable table) {
        // MySQL's identity is a name, which only a statement changes. An OID is a number.
        return ReportComparison.REPLACED.equals(table.keyProblem())
                || getIdentity(table).contains(".");
    }

    static String formatMembership(PublishedTable table, String identity, StreamTracker tracker) {
        Map<String, Integer> attributeNumbers = tracker.mapColumnNumbers(table.formatName());
        return table.columns().stream()
                .filter(column -> attributeNumbers.containsKey(column.name()))
                .map(column -> "\0" + column.number() + "=" + attributeNumbers.get(column.name()))
                .collect(Collectors.joining("", identity, ""));
    }

    static String getIdentity(PublishedTable table) {
        return table.membership().split("\0", 2)[0];
    }

    static PublishedTable withMembership(PublishedTable table, String membership) {
        return copyTable(table, new TableName(table.schemaName(), table.name()), membership, table.keyProblem());
    }

    /** Returns {@code table} with the renames of one statement of MySQL, which follows the snapshot that started at {@code snapshotMillis}. */
    static PublishedTable recordRenames(PublishedTable table, MysqlTables.Renames renames, long snapshotMillis) {

        SequencedMap<String, String> columnNames = renames.columnNames().get(table.membership());
        String newId = renames.newIds().get(table.membership());
        if (columnNames == null && newId == null) {
            return table;
        }
        TableLineage old = TableLineage.getLineage(table, snapshotMillis);
        TableLineage lineage = columnNames == null ? old : old.applyStatement(columnNames);
        if (newId == null
                && List.copyOf(lineage.columnNames().entrySet())
                        .equals(List.copyOf(old.columnNames().entrySet()))) {
            return table;
        }
        return withMembership(TableLineage.replaceLineage(table, lineage), newId == null ? table.membership() : newId);
    }

    /** Undoes the renames that follow {@code snapshot}, if that is loaded a second time. */
    private static PublishedTable rewindTable(PublishedTable table, Snapshot snapshot) {
        TableLineage lineage = TableLineage.findLineage(table);
        if (lineage == null || lineage.snapshotMillis() < snapshot.scan().startMillis()) {
            return table;
        }
        return TableLineage.replaceLineage(withMembership(table, lineage.identity()), null);
    }

    /** Gives the columns their present names, unless {@code identity} is another table's. */
    private static PublishedTable followColumns(PublishedTable old, String identity, StreamTracker tracker) {
        PublishedTable table = old;
        TableLineage lineage = TableLineage.findLineage(old);
        if (getIdentity(old).equals(identity)) {
            table = lineage == null
                    ? renameColumns(old, mapPostgresNames(old, tracker))
                    : renameColumns(old, lineage.columnNames());
        }
        return withMembership(TableLineage.replaceLineage(table, null), formatMembership(table, identity, tracker));
    }

    /** Returns the present name of each column, by mirrored name. It omits one that was dropped, if another has its name. */
    static SequencedMap<String, String> mapPostgresNames(PublishedTable old, StreamTracker tracker) {
        List<String> pairs = List.of(old.membership().split("\0", -1));
        Map<String, Integer> attributeNumbers = tracker.mapColumnNumbers(old.formatName());
        SequencedMap<String, String> names = new LinkedHashMap<>();
        for (PublishedColumn column : old.columns()) {
            attributeNumbers.forEach((name, attributeNumber) -> {
                if (pairs.contains(column.number() + "=" + attributeNumber)) {
                    names.put(column.name(), name);
                }
            });
            if (!attributeNumbers.containsKey(column.name())
                    || pairs.stream().skip(1).noneMatch(pair -> pair.startsWith(column.number() + "="))) {
                names.putIfAbsent(column.name(), column.name());
            }
        }
        return names;
    }

    /**
     * A column that {@code newNames} lacks was dropped. Unless a renamed one has its name, it gets a new number, so that a later column of
     * that name counts as another one.
     */
    private static PublishedTable renameColumns(PublishedTable old, SequencedMap<String, String> newNames) {
        Map<String, PublishedColumn> columns = new LinkedHashMap<>();
        newNames.forEach((oldName, name) -> old.columns().stream()
                .filter(column -> column.name().equals(oldName))
                .forEach(column -> columns.merge(
                        name,
                        PublishedColumn.createPlain(column.number(), name, column.type(), null),
                        (first, second) -> name.equals(oldName) ? first : second)));
        int maxNumber = old.maxColumnNumber();
        for (PublishedColumn column : old.columns()) {
            if (!newNames.containsKey(column.name()) && !columns.containsKey(column.name())) {
                columns.put(
                        column.name(), PublishedColumn.createPlain(++maxNumber, column.name(), column.type(), null));
            }
        }
        List<String> keyNames = old.keyNames().stream()
                .map(name -> newNames.getOrDefault(name, name))
                .toList();
        return TopicTables.createTable(
                old, List.copyOf(columns.values()), keyNames, old.keyProblem(), old.unpublishedNames(), old.versions());
    }

    /** A table that has no key keeps its problem, because a snapshot without its rows does not show that it has one now. */
    static PublishedTable copyTable(PublishedTable old, TableName name, String membership, @Nullable String problem) {
        return new PublishedTable(
                old.oid(),
                name.schemaName,
                name.name,
                false,
                old.columns(),
                old.keyNames(),
                problem != null || old.hasPublishedKey() ? problem : old.keyProblem(),
                0,
                membership,
                Map.of(),
                old.versions(),
                false,
                old.unpublishedNames(),
                old.hierarchy(),
                old.maxColumnNumber());
    }

    /** Release 0.5.0 kept no identity, and the snapshot of MySQL skips the statements since Debezium's last run. */
    private static boolean isUntraced(PublishedTable old, RecordShape shape) {
        return old.membership().isEmpty()
                || (shape.isMysql()
                        && !old.membership().equals(DROPPED)
                        && !old.membership().startsWith(AMBIGUOUS_PREFIX)
                        && !ReportComparison.REPLACED.equals(old.keyProblem()));
    }

    private static boolean hasSimilarColumns(PublishedTable old, RecordShape shape) {
        Set<String> names = old.columns().stream().map(PublishedColumn::name).collect(Collectors.toSet());
        return old.keyNames().equals(shape.keyNames())
                && (shape.columns().keySet().containsAll(names)
                        || names.containsAll(shape.columns().keySet()));
    }

    private static String describeAmbiguity(String oldName, RecordShape shape) {
        return "can have been renamed from %s to %s, which the topics do not show; if so, its grants, policies and excluded_tables still have the old name. To accept the two as unrelated, %s"
                .formatted(oldName, shape.formatName(), Remedies.NEW_SNAPSHOT);
    }
}
