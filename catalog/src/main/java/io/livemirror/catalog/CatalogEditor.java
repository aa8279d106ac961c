package io.livemirror.catalog;

import io.livemirror.protocol.transport.FeatureRange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the catalog version that follows another. A put adds a definition or replaces the one with its id. */
public final class CatalogEditor {
    private final Catalog base;
    private final List<String> schemaNames;
    private final SortedMap<Integer, TableDefinition> tables;
    private final SortedMap<Integer, SourceDefinition> sources;
    private final SortedMap<Integer, ViewDefinition> views;
    private final SortedMap<Integer, RoleDefinition> roles;
    private final SortedMap<Integer, NodeDefinition> nodes;
    private final List<SecondaryIndex> indexes;
    private final List<NamedSnapshot> snapshots;
    private final SortedMap<Integer, ResourceGroup> resourceGroups = new TreeMap<>();
    private ClusterIdentity identity;
    private BindingRegistry bindings;
    private AccessControl access;
    private Workspaces workspaces;
    private ReusedNames reusedNames;
    private FeatureLevels features;
    private int nextId;
    private int servingReplicaCount;
    private int minLogReplicaCount;
    private SortedMap<Integer, SilentSource> silentSources;

    public CatalogEditor(Catalog base) {
        this.base = base;
        schemaNames = new ArrayList<>(base.schemaNames());
        tables = new TreeMap<>(base.tables());
        sources = new TreeMap<>(base.sources());
        views = new TreeMap<>(base.views());
        roles = new TreeMap<>(base.roles());
        nodes = new TreeMap<>(base.nodes());
        indexes = new ArrayList<>(base.indexes());
        snapshots = new ArrayList<>(base.snapshots());
        base.resourceGroups().forEach(this::putResourceGroup);
        identity = base.identity();
        bindings = base.bindings();
        access = base.getAccess();
        workspaces = base.getWorkspaces();
        reusedNames = Objects.requireNonNullElse(base.reusedNames(), ReusedNames.EMPTY);
        features = base.features();
        nextId = base.nextId();
        servingReplicaCount = base.servingReplicaCount();
        minLogReplicaCount = base.minLogReplicaCount();
        silentSources = base.silentSources();
    }

    /** Returns the catalog with the edits so far, and the version of the base. */
    public Catalog getCatalog() {
        return buildVersion(base.version(), base.definitionVersion(), identity);
    }

    public int allocateId() {
        return nextId++;
    }

    /** Adds a source on the least loaded nodes. */
    public SourceDefinition createSource(String name, boolean staged, @Nullable SourceOrigin origin) {
        Placement placement = InitialPlacement.choose(getCatalog());
        SourceDefinition source = new SourceDefinition(allocateId(), name, staged, false, placement, origin);
        putSource(source);
        return source;
    }

    public void addSchema(String name) {
        if (!schemaNames.contains(name)) {
            schemaNames.add(name);
        }
    }

    /** Adds a schema to which a source moves rows of {@code previousName}. Only the roles that could use that one can use it. */
    public void addSuccessorSchema(String name, String previousName) {
        addSchema(name);
        access = access.withNamespace(name, access.getNamespace(previousName).createSuccessor());
    }

    public void removeSchema(String name) {
        schemaNames.remove(name);
        workspaces = workspaces.withQuota(name, Workspaces.DEFAULT_QUOTA_BYTES);
        access = access.withoutSchema(name);
    }

    public void putTable(TableDefinition table) {
        putSuccessorTable(tables.get(table.schema().id()), table);
    }

    /** Like {@link #putTable}, but {@code table} continues {@code previous} even if its id differs. */
    public void putSuccessorTable(@Nullable TableDefinition previous, TableDefinition table) {
        tables.put(table.schema().id(), table);
        updateReusedNames(names -> names.withTable(previous, table));
        if (previous == null) {
            initializeRights(table.schema().id(), table.schema().schemaName(), AccessControl.SUPERUSERS_ID, false);
        } else {
            List<SecondaryIndex> followed = indexes.stream()
                    .flatMap(index -> Stream.ofNullable(
                            index.tableId() == previous.schema().id()
                                    ? index.followTable(previous.schema(), table.schema())
                                    : index))
                    .toList();
            indexes.clear();
            indexes.addAll(followed);
        }
    }

    /** Replaces the indexes of a mirrored or a writable table. */
    public void setIndexes(int tableId, List<WritableTable.Index> tableIndexes) {
        WritableTable writable = workspaces.tables().get(tableId);
        if (writable != null) {
            putWritableTable(writable.withIndexes(tableIndexes));
        } else {
            indexes.removeIf(index -> index.tableId() == tableId);
            tableIndexes.forEach(index -> indexes.add(new SecondaryIndex(index.name(), tableId, index.columnIds())));
        }
    }

    /** Makes {@code creatorId} the owner of a new relation, and applies its default privileges. */
    public void initializeRights(int relationId, String schemaName, int creatorId, boolean isWritable) {
        access = access.withOwner(relationId, creatorId);
        for (AccessControl.DefaultPrivilege entry : access.defaultPrivileges()) {
            if (entry.appliesTo(creatorId, schemaName) && (isWritable || entry.privilege() == Grant.Privilege.SELECT)) {
                RoleDefinition grantee = Objects.requireNonNull(roles.get(entry.granteeId()));
                putRole(grantee.withGrants(AccessControl.setElement(
                        grantee.grants(), new Grant(entry.privilege(), relationId, List.of()), true)));
            }
        }
    }

    /** Gives a table without row security that of {@code fromId}, and returns the copies of the hidden views, which still read that one. */
    public Set<Integer> copyRowSecurity(int fromId, int toId) {
        RowSecurity original = access.getRowSecurity(fromId);
        Set<Integer> viewIds = new HashSet<>();
        if (access.getRowSecurity(toId).equals(RowSecurity.NONE)) {
            RowSecurity copy = new RowSecurity(original.isEnabled(), original.isForced(), List.of());
            for (RowSecurity.Policy policy : original.policies()) {
                ViewDefinition view = Objects.requireNonNull(views.get(policy.viewId()));
                int viewId = allocateId();
                putView(new ViewDefinition(
                        viewId,
                        view.schemaName(),
                        policy.name() + "_" + viewId,
                        view.columnNames(),
                        view.queryText(),
                        view.referencedRelationIds(),
                        view.binding()));
                copy = copy.withPolicy(policy.withView(viewId));
                viewIds.add(viewId);
            }
            access = access.withRowSecurity(toId, copy);
        }
        return viewIds;
    }

    public void updateWorkspaces(UnaryOperator<Workspaces> update) {
        workspaces = update.apply(workspaces);
    }

    public void putWritableTable(WritableTable table) {
        workspaces = workspaces.withTable(table);
    }

    public void updateAccess(UnaryOperator<AccessControl> update) {
        access = update.apply(access);
    }

    /** Without a pushed source no log has former names, so the records are discarded. */
    public void updateReusedNames(UnaryOperator<ReusedNames> update) {
        boolean hasPushedSource = sources.values().stream().anyMatch(source -> source.origin() == null);
        reusedNames = hasPushedSource ? update.apply(reusedNames) : ReusedNames.EMPTY;
    }

    public BindingRegistry getBindings() {
        return bindings;
    }

    public void setBindings(BindingRegistry registry) {
        bindings = registry;
    }

    public void putOrigin(int tableId, TableOrigin origin) {
        bindings = bindings.withOrigin(tableId, origin);
    }

    public void putSource(SourceDefinition source) {
        sources.put(source.id(), source);
    }

    public void putView(ViewDefinition view) {
        views.put(view.id(), view);
    }

    public void putRole(RoleDefinition role) {
        roles.put(role.id(), role);
    }

    /** Removes the table, source, view, role or resource group with {@code id}, and every right on it or of it. */
    public void removeObject(int id) {
        TableDefinition table = tables.remove(id);
        sources.remove(id);
        updateReusedNames(names -> table == null ? names : names.withFormerName(table.schema()));
        views.remove(id);
        roles.remove(id);
        roles.replaceAll((_, role) -> role.withoutObject(id));
        bindings = bindings.withoutReplacements(id);
        workspaces = workspaces.withoutRelation(id);
        access = access.withoutObject(id);
        resourceGroups.remove(id);
        resourceGroups.replaceAll((_, group) -> group.withRole(id, false));
    }

    public void putResourceGroup(ResourceGroup group) {
        resourceGroups.put(group.id(), group);
        resourceGroups.remove(group.id(), ResourceGroup.INITIAL_DEFAULT);
    }

    public void putSnapshot(NamedSnapshot snapshot) {
        removeSnapshot(snapshot.name());
        snapshots.add(snapshot);
    }

    /** Returns whether the snapshot existed. */
    public boolean removeSnapshot(String name) {
        return snapshots.removeIf(snapshot -> snapshot.name().equals(name));
    }

    /** Replaces all sources, mirrored tables and views with those of a named snapshot, which has no secondary index. All rights stay. */
    public void replaceMirror(
            Map<Integer, SourceDefinition> newSources,
            Map<Integer, TableDefinition> newTables,
            Map<Integer, ViewDefinition> newViews) {
        sources.clear();
        sources.putAll(newSources);
        tables.clear();
        tables.putAll(newTables);
        views.clear();
        views.putAll(newViews);
        indexes.clear();
    }

    public void putNode(NodeDefinition node) {
        nodes.put(node.id(), node);
    }

    /** Records the release of a node that is starting, or throws if it cannot run in this cluster. */
    public void registerFeatures(int nodeId, FeatureRange supported) {
        features = features.withNode(nodeId, supported, nodes.keySet());
    }

    /** Raises the feature level to the highest that the present nodes support. */
    public void raiseFeatureLevel() {
        features = features.withRemainingNodes(nodes.keySet());
    }

    public void removeNode(int nodeId) {
        nodes.remove(nodeId);
    }

    public void updateIdentity(UnaryOperator<ClusterIdentity> update) {
        identity = update.apply(identity);
    }

    public void setServingReplicaCount(int count) {
        servingReplicaCount = count;
    }

    public void setMinLogReplicaCount(int count) {
        minLogReplicaCount = count;
    }

    public void setSilentSources(SortedMap<Integer, SilentSource> sourcesById) {
        silentSources = sourcesById;
    }

    /** Returns the next version, or the base if nothing changed. */
    public Catalog build() {
        return getCatalog().equals(base) ? base : buildNextVersion(false);
    }

    /** {@code startsBranch} adds the new version to {@link ClusterIdentity#branchIds}. */
    Catalog buildNextVersion(boolean startsBranch) {
        removeOrphanedRights();
        long version = base.version() + 1;
        ClusterIdentity next = identity.withNextVersionId().withFormerVoterSets(listFormerVoterSets(version));
        return buildVersion(
                version,
                changesOnlyPlacement() ? base.definitionVersion() : version,
                startsBranch ? next.withBranch(version) : next);
    }

    /** A node that starts later, or skips {@code version}, has no other way to learn of the voters that it replaces. */
    private List<VoterSet> listFormerVoterSets(long version) {
        if (!identity.incarnationId().equals(base.identity().incarnationId())) {
            return List.of();
        }
        List<VoterSet> sets = new ArrayList<>(identity.formerVoterSets());
        List<Integer> voterIds = Majorities.listVoterIds(base);
        if (!voterIds.isEmpty() && !voterIds.equals(Majorities.listVoterIds(getCatalog()))) {
            sets.add(new VoterSet(voterIds, version));
        }
        return sets;
    }

    /** No stored version has a right on a missing object. Release 0.5.0 left some, which no REVOKE can name. */
    private void removeOrphanedRights() {
        Stream.of(
                        roles.values().stream()
                                .flatMap(role -> role.grants().stream())
                                .map(Grant::objectId),
                        access.ownerIds().keySet().stream(),
                        access.rowSecurity().keySet().stream())
                .flatMap(ids -> ids)
                .filter(id -> !tables.containsKey(id)
                        && !views.containsKey(id)
                        && !sources.containsKey(id)
                        && !workspaces.tables().containsKey(id))
                .distinct()
                .toList()
                .forEach(this::removeObject);
    }

    private boolean changesOnlyPlacement() {
        CatalogEditor moved = new CatalogEditor(base);
        moved.identity = identity;
        moved.features = features;
        moved.minLogReplicaCount = minLogReplicaCount;
        moved.silentSources = silentSources;
        // A source can be waiting for the name of a writable table.
        moved.workspaces =
                workspaces.listTableNames().equals(base.getWorkspaces().listTableNames())
                        ? workspaces
                        : moved.workspaces;
        moved.snapshots.clear();
        moved.snapshots.addAll(snapshots);
        moved.nodes.clear();
        moved.nodes.putAll(nodes);
        moved.sources.replaceAll((id, source) ->
                source.withPlacement(sources.getOrDefault(id, source).placement()));
        return moved.getCatalog().equals(getCatalog());
    }

    private Catalog buildVersion(long version, long definitionVersion, ClusterIdentity versionIdentity) {
        ReusedNames retainedNames = reusedNames.retainTables(tables.keySet());
        return new Catalog(
                version,
                definitionVersion,
                base.clusterId(),
                versionIdentity,
                features,
                nextId,
                servingReplicaCount,
                schemaNames,
                tables,
                sources,
                views,
                roles,
                nodes,
                bindings,
                access.equals(AccessControl.INITIAL) ? null : access,
                workspaces.equals(Workspaces.EMPTY) ? null : workspaces,
                retainedNames.equals(ReusedNames.EMPTY) ? null : retainedNames,
                indexes.stream()
                        .filter(index -> tables.containsKey(index.tableId()))
                        .toList(),
                snapshots,
                List.copyOf(resourceGroups.values()),
                minLogReplicaCount,
                silentSources);
    }
}
