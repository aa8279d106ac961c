package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.Grant;
import io.livemirror.catalog.Grant.Privilege;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.TableBinding;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/**
 * Makes the column grants of a table follow each source's columns. A role can read a mirrored column while no source fills it
 * from a column that the role was not granted. Otherwise, the grant is pending for the sources whose column it was granted.
 */
final class ColumnGrantUpdater {
    private final int tableId;
    private final int sourceId;
    private final Map<Integer, TableBinding> bindings;
    private final ColumnLineage lineage;

    /** {@code bindings} are by source id, and include the moves that {@code lineage} has for {@code sourceId}. */
    ColumnGrantUpdater(int tableId, int sourceId, Map<Integer, TableBinding> bindings, ColumnLineage lineage) {
        this.tableId = tableId;
        this.sourceId = sourceId;
        this.bindings = bindings;
        this.lineage = lineage;
    }

    /** {@code isNewTable} is whether the source had neither this table nor another in the mirrored one, so it has moved no values. */
    void updateRoles(CatalogEditor editor, boolean isNewTable) {
        Catalog catalog = editor.getCatalog();
        for (RoleDefinition role : catalog.roles().values()) {
            Set<Grant> oldGrants = role.grants().stream()
                    .filter(grant ->
                            grant.objectId() == tableId && !grant.columnIds().isEmpty())
                    .collect(Collectors.toSet());
            if (oldGrants.stream().anyMatch(this::needsUpdate)) {
                Set<Grant> newGrants = deriveGrants(isNewTable ? extendGrants(oldGrants, catalog) : oldGrants);
                List<Grant> grants = new ArrayList<>(role.grants());
                grants.removeIf(grant -> oldGrants.contains(grant) && !newGrants.contains(grant));
                newGrants.stream().filter(grant -> !oldGrants.contains(grant)).forEach(grants::add);
                editor.putRole(role.withGrants(grants));
            }
        }
    }

    /** A grant that is pending only because of staged sources covers a new table, as it would without them. */
    private Set<Grant> extendGrants(Set<Grant> grants, Catalog catalog) {
        List<Integer> activeIds = bindings.keySet().stream()
                .filter(id -> id != sourceId
                        && !Objects.requireNonNull(catalog.sources().get(id)).staged())
                .toList();
        Set<Grant> extended = new HashSet<>(grants);
        for (Grant grant : grants) {
            IntFunction<Grant> copier = id -> new Grant(Privilege.PENDING_SELECT, tableId, grant.columnIds(), id);
            if (activeIds.stream().allMatch(id -> grants.contains(copier.apply(id)) || !hasValues(id, grant))
                    && activeIds.contains(grant.sourceId())) {
                extended.add(copier.apply(sourceId));
            }
        }
        return extended;
    }

    private boolean hasValues(int ownerId, Grant grant) {
        TableBinding binding = Objects.requireNonNull(bindings.get(ownerId));
        return grant.columnIds().stream()
                .anyMatch(id -> binding.findColumn(id) != null
                        || binding.releasedColumnIds().contains(id));
    }

    private boolean needsUpdate(Grant grant) {
        return grant.privilege() == Privilege.PENDING_SELECT
                || grant.columnIds().stream().anyMatch(id -> lineage.findCurrentId(id) != id);
    }

    private Set<Grant> deriveGrants(Set<Grant> oldGrants) {
        Map<Integer, Set<Integer>> grantedIdsBySource = new HashMap<>();
        bindings.keySet().forEach(id -> grantedIdsBySource.put(id, listGrantedIds(oldGrants, id)));
        Set<Integer> columnIds = new TreeSet<>();
        grantedIdsBySource.values().forEach(columnIds::addAll);
        Set<Integer> readableIds = listGrantedIds(oldGrants, 0);
        Set<Grant> grants = new LinkedHashSet<>();
        for (int columnId : columnIds) {
            List<Grant> pendingGrants = new ArrayList<>();
            boolean isReadable = true;
            for (Map.Entry<Integer, TableBinding> source : bindings.entrySet()) {
                boolean isFilled = source.getValue().findColumn(columnId) != null;
                if (!grantedIdsBySource.getOrDefault(source.getKey(), Set.of()).contains(columnId)) {
                    // A released column can still have the source's former values.
                    isReadable &= !isFilled
                            && (readableIds.contains(columnId)
                                    || !source.getValue().releasedColumnIds().contains(columnId));
                } else if (isFilled) {
                    pendingGrants.add(new Grant(Privilege.PENDING_SELECT, tableId, List.of(columnId), source.getKey()));
                }
            }
            if (isReadable) {
                grants.add(new Grant(Privilege.SELECT, tableId, List.of(columnId)));
            } else {
                grants.addAll(pendingGrants);
            }
        }
        return grants;
    }

    /** Returns the mirrored columns that have the granted values of the source {@code ownerId}, or for 0, had those of all. */
    private Set<Integer> listGrantedIds(Set<Grant> grants, int ownerId) {
        Set<Integer> columnIds = new HashSet<>();
        for (Grant grant : grants) {
            if (grant.sourceId() == null || grant.sourceId() == ownerId) {
                grant.columnIds().forEach(id -> columnIds.add(ownerId == sourceId ? lineage.findCurrentId(id) : id));
            }
        }
        columnIds.remove(0);
        return columnIds;
    }
}
