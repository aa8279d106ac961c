package io.livemirror.sql.pgcatalog;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.function.FunctionRegistry;
import io.livemirror.execution.function.PostgresNames;
import io.livemirror.sql.pgcatalog.DatabaseMetadata.Role;
import io.livemirror.sql.pgcatalog.RelationMetadata.Attribute;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The {@code has_*_privilege} functions. */
final class PrivilegeFunctions {
    @FunctionalInterface
    private interface Check {
        /** {@code objects} are the arguments between the optional role and the privileges. */
        @Nullable
        Boolean hasPrivilege(CatalogSession session, Role role, List<Object> objects, List<String> privileges);
    }

    private PrivilegeFunctions() {}

    static void registerFunctions(FunctionRegistry registry) {
        List<String> objectTypes = List.of("text", "oid");
        addChecks(registry, "has_table_privilege", objectTypes, 1, (session, role, objects, privileges) -> {
            RelationMetadata relation = CatalogFunctions.findRelation(session, objects.getFirst());
            return relation == null
                    ? null
                    : privileges.stream()
                            .anyMatch(privilege -> session.hasTablePrivilege(role.name(), relation, privilege));
        });
        addChecks(registry, "has_any_column_privilege", objectTypes, 1, (session, role, objects, privileges) -> {
            RelationMetadata relation = CatalogFunctions.findRelation(session, objects.getFirst());
            return relation == null
                    ? null
                    : relation.attributes().stream()
                            .anyMatch(column -> hasColumnPrivilege(session, role, relation, column.name(), privileges));
        });
        List<String> columnTypes = List.of("text, text", "text, int2", "oid, text", "oid, int2");
        addChecks(registry, "has_column_privilege", columnTypes, 2, (session, role, objects, privileges) -> {
            RelationMetadata relation = CatalogFunctions.findRelation(session, objects.getFirst());
            String columnName = relation == null ? null : findColumnName(relation, objects.get(1));
            return (relation == null || columnName == null)
                    ? null
                    : hasColumnPrivilege(session, role, relation, columnName, privileges);
        });
        addChecks(registry, "has_schema_privilege", objectTypes, 1, (session, role, objects, privileges) -> {
            long oid = objects.getFirst() instanceof String name
                    ? new ObjectNames(session).resolveOid(TypeKind.REGNAMESPACE, PostgresNames.quoteIdentifier(name))
                    : (Long) objects.getFirst();
            return session.getMetadata().getSchemaNames().stream()
                    .filter(name -> Objects.equals(session.getMetadata().findSchemaOid(name), oid))
                    .findFirst()
                    .map(name -> privileges.stream()
                            .anyMatch(privilege -> session.hasNamespacePrivilege(role.name(), name, privilege)))
                    .orElse(null);
        });
        addChecks(
                registry,
                "has_database_privilege",
                objectTypes,
                1,
                (session, role, _, privileges) -> privileges.stream()
                        .anyMatch(privilege -> privilege.equals("CONNECT")
                                || session.hasNamespacePrivilege(
                                        role.name(), null, privilege.equals("TEMP") ? "TEMPORARY" : privilege)));
        addChecks(
                registry,
                "pg_has_role",
                List.of("name", "oid"),
                1,
                (session, role, objects, _) -> session.hasRightsOf(
                        role.name(), getRole(session, objects.getFirst()).oid()));
    }

    /** Only SELECT can be granted on a column. */
    private static boolean hasColumnPrivilege(
            CatalogSession session, Role role, RelationMetadata relation, String columnName, List<String> privileges) {
        return privileges.stream().anyMatch(privilege -> switch (privilege) {
            case "SELECT" -> session.canSelect(role.name(), relation, columnName);
            case "INSERT", "UPDATE" -> session.hasTablePrivilege(role.name(), relation, privilege);
            default -> false;
        });
    }

    private static void addChecks(
            FunctionRegistry registry, String name, List<String> objectTypes, int objectCount, Check check) {
        CatalogFunctions.StrictFunction function = (session, arguments) -> {
            int objectIndex = arguments.size() - 1 - objectCount;
            Role role = getRole(session, objectIndex == 0 ? session.getCurrentRoleName() : arguments.getFirst());
            List<String> privileges = Arrays.stream(((String) arguments.getLast())
                            .toUpperCase(Locale.ROOT)
                            .split(",", -1))
                    .map(String::strip)
                    .map(privilege -> role.isSuperuser() ? privilege.replace(" WITH GRANT OPTION", "") : privilege)
                    .toList();
            return check.hasPrivilege(session, role, arguments.subList(objectIndex, arguments.size() - 1), privileges);
        };
        for (String roleType : List.of("", "name, ", "oid, ")) {
            for (String objectType : objectTypes) {
                CatalogFunctions.addFunction(registry, function, name + "(" + roleType + objectType + ", text) bool");
            }
        }
    }

    private static Role getRole(CatalogSession session, Object nameOrOid) {
        Role role = nameOrOid.equals("public")
                ? new Role(0, "public", false, false, List.of(), List.of())
                : session.getMetadata().findRole(nameOrOid);
        if (role == null) {
            throw new LivemirrorException(SqlState.UNDEFINED_OBJECT, "role \"" + nameOrOid + "\" does not exist");
        }
        return role;
    }

    private static @Nullable String findColumnName(RelationMetadata relation, Object nameOrNumber) {
        List<String> names = relation.attributes().stream().map(Attribute::name).toList();
        if (nameOrNumber instanceof Long number) {
            return number >= 1 && number <= names.size() ? names.get(number.intValue() - 1) : null;
        }
        if (!names.contains((String) nameOrNumber)) {
            throw new LivemirrorException(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"%s\" of relation \"%s\" does not exist".formatted(nameOrNumber, relation.name()));
        }
        return (String) nameOrNumber;
    }
}
