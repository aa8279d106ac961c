package io.livemirror.cluster.source.ingest;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.protocol.change.BatchHeader;

/**
 * A batch that can be replayed with the tables of {@code catalog}, which the log must define before it.
 *
 * @param changeCounts the number of changes of each transaction
 * @param receiptMicros when it arrived, on the steady clock
 */
record ValidBatch(BatchHeader header, int[] changeCounts, byte[] encoded, Catalog catalog, long receiptMicros) {}
