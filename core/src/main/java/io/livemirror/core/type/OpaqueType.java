package io.livemirror.core.type;

/**
 * A source type whose values are known only as their text.
 *
 * @param composite whether a value is a row, for which IS NULL tests each field
 */
public record OpaqueType(String schemaName, String name, String sqlName, boolean composite) implements NamedType {
    /** Returns an opaque type that is not one of the source's own, with {@code description} as its name. */
    public static DataType createUnnamed(String description) {
        return new OpaqueType("pg_catalog", description, description, false).toType();
    }

    public DataType toType() {
        return DataType.of(TypeKind.OPAQUE).withDetails(this);
    }
}
