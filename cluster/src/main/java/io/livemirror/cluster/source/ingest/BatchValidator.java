package io.livemirror.cluster.source.ingest;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.CatalogService;
import io.livemirror.cluster.catalog.TableDefinition;
import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.change.ChangeBatch;
import io.livemirror.protocol.change.ChangeBatchCodec;
import io.livemirror.protocol.change.TableChanges;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Checks, off the log thread, that a batch can be replayed. Thread-safe. */
public final class BatchValidator {
    private final CatalogService catalogs;

    public BatchValidator(CatalogService catalogs) {
        this.catalogs = catalogs;
    }

    ValidBatch validate(byte[] encoded, long receiptMicros, boolean keepsDecoded, SenderPosition position) {
        if (encoded.length > ChangeBatchCodec.MAX_BATCH_BYTES) {
            throw new LivemirrorException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the batch has %d bytes, and the limit is %d"
                            .formatted(encoded.length, ChangeBatchCodec.MAX_BATCH_BYTES));
        }
        ChangeBatch batch = ChangeBatchCodec.decodeAndValidate(ByteBuffer.wrap(encoded), this::findSchema);
        int[] changeCounts = new int[batch.header().getTransactionCount()];
        for (TableChanges table : batch.tables()) {
            for (int transactionIndex : table.transactionIndexes()) {
                changeCounts[transactionIndex]++;
            }
        }
        return new ValidBatch(
                batch.header(),
                changeCounts,
                encoded,
                catalogs.getCatalog(),
                receiptMicros,
                keepsDecoded ? batch : null,
                position);
    }

    private @Nullable TableSchema findSchema(int tableId, int minimumVersion) {
        Catalog catalog = catalogs.getCatalog();
        if (isUnknown(catalog, tableId, minimumVersion)) {
            catalog = catalogs.refresh();
        }
        if (isUnknown(catalog, tableId, minimumVersion)) {
            throw new LivemirrorException(
                    SqlState.UNDEFINED_TABLE,
                    "the catalog has no tableId=%d with schemaVersion=%d".formatted(tableId, minimumVersion));
        }
        TableDefinition table = catalog.tables().get(tableId);
        return table == null ? null : table.schema();
    }

    private static boolean isUnknown(Catalog catalog, int tableId, int minimumVersion) {
        TableDefinition table = catalog.tables().get(tableId);
        return table == null ? tableId >= catalog.nextId() : table.schema().version() < minimumVersion;
    }
}
