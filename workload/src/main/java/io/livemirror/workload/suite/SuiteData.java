package io.livemirror.workload.suite;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The generated tables of a query suite. Each table's shard key is its first column, a bigint. */
public interface SuiteData {
    double scaleFactor();

    List<String> getTableNames();

    /** Returns the column definitions of a CREATE TABLE statement. */
    String formatColumns(String tableName);

    List<String> getKeyColumnNames(String tableName);

    /** Returns the number of consecutive key ranges in which a table is generated. */
    int getChunkCount(String tableName);

    /** Generates one key range. A value is null, a String, Long, Integer, BigDecimal, LocalDate, Instant or UUID. */
    List<List<@Nullable Object>> generateChunk(String tableName, int chunkIndex);

    /** Returns a CREATE TABLE statement with the primary key. */
    default String formatKeyedDefinition(String tableName) {
        return "CREATE TABLE %s (%s, PRIMARY KEY (%s))"
                .formatted(tableName, formatColumns(tableName), String.join(", ", getKeyColumnNames(tableName)));
    }
}
