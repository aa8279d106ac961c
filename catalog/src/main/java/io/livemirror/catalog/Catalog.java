package io.livemirror.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.livemirror.core.schema.TableSchema;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of the cluster's definitions. Maps are keyed and ordered by id. Tables, sources, views and
 * roles share one id sequence, and an id is never reused.
 *
 * @param definitionVersion the last version that changed more than the nodes, the placements and the content of writable tables, and so can change an
 *     answer; 0 if an earlier release wrote it
 * @param access null while it has its initial value, as it has below feature level 3
 * @param workspaces null while it is empty, as it is below feature level 3
 * @param reusedNames null if it is empty, as it is below feature level 3 and without a pushed source
 * @param indexes those of the mirrored tables
 * @param resourceGroups ordered by id, without the default group while that has its initial settings
 * @param minLogReplicaCount as {@code admin log-replicas} has set it, or 0; it is 0 below feature level 5
 * @param silentSources by source id; none below feature level 5
 */
public record Catalog(
        long version,
        long definitionVersion,
        String clusterId,
        ClusterIdentity identity,
        FeatureLevels features,
        int nextId,
        int servingReplicaCount,
        List<String> schemaNames,
        SortedMap<Integer, TableDefinition> tables,
        SortedMap<Integer, SourceDefinition> sources,
        SortedMap<Integer, ViewDefinition> views,
        SortedMap<Integer, RoleDefinition> roles,
        SortedMap<Integer, NodeDefinition> nodes,
        BindingRegistry bindings,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable AccessControl access,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Workspaces workspaces,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ReusedNames reusedNames,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<SecondaryIndex> indexes,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<NamedSnapshot> snapshots,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ResourceGroup> resourceGroups,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int minLogReplicaCount,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) SortedMap<Integer, SilentSource> silentSources) {
    /** The name of the database and of its first administrator. */
    public static final String DEFAULT_NAME = "livemirror";

    public static final int DEFAULT_SERVING_REPLICA_COUNT = 2;

    private static final int MIN_LOG_REPLICA_COUNT = 3;

    public Catalog {
        // Format version 1 has no identity.
        identity = Objects.requireNonNullElse(identity, ClusterIdentity.createInitial(clusterId));
        features = Objects.requireNonNullElse(features, FeatureLevels.NONE);
        schemaNames = List.copyOf(schemaNames);
        tables = copyMap(tables);
        sources = copyMap(sources);
        views = copyMap(views);
        roles = copyMap(roles);
        nodes = copyMap(nodes);
        bindings = Objects.requireNonNullElse(bindings, BindingRegistry.EMPTY);
        indexes = indexes == null ? List.of() : List.copyOf(indexes);
        snapshots = snapshots == null ? List.of() : List.copyOf(snapshots);
        resourceGroups = resourceGroups == null ? List.of() : List.copyOf(resourceGroups);
        silentSources = silentSources == null ? Collections.emptySortedMap() : copyMap(silentSources);
    }

    /** Returns version 1 of a new cluster, with the default schema and an administrator that has no password. */
    public static Catalog createInitial(String clusterId) {
        RoleDefinition administrator = new RoleDefinition(1, DEFAULT_NAME, true, true, null, Map.of(), List.of());
        return new Catalog(
                1,
                1,
                clusterId,
                ClusterIdentity.createInitial(clusterId),
                FeatureLevels.NONE,
                2,
                DEFAULT_SERVING_REPLICA_COUNT,
                List.of(TableSchema.DEFAULT_SCHEMA_NAME),
                new TreeMap<>(),
                new TreeMap<>(),
                new TreeMap<>(),
                new TreeMap<>(Map.of(administrator.id(), administrator)),
                new TreeMap<>(),
                BindingRegistry.EMPTY,
                null,
                null,
                null,
                List.of(),
                List.of(),
                List.of(),
                0,
                new TreeMap<>());
    }

    /** Returns how many nodes should hold each source's log, if the cluster has that many. */
    public int getLogReplicaCount() {
        return Math.max(Math.max(MIN_LOG_REPLICA_COUNT, minLogReplicaCount), servingReplicaCount);
    }

    /** Returns the distinct timestamps of the snapshots that are kept for silent sources. */
    public LongStream streamHeldSnapshots() {
        return silentSources.values().stream()
                .mapToLong(SilentSource::snapshotMicros)
                .filter(micros -> micros != SilentSource.NO_SNAPSHOT)
                .distinct();
    }

    public @Nullable TableDefinition findTable(String schemaName, String name) {
        return findFirst(
                tables.values(),
                table -> table.schema().name().equals(name)
                        && table.schema().schemaName().equals(schemaName));
    }

    public @Nullable TableSchema findTableSchema(int tableId) {
        TableDefinition table = tables.get(tableId);
        WritableTable writable = getWorkspaces().tables().get(tableId);
        return table != null ? table.schema() : writable != null ? writable.getSchema() : null;
    }

    /** Returns the indexes of a mirrored or a writable table, without its primary key. */
    public List<WritableTable.Index> listIndexes(int tableId) {
        WritableTable writable = getWorkspaces().tables().get(tableId);
        return writable != null
                ? writable.indexes()
                : indexes.stream()
                        .filter(index -> index.tableId() == tableId)
                        .map(index -> new WritableTable.Index(index.name(), index.columnIds(), false))
                        .toList();
    }

    /** Returns the first column of each index of a mirrored table. */
    public List<Integer> listIndexedColumnIds(int tableId) {
        List<Integer> columnIds = new ArrayList<>();
        for (SecondaryIndex index : indexes) {
            if (index.tableId() == tableId) {
                columnIds.add(index.columnIds().getFirst());
            }
        }
        return columnIds;
    }

    public Workspaces getWorkspaces() {
        return workspaces == null ? Workspaces.EMPTY : workspaces;
    }

    /** Returns a session's private copy of this version. */
    public Catalog withWorkspaces(Workspaces newWorkspaces) {
        CatalogEditor editor = new CatalogEditor(this);
        editor.updateWorkspaces(_ -> newWorkspaces);
        return editor.getCatalog();
    }

    /** Returns whether a view or a writable table has a name, so that no mirrored table can take it. */
    public boolean hasLocalRelation(String schemaName, String name) {
        return findView(schemaName, name) != null || getWorkspaces().findTable(schemaName, name) != null;
    }

    public @Nullable ViewDefinition findView(String schemaName, String name) {
        return findFirst(
                views.values(),
                view -> view.name().equals(name) && view.schemaName().equals(schemaName));
    }

    public @Nullable SourceDefinition findSource(String name) {
        return findFirst(sources.values(), source -> source.name().equals(name));
    }

    public @Nullable RoleDefinition findRole(String name) {
        return findFirst(roles.values(), role -> role.name().equals(name) && role.id() != RoleDefinition.PUBLIC_ID);
    }

    /** Returns all resource groups, starting with the default one. */
    public List<ResourceGroup> listResourceGroups() {
        List<ResourceGroup> groups = new ArrayList<>(resourceGroups);
        if (groups.isEmpty() || groups.getFirst().id() != ResourceGroup.INITIAL_DEFAULT.id()) {
            groups.addFirst(ResourceGroup.INITIAL_DEFAULT);
        }
        return groups;
    }

    public AccessControl getAccess() {
        return access == null ? AccessControl.INITIAL : access;
    }

    private static <T> @Nullable T findFirst(Collection<T> values, Predicate<T> predicate) {
        return values.stream().filter(predicate).findFirst().orElse(null);
    }

    private static <T> SortedMap<Integer, T> copyMap(SortedMap<Integer, T> map) {
        return Collections.unmodifiableSortedMap(new TreeMap<>(map));
    }
}
