package io.livemirror.core.type;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Looks up types by the names that SQL gives them. */
public final class TypeNames {
    public static final int MAX_NUMERIC_PRECISION = 1000;
    private static final int MAX_STRING_LENGTH = 10 * 1024 * 1024;
    private static final int MAX_TIME_PRECISION = 6;
    private static final Map<String, TypeKind> KINDS_BY_NAME = new HashMap<>();
    /** PostgreSQL types that are reported as unsupported instead of as missing. */
    private static final Set<String> UNSUPPORTED_NAMES = Set.of(
            "timetz",
            "time with time zone",
            "bit",
            "varbit",
            "bit varying",
            "int4multirange",
            "int8multirange",
            "nummultirange",
            "datemultirange",
            "tsmultirange",
            "tstzmultirange",
            "xid8",
            "pg_snapshot",
            "macaddr",
            "macaddr8",
            "xml",
            "point",
            "line",
            "lseg",
            "box",
            "path",
            "polygon",
            "circle",
            "tsvector",
            "tsquery",
            "int4range",
            "int8range",
            "numrange",
            "daterange",
            "tsrange",
            "tstzrange",
            "pg_lsn",
            "record",
            "void",
            "tid",
            "serial",
            "bigserial",
            "smallserial",
            "regprocedure",
            "regoper",
            "regoperator",
            "regconfig",
            "regcollation");

    static {
        for (TypeKind kind : TypeKind.values()) {
            if (!kind.isGeneric()) {
                KINDS_BY_NAME.put(kind.getCatalogName(), kind);
                KINDS_BY_NAME.put(kind.getSqlName(), kind);
            }
        }
        KINDS_BY_NAME.putAll(Map.of(
                "int",
                TypeKind.INTEGER,
                "float",
                TypeKind.DOUBLE,
                "decimal",
                TypeKind.NUMERIC,
                "dec",
                TypeKind.NUMERIC,
                "char",
                TypeKind.CHAR,
                "char varying",
                TypeKind.VARCHAR,
                "xid",
                TypeKind.OID));
    }

    private TypeNames() {}

    public static boolean isBuiltIn(String name) {
        return KINDS_BY_NAME.containsKey(name);
    }

    /**
     * Returns the type with the lower-case {@code name}, which may end in {@code []}. {@code char} is character(1); the
     * one-byte type is {@code "char"}, with the quotes.
     */
    public static DataType resolveType(String name, List<Integer> modifiers) {
        if (name.endsWith("[]")) {
            return DataType.ofArray(resolveType(name.replace("[]", ""), modifiers));
        }
        TypeKind kind = KINDS_BY_NAME.get(name);
        if (kind == null) {
            if (name.startsWith("_") && KINDS_BY_NAME.containsKey(name.substring(1))) {
                return DataType.ofArray(resolveType(name.equals("_char") ? "\"char\"" : name.substring(1), modifiers));
            }
            throw UNSUPPORTED_NAMES.contains(name)
                    ? LivemirrorException.createUnsupported("type " + name)
                    : new LivemirrorException(SqlState.UNDEFINED_OBJECT, "type \"" + name + "\" does not exist");
        }
        if (modifiers.isEmpty()) {
            return kind == TypeKind.CHAR && !name.equals("bpchar") ? new DataType(kind, 1, 0) : DataType.of(kind);
        }
        if (modifiers.size() > (kind == TypeKind.NUMERIC ? 2 : 1)) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE, "invalid type modifiers " + modifiers + " for type " + name);
        }
        int first = modifiers.getFirst();
        if (name.equals("float")) {
            return checkModifier(name, first, 1, 53) <= 24 ? DataType.REAL : DataType.DOUBLE;
        }
        return switch (kind) {
            case NUMERIC ->
                DataType.ofNumeric(
                        checkModifier(name, first, 1, MAX_NUMERIC_PRECISION),
                        checkModifier(
                                name,
                                modifiers.size() > 1 ? modifiers.get(1) : 0,
                                -MAX_NUMERIC_PRECISION,
                                MAX_NUMERIC_PRECISION));
            case VARCHAR, CHAR -> new DataType(kind, checkModifier(name, first, 1, MAX_STRING_LENGTH), 0);
            case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL ->
                new DataType(kind, Math.min(checkModifier(name, first, 0, Integer.MAX_VALUE), MAX_TIME_PRECISION), 0);
            default ->
                throw new LivemirrorException(
                        SqlState.SYNTAX_ERROR, "type modifier is not allowed for type \"" + name + "\"");
        };
    }

    private static int checkModifier(String name, int modifier, int minimum, int maximum) {
        if (modifier < minimum || modifier > maximum) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "modifier " + modifier + " of type " + name + " must be between " + minimum + " and " + maximum);
        }
        return modifier;
    }
}
