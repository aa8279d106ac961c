package io.livemirror.cluster.source.ingest;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.NameReuse;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.change.ChangeBatch;
import io.livemirror.protocol.change.ChangeBatchCodec;
import io.livemirror.protocol.change.DecodeArrays;
import io.livemirror.protocol.change.SchemaResolver;
import io.livemirror.protocol.change.TableChanges;
import io.livemirror.protocol.change.TableSequence;
import io.livemirror.protocol.change.WrittenTable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Checks, off the log thread, that one batch can be replayed. */
final class BatchValidator implements SchemaResolver {
    private static final ThreadLocal<DecodeArrays> DECODE_ARRAYS = ThreadLocal.withInitial(DecodeArrays::new);

    private final Catalog catalog;
    private final List<WrittenTable> tables = new ArrayList<>();
    private final IntArrayList changedTableIds = new IntArrayList();
    private final Map<NameReuse, BitSet> transactionsByReuse = new HashMap<>();
    private int rowCount;
    private boolean hasCurrentVersions = true;

    BatchValidator(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Drops the calling thread's reused arrays, which a large pool of threads would otherwise each retain. */
    static void releaseArrays() {
        DECODE_ARRAYS.remove();
    }

    ValidBatch validateBatch(byte[] encoded, boolean keepsDecoded) {
        TableSequence sequence = ChangeBatchCodec.openTables(
                ByteBuffer.wrap(encoded), this, true, keepsDecoded ? null : DECODE_ARRAYS.get());
        ChangeBatch batch = sequence.readTables();
        ChangeBatch kept = keepsDecoded && !sequence.hasMoreTables() ? batch : null;
        int[] changeCounts = new int[batch.header().getTransactionCount()];
        inspectChanges(batch, changeCounts);
        while (sequence.hasMoreTables()) {
            inspectChanges(sequence.readTables(), changeCounts);
        }
        return new ValidBatch(
                batch.header(),
                changeCounts,
                changedTableIds.toIntArray(),
                rowCount,
                tables,
                transactionsByReuse,
                catalog,
                hasCurrentVersions && transactionsByReuse.isEmpty(),
                kept);
    }

    private void inspectChanges(ChangeBatch batch, int[] changeCounts) {
        for (TableChanges table : batch.tables()) {
            if (changedTableIds.isEmpty()
                    || changedTableIds.getInt(changedTableIds.size() - 1)
                            != table.schema().id()) {
                changedTableIds.addInt(table.schema().id());
            }
            ReusedNameCheck.collectUses(table, catalog, transactionsByReuse);
            rowCount += table.rows().rowCount();
            for (int transactionIndex : table.transactionIndexes()) {
                changeCounts[transactionIndex]++;
            }
        }
    }

    @Override
    public void noteWrittenTable(WrittenTable table) {
        tables.add(table);
    }

    @Override
    public @Nullable TableSchema findSchema(int tableId, int minimumVersion) {
        TableDefinition table = catalog.tables().get(tableId);
        if (table == null ? tableId >= catalog.nextId() : table.schema().version() < minimumVersion) {
            throw new LivemirrorException(
                    SqlState.UNDEFINED_TABLE,
                    "the catalog has no tableId=%d with schemaVersion=%d".formatted(tableId, minimumVersion));
        }
        hasCurrentVersions &= table != null && table.schema().version() == minimumVersion;
        return table == null ? null : table.schema();
    }
}
