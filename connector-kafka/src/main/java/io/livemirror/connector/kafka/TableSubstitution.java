package io.livemirror.connector.kafka;

import io.livemirror.connector.runtime.table.PublishedTable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * Finds a saved table that can have taken another's name in the statements that a snapshot of MySQL has skipped. An exchange of
 * names that leaves no difference in names or columns is left to the {@link ExchangeDetector}.
 */
final class TableSubstitution {
    private final Map<String, PublishedTable> tables;
    private final BiPredicate<PublishedTable, PublishedTable> exposesRows;

    /** The columns of the snapshot's tables, by name. */
    private final Map<String, Set<String>> presentColumns = new HashMap<>();

    /** The {@link KnownColumns} of the saved tables, by name. */
    private final Map<String, Set<String>> savedColumns = new HashMap<>();

    /** The tables that have rows in the snapshot. The columns that the others have lost are no evidence. */
    private final Set<String> filledNames = new HashSet<>();

    /** The columns of each table with rows that was not saved. */
    private final Set<Set<String>> newColumns = new HashSet<>();

    /**
     * @param tables the saved tables after the known renames, by name
     * @param droppedNames those of them that were known to be gone before the snapshot
     * @param exposesRows tests whether the second table's readers would gain data of the first
     */
    TableSubstitution(
            Map<String, PublishedTable> tables,
            Set<String> droppedNames,
            List<RecordShape> shapes,
            StreamTracker tracker,
            BiPredicate<PublishedTable, PublishedTable> exposesRows) {
        this.tables = Map.copyOf(tables);
        this.exposesRows = exposesRows;
        Map<String, TableSuccession.TableName> namesByIdentity = tracker.mapNamesByIdentity();
        Map<String, Set<String>> columnsByIdentity = tracker.mapUntracedColumnNames();
        namesByIdentity.forEach((identity, name) -> presentColumns.compute(
                name.formatName(), (_, other) -> columnsByIdentity.getOrDefault(identity, other)));
        tables.forEach((name, table) -> {
            if (!droppedNames.contains(name)) {
                savedColumns.put(name, KnownColumns.listNames(table));
            }
        });
        for (RecordShape shape : shapes) {
            filledNames.add(shape.formatName());
            // A record lacks the columns that Debezium's filters omit.
            presentColumns.computeIfPresent(
                    shape.formatName(), (_, _) -> shape.columns().keySet());
            if (!tables.containsKey(shape.formatName())) {
                newColumns.add(shape.columns().keySet());
            }
        }
    }

    /** Returns why the snapshot's table {@code name} can be another saved table, or an empty text. */
    String describeSubstitution(String name) {
        Set<String> columns = presentColumns.get(name);
        PublishedTable table = tables.get(name);
        if (columns == null || table == null) {
            return "";
        }
        boolean isUnchanged = columns.equals(savedColumns.get(name));
        return savedColumns.entrySet().stream()
                .filter(other -> !other.getKey().equals(name))
                .filter(other -> {
                    boolean hasMoved = hasMoved(other.getKey());
                    return columns.equals(other.getValue())
                            ? hasMoved || !isUnchanged || newColumns.contains(columns)
                            : hasMoved
                                    && !isUnchanged
                                    && 2
                                                    * other.getValue().stream()
                                                            .filter(columns::contains)
                                                            .count()
                                            > other.getValue().size();
                })
                .map(Map.Entry::getKey)
                .filter(otherName -> exposesRows.test(Objects.requireNonNull(tables.get(otherName)), table))
                .sorted()
                .findFirst()
                .map(otherName ->
                        "can have been renamed from %s, which the topics do not show; check its grants, policies and views. To match it by name, %s"
                                .formatted(otherName, Remedies.NEW_SNAPSHOT))
                .orElse("");
    }

    /** Returns whether the saved table {@code name} is gone, or has other columns than additions explain. */
    private boolean hasMoved(String name) {
        Set<String> columns = presentColumns.get(name);
        return columns == null
                || (filledNames.contains(name) && !columns.containsAll(Objects.requireNonNull(savedColumns.get(name))));
    }
}
