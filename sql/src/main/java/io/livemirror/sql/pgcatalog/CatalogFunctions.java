package io.livemirror.sql.pgcatalog;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.ObjectIdentifier;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.function.FunctionProvider;
import io.livemirror.execution.function.FunctionRegistry;
import io.livemirror.execution.function.PostgresNames;
import io.livemirror.sql.parser.Identifiers;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The functions that describe the session and the objects of the catalog. */
public final class CatalogFunctions implements FunctionProvider {
    private static final List<String> SIZE_UNITS = List.of("bytes", "kB", "MB", "GB", "TB", "PB");

    /** A function whose arguments are not null. */
    @FunctionalInterface
    interface StrictFunction {
        @Nullable
        Object apply(CatalogSession session, List<Object> arguments);
    }

    @Override
    public void registerFunctions(FunctionRegistry registry) {
        registerSessionFunctions(registry);
        registerNameFunctions(registry);
        registerDefinitionFunctions(registry);
        registerSizeFunctions(registry);
        registerListFunctions(registry);
        PrivilegeFunctions.registerFunctions(registry);
        ControlFunctions.registerFunctions(registry);
    }

    /** Adds overloads that return null if any argument is null. */
    static void addFunction(FunctionRegistry registry, StrictFunction function, String... signatures) {
        for (String signature : signatures) {
            registry.addSessionFunction(signature, (context, values) -> {
                List<Object> arguments = Arrays.stream(values)
                        .filter(Objects::nonNull)
                        .<Object>map(Objects::requireNonNull)
                        .toList();
                return arguments.size() < values.length
                        ? null
                        : function.apply(context.getService(CatalogSession.class), arguments);
            });
        }
    }

    /** Returns the OID in an argument of type oid or of an OID alias type. */
    static long readOid(Object value) {
        return value instanceof ObjectIdentifier identifier ? identifier.oid() : (Long) value;
    }

    private static void registerSessionFunctions(FunctionRegistry registry) {
        addFunction(registry, (session, _) -> session.getCurrentRoleName(), "current_user() name");
        addFunction(registry, (session, _) -> session.getSessionRoleName(), "session_user() name");
        addFunction(registry, (session, _) -> session.getMetadata().getDatabaseName(), "current_database() name");
        addFunction(
                registry,
                (session, _) -> session.listSearchSchemas().stream().findFirst().orElse(null),
                "current_schema() name");
        addFunction(
                registry,
                (session, arguments) -> (Boolean) arguments.getFirst()
                        ? new ObjectNames(session).listEffectiveSchemas()
                        : session.listSearchSchemas(),
                "current_schemas(bool) name[]");
        addFunction(registry, (_, _) -> "PostgreSQL 18.0 (Livemirror), 64-bit", "version() text");
        addFunction(registry, (session, _) -> (long) session.getProcessId(), "pg_backend_pid() int4");
        addFunction(
                registry,
                (_, _) -> false,
                "pg_is_in_recovery() bool",
                "pg_is_other_temp_schema(oid) bool",
                "pg_relation_is_publishable(regclass) bool");
        addFunction(
                registry,
                (session, _) -> Objects.requireNonNullElse(session.getMetadata().findSchemaOid("pg_temp"), 0L),
                "pg_my_temp_schema() oid");
        addFunction(registry, (_, _) -> "UTF8", "getdatabaseencoding() name", "pg_client_encoding() name");
        addFunction(
                registry,
                (_, arguments) -> (Long) arguments.getFirst() == ServerRows.UTF8_ENCODING ? "UTF8" : "",
                "pg_encoding_to_char(int4) name");
        addFunction(
                registry,
                (_, arguments) ->
                        ((String) arguments.getFirst()).equalsIgnoreCase("UTF8") ? ServerRows.UTF8_ENCODING : -1,
                "pg_char_to_encoding(name) int4");
    }

    private static void registerNameFunctions(FunctionRegistry registry) {
        addFunction(
                registry,
                (_, arguments) -> Identifiers.parseName(
                        (String) arguments.getFirst(), arguments.size() == 1 || (Boolean) arguments.get(1)),
                "parse_ident(text) text[]",
                "parse_ident(text, bool) text[]");
        for (TypeKind kind : List.of(TypeKind.REGCLASS, TypeKind.REGNAMESPACE, TypeKind.REGROLE)) {
            addFunction(
                    registry,
                    (session, arguments) -> {
                        ObjectNames names = new ObjectNames(session);
                        Long oid = names.findOid(kind, (String) arguments.getFirst());
                        return oid == null
                                ? null
                                : new ObjectIdentifier(oid, Objects.requireNonNull(names.findName(kind, oid)));
                    },
                    "to_%1$s(text) %1$s".formatted(kind.getCatalogName()));
        }
        addFunction(
                registry,
                (session, arguments) -> findType(session, (String) arguments.getFirst()),
                "to_regtype(text) regtype");
        addFunction(
                registry,
                (session, arguments) -> {
                    DatabaseMetadata.Role role = session.getMetadata().findRole(arguments.getFirst());
                    return role == null ? "unknown (OID=" + arguments.getFirst() + ")" : role.name();
                },
                "pg_get_userbyid(oid) name");
        addRelationFunction(
                registry,
                (session, relation, arguments) ->
                        new ObjectNames(session).isVisible(relation, readOid(arguments.getFirst())),
                "pg_table_is_visible(oid) bool");
        addFunction(
                registry,
                (session, arguments) -> {
                    DataType type = session.getMetadata().findType(readOid(arguments.getFirst()), -1);
                    return type == null
                            ? null
                            : new ObjectNames(session).listEffectiveSchemas().contains(TypeRows.getSchemaName(type));
                },
                "pg_type_is_visible(oid) bool");
        // Functions, operators and collations are all in pg_catalog.
        for (String kind : List.of("function", "operator", "opclass", "collation", "conversion", "statistics_obj")) {
            addFunction(registry, (_, _) -> true, "pg_" + kind + "_is_visible(oid) bool");
        }
        registry.addSessionFunction(
                "format_type(oid, int4) text",
                (context, arguments) -> arguments[0] instanceof Long oid
                        ? formatType(context.getService(CatalogSession.class), oid, (Long) arguments[1])
                        : null);
    }

    private static void registerDefinitionFunctions(FunctionRegistry registry) {
        addFunction(
                registry,
                (_, arguments) -> arguments.getFirst(),
                "pg_get_expr(text, oid) text",
                "pg_get_expr(text, oid, bool) text");
        for (String options : List.of("", ", bool")) {
            addRelationFunction(
                    registry,
                    (_, relation, _) -> relation.viewText() != null ? relation.viewText() + ";" : null,
                    "pg_get_viewdef(oid" + options + ") text",
                    "pg_get_viewdef(text" + options + ") text");
            addRelationFunction(
                    registry,
                    (_, table, arguments) -> readOid(arguments.getFirst()) == table.getConstraintOid()
                            ? "PRIMARY KEY " + table.formatKeyColumns()
                            : null,
                    "pg_get_constraintdef(oid" + options + ") text");
        }
        addRelationFunction(
                registry,
                (session, _, arguments) -> formatIndex(session, arguments),
                "pg_get_indexdef(oid) text",
                "pg_get_indexdef(oid, int4, bool) text");
        addRelationFunction(
                registry,
                (_, relation, arguments) -> readOid(arguments.getFirst()) == relation.oid()
                                && (arguments.size() == 1 || arguments.get(1).equals("pg_class"))
                        ? relation.details().comments().get(0)
                        : null,
                "obj_description(oid) text",
                "obj_description(oid, name) text");
        addRelationFunction(
                registry,
                (_, relation, arguments) -> readOid(arguments.getFirst()) == relation.oid()
                        ? relation.details().comments().get(((Long) arguments.get(1)).intValue())
                        : null,
                "col_description(oid, int4) text");
        // These describe kinds of objects that do not exist here, so every OID is unknown to them.
        addFunction(
                registry,
                (_, _) -> null,
                "shobj_description(oid, name) text",
                "pg_get_serial_sequence(text, text) text",
                "pg_get_triggerdef(oid) text",
                "pg_get_triggerdef(oid, bool) text",
                "pg_get_ruledef(oid) text",
                "pg_get_ruledef(oid, bool) text",
                "pg_get_partkeydef(oid) text",
                "pg_get_statisticsobjdef_columns(oid) text",
                "pg_get_functiondef(oid) text",
                "pg_get_function_sqlbody(oid) text",
                "pg_get_function_result(oid) text",
                "pg_get_function_arguments(oid) text",
                "pg_get_function_identity_arguments(oid) text");
        addFunction(registry, (_, _) -> "", "pg_tablespace_location(oid) text");
    }

    private static void registerListFunctions(FunctionRegistry registry) {
        registry.addSetReturningFunction(
                "pg_partition_ancestors(regclass) relid:regclass", _ -> Collections.emptyIterator());
        registry.addSetReturningFunction(
                "pg_available_extensions() name:name, default_version:text, comment:text",
                _ -> Collections.emptyIterator());
        registry.addSetReturningFunction(
                "pg_get_keywords() word:text",
                _ -> PostgresNames.getKeywords().stream().sorted().iterator());
    }

    private static void registerSizeFunctions(FunctionRegistry registry) {
        addRelationFunction(
                registry,
                (session, relation, arguments) ->
                        readOid(arguments.getFirst()) == relation.oid() ? session.estimateByteCount(relation) : 0L,
                "pg_relation_size(regclass) int8",
                "pg_table_size(regclass) int8",
                "pg_total_relation_size(regclass) int8");
        addFunction(
                registry,
                (session, _) -> session.getMetadata().getRelations().stream()
                        .mapToLong(session::estimateByteCount)
                        .sum(),
                "pg_database_size(name) int8",
                "pg_database_size(oid) int8");
        addFunction(registry, (_, arguments) -> formatSize((Long) arguments.getFirst()), "pg_size_pretty(int8) text");
    }

    @FunctionalInterface
    private interface RelationFunction {
        @Nullable
        Object apply(CatalogSession session, RelationMetadata relation, List<Object> arguments);
    }

    /** Adds overloads whose first argument identifies a relation, and which return null for an unknown OID. */
    private static void addRelationFunction(
            FunctionRegistry registry, RelationFunction function, String... signatures) {
        addFunction(
                registry,
                (session, arguments) -> {
                    RelationMetadata relation = findRelation(session, arguments.getFirst());
                    return relation == null ? null : function.apply(session, relation, arguments);
                },
                signatures);
    }

    static @Nullable RelationMetadata findRelation(CatalogSession session, Object nameOrOid) {
        long oid = nameOrOid instanceof String name
                ? new ObjectNames(session).resolveOid(TypeKind.REGCLASS, name)
                : readOid(nameOrOid);
        return session.getMetadata().findRelation(oid);
    }

    private static @Nullable String formatIndex(CatalogSession session, List<Object> arguments) {
        long oid = readOid(arguments.getFirst());
        RelationMetadata table = session.getMetadata().findRelation(oid);
        RelationMetadata.Index index = session.getMetadata().getIndexesByOid().get(oid);
        if (table == null || index == null) {
            return null;
        }
        long keyNumber = arguments.size() > 1 ? (Long) arguments.get(1) : 0;
        if (keyNumber == 0) {
            return table.formatIndexDefinition(index);
        }
        return keyNumber < 0 || keyNumber > index.columnNames().size()
                ? ""
                : PostgresNames.quoteIdentifier(index.columnNames().get((int) keyNumber - 1));
    }

    private static String formatType(CatalogSession session, long oid, @Nullable Long modifier) {
        DataType type = session.getMetadata().findType(oid, modifier == null ? -1 : modifier.intValue());
        if (type == null) {
            return oid == 0 ? "-" : "???";
        }
        return modifier == null ? type.formatName() : TypeRows.formatType(type);
    }

    private static @Nullable ObjectIdentifier findType(CatalogSession session, String name) {
        try {
            DataType type = new ObjectNames(session).resolveType(name).removeModifiers();
            return new ObjectIdentifier(type.getOid(), type.formatName());
        } catch (LivemirrorException exception) {
            if (exception.getSqlState() == SqlState.SYNTAX_ERROR) {
                throw exception;
            }
            return null;
        }
    }

    /** Uses the first unit in which the rounded size is below 10,240, as PostgreSQL does. */
    private static String formatSize(long byteCount) {
        if (byteCount > -10_240 && byteCount < 10_240) {
            return byteCount + " bytes";
        }
        long halfUnits = byteCount / 512;
        int unitIndex = 1;
        for (; Math.abs(halfUnits) >= 20_479 && unitIndex < SIZE_UNITS.size() - 1; unitIndex++) {
            halfUnits /= 1024;
        }
        return (halfUnits + Long.signum(halfUnits)) / 2 + " " + SIZE_UNITS.get(unitIndex);
    }
}
