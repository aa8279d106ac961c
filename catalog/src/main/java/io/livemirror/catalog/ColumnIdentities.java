package io.livemirror.catalog;

import io.livemirror.core.schema.ViewBinding;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/**
 * Tells which of a mirrored table's columns has the same source column in two catalogs. With several shards a mirrored column follows a
 * name, so a source's values can move to another id, or be replaced under theirs. Their identity moves with them.
 *
 * @param identitiesBySourceId by column id. An absent identity is the column's id, and a new one is negative.
 */
public record ColumnIdentities(Map<Integer, Map<Integer, Integer>> identitiesBySourceId) {
    public static final ColumnIdentities UNCHANGED = new ColumnIdentities(Map.of());

    public ColumnIdentities {
        identitiesBySourceId = Map.copyOf(identitiesBySourceId);
    }

    /**
     * Follows one reading of {@code sourceId}, whose values have moved from the keys of {@code movedIds} to its values, or to none for 0.
     * Other values have taken over {@code reusedIds}.
     */
    public ColumnIdentities withMoves(
            int sourceId,
            Map<Integer, Integer> movedIds,
            Set<Integer> reusedIds,
            IntPredicate columnExists,
            IntSupplier idAllocator) {
        Map<Integer, Integer> arrivals = new HashMap<>();
        Set<Integer> renewedIds = new HashSet<>(reusedIds);
        movedIds.forEach((fromId, toId) -> {
            if (!fromId.equals(toId)) {
                arrivals.put(toId, getIdentity(sourceId, fromId));
                renewedIds.add(fromId);
            }
        });
        if (renewedIds.isEmpty()) {
            return this;
        }
        Map<Integer, Integer> identities = new HashMap<>(identitiesBySourceId.getOrDefault(sourceId, Map.of()));
        renewedIds.stream().filter(columnExists::test).forEach(id -> identities.put(id, -idAllocator.getAsInt()));
        identities.putAll(arrivals);
        identities
                .entrySet()
                .removeIf(entry -> entry.getKey().equals(entry.getValue()) || !columnExists.test(entry.getKey()));
        Map<Integer, Map<Integer, Integer>> changed = new HashMap<>(identitiesBySourceId);
        changed.compute(sourceId, (_, _) -> identities.isEmpty() ? null : Map.copyOf(identities));
        return new ColumnIdentities(changed);
    }

    /** Returns the ids that the values of {@code sourceIds} in {@code columnId} have in {@code later}, with 0 for replaced ones. */
    public Set<Integer> listLaterIds(Collection<Integer> sourceIds, int columnId, ColumnIdentities later) {
        if (sourceIds.isEmpty() || equals(later)) {
            return Set.of(columnId);
        }
        Set<Integer> columnIds = new HashSet<>();
        sourceIds.forEach(sourceId -> columnIds.add(later.findColumnId(sourceId, getIdentity(sourceId, columnId))));
        return columnIds;
    }

    /** Returns whether {@code view}, as {@code later} has it, reads a column that had other values of an active source in {@code earlier}. */
    public static boolean readsOtherValues(ViewDefinition view, Catalog earlier, Catalog later) {
        ViewBinding binding = view.binding();
        return binding != null
                && binding.references().stream()
                        .filter(reference -> reference.relationIndex() >= 0)
                        .anyMatch(reference -> readsOtherValues(
                                reference,
                                view.referencedRelationIds().get(reference.relationIndex()),
                                earlier,
                                later));
    }

    /** Returns the active sources that fill {@code tableId}. */
    public static Set<Integer> listSourceIds(Catalog catalog, int tableId) {
        Set<Integer> sourceIds = new HashSet<>();
        catalog.bindings().getOrigin(tableId).groups().forEach(group -> sourceIds.addAll(group.sourceIds()));
        sourceIds.removeIf(id -> {
            SourceDefinition source = catalog.sources().get(id);
            return source == null || source.staged();
        });
        return sourceIds;
    }

    private static boolean readsOtherValues(
            ViewBinding.Reference reference, int tableId, Catalog earlier, Catalog later) {
        ColumnIdentities former = earlier.bindings().getColumnIdentities(tableId);
        ColumnIdentities current = later.bindings().getColumnIdentities(tableId);
        return !former.equals(current)
                && listSourceIds(earlier, tableId).stream()
                        .anyMatch(sourceId -> reference.columns().stream()
                                .map(column -> column.getTarget(sourceId))
                                .flatMap(target -> Stream.of(target.id(), target.backfillId()))
                                .anyMatch(id -> id != null
                                        && former.getIdentity(sourceId, id) != current.getIdentity(sourceId, id)));
    }

    private int getIdentity(int sourceId, int columnId) {
        return identitiesBySourceId.getOrDefault(sourceId, Map.of()).getOrDefault(columnId, columnId);
    }

    private int findColumnId(int sourceId, int identity) {
        return identitiesBySourceId.getOrDefault(sourceId, Map.of()).entrySet().stream()
                .filter(entry -> entry.getValue() == identity)
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(identity > 0 && getIdentity(sourceId, identity) == identity ? identity : 0);
    }
}
