package io.livemirror.catalog;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Transactions and cursors each keep a catalog version. Decoded ones would otherwise share no object. */
final class CatalogSharing {
    private CatalogSharing() {}

    /** Returns a catalog that equals {@code next}, and has the objects of {@code previous} wherever those are equal. */
    static Catalog reuseObjects(Catalog previous, Catalog next) {
        Workspaces workspaces = next.workspaces();
        if (workspaces != null) {
            Workspaces former = previous.getWorkspaces();
            workspaces = new Workspaces(
                    reuseValues(former.tables(), workspaces.tables()),
                    workspaces.quotaBytes(),
                    reuseObject(former.comments(), workspaces.comments()));
        }
        return new Catalog(
                next.version(),
                next.definitionVersion(),
                next.clusterId(),
                next.identity(),
                next.features(),
                next.nextId(),
                next.servingReplicaCount(),
                next.schemaNames(),
                reuseValues(previous.tables(), next.tables()),
                reuseValues(previous.sources(), next.sources()),
                reuseValues(previous.views(), next.views()),
                reuseValues(previous.roles(), next.roles()),
                next.nodes(),
                reuseObject(previous.bindings(), next.bindings()),
                next.access() == null ? null : reuseObject(previous.getAccess(), next.getAccess()),
                workspaces,
                next.reusedNames(),
                next.indexes(),
                next.snapshots(),
                next.resourceGroups(),
                next.minLogReplicaCount(),
                next.silentSources());
    }

    private static <T> SortedMap<Integer, T> reuseValues(Map<Integer, T> previous, Map<Integer, T> next) {
        TreeMap<Integer, T> values = new TreeMap<>(next);
        values.replaceAll((id, value) -> reuseObject(previous.getOrDefault(id, value), value));
        return values;
    }

    private static <T> T reuseObject(T previous, T next) {
        return previous.equals(next) ? previous : next;
    }
}
