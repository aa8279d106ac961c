package io.livemirror.cluster.catalog;

import io.livemirror.core.schema.TableSchema;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A three-way merge, which applies the changes from a base catalog to a node's catalog to the stored one. */
public final class DefinitionMerge {
    private static final Placement NO_PLACEMENT = new Placement(List.of(), List.of(), List.of(), 0);

    /** One history since the base. {@code changedIds} are the objects that it has created, altered or dropped. */
    private record Branch(Catalog catalog, SortedSet<Integer> changedIds) {}

    private final Catalog base;
    private final Branch known;
    private final Branch stored;

    /** The secrets of {@code base} must be {@linkplain ForkRecords#redactSecrets redacted}. */
    DefinitionMerge(Catalog base, Catalog known, Catalog stored) {
        this.base = base;
        this.known = new Branch(known, listChangedIds(base, ForkRecords.redactSecrets(known)));
        this.stored = new Branch(stored, listChangedIds(base, ForkRecords.redactSecrets(stored)));
    }

    /** Describes the definitions that differ between two catalogs. */
    public static SortedSet<String> describeDifferences(Catalog first, Catalog second) {
        SortedSet<String> descriptions = new TreeSet<>();
        SortedSet<Integer> changedIds = listChangedIds(first, second);
        for (Catalog catalog : List.of(first, second)) {
            SortedMap<Integer, Object> objects = indexObjects(catalog);
            objects.keySet().retainAll(changedIds);
            objects.values().forEach(object -> descriptions.add(describeObject(object)));
            catalog.schemaNames().stream()
                    .filter(name -> first.schemaNames().contains(name)
                            != second.schemaNames().contains(name))
                    .forEach(name -> descriptions.add("schema \"" + name + '"'));
        }
        if (first.servingReplicaCount() != second.servingReplicaCount()) {
            descriptions.add("the number of serving replicas");
        }
        return descriptions;
    }

    /** Returns the stored catalog with the node's changes, or null if they drop data or conflict with the stored ones. */
    @Nullable
    Catalog mergeBranches() {
        if (dependsOnChange(known, stored)
                || dependsOnChange(stored, known)
                || hasAmbiguousId()
                || dropsData(base, known.catalog)) {
            return null;
        }
        Catalog merged = applyChanges();
        return isConsistent(merged) ? merged : null;
    }

    /** The running nodes may have saved rows since the fork, which an earlier DROP did not mean. */
    public static boolean dropsData(Catalog base, Catalog newer) {
        return !newer.sources().keySet().containsAll(base.sources().keySet())
                || base.tables().values().stream().anyMatch(table -> {
                    TableDefinition current = newer.tables().get(table.schema().id());
                    return current == null
                            || table.schema().columns().stream()
                                    .anyMatch(column -> current.schema().findColumnIndex(column.id()) < 0);
                });
    }

    private Catalog applyChanges() {
        CatalogEditor editor = new CatalogEditor(stored.catalog);
        int nextId = Math.max(known.catalog.nextId(), stored.catalog.nextId());
        SortedMap<Integer, Object> objects = indexObjects(known.catalog);
        objects.putAll(known.catalog.sources());
        for (int id : known.changedIds) {
            nextId = Math.max(nextId, mapId(id) + 1);
            switch (objects.get(id)) {
                case TableDefinition table -> editor.putTable(mapTable(table));
                case ViewDefinition view -> editor.putView(mapView(view));
                case RoleDefinition role -> editor.putRole(mapRole(role));
                case SourceDefinition source ->
                    editor.putSource(source.withPlacement(
                            stored.catalog.sources().getOrDefault(id, source).placement()));
                case null, default -> editor.removeObject(id);
            }
        }
        for (int id = stored.catalog.nextId(); id < nextId; id++) {
            editor.allocateId();
        }
        List<String> schemaNames = known.catalog.schemaNames();
        schemaNames.stream().filter(name -> !base.schemaNames().contains(name)).forEach(editor::addSchema);
        base.schemaNames().stream().filter(name -> !schemaNames.contains(name)).forEach(editor::removeSchema);
        if (changesReplicaCount(known)) {
            editor.setServingReplicaCount(known.catalog.servingReplicaCount());
        }
        if (!known.catalog.bindings().equals(base.bindings())) {
            editor.setBindings(known.catalog.bindings());
        }
        return editor.getCatalog();
    }

    /** Running nodes take an id below their catalog's next one for a dropped object, so a new object cannot have it. */
    private int mapId(int id) {
        return (id < base.nextId() || id >= stored.catalog.nextId())
                ? id
                : id - base.nextId() + Math.max(known.catalog.nextId(), stored.catalog.nextId());
    }

    /** The node's logs and the connectors' states can name its new tables and sources by their old ids. */
    private boolean hasAmbiguousId() {
        return known.changedIds.stream()
                .filter(id -> mapId(id) != id)
                .anyMatch(id -> known.catalog.sources().containsKey(id)
                        || (known.catalog.tables().containsKey(id)
                                && (stored.catalog.tables().containsKey(id)
                                        || !known.catalog.bindings().equals(base.bindings()))));
    }

    private TableDefinition mapTable(TableDefinition table) {
        TableSchema schema = table.schema();
        return new TableDefinition(
                new TableSchema(
                        mapId(schema.id()),
                        schema.version(),
                        schema.schemaName(),
                        schema.name(),
                        schema.columns(),
                        schema.keyColumnIds(),
                        schema.comparesKeysByValue()),
                table.shardKeyColumnIds(),
                table.nextColumnId(),
                table.formerColumnIds(),
                table.referenceSourceName(),
                table.unroundedDefaults());
    }

    private ViewDefinition mapView(ViewDefinition view) {
        return new ViewDefinition(
                mapId(view.id()),
                view.schemaName(),
                view.name(),
                view.columnNames(),
                view.queryText(),
                view.referencedRelationIds().stream().map(this::mapId).toList(),
                view.binding());
    }

    private RoleDefinition mapRole(RoleDefinition role) {
        return new RoleDefinition(
                mapId(role.id()),
                role.name(),
                role.administrator(),
                role.canLogin(),
                role.scramVerifier(),
                role.settings(),
                role.grants().stream()
                        .map(grant -> new Grant(
                                grant.privilege(), mapId(grant.objectId()), grant.columnIds(), grant.sourceId()))
                        .toList());
    }

    /** Returns whether {@code branch} has changed, or has built on, a definition of the base that {@code other} has changed. */
    private boolean dependsOnChange(Branch branch, Branch other) {
        Set<Integer> usedIds = new HashSet<>();
        for (int id : branch.changedIds) {
            addDependencies(branch.catalog, id, usedIds);
            RoleDefinition role = branch.catalog.roles().get(id);
            RoleDefinition baseRole = base.roles().get(id);
            if (role != null) {
                role.grants().stream()
                        .filter(grant -> baseRole == null || !baseRole.grants().contains(grant))
                        .forEach(grant -> addDependencies(branch.catalog, grant.objectId(), usedIds));
            }
        }
        return !Collections.disjoint(usedIds, other.changedIds.headSet(base.nextId()))
                || (changesReplicaCount(branch) && changesReplicaCount(other))
                || (changesSources(branch) && (changesSources(other) || changesTables(other)));
    }

    private static void addDependencies(Catalog catalog, int id, Set<Integer> usedIds) {
        ViewDefinition view = catalog.views().get(id);
        if (usedIds.add(id) && view != null) {
            view.referencedRelationIds().forEach(relationId -> addDependencies(catalog, relationId, usedIds));
        }
    }

    private boolean changesReplicaCount(Branch branch) {
        return branch.catalog.servingReplicaCount() != base.servingReplicaCount();
    }

    private boolean changesSources(Branch branch) {
        return !branch.catalog.bindings().equals(base.bindings())
                || branch.changedIds.stream()
                        .anyMatch(id -> base.sources().containsKey(id)
                                || branch.catalog.sources().containsKey(id));
    }

    private boolean changesTables(Branch branch) {
        return !branch.catalog.tables().equals(base.tables());
    }

    private boolean isConsistent(Catalog merged) {
        Set<String> descriptions = new HashSet<>();
        return indexObjects(merged).values().stream()
                        .map(DefinitionMerge::describeObject)
                        .allMatch(descriptions::add)
                && merged.tables().values().stream()
                        .allMatch(table ->
                                merged.schemaNames().contains(table.schema().schemaName()))
                && merged.views().values().stream()
                        .allMatch(view -> merged.schemaNames().contains(view.schemaName()))
                // Each branch has kept a superuser that can log in, but it may be the one that the other has removed.
                && !(changesAdministrator(known) && changesAdministrator(stored));
    }

    private boolean changesAdministrator(Branch branch) {
        return base.roles().values().stream()
                .anyMatch(role -> role.administrator() && branch.changedIds.contains(role.id()));
    }

    private static SortedSet<Integer> listChangedIds(Catalog first, Catalog second) {
        SortedMap<Integer, Object> firstObjects = indexObjects(first);
        SortedMap<Integer, Object> secondObjects = indexObjects(second);
        SortedSet<Integer> ids = new TreeSet<>(firstObjects.keySet());
        ids.addAll(secondObjects.keySet());
        ids.removeIf(id -> Objects.equals(firstObjects.get(id), secondObjects.get(id)));
        return ids;
    }

    private static SortedMap<Integer, Object> indexObjects(Catalog catalog) {
        SortedMap<Integer, Object> objects = new TreeMap<>(catalog.tables());
        objects.putAll(catalog.views());
        objects.putAll(catalog.roles());
        catalog.sources().forEach((id, source) -> objects.put(id, source.withPlacement(NO_PLACEMENT)));
        return objects;
    }

    /** Two objects have the same description only if their names collide. */
    private static String describeObject(Object object) {
        return switch (object) {
            case TableDefinition table -> "relation " + BindingRegistry.formatName(table.schema());
            case ViewDefinition view -> "relation " + BindingRegistry.formatName(view.schemaName(), view.name());
            case RoleDefinition role -> "role \"" + role.name() + '"';
            default -> "source \"" + ((SourceDefinition) object).name() + '"';
        };
    }
}
