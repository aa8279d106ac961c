package io.livemirror.connector.runtime.table;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One reading of the definitions of all tables whose changes a source streams. */
public interface PublishedTables {
    List<PublishedTable> tables();

    /** Returns null if the connector cannot read the column's definition. Its value in older rows then counts as unknown. */
    default @Nullable ColumnDefault findDefault(PublishedTable table, PublishedColumn column) {
        return null;
    }

    /** Returns whether the DDL that has just made {@code column} a timestamptz is known to have read its timestamps as UTC. */
    default boolean wasConvertedInUtc(PublishedTable table, PublishedColumn column) {
        return false;
    }

    /** Returns whether {@code table} has the OID of a saved one only because of its name, after DDL that the connector has not read. */
    default boolean isMatchedAcrossGap(PublishedTable table) {
        return false;
    }

    /** Returns the partitions of {@link #tables} that the stream names. */
    default List<PublishedTable> partitions() {
        return List.of();
    }

    /** Returns the qualified names of those {@link #tables} that a maintenance tool creates and drops. They are never mirrored. */
    default Set<String> listWorkTableNames() {
        return Set.of();
    }

    /** Returns the OIDs of all the database's tables, published or not, or null if they are unknown or do not outlast a table's removal. */
    default @Nullable Set<Integer> findDatabaseOids() {
        return null;
    }

    default boolean hasSameTables(PublishedTables other) {
        return tables().equals(other.tables()) && partitions().equals(other.partitions());
    }
}
