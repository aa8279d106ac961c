package io.livemirror.catalog;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The writable tables by id, the quotas that differ from the default by schema name, and the comments. */
public record Workspaces(
        SortedMap<Integer, WritableTable> tables, Map<String, Long> quotaBytes, List<Comment> comments) {
    public static final long DEFAULT_QUOTA_BYTES = 100L << 30;

    /** Every catalog version lists all files. */
    public static final int MAX_FILE_COUNT = 50_000;

    public static final int MAX_TABLE_COUNT = 10_000;

    static final Workspaces EMPTY = new Workspaces(new TreeMap<>(), Map.of(), List.of());

    /** {@code columnId} is 0 for the relation itself. A view's columns are numbered from 1. */
    public record Comment(int relationId, int columnId, String text) {}

    public Workspaces {
        tables = Collections.unmodifiableSortedMap(new TreeMap<>(tables));
        quotaBytes = Map.copyOf(quotaBytes);
        comments = List.copyOf(comments);
    }

    public @Nullable WritableTable findTable(String schemaName, String name) {
        return findTable(table -> table.getSchema().name().equals(name)
                && table.getSchema().schemaName().equals(schemaName));
    }

    public @Nullable WritableTable findTable(Predicate<WritableTable> predicate) {
        return tables.values().stream().filter(predicate).findFirst().orElse(null);
    }

    /** Returns this version of {@code table}, or null if it has been dropped. */
    public @Nullable WritableTable findVersion(WritableTable table) {
        return findTable(candidate -> candidate.storageId().equals(table.storageId()));
    }

    public List<WritableTable> listTables(String schemaName) {
        return tables.values().stream()
                .filter(table -> table.getSchema().schemaName().equals(schemaName))
                .toList();
    }

    public SortedMap<Integer, WritableTable> getPersistentTables() {
        return tables.headMap(WritableTable.FIRST_TEMPORARY_ID);
    }

    /** Only a session's private copy of the catalog has any. */
    public SortedMap<Integer, WritableTable> getTemporaryTables() {
        return tables.tailMap(WritableTable.FIRST_TEMPORARY_ID);
    }

    public List<String> listFileKeys() {
        return tables.values().stream()
                .flatMap(table -> table.files().stream())
                .map(TableFile::key)
                .toList();
    }

    /** Fails unless a schema has room for {@code addedBytes} more. */
    public void checkQuota(String schemaName, long addedBytes) {
        long limitBytes = quotaBytes.getOrDefault(schemaName, DEFAULT_QUOTA_BYTES);
        if (listTables(schemaName).stream()
                                .mapToLong(table -> TableFile.sumBytes(table.files()))
                                .sum()
                        + addedBytes
                > limitBytes) {
            throw new LivemirrorException(
                    SqlState.CONFIGURATION_LIMIT_EXCEEDED,
                    "the tables of schema \"%s\" would exceed its quota of %d bytes".formatted(schemaName, limitBytes));
        }
    }

    public Workspaces withTable(WritableTable table) {
        SortedMap<Integer, WritableTable> newTables = new TreeMap<>(tables);
        newTables.put(table.getSchema().id(), table);
        return new Workspaces(newTables, quotaBytes, comments);
    }

    public Workspaces withTemporaryTables(Map<Integer, WritableTable> temporaryTables) {
        SortedMap<Integer, WritableTable> newTables = new TreeMap<>(getPersistentTables());
        newTables.putAll(temporaryTables);
        return new Workspaces(newTables, quotaBytes, comments);
    }

    public Workspaces withQuota(String schemaName, long byteCount) {
        Map<String, Long> newQuotas = new HashMap<>(quotaBytes);
        newQuotas.put(schemaName, byteCount);
        newQuotas.remove(schemaName, DEFAULT_QUOTA_BYTES);
        return new Workspaces(tables, newQuotas, comments);
    }

    /** An empty text removes the comment. */
    public Workspaces withComment(Comment comment) {
        return new Workspaces(
                tables,
                quotaBytes,
                Stream.concat(
                                comments.stream()
                                        .filter(other -> other.relationId != comment.relationId
                                                || other.columnId != comment.columnId),
                                Stream.of(comment))
                        .filter(kept -> !kept.text.isEmpty())
                        .toList());
    }

    List<String> listTableNames() {
        return getPersistentTables().values().stream()
                .map(table -> table.getSchema().name())
                .toList();
    }

    Workspaces withoutRelation(int relationId) {
        SortedMap<Integer, WritableTable> newTables = new TreeMap<>(tables);
        newTables.remove(relationId);
        return new Workspaces(
                newTables,
                quotaBytes,
                comments.stream()
                        .filter(comment -> comment.relationId != relationId)
                        .toList());
    }
}
