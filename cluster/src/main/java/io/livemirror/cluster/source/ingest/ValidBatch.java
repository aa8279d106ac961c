package io.livemirror.cluster.source.ingest;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.protocol.change.BatchHeader;
import io.livemirror.protocol.change.ChangeBatch;
import org.jspecify.annotations.Nullable;

/**
 * A batch that can be replayed with the tables of {@code catalog}, which the log must define before it.
 *
 * @param changeCounts the number of changes of each transaction
 * @param receiptMicros when it arrived, on the steady clock
 * @param decoded the result of validation, if it is kept for the leader's own replay
 */
record ValidBatch(
        BatchHeader header,
        int[] changeCounts,
        byte[] encoded,
        Catalog catalog,
        long receiptMicros,
        @Nullable ChangeBatch decoded,
        SenderPosition position) {}
