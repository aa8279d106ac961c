package io.livemirror.cluster.source.ingest;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.NameReuse;
import io.livemirror.protocol.change.BatchHeader;
import io.livemirror.protocol.change.ChangeBatch;
import io.livemirror.protocol.change.WrittenTable;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A batch that can be replayed with the tables of {@code catalog}, which the log must define before it.
 *
 * @param changeCounts the number of changes of each transaction
 * @param changedTableIds those of {@code tables} that have not been dropped
 * @param rowCount the number of rows that the changes store
 * @param transactionsByReuse the indexes of the transactions that may use each reused name
 * @param isCurrent whether it was written with the definitions of {@code catalog}, and uses no reused name
 * @param decoded the result of validation, if it is kept for this node's own replay
 */
record ValidBatch(
        BatchHeader header,
        int[] changeCounts,
        int[] changedTableIds,
        int rowCount,
        List<WrittenTable> tables,
        Map<NameReuse, BitSet> transactionsByReuse,
        Catalog catalog,
        boolean isCurrent,
        @Nullable ChangeBatch decoded) {
    ValidBatch withoutDecoded() {
        return new ValidBatch(
                header, changeCounts, changedTableIds, rowCount, tables, transactionsByReuse, catalog, isCurrent, null);
    }
}
