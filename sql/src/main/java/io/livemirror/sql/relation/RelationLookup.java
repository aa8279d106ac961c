package io.livemirror.sql.relation;

import io.livemirror.core.type.Collation;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.EnumType;
import org.jspecify.annotations.Nullable;

/** One session's view of the catalog while a statement is planned. */
public interface RelationLookup {
    /** Returns the relation, or null. A null {@code schemaName} is resolved through the session's search path. */
    @Nullable
    Relation findRelation(@Nullable String schemaName, String name);

    /**
     * Returns the enum or opaque type with this name that a table uses, or null. For {@code money} it returns that type with
     * the format of the tables' columns.
     */
    default @Nullable DataType findSourceType(@Nullable String schemaName, String name) {
        return null;
    }

    /** Returns the default collation that a column of any table from the sources of {@code tableId} has, or null. */
    default @Nullable Collation findSourceDefault(int tableId) {
        return null;
    }

    /** Returns the lookup for the names in the definition of {@code view}, which must not depend on its reader. */
    default RelationLookup getViewLookup(Relation.View view) {
        return this;
    }

    /** Fails if this is a view's lookup, and the view's constants and casts have no recorded meaning in {@code type}. */
    default void requireKnownEnum(EnumType type) {}

    /** Returns recent statistics without blocking. */
    RelationStatistics getStatistics(int tableId);

    /** Returns the number of sources in the catalog. With one source, every join and aggregate is co-located. */
    int getSourceCount();
}
