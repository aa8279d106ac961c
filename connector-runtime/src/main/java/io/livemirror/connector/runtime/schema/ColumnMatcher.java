package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.HiddenColumns;
import io.livemirror.catalog.TableBinding;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.definition.ddl.TableEditor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the mirrored column that each column of a source's table fills. Columns of one name fill the same one on all
 * shards; a renamed column keeps its own unless another column has taken the name.
 */
final class ColumnMatcher {
    private final MirroredTable mirrored;
    private final PublishedTable table;
    private final @Nullable TableMapping previous;
    private final List<TableBinding> peers;
    private final ColumnLineage lineage;
    private final ColumnDefaults defaults;
    private final Map<Integer, Integer> columnIds = new HashMap<>();

    /** By column number, the column to which the catalog's views and grants refer. It can be newer than {@code previous}. */
    private final Map<Integer, Integer> referencedIds = new HashMap<>();

    /** The dropped columns that a new column must not take over. */
    private final Set<Integer> retiredColumnIds = new HashSet<>();

    /** {@code previous} is null unless it maps the same relation to the same columns. */
    ColumnMatcher(
            MirroredTable mirrored, PublishedTable table, @Nullable TableMapping previous, ColumnDefaults defaults) {
        this.defaults = defaults;
        this.mirrored = mirrored;
        this.table = table;
        this.previous = previous;
        peers = mirrored.listPeerBindings();
        lineage = new ColumnLineage(mirrored);
        if (previous != null) {
            referencedIds.putAll(previous.columnIds());
            referencedIds.putAll(mirrored.getMovedColumnIds());
        }
    }

    /** Leaves the mirrored columns {@code separatedIds} to the other sources. This source must load its rows again. */
    void separateColumns(Set<Integer> separatedIds) {
        retiredColumnIds.addAll(separatedIds);
        mirrored.releasedColumnIds.removeAll(separatedIds);
    }

    /** Returns the column id for each column number, or 0 for an excluded column. It adds the columns that are missing. */
    Map<Integer, Integer> matchColumns(Map<Integer, String> transientNames) {
        for (PublishedColumn column : table.columns()) {
            if (previous != null && previous.source().findColumn(column.number()) == null) {
                retiredColumnIds.addAll(mirrored.retireDroppedColumns(column.name()));
                if (mayReplaceExcludedColumn(column, previous)) {
                    mirrored.origin.excludedColumnNames.add(column.name());
                }
            }
        }
        for (PublishedColumn column : table.columns()) {
            int namesakeId = mirrored.findVisibleColumnId(column.name());
            if (getPreviousName(column).equals(column.name())
                    && (namesakeId == 0 || namesakeId == getPreviousId(column))) {
                claimColumn(column, getPreviousId(column));
            }
        }
        listUnmatched().forEach(this::claimByName);
        listUnmatched().stream()
                .filter(column -> !takesExcludedName(column))
                .forEach(column -> claimColumn(column, getPreviousId(column)));
        table.columns().forEach(this::followFormerName);
        transientNames.forEach(this::followTransientName);
        listUnmatched().forEach(this::addColumn);
        table.columns().forEach(this::recordLineage);
        recordUnsavedRename();
        recordMoves();
        recordPreviousColumns();
        table.columns().forEach(this::recordRename);
        table.columns().forEach(this::recordReplacement);
        return columnIds;
    }

    ColumnLineage getLineage() {
        return lineage;
    }

    /**
     * Adds to {@code fills} what the stored rows need to have the source's values in {@code target}. Returns false if
     * only a reload can give them those.
     */
    boolean addFill(PublishedColumn column, ColumnSchema target, List<ColumnFill> fills) {
        TableMapping old = Objects.requireNonNull(previous);
        if (old.source().findColumn(column.number()) != null) {
            int fromId = old.findFilledColumnId(column.number());
            if (fromId == target.id()) {
                return true;
            }
            TableSchema stored = mirrored.definition.schema();
            int fromIndex = stored.findColumnIndex(fromId);
            fills.add(new ColumnFill(target.id(), fromId, null));
            return fromIndex >= 0
                    && stored.columns()
                            .get(fromIndex)
                            .type()
                            .removeCollation()
                            .equals(column.type().removeCollation())
                    && keepsValueAsText(column, target);
        }
        if (column.isComputed()
                || old.source().columns().stream().anyMatch(other -> other.number() > column.number())
                || !table.unpublishedNames().containsAll(old.source().unpublishedNames())) {
            return false;
        }
        // Rows that were stored without a column show its default.
        String value = ColumnDefaults.formatMissingValue(column, target.type());
        if (TableEditor.isDefaultTooLong(value)) {
            return false;
        }
        if (Objects.equals(target.defaultText(), value)
                && !old.staleColumnIds().contains(target.id())
                && !old.columnIds().containsValue(target.id())) {
            return true;
        }
        fills.add(new ColumnFill(target.id(), 0, value));
        return keepsValueAsText(column, target);
    }

    /** The text of a real denotes another value as a double, and that of money depends on the locale. */
    private boolean keepsValueAsText(PublishedColumn column, ColumnSchema target) {
        List<TypeKind> kinds = Stream.concat(
                        Stream.of(column.type()),
                        mirrored.definition.schema().columns().stream()
                                .filter(stored -> stored.id() == target.id())
                                .map(ColumnSchema::type))
                .map(DataType::getScalarKind)
                .toList();
        return !kinds.contains(TypeKind.MONEY) && !kinds.containsAll(List.of(TypeKind.REAL, TypeKind.DOUBLE));
    }

    private void claimByName(PublishedColumn column) {
        List<Integer> peerIds =
                peers.stream().map(peer -> peer.findColumnId(column.name())).toList();
        List<Integer> candidates = new ArrayList<>(peerIds);
        candidates.addFirst(mirrored.findVisibleColumnId(column.name()));
        candidates.add(mirrored.oldBinding.findColumnId(column.name()));
        for (int columnId : candidates) {
            // Taking over a column that only this source's other column filled would rewrite its rows for nothing.
            if (previous == null
                    || !previous.isLoaded()
                    || !previous.columnIds().containsValue(columnId)
                    || mirrored.definition.schema().keyColumnIds().contains(columnId)
                    || peerIds.contains(columnId)
                    || peers.stream().anyMatch(peer -> peer.releasedColumnIds().contains(columnId))) {
                claimColumn(column, columnId);
            }
        }
        if (columnIds.containsKey(column.number())) {
            mirrored.origin.excludedColumnNames.remove(column.name());
        }
    }

    /**
     * Returns whether an excluded column that is gone can have had the name of the new {@code column}, because a rename has freed that
     * name since {@code old} (journal/bugs/access76-backfill-of-a-renamed-excluded-column.md).
     */
    private boolean mayReplaceExcludedColumn(PublishedColumn column, TableMapping old) {
        List<PublishedColumn> oldColumns = old.source().columns();
        return !table.keyNames().contains(column.name())
                && oldColumns.stream()
                        .anyMatch(
                                other -> other.name().equals(column.name()) && table.findColumn(other.number()) != null)
                && oldColumns.stream()
                        .anyMatch(other -> mirrored.origin.excludedColumnNames.contains(other.name())
                                && table.findColumn(other.number()) == null);
    }

    private boolean takesExcludedName(PublishedColumn column) {
        return mirrored.origin.excludedColumnNames.contains(column.name())
                && !getPreviousName(column).equals(column.name())
                && !table.keyNames().contains(column.name());
    }

    /** Handles a column that is new to this source, and that the other shards have already renamed. */
    private void followFormerName(PublishedColumn column) {
        int columnId = mirrored.findFormerColumnId(column.name());
        if (getPreviousId(column) == 0
                && !mirrored.origin.excludedColumnNames.contains(column.name())
                && mirrored.oldBinding.findColumn(columnId) == null
                && !mirrored.oldBinding.releasedColumnIds().contains(columnId)
                && !MirroredTable.listBoundColumns(peers, columnId).isEmpty()) {
            claimColumn(column, columnId);
            mirrored.releasedColumnIds.add(columnId);
        }
    }

    /** Matches the column {@code number} with the one that a shard which has not renamed it yet calls {@code name}. */
    private void followTransientName(int number, String name) {
        PublishedColumn column = table.findColumn(number);
        if (column == null || !mirrored.isAlterable() || mirrored.origin.excludedColumnNames.contains(column.name())) {
            return;
        }
        // If this shard left a column that it shares, each could hide the other's for good.
        if (peers.stream()
                .flatMap(peer -> peer.columns().stream())
                .anyMatch(other -> other.name().equals(column.name())
                        || Objects.equals(other.columnId(), columnIds.get(number)))) {
            return;
        }
        for (TableBinding peer : peers) {
            int columnId = peer.findColumnId(name);
            if (mirrored.findColumn(columnId) != null && !columnIds.containsValue(columnId)) {
                columnIds.put(number, columnId);
                mirrored.origin.formerColumnIds.put(name, columnId);
                return;
            }
        }
    }

    private void recordReplacement(PublishedColumn column) {
        if (previous != null && isReplacement(column, previous.columnIds())) {
            mirrored.recordReplacement(columnIds.getOrDefault(column.number(), 0));
        }
    }

    /** Returns whether {@code column} takes over a mirrored column that another of the source's columns has filled. */
    private boolean isReplacement(PublishedColumn column, Map<Integer, Integer> previousIds) {
        int columnId = columnIds.getOrDefault(column.number(), 0);
        return previous != null
                && columnId != 0
                && columnId != previousIds.getOrDefault(column.number(), 0)
                && (mirrored.oldBinding.releasedColumnIds().contains(columnId) || previousIds.containsValue(columnId));
    }

    private void recordLineage(PublishedColumn column) {
        int previousId = referencedIds.getOrDefault(column.number(), 0);
        int columnId = columnIds.getOrDefault(column.number(), 0);
        if (isReplacement(column, referencedIds)) {
            lineage.reusedIds.add(columnId);
        }
        if (previousId != 0) {
            lineage.movedIds.put(previousId, columnId);
        }
        lineage.names.add(column.name());
        if (!getPreviousName(column).equals(column.name())) {
            lineage.lostNames.put(previousId, getPreviousName(column));
            lineage.successors.put(column.name(), new ColumnLineage.Successor(previousId, columnId));
        }
    }

    /** Finds a renamed column whose addition is in the catalog, but was not in the log when the last session ended. */
    private void recordUnsavedRename() {
        TableMapping saved = previous;
        if (saved == null || !saved.isLoaded()) {
            return;
        }
        List<TableBinding.Column> unsaved = new ArrayList<>(mirrored.oldBinding.columns());
        unsaved.removeIf(column -> column.columnId() == 0
                || referencedIds.containsValue(column.columnId())
                || saved.columnIds().containsValue(column.columnId()));
        List<PublishedColumn> added = new ArrayList<>(table.columns());
        added.removeIf(column -> column.number() <= saved.source().maxColumnNumber());
        // Without a gap in the new numbers, each unsaved column still exists.
        boolean hasNoGap =
                added.size() == table.maxColumnNumber() - saved.source().maxColumnNumber();
        added.removeIf(column -> unsaved.removeIf(other -> other.name().equals(column.name())));
        if (hasNoGap && unsaved.size() == 1 && added.size() == 1) {
            lineage.successors.put(
                    added.getFirst().name(),
                    new ColumnLineage.Successor(
                            unsaved.getFirst().columnId(),
                            columnIds.getOrDefault(added.getFirst().number(), 0)));
        }
    }

    private void recordMoves() {
        Map<Integer, Integer> movedIds = new HashMap<>();
        for (PublishedColumn column : table.columns()) {
            int columnId = columnIds.getOrDefault(column.number(), 0);
            if (referencedIds.getOrDefault(column.number(), columnId) != columnId
                    || lineage.reusedIds.contains(columnId)
                    || (previous != null && mirrored.getMovedColumnIds().containsKey(column.number()))) {
                movedIds.put(column.number(), columnId);
            }
        }
        mirrored.setMovedColumnIds(movedIds);
    }

    private void recordPreviousColumns() {
        if (previous == null) {
            return;
        }
        for (PublishedColumn column : previous.source().columns()) {
            int columnId = referencedIds.getOrDefault(column.number(), 0);
            if (table.findColumn(column.number()) == null && !lineage.movedIds.containsKey(columnId)) {
                lineage.lostNames.put(columnId, column.name());
            }
            if (previous.isLoaded()
                    && previous.tableId() == mirrored.definition.schema().id()
                    && previous.findFilledColumnId(column.number()) == columnId) {
                lineage.filledIds.add(columnId);
            }
        }
        lineage.lostNames.remove(0);
    }

    private void claimColumn(PublishedColumn column, int columnId) {
        if (mirrored.findColumn(columnId) != null
                && !columnIds.containsValue(columnId)
                && !retiredColumnIds.contains(columnId)
                && !revealsExcludedColumn(column, columnId)) {
            columnIds.putIfAbsent(column.number(), columnId);
        }
    }

    /** An excluded column returns only in a mirrored column that an operator has added for it, not in one whose name it takes. */
    private boolean revealsExcludedColumn(PublishedColumn column, int columnId) {
        if (mirrored.findColumn(getPreviousId(column)) != null
                || mirrored.definition.schema().keyColumnIds().contains(columnId)) {
            return false;
        }
        if (mirrored.origin.excludedColumnNames.contains(column.name())) {
            return columnId != mirrored.findVisibleColumnId(column.name())
                    || mirrored.origin.sourceColumnNames.containsKey(columnId);
        }
        String previousName = getPreviousName(column);
        return mirrored.origin.excludedColumnNames.contains(previousName)
                && (mirrored.releasedColumnIds.contains(columnId)
                        || peers.stream()
                                .anyMatch(peer -> peer.findColumn(columnId) != null
                                        && peer.columns().stream()
                                                .anyMatch(other -> other.name().equals(previousName))));
    }

    private void addColumn(PublishedColumn column) {
        Set<String> excludedNames = mirrored.origin.excludedColumnNames;
        if (excludedNames.contains(column.name()) || excludedNames.contains(getPreviousName(column))) {
            excludedNames.add(column.name());
            // A visible column of this name would show NULL in this source's rows.
            int namesakeId = mirrored.findVisibleColumnId(column.name());
            if (namesakeId != 0 && !columnIds.containsValue(namesakeId)) {
                mirrored.releasedColumnIds.add(namesakeId);
            }
            columnIds.put(column.number(), 0);
            return;
        }
        // It can be a copy of an excluded column. Its name is not excluded, so a mirrored column can be renamed to it.
        if (!excludedNames.isEmpty() && mirrored.findColumn(getPreviousId(column)) == null) {
            columnIds.put(column.number(), 0);
            return;
        }
        int columnId = mirrored.addHiddenColumn(column.type(), defaults.findMirroredDefault(column));
        columnIds.put(column.number(), columnId);
    }

    /** A shard that has not renamed the column yet has its values, but in another mirrored column. */
    private void recordRename(PublishedColumn column) {
        int previousId = getPreviousId(column);
        int columnId = columnIds.getOrDefault(column.number(), 0);
        if (!getPreviousName(column).equals(column.name())) {
            mirrored.origin.formerColumnIds.put(getPreviousName(column), columnId);
        }
        if (previousId != 0 && previousId != columnId && mirrored.releasedColumnIds.contains(previousId)) {
            mirrored.origin.bindings.replaceAll((_, binding) -> {
                TableBinding.Column old = binding.findColumn(previousId);
                return old == null
                                || old.name().equals(column.name())
                                || old.name().equals(HiddenColumns.formatName(previousId))
                                || binding.findColumn(columnId) != null
                        ? binding
                        : binding.withReleasedColumnIds(
                                Stream.concat(binding.releasedColumnIds().stream(), Stream.of(columnId))
                                        .collect(Collectors.toSet()));
            });
        }
    }

    private List<PublishedColumn> listUnmatched() {
        return table.columns().stream()
                .filter(column -> !columnIds.containsKey(column.number()))
                .toList();
    }

    private int getPreviousId(PublishedColumn column) {
        return previous == null ? 0 : previous.columnIds().getOrDefault(column.number(), 0);
    }

    private String getPreviousName(PublishedColumn column) {
        PublishedColumn old = previous == null ? null : previous.source().findColumn(column.number());
        return (old == null ? column : old).name();
    }
}
