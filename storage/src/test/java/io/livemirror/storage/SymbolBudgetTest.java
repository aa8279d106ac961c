package io.livemirror.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.encoding.SymbolTable;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.storage.fixture.ReplicaPairTest;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.Test;

class SymbolBudgetTest extends ReplicaPairTest {
    private static final int TABLE_COUNT = 30;
    private static final int TEXT_COLUMN_COUNT = 20;

    @Override
    protected long getMemoryLimitBytes() {
        return 4 << 20;
    }

    @Test
    void onlyRecentlyWrittenTablesKeepTheirSymbols() throws JMException {
        long initialCount = countLiveSymbolTables();
        List<ColumnSchema> columns = IntStream.rangeClosed(1, 1 + TEXT_COLUMN_COUNT)
                .mapToObj(id ->
                        new ColumnSchema(id, "column_" + id, id == 1 ? DataType.BIGINT : DataType.TEXT, id > 1, null))
                .toList();
        List<TableSchema> schemas = IntStream.range(2, 2 + TABLE_COUNT)
                .mapToObj(id -> new TableSchema(id, 1, "public", "table_" + id, columns, List.of(1)))
                .toList();
        schemas.forEach(source::defineTable);

        schemas.forEach(schema -> writeFile(schema, 0, "parcel "));

        assertThat(countLiveSymbolTables() - initialCount).isLessThan(TABLE_COUNT * TEXT_COLUMN_COUNT / 4);
        writeFile(schemas.getFirst(), 150, "ticket ");
        try (SnapshotPin pin = pair.pinSnapshot(pair.follower, pair.getWatermark())) {
            source.assertSnapshot(pin, schemas.getFirst());
        }
    }

    /** Writes too many distinct values for a dictionary. */
    private void writeFile(TableSchema schema, int firstKey, String word) {
        pair.commitChanges(() -> IntStream.range(firstKey, firstKey + 300)
                .forEach(key -> source.insertRow(
                        schema.id(),
                        schema.columns().stream()
                                .collect(Collectors.toMap(
                                        ColumnSchema::id, column -> key + word.repeat(column.id() == 1 ? 0 : 12))))));
        pair.advanceHorizons();
        pair.commitCheckpoint();
    }

    private static long countLiveSymbolTables() throws JMException {
        String histogram = (String) ManagementFactory.getPlatformMBeanServer()
                .invoke(
                        new ObjectName("com.sun.management:type=DiagnosticCommand"),
                        "gcClassHistogram",
                        new Object[] {new String[0]},
                        new String[] {String[].class.getName()});
        return histogram
                .lines()
                .filter(line -> line.endsWith(" " + SymbolTable.class.getName()))
                .mapToLong(line -> Long.parseLong(line.strip().split(" +", -1)[1]))
                .sum();
    }
}
