package io.livemirror.cluster.source.ingest;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.log.raft.OpenTransaction;
import io.livemirror.log.raft.TransactionVerdict;

/** The errors that end a sender although its batches are valid. */
public final class IngestErrors {
    private IngestErrors() {}

    public static LivemirrorException createDropped(int sourceId) {
        return new LivemirrorException(
                SqlState.UNDEFINED_OBJECT, "the source with sourceId=%d has been dropped".formatted(sourceId));
    }

    static LivemirrorException createOversized(TransactionVerdict verdict, OpenTransaction transaction) {
        return verdict == TransactionVerdict.EXCEEDS_DISK
                ? new LivemirrorException(
                        SqlState.DISK_FULL,
                        ("the transaction with sequence %d does not fit on the disks of the source's nodes, which were full"
                                        + " after %d MiB of it; add disk space, or split the transaction")
                                .formatted(transaction.getId(), transaction.countBytes() >> 20))
                : new LivemirrorException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        ("the transaction with sequence %d has more batches than the memory of the source's nodes can index"
                                        + " (%d); flush less often, split the transaction, or raise the nodes' memory")
                                .formatted(transaction.getId(), transaction.countEntries()));
    }

    static LivemirrorException createSuperseded() {
        return new LivemirrorException(
                SqlState.OBJECT_IN_USE, "a newer connection has taken over sending this source's change log");
    }
}
