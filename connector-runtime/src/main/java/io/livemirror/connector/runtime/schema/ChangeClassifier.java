package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.RowMask;
import io.livemirror.connector.runtime.table.NameVersions;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.connector.runtime.table.TableMember;
import io.livemirror.core.type.TypeKind;
import io.livemirror.definition.ddl.TypeWidening;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares two readings of a table, and decides whether its mirrored rows are still right. DDL sends no rows, so each
 * difference causes a reload unless a rule here proves that it is harmless, or that a {@link Purge} repairs it.
 */
final class ChangeClassifier {
    private final TableMapping mapping;
    private final PublishedTable previous;
    private final PublishedTable current;
    private final MemberSizes sizes;
    private final IntPredicate canMask;
    private final SortedSet<String> purgeConditions = new TreeSet<>();
    private final Map<RowMask.Range, String> removedRanges = new LinkedHashMap<>();

    /** {@code canMask} tests whether a mirrored column stores the source's integers and times as they are. */
    ChangeClassifier(TableMapping mapping, PublishedTable current, MemberSizes sizes, IntPredicate canMask) {
        this.canMask = canMask;
        this.mapping = mapping;
        this.previous = mapping.source();
        this.current = current;
        this.sizes = sizes;
    }

    /** Returns null if no reload is needed. */
    @Nullable
    String findReloadCause() {
        if (previous.equals(current) || current.skipsChanges()) {
            return null;
        }
        if (previous.skipsChanges()) {
            return "the stream skipped changes that needed DDL which it had not reached";
        }
        if (!previous.membership().equals(current.membership()) || previous.rowFilterOid() != current.rowFilterOid()) {
            return "its publication changed";
        }
        if (previous.isPartitioned()
                && previous.hierarchy().hasMemberKeys() != current.hierarchy().hasMemberKeys()) {
            return "its key moved between the table and its partitions";
        }
        Map<String, String> versions = new HashMap<>(current.versions());
        versions.keySet().removeIf(NameVersions::isNameVersion);
        if (!listKeyNumbers(previous).equals(listKeyNumbers(current))) {
            // A key on other columns replaces the mirrored table, or a ColumnFill verifies it.
            versions.remove("primary key");
        }
        for (Map.Entry<String, String> version : versions.entrySet()) {
            if (!previous.versions()
                    .getOrDefault(version.getKey(), version.getValue())
                    .equals(version.getValue())) {
                return "DDL replaced its " + version.getKey() + ", so the stream may have omitted changes";
            }
        }
        if (sizes.outdatedNameOids().contains(current.oid())) {
            return "an object that its values can name was dropped or renamed";
        }
        int alteredCount = 0;
        boolean hasNewColumn = false;
        for (PublishedColumn column : current.columns()) {
            PublishedColumn old = previous.findColumn(column.number());
            hasNewColumn |= old == null;
            alteredCount += old == null || !old.rowVersion().equals(column.rowVersion()) ? 1 : 0;
            if (old == null && current.hierarchy().localColumnNames().contains(column.name())) {
                return "a child has values of its own in the new column \"" + column.name() + "\"";
            }
            if (old == null && mayHaveHadPredecessor(column)) {
                return "the stream may not tell the new column \"" + column.name() + "\" from a dropped one";
            }
            if (old != null
                    && NameVersions.hasNames(current, column.number())
                    && !NameVersions.hasNames(previous, column.number())) {
                return "an earlier release qualified the names in column \"" + column.name() + "\"";
            }
            if (old != null && !keepsValues(old, column)) {
                return "the type or the generation of column \"" + column.name() + "\" changed";
            }
        }
        if (alteredCount == current.columns().size()) {
            return "all its columns were altered, as when it is attached to another table and detached again";
        }
        return compareFiles(alteredCount > 0, hasNewColumn);
    }

    /** Returns whether a query can tell the two definitions apart, or the rows that they have. */
    boolean changesAnswers() {
        return !previous.equals(current)
                && (changesRows()
                        || NameVersions.listChangedOids(previous, current).length > 0
                        || !previous.formatName().equals(current.formatName())
                        || !listColumnNumbers(previous).equals(listColumnNumbers(current))
                        || !PublishedColumn.createShape(previous.columns())
                                .equals(PublishedColumn.createShape(current.columns())));
    }

    /** Returns whether the rows, their key or the values of a remaining column can differ. */
    boolean changesRows() {
        return findReloadCause() != null
                || !purgeConditions.isEmpty()
                || !removedRanges.isEmpty()
                || current.keyProblem() != null
                || !listKeyNumbers(previous).equals(listKeyNumbers(current));
    }

    /** Returns the purges that are pending, after {@link #findReloadCause} has returned null. */
    List<Purge> listPurges() {
        List<Purge> purges = new ArrayList<>();
        for (Purge purge : mapping.purges()) {
            purges.add(
                    previous.hierarchy().equals(current.hierarchy())
                            ? purge
                            : new Purge(
                                    purge.condition(),
                                    purge.overlapCondition() + " OR " + formatOverlap(),
                                    purge.lsn()));
        }
        if (!purgeConditions.isEmpty()) {
            purges.add(new Purge(String.join(" OR ", purgeConditions), formatOverlap(), sizes.lsn()));
        }
        return purges;
    }

    /** Like {@link #listPurges}. A new range is hidden from the snapshot {@code fromMicros} on. */
    List<RemovedRange> listRemovedRanges(long fromMicros) {
        List<RemovedRange> ranges = new ArrayList<>();
        for (RemovedRange removed : mapping.removedRanges()) {
            // A partition that the earlier reading lacked can have received rows before the range's position.
            boolean hasSuccessor = removed.hasSuccessor()
                    || hasSuccessor(
                            removed.range(), previous.hierarchy().members().keySet());
            ranges.add(new RemovedRange(
                    removed.range(), removed.condition(), removed.lsn(), hasSuccessor, removed.fromMicros()));
        }
        removedRanges.forEach((range, condition) -> ranges.add(
                new RemovedRange(range, condition, sizes.lsn(), hasSuccessor(range, sizes.emptyOids()), fromMicros)));
        return ranges;
    }

    /** A dropped column can have been given the name of a new one of its type and position, between the readings. */
    int findAmbiguousXid(int earlierXid) {
        Set<Integer> droppedTypeOids = previous.columns().reversed().stream()
                .takeWhile(column -> current.findColumn(column.number()) == null)
                .map(PublishedColumn::typeOid)
                .collect(Collectors.toSet());
        return current.columns().reversed().stream()
                .filter(column ->
                        previous.findColumn(column.number()) == null && droppedTypeOids.contains(column.typeOid()))
                .mapToInt(column -> Integer.parseUnsignedInt(column.rowVersion()))
                .findFirst()
                .orElse(earlierXid);
    }

    /** Returns whether a column before {@code added} existed only between the readings. */
    private boolean mayHaveHadPredecessor(PublishedColumn added) {
        int oldMaxNumber = previous.maxColumnNumber();
        return oldMaxNumber > 0
                && IntStream.range(oldMaxNumber + 1, added.number())
                        .anyMatch(number -> current.findColumn(number) == null);
    }

    private static List<Integer> listColumnNumbers(PublishedTable table) {
        return table.columns().stream().map(PublishedColumn::number).toList();
    }

    private static Set<Integer> listKeyNumbers(PublishedTable table) {
        return table.listKeyColumns().stream().map(PublishedColumn::number).collect(Collectors.toSet());
    }

    /** Returns whether the change, if it rewrote nothing, has left the text of each value as the mirror has it. */
    private boolean keepsValues(PublishedColumn old, PublishedColumn column) {
        TypeKind oldKind = old.type().kind();
        TypeKind kind = column.type().kind();
        boolean keepsOutput = old.typeOid() == column.typeOid()
                || (oldKind == TypeKind.VARCHAR && kind == TypeKind.TEXT)
                || (oldKind == TypeKind.TEXT && kind == TypeKind.VARCHAR)
                || (oldKind == TypeKind.TIMESTAMP && kind == TypeKind.TIMESTAMPTZ && current.hasFileNodes());
        return keepsOutput
                && TypeWidening.isWidening(old.type(), column.type())
                && old.isComputed() == column.isComputed()
                && new HashSet<>(column.enumLabels()).containsAll(old.enumLabels());
    }

    private @Nullable String compareFiles(boolean hasAlteredColumn, boolean hasNewColumn) {
        if (previous.isPartitioned()
                && !previous.hierarchy()
                        .members()
                        .keySet()
                        .containsAll(previous.fileNodes().keySet())) {
            return "an earlier release loaded it, and did not follow all changes to its partitions";
        }
        for (TableMember member : current.hierarchy().members().values()) {
            if (previous.hierarchy()
                            .members()
                            .getOrDefault(member.oid(), member)
                            .parentOid()
                    != member.parentOid()) {
                return "a partition or a child has moved to another parent";
            }
        }
        for (long oid : previous.fileNodes().keySet()) {
            // The partitions hold a new column's value for older rows, so one that is gone can have had another.
            if (!current.fileNodes().containsKey(oid) && (hasNewColumn || !addPurge(previous, oid))) {
                return "it lost a partition or a child whose rows cannot be identified";
            }
        }
        for (Map.Entry<Long, Long> file : current.fileNodes().entrySet()) {
            long oid = file.getKey();
            Long oldFileNode = previous.fileNodes().get(oid);
            boolean isEmpty = sizes.emptyOids().contains(oid) && !hasNewColumn;
            boolean isHarmless = oldFileNode == null
                    ? isStreamedSinceCreation(oid)
                            || (isEmpty && file.getValue() == oid)
                            || (sizes.streamedOids().contains(oid) && !hasNewColumn)
                    // Such a file comes from a TRUNCATE that is sent, or from VACUUM FULL.
                    : oldFileNode.equals(file.getValue()) || (!hasAlteredColumn && current.hasExplainedFile(oid));
            if (!isHarmless && !(isEmpty && addPurge(current, oid))) {
                return oldFileNode == null ? "a table with rows became its partition or child" : "it was rewritten";
            }
        }
        return null;
    }

    private boolean isStreamedSinceCreation(long oid) {
        TableMember member = current.hierarchy().members().get(oid);
        return member == null
                || previous.hierarchy().members().containsKey(oid)
                || (member.isStreamedSinceCreation() && isStreamedSinceCreation(member.parentOid()));
    }

    private boolean addPurge(PublishedTable table, long oid) {
        TableMember member = table.hierarchy().members().get(oid);
        if (table.isPartitioned()
                && !table.hierarchy().hasMemberKeys()
                && member != null
                && (int) member.parentOid() != table.oid()
                && !current.hierarchy().members().containsKey(member.parentOid())) {
            return addPurge(table, member.parentOid());
        }
        String condition = MemberConditions.formatCondition(mapping, table, oid);
        RowMask.Range range = MemberConditions.findRange(mapping, table, oid);
        if (condition != null && range != null && canMask.test(range.columnId())) {
            removedRanges.put(range, condition);
        } else if (condition != null) {
            purgeConditions.add(condition);
        }
        return condition != null;
    }

    private boolean hasSuccessor(RowMask.Range removed, Set<Long> ignoredOids) {
        return current.hierarchy().members().values().stream()
                .filter(member -> (int) member.parentOid() == current.oid() && !ignoredOids.contains(member.oid()))
                .anyMatch(member -> {
                    RowMask.Range range = MemberConditions.findRange(mapping, current, member.oid());
                    return range == null || range.canIntersect(removed);
                });
    }

    /** Only a new partition, or one whose bound is unknown such as the default, can take over a range. */
    private String formatOverlap() {
        SortedSet<String> conditions = new TreeSet<>(Set.of("false"));
        for (long oid : current.fileNodes().keySet()) {
            String condition = MemberConditions.formatCondition(mapping, current, oid);
            if (!sizes.emptyOids().contains(oid)
                    && (condition == null || !previous.fileNodes().containsKey(oid))) {
                conditions.add(Objects.requireNonNullElse(condition, "true"));
            }
        }
        return String.join(" OR ", conditions);
    }
}
