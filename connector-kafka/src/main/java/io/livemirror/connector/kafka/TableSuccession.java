package io.livemirror.connector.kafka;

import io.livemirror.catalog.BindingRegistry;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Matches the tables from before a snapshot with those that it has, so that a renamed one keeps its policies, views and exclusions. A
 * table's {@link PublishedTable#membership} has its identity: PostgreSQL's OID, or MySQL's name after the renames in the stream.
 * For PostgreSQL, a NUL and {@code number=attnum} follow for each column.
 */
final class TableSuccession {
    /** The identity of a table that a snapshot has lacked. */
    private static final String DROPPED = "dropped";

    /** With the time of a snapshot, the identity of a table that this snapshot can have under another name. */
    private static final String AMBIGUOUS_PREFIX = "ambiguous ";

    record TableName(String schemaName, String name) {
        String formatName() {
            return BindingRegistry.formatName(schemaName, name);
        }
    }

    private TableSuccession() {}

    /** Returns the tables of {@code previous} by their present names, without their problems. {@code tracker} learns the ambiguous ones. */
    static Map<String, PublishedTable> matchTables(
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
            // A restore from a dump can give a table the OID of another, so a known name is taken only by its swap or a
            // vanished table.
            PublishedTable holder = previous.get(next.formatName());
            if (holder == null
                    || getIdentity(holder).equals(getIdentity(old))
                    || getIdentity(holder).equals(identitiesByName.get(old.formatName()))
                    || !identitiesByName.containsKey(old.formatName())) {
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

    /** Gives the columns their present names, unless {@code identity} is another table's. One whose name they have taken is dropped. */
    private static PublishedTable followColumns(PublishedTable old, String identity, StreamTracker tracker) {
        Map<String, String> newNames = new HashMap<>();
        if (getIdentity(old).equals(identity)) {
            List<String> pairs = List.of(old.membership().split("\0", -1));
            tracker.mapColumnNumbers(old.formatName())
                    .forEach((name, attributeNumber) -> old.columns().stream()
                            .filter(column -> pairs.contains(column.number() + "=" + attributeNumber))
                            .forEach(column -> newNames.put(column.name(), name)));
        }
        List<PublishedColumn> columns = old.columns().stream()
                .filter(column -> newNames.containsKey(column.name()) || !newNames.containsValue(column.name()))
                .map(column -> PublishedColumn.createPlain(
                        column.number(), newNames.getOrDefault(column.name(), column.name()), column.type(), null))
                .toList();
        List<String> keyNames = old.keyNames().stream()
                .map(name -> newNames.getOrDefault(name, name))
                .toList();
        PublishedTable table = TopicTables.createTable(
                old, columns, keyNames, old.keyProblem(), old.unpublishedNames(), old.versions());
        return copyTable(
                table,
                new TableName(old.schemaName(), old.name()),
                formatMembership(table, identity, tracker),
                old.keyProblem());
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
