package io.livemirror.sql.pgcatalog;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.NamedType;
import io.livemirror.core.type.TypeKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The schemas, relations and roles of one catalog version, with their OIDs. */
public final class DatabaseMetadata {
    public static final long DATABASE_OID = 16_384;

    private static final Map<String, Long> FIXED_SCHEMA_OIDS = Map.of(
            PgCatalog.SCHEMA_NAME,
            PgCatalog.SCHEMA_OID,
            "public",
            2200L,
            PgCatalog.INFORMATION_SCHEMA_NAME,
            13_000L,
            "system",
            13_001L);
    private static final long FIRST_HASHED_OID = 1L << 30;
    private static final long FIRST_INDEX_OID = FIRST_HASHED_OID + FIRST_HASHED_OID / 2;

    /** A role. {@code settings} are {@code name=value} items. */
    public record Role(
            long oid,
            String name,
            boolean isSuperuser,
            boolean canLogin,
            List<String> settings,
            List<Long> groupOids) {}

    /** The grants on what the owner of {@code access} creates in a schema, or in all if {@code schemaName} is null. */
    public record DefaultAccess(@Nullable String schemaName, AccessList access) {}

    private final String databaseName;
    private final List<DefaultAccess> defaultAccess;
    private final Map<String, Long> schemaOids = new LinkedHashMap<>();
    private final List<RelationMetadata> relations;
    private final Map<Long, RelationMetadata> relationsByOid = new HashMap<>();
    private final Map<List<String>, Long> classOidsByName = new HashMap<>();
    private final Map<Long, RelationMetadata.Index> indexesByOid = new LinkedHashMap<>();
    private final Map<Long, DataType> sourceTypesByOid = new TreeMap<>();
    private final List<Role> roles;
    private final Role owner;
    private final Map<String, AccessList> schemaAccess;

    /** {@code roles} includes a superuser; the first one is shown as the owner of the superusers' objects. */
    public DatabaseMetadata(
            String databaseName,
            List<String> schemaNames,
            List<RelationMetadata> relations,
            List<Role> roles,
            Map<String, AccessList> schemaAccess,
            List<DefaultAccess> defaultAccess) {
        this.defaultAccess = List.copyOf(defaultAccess);
        this.schemaAccess = Map.copyOf(schemaAccess);
        this.databaseName = databaseName;
        this.relations = List.copyOf(relations);
        this.roles = List.copyOf(roles);
        this.owner = roles.stream().filter(Role::isSuperuser).findFirst().orElseThrow();
        Set<String> allSchemaNames = new LinkedHashSet<>(schemaNames);
        for (RelationMetadata relation : relations) {
            allSchemaNames.add(relation.schemaName());
            for (RelationMetadata.Attribute attribute : relation.attributes()) {
                if (attribute.type().details() instanceof NamedType named) {
                    sourceTypesByOid.put(
                            (long) named.computeOid(),
                            DataType.of(attribute.type().getScalarKind()).withDetails(named));
                    allSchemaNames.add(named.schemaName());
                }
            }
        }
        for (String name : allSchemaNames) {
            // A schema has no id, so a hash keeps its OID the same on every node and across unrelated DDL.
            long oid = FIXED_SCHEMA_OIDS.getOrDefault(
                    name, FIRST_HASHED_OID + Math.floorMod(name.hashCode(), FIRST_HASHED_OID / 2));
            while (schemaOids.containsValue(oid)) {
                oid++;
            }
            schemaOids.put(name, oid);
        }
        for (RelationMetadata relation : relations) {
            relationsByOid.put(relation.oid(), relation);
            classOidsByName.put(List.of(relation.schemaName(), relation.name()), relation.oid());
            if (relation.hasKey()) {
                relationsByOid.put(relation.getIndexOid(), relation);
                relationsByOid.put(relation.getConstraintOid(), relation);
                classOidsByName.putIfAbsent(
                        List.of(relation.schemaName(), relation.getKeyName()), relation.getIndexOid());
                indexesByOid.put(relation.getIndexOid(), relation.listIndexes().getFirst());
            }
        }
        relations.forEach(this::assignIndexOids);
    }

    /** An index has no id either. Its OID is above those of the schemas. */
    private void assignIndexOids(RelationMetadata table) {
        for (RelationMetadata.Index index : table.details().indexes()) {
            long oid = FIRST_INDEX_OID + Math.floorMod(Objects.hash(table.oid(), index.name()), FIRST_HASHED_OID / 4);
            while (indexesByOid.putIfAbsent(oid, index) != null) {
                oid++;
            }
            relationsByOid.put(oid, table);
            classOidsByName.putIfAbsent(List.of(table.schemaName(), index.name()), oid);
        }
    }

    /** Includes the primary keys. */
    Map<Long, RelationMetadata.Index> getIndexesByOid() {
        return indexesByOid;
    }

    String getDatabaseName() {
        return databaseName;
    }

    Role getOwner() {
        return owner;
    }

    Role getOwner(AccessList access) {
        return access.ownerOid() == 0 ? owner : Objects.requireNonNullElse(findRole(access.ownerOid()), owner);
    }

    AccessList getSchemaAccess(String schemaName) {
        return schemaAccess.getOrDefault(schemaName, AccessList.EMPTY);
    }

    @Nullable
    List<String> formatAccessList(AccessList access, @Nullable String columnName) {
        return access.formatItems(columnName, getOwner(access).name());
    }

    List<DefaultAccess> getDefaultAccess() {
        return defaultAccess;
    }

    List<Role> getRoles() {
        return roles;
    }

    List<String> getSchemaNames() {
        return new ArrayList<>(schemaOids.keySet());
    }

    List<RelationMetadata> getRelations() {
        return relations;
    }

    /** Returns the enums and opaque types that columns have. */
    Collection<DataType> getSourceTypes() {
        return sourceTypesByOid.values();
    }

    @Nullable
    public DataType findType(long oid, int modifier) {
        DataType element = sourceTypesByOid.get(oid - 1);
        return element != null && element.kind() == TypeKind.ENUM
                ? DataType.ofArray(element)
                : sourceTypesByOid.containsKey(oid)
                        ? sourceTypesByOid.get(oid)
                        : DataType.findByOid((int) oid, modifier);
    }

    /** Returns null unless exactly one OID has the name. */
    @Nullable
    DataType findSourceType(@Nullable String schemaName, String name) {
        List<DataType> matches = getSourceTypes().stream()
                .filter(type -> type.details() instanceof NamedType named && named.hasName(schemaName, name))
                .toList();
        return matches.stream().map(DataType::getOid).distinct().count() == 1 ? matches.getFirst() : null;
    }

    @Nullable
    Long findSchemaOid(String name) {
        return schemaOids.get(name);
    }

    /** Returns the relation that has {@code oid} itself, or whose index or constraint has it. */
    @Nullable
    RelationMetadata findRelation(long oid) {
        return relationsByOid.get(oid);
    }

    /** Returns the OID of a table, a view or an index. */
    @Nullable
    Long findClassOid(String schemaName, String name) {
        return classOidsByName.get(List.of(schemaName, name));
    }

    @Nullable
    Role findRole(Object nameOrOid) {
        return roles.stream()
                .filter(role -> nameOrOid.equals(role.name) || nameOrOid.equals(role.oid))
                .findFirst()
                .orElse(null);
    }
}
