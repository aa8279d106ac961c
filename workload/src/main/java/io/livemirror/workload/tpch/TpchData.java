package io.livemirror.workload.tpch;

import io.livemirror.workload.suite.SuiteData;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The TPC-H tables at one scale factor. Each table's shard key is the first column of its primary key. */
public record TpchData(double scaleFactor) implements SuiteData {
    /** The scale of every numeric column. */
    private static final int NUMERIC_SCALE = 2;

    /** Makes a chunk of the largest table about 30,000 rows. */
    private static final int CHUNKS_PER_SCALE_FACTOR = 200;

    @Override
    public List<String> getTableNames() {
        return TpchTable.getTables().stream().map(TpchTable::getTableName).toList();
    }

    @Override
    public List<String> getKeyColumnNames(String tableName) {
        return switch (tableName) {
            case "lineitem" -> List.of("l_orderkey", "l_linenumber");
            case "partsupp" -> List.of("ps_partkey", "ps_suppkey");
            default ->
                List.of(TpchTable.getTable(tableName).getColumns().getFirst().getColumnName());
        };
    }

    @Override
    public int getChunkCount(String tableName) {
        boolean hasFixedSize = tableName.equals("nation") || tableName.equals("region");
        return hasFixedSize ? 1 : (int) Math.ceil(scaleFactor * CHUNKS_PER_SCALE_FACTOR);
    }

    @Override
    public List<List<@Nullable Object>> generateChunk(String tableName, int chunkIndex) {
        return generateChunk(TpchTable.getTable(tableName), chunkIndex + 1, getChunkCount(tableName));
    }

    private <E extends TpchEntity> List<List<@Nullable Object>> generateChunk(
            TpchTable<E> table, int chunkNumber, int chunkCount) {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        for (E entity : table.createGenerator(scaleFactor, chunkNumber, chunkCount)) {
            List<@Nullable Object> row = new ArrayList<>(table.getColumns().size());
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

    @Override
    public String formatColumns(String tableName) {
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
