package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.HiddenColumns;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableBinding;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.connector.runtime.schema.PublicationReconciler.Input;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.core.schema.ColumnSchema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the columns that a database can have renamed before the mirror first read its table. Their values are stored, but queries on
 * them fail until a source without such a problem has the same names, or RELOAD TABLE confirms the match
 * (journal/bugs/j2-new-source-is-matched-by-names.md).
 */
public final class UnprovenColumns {
    private static final String REMEDY =
            "; give all sources the same columns, or run ALTER SOURCE ... RELOAD TABLE to match them by name";
    private static final String REUSE_REMEDY =
            "; check the views and grants of the table, and run ALTER SOURCE ... RELOAD TABLE to match its columns by name";
    private static final String MISSING = "is missing, and this source can have it under another name" + REMEDY;
    private static final String NEW = "is missing on another source, which can have it under another name" + REMEDY;
    private static final String REUSED =
            "can have taken the name of a renamed column, because the sources' columns differ" + REUSE_REMEDY;

    /** Only release 0.6.0 has stored it. */
    private static final String REBUILT =
            "can have taken the name of a renamed column before the source replaced its table" + REUSE_REMEDY;

    private static final Set<String> PROBLEMS = Set.of(MISSING, NEW, REUSED, REBUILT);

    private final Input input;
    private final MirroredTable mirrored;
    private final PublishedTable table;
    private final Map<Integer, Integer> columnIds;
    private final int tableId;

    /** The origin before this edit. */
    private final TableOrigin stored;

    /** The bindings of the other databases that queries can read together with this one. */
    private final List<TableBinding> peers = new ArrayList<>();

    /** {@code columnIds} is by column number, and the source's binding in {@code mirrored} must already have them. */
    UnprovenColumns(Input input, MirroredTable mirrored, PublishedTable table, Map<Integer, Integer> columnIds) {
        this.input = input;
        this.mirrored = mirrored;
        this.table = table;
        this.columnIds = columnIds;
        tableId = mirrored.definition.schema().id();
        stored = mirrored.catalog.bindings().getOrigin(tableId);
        mirrored.origin.bindings.forEach((sourceId, binding) -> {
            SourceDefinition source =
                    Objects.requireNonNull(mirrored.catalog.sources().get(sourceId));
            if (sourceId != input.sourceId()
                    && source.origin() != null
                    && (!source.staged() || stored.createdStaged() || !mirrored.isAlterable())) {
                peers.add(binding);
            }
        });
    }

    /** Returns whether {@code column} stands for a mirrored column that the source lacks. */
    public static boolean isMissing(TableBinding.Column column) {
        return MISSING.equals(column.problem());
    }

    static boolean isUnproven(TableBinding.Column column) {
        return column.problem() != null && PROBLEMS.contains(column.problem());
    }

    /** Returns the problems by mirrored column id, including those of columns that the source does not fill. */
    Map<Integer, String> findProblems(@Nullable TableMapping previous) {
        Set<String> names = listNames(Objects.requireNonNull(mirrored.origin.bindings.get(input.sourceId())));
        List<TableBinding> equalPeers = mirrored.listPeerBindings().stream()
                .filter(peer -> listNames(peer).equals(names))
                .toList();
        boolean hasProvenPeer =
                equalPeers.stream().anyMatch(peer -> peer.columns().stream().noneMatch(UnprovenColumns::isUnproven));
        Map<Integer, String> problems = new HashMap<>();
        if (previous != null && !previous.columnIds().isEmpty()) {
            if (previous.reloadCount() != input.reloadCounts().applyAsInt(tableId)) {
                return problems;
            }
        } else {
            TableMapping replaced = input.mappings().values().stream()
                    .filter(mapping -> TableReplacement.findCurrentId(mirrored.catalog, mapping.tableId()) == tableId)
                    .findFirst()
                    .orElse(null);
            // Otherwise the mirror has seen the source replace its own table, as in a swap.
            if (replaced == null
                    || replaced.hasDiscardedOid()
                    || replaced.columnIds().isEmpty()) {
                equalPeers.forEach(peer -> copyProblems(peer, problems));
                compareColumns(replaced == null || replaced.columnIds().isEmpty() ? null : replaced, problems);
            }
        }
        copyProblems(mirrored.oldBinding, problems);
        problems.entrySet().removeIf(entry -> switch (entry.getValue()) {
            case MISSING ->
                hasProvenPeer || !isUnfilled(entry.getKey()) || mirrored.releasedColumnIds.contains(entry.getKey());
            case NEW -> hasProvenPeer || peers.stream().allMatch(peer -> peer.findColumn(entry.getKey()) != null);
            default -> hasProvenPeer;
        });
        problems.entrySet()
                .removeIf(entry -> !entry.getValue().equals(MISSING) && !columnIds.containsValue(entry.getKey()));
        problems.remove(0);
        return problems;
    }

    private void copyProblems(TableBinding binding, Map<Integer, String> problems) {
        for (TableBinding.Column column : binding.columns()) {
            if (isUnproven(column)) {
                problems.put(
                        isMissing(column) ? mirrored.findVisibleColumnId(column.name()) : column.columnId(),
                        Objects.requireNonNull(column.problem()));
            }
        }
    }

    /** {@code replaced} is the table in the source's previous database, if there was one. */
    private void compareColumns(@Nullable TableMapping replaced, Map<Integer, String> problems) {
        // A source leaves outdated types when it is dropped.
        boolean followsDroppedSource =
                peers.stream().allMatch(peer -> peer.columns().isEmpty())
                        && !stored.outdatedTypeColumnIds().isEmpty();
        List<Integer> knownIds = replaced != null
                ? listColumnIds(replaced.source(), replaced.columnIds())
                : mirrored.definition.schema().columns().stream()
                        .filter(column -> !HiddenColumns.isHidden(column))
                        .map(ColumnSchema::id)
                        .toList();
        Map<Integer, String> renames = findRenames(knownIds);
        if (!renames.isEmpty()
                && (replaced != null
                        || followsDroppedSource
                        || !peers.isEmpty()
                        || input.hasIrreplaceableRows().test(tableId))) {
            problems.putAll(renames);
        }
    }

    /** A renamed column keeps its position, and a column that is added under its name follows it. */
    private Map<Integer, String> findRenames(List<Integer> knownIds) {
        List<Integer> missingIds = knownIds.stream().filter(this::isUnfilled).toList();
        List<Integer> newIds = new ArrayList<>();
        Map<Integer, String> problems = new HashMap<>();
        for (PublishedColumn column : table.columns()) {
            int columnId = columnIds.getOrDefault(column.number(), 0);
            int knownIndex = knownIds.indexOf(columnId);
            if (isNew(column.name(), columnId, knownIndex >= 0)) {
                newIds.add(columnId);
            } else if (knownIndex >= 0
                    && (!newIds.isEmpty()
                            || (!missingIds.isEmpty() && knownIds.indexOf(missingIds.getFirst()) < knownIndex)
                            || missingIds.contains(mirrored.findFormerColumnId(column.name())))) {
                problems.put(columnId, REUSED);
            }
        }
        boolean hasNewColumn = !newIds.isEmpty()
                || table.unpublishedNames().stream()
                        .anyMatch(name -> isNew(name, 0, false)
                                && peers.stream()
                                        .noneMatch(peer -> listNames(peer).contains(name)));
        if (!problems.isEmpty() || (hasNewColumn && !missingIds.isEmpty())) {
            newIds.forEach(columnId -> problems.put(columnId, NEW));
            missingIds.forEach(columnId -> problems.put(columnId, MISSING));
        }
        return problems;
    }

    /** A column that the operator or another source has dropped is not new. */
    private boolean isNew(String name, int columnId, boolean isKnown) {
        if (columnId == 0) {
            return !stored.excludedColumnNames().contains(name);
        }
        return (!isKnown || isMissingOnPeer(columnId))
                && peers.stream().noneMatch(peer -> peer.releasedColumnIds().contains(columnId));
    }

    private boolean isMissingOnPeer(int columnId) {
        return peers.stream().anyMatch(peer -> !peer.columns().isEmpty() && peer.findColumn(columnId) == null);
    }

    /** A column that the source has but does not publish has its own problem. */
    private boolean isUnfilled(int columnId) {
        return !columnIds.containsValue(columnId)
                && table.unpublishedNames().stream().noneMatch(name -> mirrored.findVisibleColumnId(name) == columnId);
    }

    private static List<Integer> listColumnIds(PublishedTable table, Map<Integer, Integer> columnIds) {
        return table.columns().stream()
                .map(column -> columnIds.getOrDefault(column.number(), 0))
                .filter(columnId -> columnId != 0)
                .toList();
    }

    private static Set<String> listNames(TableBinding binding) {
        return binding.columns().stream()
                .filter(column -> !isMissing(column))
                .map(TableBinding.Column::name)
                .collect(Collectors.toSet());
    }
}
