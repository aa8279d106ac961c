package io.livemirror.workload.tpch;

import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** The TPC-H tables at one scale factor. Each table's shard key is the first column of its primary key. */
public record TpchData(double scaleFactor) {
    public static final List<String> TABLE_NAMES =
            TpchTable.getTables().stream().map(TpchTable::getTableName).toList();
    /** The scale of every numeric column. */
    public static final int NUMERIC_SCALE = 2;

    /** Makes a chunk of the largest table about 30,000 rows. */
    private static final int CHUNKS_PER_SCALE_FACTOR = 200;

    /** Returns a CREATE TABLE statement for DuckDB, without constraints. */
    public static String formatDefinition(String tableName) {
        return "CREATE TABLE %s (%s)".formatted(tableName, formatColumns(tableName));
    }

    /** Returns a CREATE TABLE statement with the primary key. */
    public static String formatKeyedDefinition(String tableName) {
        return "CREATE TABLE %s (%s, PRIMARY KEY (%s))"
                .formatted(tableName, formatColumns(tableName), String.join(", ", getKeyColumnNames(tableName)));
    }

    public static List<String> getKeyColumnNames(String tableName) {
        return switch (tableName) {
            case "lineitem" -> List.of("l_orderkey", "l_linenumber");
            case "partsupp" -> List.of("ps_partkey", "ps_suppkey");
            default ->
                List.of(TpchTable.getTable(tableName).getColumns().getFirst().getColumnName());
        };
    }

    /** Returns the number of consecutive key ranges in which a table is generated. */
    public int getChunkCount(String tableName) {
        boolean hasFixedSize = tableName.equals("nation") || tableName.equals("region");
        return hasFixedSize ? 1 : (int) Math.ceil(scaleFactor * CHUNKS_PER_SCALE_FACTOR);
    }

    /** Generates one key range. A value is a String, a Long key, an Integer, a LocalDate or a BigDecimal. */
    public List<List<Object>> generateChunk(String tableName, int chunkIndex) {
        return generateChunk(TpchTable.getTable(tableName), chunkIndex + 1, getChunkCount(tableName));
    }

    private <E extends TpchEntity> List<List<Object>> generateChunk(
            TpchTable<E> table, int chunkNumber, int chunkCount) {
        List<List<Object>> rows = new ArrayList<>();
        for (E entity : table.createGenerator(scaleFactor, chunkNumber, chunkCount)) {
            List<Object> row = new ArrayList<>(table.getColumns().size());
            for (TpchColumn<E> column : table.getColumns()) {
                row.add(
                        switch (column.getType().getBase()) {
                            case IDENTIFIER -> Long.valueOf(column.getIdentifier(entity));
                            case INTEGER -> Integer.valueOf(column.getInteger(entity));
                            case DATE -> LocalDate.ofEpochDay(column.getDate(entity));
                            case DOUBLE ->
                                BigDecimal.valueOf(Math.round(column.getDouble(entity) * 100), NUMERIC_SCALE);
                            case VARCHAR -> column.getString(entity);
                        });
            }
            rows.add(row);
        }
        return rows;
    }

    private static String formatColumns(String tableName) {
        return TpchTable.getTable(tableName).getColumns().stream()
                .map(column -> column.getColumnName() + " " + formatType(column) + " NOT NULL")
                .collect(Collectors.joining(", "));
    }

    private static String formatType(TpchColumn<?> column) {
        return switch (column.getType().getBase()) {
            case IDENTIFIER -> "bigint";
            case INTEGER -> "integer";
            case DATE -> "date";
            case DOUBLE -> "numeric(15," + NUMERIC_SCALE + ")";
            case VARCHAR -> "text";
        };
    }
}
