package io.livemirror.sql.pgcatalog;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.function.PostgresNames;
import io.livemirror.sql.binder.ConstantBinder;
import io.livemirror.sql.parser.Identifiers;
import io.livemirror.sql.parser.SqlParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts between names and OIDs for {@code regclass} and the other OID alias types, under a session's search path. */
public final class ObjectNames {
    private final CatalogSession session;
    private final DatabaseMetadata metadata;

    public ObjectNames(CatalogSession session) {
        this.session = session;
        this.metadata = session.getMetadata();
    }

    public long resolveOid(TypeKind kind, String text) {
        Long oid = findOid(kind, text);
        if (oid != null) {
            return oid;
        }
        throw switch (kind) {
            case REGCLASS -> createMissing(SqlState.UNDEFINED_TABLE, "relation", text);
            case REGNAMESPACE -> createMissing(SqlState.INVALID_SCHEMA_NAME, "schema", text);
            case REGROLE -> createMissing(SqlState.UNDEFINED_OBJECT, "role", text);
            default -> LivemirrorException.createUnsupported("the OID of function \"" + text + "\"");
        };
    }

    /** Returns the name, qualified only if the search path does not find it, or null if there is no such object. */
    public @Nullable String findName(TypeKind kind, long oid) {
        if (kind == TypeKind.REGTYPE) {
            DataType type = metadata.findType(oid, -1);
            return type == null ? null : type.formatName();
        }
        if (kind == TypeKind.REGCLASS) {
            RelationMetadata relation = metadata.findRelation(oid);
            if (relation == null) {
                return null;
            }
            String name = PostgresNames.quoteIdentifier(getClassName(relation, oid));
            return isVisible(relation, oid) ? name : PostgresNames.quoteIdentifier(relation.schemaName()) + "." + name;
        }
        List<String> names = switch (kind) {
            case REGNAMESPACE -> metadata.getSchemaNames();
            case REGROLE ->
                metadata.getRoles().stream().map(DatabaseMetadata.Role::name).toList();
            default -> List.copyOf(TypeRows.FUNCTION_OIDS.keySet());
        };
        return names.stream()
                .map(PostgresNames::quoteIdentifier)
                .filter(name -> Objects.equals(findOid(kind, name), oid))
                .findFirst()
                .orElse(null);
    }

    DataType resolveType(String text) {
        return ConstantBinder.resolveType(SqlParser.parseTypeName(text), this::findSourceType);
    }

    /** As in a cast, a name without a schema also finds a type outside the search path. */
    private @Nullable DataType findSourceType(@Nullable String schemaName, String name) {
        for (String searchedSchema : schemaName == null ? listEffectiveSchemas() : List.<String>of()) {
            DataType type = metadata.findSourceType(searchedSchema, name);
            if (type != null) {
                return type;
            }
        }
        return metadata.findSourceType(schemaName, name);
    }

    @Nullable
    Long findOid(TypeKind kind, String text) {
        if (kind == TypeKind.REGTYPE) {
            return (long) resolveType(text).getOid();
        }
        List<String> parts = Identifiers.parseName(text, true);
        String name = parts.getLast();
        return switch (kind) {
            case REGCLASS ->
                parts.size() == 1 ? findVisibleClass(name) : metadata.findClassOid(parts.get(parts.size() - 2), name);
            case REGNAMESPACE -> metadata.findSchemaOid(name);
            case REGROLE -> {
                DatabaseMetadata.Role role = metadata.findRole(name);
                yield role == null ? null : role.oid();
            }
            default -> TypeRows.FUNCTION_OIDS.get(name);
        };
    }

    /** Returns the search path, with pg_catalog first unless the path lists it. */
    List<String> listEffectiveSchemas() {
        List<String> schemaNames = new ArrayList<>(session.listSearchSchemas());
        if (!schemaNames.contains(PgCatalog.SCHEMA_NAME)) {
            schemaNames.addFirst(PgCatalog.SCHEMA_NAME);
        }
        if (metadata.findSchemaOid("pg_temp") != null) {
            schemaNames.addFirst("pg_temp");
        }
        return schemaNames;
    }

    boolean isVisible(RelationMetadata relation, long oid) {
        return Objects.equals(findVisibleClass(getClassName(relation, oid)), oid);
    }

    private String getClassName(RelationMetadata relation, long oid) {
        RelationMetadata.Index index = metadata.getIndexesByOid().get(oid);
        return index != null ? index.name() : oid == relation.oid() ? relation.name() : relation.getKeyName();
    }

    private @Nullable Long findVisibleClass(String name) {
        for (String schemaName : listEffectiveSchemas()) {
            Long oid = metadata.findClassOid(schemaName, name);
            if (oid != null) {
                return oid;
            }
        }
        return null;
    }

    private static LivemirrorException createMissing(SqlState state, String kind, String name) {
        return new LivemirrorException(state, kind + " \"" + name + "\" does not exist");
    }
}
