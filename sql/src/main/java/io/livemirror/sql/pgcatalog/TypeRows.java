package io.livemirror.sql.pgcatalog;

import io.livemirror.core.type.Collation;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.EnumType;
import io.livemirror.core.type.NamedType;
import io.livemirror.core.type.ObjectIdentifier;
import io.livemirror.core.type.TypeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The rows of pg_type, pg_enum and pg_collation. */
final class TypeRows {
    /** The functions by which drivers recognize types. */
    static final Map<String, Long> FUNCTION_OIDS = assignFunctionOids();

    private static final long FIRST_FUNCTION_OID = 12_000;

    private static final long DEFAULT_COLLATION_OID = 100;
    private static final long C_COLLATION_OID = 950;
    private static final Set<TypeKind> PREFERRED_KINDS = EnumSet.of(
            TypeKind.BOOLEAN,
            TypeKind.TEXT,
            TypeKind.OID,
            TypeKind.DOUBLE,
            TypeKind.TIMESTAMPTZ,
            TypeKind.INTERVAL,
            TypeKind.INET);

    private TypeRows() {}

    static List<VirtualRow> listTypes(DatabaseMetadata metadata) {
        List<DataType> types = new ArrayList<>(metadata.getSourceTypes());
        types.addAll(
                0,
                Arrays.stream(TypeKind.values())
                        .filter(kind -> !kind.isGeneric())
                        .map(DataType::of)
                        .toList());
        List<VirtualRow> rows = new ArrayList<>();
        for (DataType type : types) {
            TypeKind kind = type.kind();
            DataType arrayType = kind == TypeKind.UNKNOWN || kind == TypeKind.OPAQUE ? null : DataType.ofArray(type);
            rows.add(describeType(type, metadata)
                    .setValue("typtype", kind == TypeKind.UNKNOWN ? "p" : kind == TypeKind.ENUM ? "e" : "b")
                    .setValue("typispreferred", PREFERRED_KINDS.contains(kind))
                    .setValue("typelem", kind == TypeKind.NAME ? TypeKind.INTERNAL_CHAR.getOid() : 0)
                    .setValue("typarray", arrayType == null ? 0 : arrayType.getOid()));
            if (arrayType != null) {
                rows.add(describeType(arrayType, metadata)
                        .setValue("typtype", "b")
                        .setValue("typelem", type.getOid())
                        .setValue("typsubscript", getFunction("array_subscript_handler")));
            }
        }
        return rows;
    }

    static List<VirtualRow> listEnumLabels(DatabaseMetadata metadata) {
        List<VirtualRow> rows = new ArrayList<>();
        for (DataType type : metadata.getSourceTypes()) {
            if (type.details() instanceof EnumType definition) {
                for (String label : definition.getLabels()) {
                    rows.add(new VirtualRow()
                            .setValue("oid", NamedType.FIRST_OID + rows.size())
                            .setValue("enumtypid", type.getOid())
                            .setValue("enumsortorder", definition.getLabelIndex(label) + 1.0)
                            .setValue("enumlabel", label));
                }
            }
        }
        return rows;
    }

    /** Lists the collations that columns have. */
    static List<VirtualRow> listCollations(DatabaseMetadata metadata) {
        Stream<Collation> used = metadata.getRelations().stream()
                .flatMap(relation -> relation.attributes().stream())
                .flatMap(attribute -> Stream.ofNullable(attribute.type().findCollation()));
        return Stream.concat(Stream.of(new Collation("default", null), new Collation("C", null)), used)
                .collect(
                        Collectors.toMap(Collation::name, Function.identity(), (first, _) -> first, LinkedHashMap::new))
                .values()
                .stream()
                .map(collation ->
                        describeCollation(collation, metadata.getOwner().oid()))
                .toList();
    }

    static long getCollationOid(DataType type) {
        TypeKind kind = type.getScalarKind();
        return type.details() instanceof Collation collation
                ? getCollationOid(collation)
                : kind == TypeKind.NAME ? C_COLLATION_OID : kind.isString() ? DEFAULT_COLLATION_OID : 0;
    }

    private static long getCollationOid(Collation collation) {
        return switch (collation.name()) {
            case "default" -> DEFAULT_COLLATION_OID;
            case "C" -> C_COLLATION_OID;
            default -> NamedType.FIRST_OID + Math.floorMod(collation.name().hashCode(), 1L << 28);
        };
    }

    static String getSchemaName(DataType type) {
        return type.details() instanceof NamedType named ? named.schemaName() : PgCatalog.SCHEMA_NAME;
    }

    /** Returns {@code typname}. */
    static String getTypeName(DataType type) {
        return (type.kind() == TypeKind.ARRAY ? "_" : "")
                + (type.details() instanceof NamedType named
                        ? named.name()
                        : type.getScalarKind().getCatalogName());
    }

    /** Returns what precedes {@code in}, {@code out}, {@code recv} and {@code send} in the names of a kind's functions. */
    private static String getFunctionPrefix(TypeKind kind) {
        return switch (kind) {
            case ARRAY -> "array_";
            case ENUM -> "enum_";
            case MONEY -> "cash_";
            case CITEXT, OPAQUE -> "text";
            case NUMERIC, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL, UUID, JSON, JSONB, JSONPATH, INET, CIDR ->
                kind.getCatalogName() + "_";
            default -> kind.getCatalogName();
        };
    }

    private static Map<String, Long> assignFunctionOids() {
        Map<String, Long> oids =
                new HashMap<>(Map.of("array_in", 750L, "array_recv", 2400L, "array_subscript_handler", 6179L));
        for (TypeKind kind : TypeKind.values()) {
            for (String suffix : List.of("in", "out", "recv", "send")) {
                oids.putIfAbsent(getFunctionPrefix(kind) + suffix, FIRST_FUNCTION_OID + oids.size());
            }
        }
        return oids;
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

    private static VirtualRow describeType(DataType type, DatabaseMetadata metadata) {
        String prefix = getFunctionPrefix(type.kind());
        return new VirtualRow()
                .setValue("oid", type.getOid())
                .setValue("typname", getTypeName(type))
                .setValue("typnamespace", metadata.findSchemaOid(getSchemaName(type)))
                .setValue("typowner", metadata.getOwner().oid())
                .setValue("typinput", getFunction(prefix + "in"))
                .setValue("typoutput", getFunction(prefix + "out"))
                .setValue("typreceive", getFunction(prefix + "recv"))
                .setValue("typsend", getFunction(prefix + "send"))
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

    private static VirtualRow describeCollation(Collation collation, long ownerOid) {
        String provider = collation.icuLocale() != null ? "i" : collation.name().equals("default") ? "d" : "c";
        return new VirtualRow()
                .setValue("oid", getCollationOid(collation))
                .setValue("collname", collation.name())
                .setValue("collprovider", provider)
                .setValue(
                        "collcollate",
                        provider.equals("c")
                                ? Objects.requireNonNullElse(collation.libcLocale(), collation.name())
                                : null)
                .setValue(
                        "collctype",
                        provider.equals("c")
                                ? Objects.requireNonNullElse(collation.libcLocale(), collation.name())
                                : null)
                .setValue("collnamespace", PgCatalog.SCHEMA_OID)
                .setValue("collowner", ownerOid)
                .setValue("collisdeterministic", true)
                .setValue("collencoding", -1);
    }

    private static ObjectIdentifier getFunction(String name) {
        return new ObjectIdentifier(Objects.requireNonNull(FUNCTION_OIDS.get(name)), name);
    }
}
