package io.livemirror.connector.runtime.table;

import java.util.List;
import java.util.Map;
import java.util.Set;

/** One reading of the definitions of all tables whose changes a source streams. */
public interface PublishedTables {
    List<PublishedTable> tables();

    /** Returns, by table OID, the columns to which the source gives a value if an insert omits them. */
    default Map<Integer, Set<String>> defaultedNamesByOid() {
        return Map.of();
    }

    /** Returns the partitions of {@link #tables} that the stream names. */
    default List<PublishedTable> partitions() {
        return List.of();
    }

    /** Returns the qualified names of those {@link #tables} that a maintenance tool creates and drops. They are never mirrored. */
    default Set<String> listWorkTableNames() {
        return Set.of();
    }

    default boolean hasSameTables(PublishedTables other) {
        return tables().equals(other.tables()) && partitions().equals(other.partitions());
    }
}
