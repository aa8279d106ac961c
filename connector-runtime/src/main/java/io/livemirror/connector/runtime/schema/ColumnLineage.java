package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.ColumnIdentities;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.connector.runtime.schema.PublicationReconciler.CopyFinder;
import io.livemirror.core.schema.ViewBinding;
import io.livemirror.core.schema.ViewBinding.Reference;
import io.livemirror.core.schema.ViewBinding.Target;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How one reading has moved a source's columns among the mirrored columns, all by id. With several shards a mirrored column
 * follows a name, while a view follows the source's column.
 */
final class ColumnLineage {
    /** By the column that a source's column filled, the one that it fills now. */
    final Map<Integer, Integer> movedIds = new HashMap<>();

    /** The columns that another of the source's columns has taken over. */
    final Set<Integer> reusedIds = new HashSet<>();

    /** By its new name, each of the source's columns that was renamed. */
    final Map<String, Successor> successors = new HashMap<>();

    /** By the column that a renamed or dropped column filled, its previous name on the source. */
    final Map<Integer, String> lostNames = new HashMap<>();

    /** The names of the source's columns. */
    final Set<String> names = new HashSet<>();

    /** The columns that had the source's values in all rows before the reading, in the order in which the source added them. */
    final List<Integer> filledIds = new ArrayList<>();

    private final MirroredTable mirrored;

    record Successor(int previousId, int id) {}

    ColumnLineage(MirroredTable mirrored) {
        this.mirrored = mirrored;
    }

    /** Records a column that the source has added and renamed to {@code name} since the last reading, so it is younger than every view. */
    void addNewSuccessor(String name, int columnId) {
        successors.put(name, new Successor(Integer.MAX_VALUE, columnId));
    }

    /** Call it once the mirrored table {@code tableId} has its new definition. */
    void updateViews(CatalogEditor editor, int tableId, int sourceId, CopyFinder copyFinder) {
        for (ViewDefinition view : editor.getCatalog().views().values()) {
            ViewBinding binding = view.binding();
            int relationIndex = view.referencedRelationIds().indexOf(tableId);
            if (binding != null && relationIndex >= 0) {
                editor.putView(view.withBinding(binding.withReferences(binding.references().stream()
                        .map(reference -> reference.relationIndex() == relationIndex
                                ? updateReference(reference, sourceId, copyFinder)
                                : reference)
                        .toList())));
            }
        }
    }

    /** Lets a query on an earlier catalog tell which columns the present grants and policies mean. */
    void updateIdentities(CatalogEditor editor, int tableId, int sourceId) {
        ColumnIdentities identities = editor.getBindings()
                .getColumnIdentities(tableId)
                .withMoves(sourceId, movedIds, reusedIds, id -> mirrored.findColumn(id) != null, editor::allocateId);
        editor.setBindings(editor.getBindings().withColumnIdentities(tableId, identities));
    }

    private Reference updateReference(Reference reference, int sourceId, CopyFinder copyFinder) {
        return reference.withColumns(reference.columns().stream()
                .map(column -> {
                    Target target = updateTarget(column.getTarget(sourceId), reference.nextColumnId(), copyFinder);
                    if (target.equals(column.getTarget(sourceId))
                            && column.sourceTargets().isEmpty()) {
                        return column;
                    }
                    Map<Integer, Target> targets = new HashMap<>();
                    mirrored.origin.bindings.keySet().forEach(id -> targets.put(id, column.getTarget(id)));
                    targets.put(sourceId, target);
                    return column.withTargets(targets);
                })
                .toList());
    }

    /**
     * A successor counts as a backfill if it is younger than the view, so its id was at least {@code nextColumnId}, or if it was a
     * copy of the target when that lost its name.
     */
    private Target updateTarget(Target target, int nextColumnId, CopyFinder copyFinder) {
        int oldBackfillId = Objects.requireNonNullElse(target.backfillId(), 0);
        Set<String> formerNames = new TreeSet<>(target.formerNames());
        Stream.of(target.id(), oldBackfillId)
                .map(lostNames::get)
                .filter(Objects::nonNull)
                .forEach(formerNames::add);
        Successor successor = formerNames.stream()
                .map(successors::get)
                .filter(candidate -> candidate != null && candidate.previousId != target.id())
                .findFirst()
                .orElse(null);
        formerNames.removeAll(names);
        Set<Integer> copyIds = findCopyIds(target, successor, nextColumnId, copyFinder);
        int backfillId =
                successor != null && (successor.previousId >= nextColumnId || copyIds.contains(successor.previousId))
                        ? successor.id
                        : findCurrentId(oldBackfillId);
        int id = findCurrentId(target.id());
        if (mirrored.findColumn(backfillId) == null) {
            // A dropped column keeps its id and its copies, because a later reading can bring its successor.
            return new Target(
                    id,
                    null,
                    formerNames,
                    copyIds.stream()
                            .map(this::findCurrentId)
                            .filter(copyId -> !formerNames.isEmpty() && mirrored.findColumn(copyId) != null)
                            .collect(Collectors.toSet()));
        }
        return mirrored.findColumn(id) == null
                ? new Target(backfillId, null)
                : new Target(id, backfillId, formerNames, Set.of());
    }

    /** Compares the values if this reading drops the target or brings its successor. Only a younger column can be a copy. */
    private Set<Integer> findCopyIds(
            Target target, @Nullable Successor successor, int nextColumnId, CopyFinder copyFinder) {
        boolean isDropped = lostNames.containsKey(target.id()) && !movedIds.containsKey(target.id());
        if (!target.copyIds().isEmpty() || !filledIds.contains(target.id()) || (successor == null && !isDropped)) {
            return target.copyIds();
        }
        Set<Integer> candidateIds = filledIds.stream()
                .skip(filledIds.indexOf(target.id()) + 1L)
                .filter(id -> id < nextColumnId
                        && (successor == null ? target.backfillId() == null : id == successor.previousId))
                .collect(Collectors.toSet());
        return candidateIds.isEmpty()
                ? Set.of()
                : copyFinder.findCopies(mirrored.definition.schema().id(), target.id(), candidateIds);
    }

    /** Returns the column that has the source's former values of {@code columnId}, or 0 if others have replaced them. */
    int findCurrentId(int columnId) {
        return movedIds.getOrDefault(columnId, reusedIds.contains(columnId) ? 0 : columnId);
    }
}
