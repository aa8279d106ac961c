package io.livemirror.protocol.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.LongVector;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class BuilderMemoryTest {
    private static final int TABLE_COUNT = 100;
    private static final int ROW_COUNT = 10_000;

    @Test
    void keepsOnlyTheBuffersOfRecentTables() {
        long[] keySums = new long[TABLE_COUNT];
        ChangeBatchBuilder builder = new ChangeBatchBuilder(0, (_, encoded) -> {
            for (TableChanges table : ChangeBatchCodec.decodeAndValidate(
                            ByteBuffer.wrap(encoded), (id, _) -> createSchema(id))
                    .tables()) {
                long[] keys = ((LongVector) table.rows().columns()[0]).values();
                keySums[table.schema().id()] +=
                        Arrays.stream(keys, 0, table.rows().rowCount()).sum();
            }
        });
        // Only a table's buffer references its schema.
        List<WeakReference<TableSchema>> schemas = new ArrayList<>();
        builder.beginTransaction(1, 1);
        for (int tableId = 0; tableId < TABLE_COUNT; tableId++) {
            ChangeRow row = new ChangeRow(createSchema(tableId));
            schemas.add(new WeakReference<>(row.getSchema()));
            for (int key = 1; key <= ROW_COUNT; key++) {
                row.setLong(0, key);
                builder.insert(row);
            }
        }

        System.gc();

        assertThat(schemas).filteredOn(schema -> schema.get() != null).hasSizeLessThan(10);
        builder.commit();
        builder.flush();
        assertThat(keySums).containsOnly(ROW_COUNT * (ROW_COUNT + 1L) / 2);
    }

    private static TableSchema createSchema(int tableId) {
        return new TableSchema(
                tableId,
                1,
                "public",
                "table_" + tableId,
                List.of(new ColumnSchema(1, "id", DataType.BIGINT, false, null)),
                List.of(1));
    }
}
