package io.livemirror.connector.postgres.schema;

import io.livemirror.cluster.catalog.CatalogEditor;
import io.livemirror.cluster.catalog.ViewDefinition;
import io.livemirror.core.schema.ViewBinding;
import io.livemirror.core.schema.ViewBinding.Reference;
import io.livemirror.core.schema.ViewBinding.Target;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * How one reading has moved a source's columns among the mirrored columns, all by id. With several shards a mirrored column
 * follows a name, while a view follows the source's column.
 */
final class ColumnLineage {
    /** By the column that a source's column filled, the one that it fills now. */
    final Map<Integer, Integer> movedIds = new HashMap<>();

    /** The columns that another of the source's columns has taken over. */
    final Set<Integer> reusedIds = new HashSet<>();

    /** By the column that last had a name, the source's column that was renamed to that name. */
    final Map<Integer, Successor> successors = new HashMap<>();

    private final MirroredTable mirrored;

    record Successor(int previousId, int id) {}

    ColumnLineage(MirroredTable mirrored) {
        this.mirrored = mirrored;
    }

    /** Call it once the mirrored table {@code tableId} has its new definition. */
    void updateViews(CatalogEditor editor, int tableId, int sourceId) {
        for (ViewDefinition view : editor.getCatalog().views().values()) {
            ViewBinding binding = view.binding();
            int relationIndex = view.referencedRelationIds().indexOf(tableId);
            if (binding != null && relationIndex >= 0) {
                editor.putView(view.withBinding(binding.withReferences(binding.references().stream()
                        .map(reference -> reference.relationIndex() == relationIndex
                                ? updateReference(reference, sourceId)
                                : reference)
                        .toList())));
            }
        }
    }

    private Reference updateReference(Reference reference, int sourceId) {
        return reference.withColumns(reference.columns().stream()
                .map(column -> {
                    Target target = updateTarget(column.getTarget(sourceId), reference.nextColumnId());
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

    /** A successor counts as a backfill if it is younger than the view, so its id was at least {@code nextColumnId}. */
    private Target updateTarget(Target target, int nextColumnId) {
        int oldBackfillId = Objects.requireNonNullElse(target.backfillId(), 0);
        Successor successor = successors.getOrDefault(target.id(), successors.get(oldBackfillId));
        int backfillId =
                successor != null && successor.previousId >= nextColumnId ? successor.id : findCurrentId(oldBackfillId);
        int id = findCurrentId(target.id());
        if (mirrored.findColumn(backfillId) == null) {
            // A dropped column keeps its id, because a later reading can bring its successor.
            return new Target(id, null);
        }
        return mirrored.findColumn(id) == null ? new Target(backfillId, null) : new Target(id, backfillId);
    }

    /** Returns the column that has the source's former values of {@code columnId}, or 0 if others have replaced them. */
    private int findCurrentId(int columnId) {
        return movedIds.getOrDefault(columnId, reusedIds.contains(columnId) ? 0 : columnId);
    }
}
