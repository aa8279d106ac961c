package io.livemirror.cluster.source.ingest;

import io.livemirror.catalog.Catalog;
import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.memory.HeapRetry;
import io.livemirror.protocol.change.BatchPart;
import io.livemirror.protocol.change.ChangeBatchCodec;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A batch, or a part of one, between its arrival and the log. */
final class IncomingBatch {
    /** Validating this many decoded bytes takes about a millisecond. It includes a client's full batch, of over 512 KiB. */
    private static final int MAX_INLINE_BYTES = 640 << 10;

    final byte[] encoded;
    final @Nullable BatchPart part;
    final SenderPosition position;

    /** When its sender numbered it, on the steady clock. */
    final long receiptMicros;

    /** When this node had read it. Set before the log thread gets the batch. */
    long arrivalMicros;

    volatile @Nullable ValidBatch valid;
    volatile @Nullable LivemirrorException error;

    /** Whether the error only means that this member's log or catalog lacks a definition. */
    volatile boolean isErrorTemporary;

    IncomingBatch(byte[] encoded, SenderPosition position, long receiptMicros) {
        this.encoded = encoded;
        this.position = position;
        this.receiptMicros = receiptMicros;
        arrivalMicros = receiptMicros;
        part = BatchPart.findPart(encoded);
    }

    /** Validates the batch on the calling thread, unless that would delay the other sources of the thread. */
    void validateIfSmall(Catalog catalog, boolean keepsDecoded) {
        try {
            if (part == null && ChangeBatchCodec.readDecodedBytes(encoded) <= MAX_INLINE_BYTES) {
                validateBytes(encoded, catalog, keepsDecoded);
                // Reading a newer catalog can block.
                error = hasUnknownTable() ? null : error;
            }
        } catch (LivemirrorException e) {
            error = e;
        }
    }

    /** Sets {@code valid} or {@code error} from the whole batch. */
    void validateBytes(byte[] wholeBatch, Catalog catalog, boolean keepsDecoded) {
        error = null;
        try {
            if (part != null
                    && (ChangeBatchCodec.readDecodedBytes(wholeBatch) != part.decodedBytes()
                            || ChangeBatchCodec.decodeHeader(ByteBuffer.wrap(wholeBatch))
                                            .getTransactionCount()
                                    != 1)) {
                throw new LivemirrorException(
                        SqlState.PROTOCOL_VIOLATION,
                        "a batch in parts must have one transaction and its declared size");
            }
            valid = HeapRetry.retryAllocation(
                    () -> new BatchValidator(catalog).validateBatch(wholeBatch, keepsDecoded));
        } catch (LivemirrorException e) {
            error = e;
        } catch (OutOfMemoryError e) {
            error = new LivemirrorException(
                    SqlState.OUT_OF_MEMORY,
                    "out of memory: the node's heap is too small to validate a batch of %d bytes"
                            .formatted(wholeBatch.length),
                    e);
        } catch (RuntimeException e) {
            // No batch may stop the thread that validates it, and with it the node.
            error = new LivemirrorException(SqlState.PROTOCOL_VIOLATION, "malformed change batch: " + e, e);
        }
    }

    boolean hasUnknownTable() {
        LivemirrorException cause = error;
        return cause != null && cause.getSqlState() == SqlState.UNDEFINED_TABLE;
    }

    void discardDecoded() {
        ValidBatch result = valid;
        valid = result == null ? null : result.withoutDecoded();
    }
}
