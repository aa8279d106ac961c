package io.livemirror.storage;

import java.util.Collection;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables that a snapshot can read. Null {@code ids} stand for all. */
public record TableSet(@Nullable Set<Integer> ids) {
    public static final TableSet ALL = new TableSet(null);

    public static TableSet ofIds(Collection<Integer> ids) {
        return new TableSet(Set.copyOf(ids));
    }

    public boolean containsTable(int tableId) {
        return ids == null || ids.contains(tableId);
    }

    public boolean containsTables(TableSet other) {
        return ids == null || (other.ids != null && ids.containsAll(other.ids));
    }

    public TableSet addTables(TableSet other) {
        return ids == null || other.ids == null
                ? ALL
                : ofIds(Stream.concat(ids.stream(), other.ids.stream()).toList());
    }
}
