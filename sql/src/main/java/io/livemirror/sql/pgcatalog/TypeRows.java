package io.livemirror.sql.pgcatalog;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.ObjectIdentifier;
import io.livemirror.core.type.TypeKind;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The rows of pg_type and pg_collation. */
final class TypeRows {
    /** The functions by which drivers recognize array types. */
    static final Map<String, Long> FUNCTION_OIDS =
            Map.of("array_in", 750L, "array_recv", 2400L, "array_subscript_handler", 6179L);

    private static final long DEFAULT_COLLATION_OID = 100;
    private static final long C_COLLATION_OID = 950;
    private static final Set<TypeKind> PREFERRED_KINDS = EnumSet.of(
            TypeKind.BOOLEAN, TypeKind.TEXT, TypeKind.OID, TypeKind.DOUBLE, TypeKind.TIMESTAMPTZ, TypeKind.INTERVAL);

    private TypeRows() {}

    static List<VirtualRow> listTypes(long ownerOid) {
        List<VirtualRow> rows = new ArrayList<>();
        for (TypeKind kind : TypeKind.values()) {
            if (kind == TypeKind.ARRAY) {
                continue;
            }
            DataType type = DataType.of(kind);
            rows.add(describeType(type, kind.getCatalogName(), ownerOid)
                    .setValue("typtype", kind == TypeKind.UNKNOWN ? "p" : "b")
                    .setValue("typispreferred", PREFERRED_KINDS.contains(kind))
                    .setValue("typelem", kind == TypeKind.NAME ? TypeKind.INTERNAL_CHAR.getOid() : 0)
                    .setValue("typarray", kind.getArrayOid()));
            if (kind.getArrayOid() != 0) {
                rows.add(describeType(DataType.ofArray(type), "_" + kind.getCatalogName(), ownerOid)
                        .setValue("typtype", "b")
                        .setValue("typelem", kind.getOid())
                        .setValue("typinput", getFunction("array_in"))
                        .setValue("typreceive", getFunction("array_recv"))
                        .setValue("typsubscript", getFunction("array_subscript_handler")));
            }
        }
        return rows;
    }

    static List<VirtualRow> listCollations(long ownerOid) {
        return List.of(
                describeCollation(DEFAULT_COLLATION_OID, "default", ownerOid).setValue("collprovider", "d"),
                describeCollation(C_COLLATION_OID, "C", ownerOid)
                        .setValue("collprovider", "c")
                        .setValues("C", "collcollate", "collctype"));
    }

    static long getCollationOid(DataType type) {
        TypeKind kind = Objects.requireNonNullElse(type.elementKind(), type.kind());
        return kind == TypeKind.NAME ? C_COLLATION_OID : kind.isString() ? DEFAULT_COLLATION_OID : 0;
    }

    static boolean isPassedByValue(DataType type) {
        return type.kind().getLength() > 0 && type.kind().getLength() <= Long.BYTES;
    }

    static String getStorage(DataType type) {
        return type.kind() == TypeKind.NUMERIC ? "m" : type.kind().getLength() == -1 ? "x" : "p";
    }

    /** Returns the name as {@code format_type} does when it is given a modifier: character without one is bpchar. */
    static String formatType(DataType type) {
        return type.equals(DataType.of(TypeKind.CHAR)) ? TypeKind.CHAR.getCatalogName() : type.formatName();
    }

    private static VirtualRow describeType(DataType type, String name, long ownerOid) {
        return new VirtualRow()
                .setValue("oid", type.getOid())
                .setValue("typname", name)
                .setValue("typnamespace", PgCatalog.SCHEMA_OID)
                .setValue("typowner", ownerOid)
                .setValue("typlen", type.kind().getLength())
                .setValue("typbyval", isPassedByValue(type))
                .setValue("typcategory", String.valueOf(type.kind().getCategory()))
                .setValue("typisdefined", true)
                .setValue("typdelim", ",")
                .setValue("typalign", "i")
                .setValue("typstorage", getStorage(type))
                .setValue("typtypmod", -1)
                .setValue("typcollation", getCollationOid(type));
    }

    private static VirtualRow describeCollation(long oid, String name, long ownerOid) {
        return new VirtualRow()
                .setValue("oid", oid)
                .setValue("collname", name)
                .setValue("collnamespace", PgCatalog.SCHEMA_OID)
                .setValue("collowner", ownerOid)
                .setValue("collisdeterministic", true)
                .setValue("collencoding", -1);
    }

    private static ObjectIdentifier getFunction(String name) {
        return new ObjectIdentifier(Objects.requireNonNull(FUNCTION_OIDS.get(name)), name);
    }
}
