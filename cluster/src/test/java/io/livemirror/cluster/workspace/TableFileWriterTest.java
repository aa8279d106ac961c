package io.livemirror.cluster.workspace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.TableFile;
import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.objectstore.MemoryObjectStore;
import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableFileWriterTest {
    private static final String FRAGMENT = "QZXJK";
    private static final long MEMORY_BYTES = 64 << 20;

    private final ObjectStore objectStore = new MemoryObjectStore();

    /** Of 2,100 rows, less than a block remains. */
    @ParameterizedTest
    @ValueSource(ints = {2100, 5000})
    void rewrittenFileHasNoSymbolOfDeletedRows(int rowCount) throws IOException {
        TableSchema table = new TableSchema(
                1, 1, "w", "t", List.of(new ColumnSchema(1, "note", DataType.TEXT, false, null)), List.of());
        VectorBuffer notes = new VectorBuffer(DataType.TEXT);
        BitSet deletedRows = new BitSet();
        Random random = new Random(1);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            deletedRows.set(rowIndex, rowIndex % 8 == 0);
            byte[] note = "customer note %d %s"
                    .formatted(random.nextLong(), deletedRows.get(rowIndex) ? FRAGMENT : "plain")
                    .getBytes(ISO_8859_1);
            notes.appendBytes(note, 0, note.length);
        }
        try (TableFileStore store =
                        new TableFileStore(1, objectStore, new BufferPool(MEMORY_BYTES, () -> MEMORY_BYTES));
                TableFileWriter writer = new TableFileWriter(
                        store, store.openLease(), table, "t", new MemoryPool(MEMORY_BYTES, MEMORY_BYTES), _ -> {})) {
            writer.submitRows(
                    table.columns(), 0, () -> List.of(new Batch(new ColumnVector[] {notes.toVector()}, rowCount)));
            List<TableFile> inputs = writer.waitForFiles();
            assertThat(containsFragment(inputs.getFirst())).isTrue();

            writer.submitRewrite(inputs, deletedRows);
            assertThat(containsFragment(writer.waitForFiles().getFirst())).isFalse();
        }
    }

    private boolean containsFragment(TableFile file) throws IOException {
        return new String(file.content() != null ? file.content() : objectStore.get(file.key()), ISO_8859_1)
                .contains(FRAGMENT);
    }
}
