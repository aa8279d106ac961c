package io.livemirror.core.type;

import org.jspecify.annotations.Nullable;

/** A type that exists here only because a source has it. */
public sealed interface NamedType extends TypeDetails permits EnumType, OpaqueType {
    /** Above the OIDs of built-in types, relations and schemas. */
    int FIRST_OID = 0x6000_0000;

    String schemaName();

    String name();

    /** Returns the name that {@code format_type} gives under the default search path. */
    String sqlName();

    /** A null {@code expectedSchemaName} matches any schema. */
    default boolean hasName(@Nullable String expectedSchemaName, String expectedName) {
        return name().equals(expectedName)
                && (expectedSchemaName == null || schemaName().equals(expectedSchemaName));
    }

    /** Shards give a type different OIDs, so this one is a hash of the name. The array type has the next. */
    default int computeOid() {
        return FIRST_OID + 2 * Math.floorMod((schemaName() + "." + name()).hashCode(), 1 << 28);
    }
}
