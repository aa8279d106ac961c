package io.livemirror.connector.runtime.read;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * Reads a table for one attempt of its load: either one snapshot in parallel splits, or chunks in key order with a snapshot each.
 * A snapshot is a predicate on the ids of committed transactions; the load replays the changes of those that it excludes.
 */
public interface TableReader extends SplitReader {
    RowDecoder createDecoder();

    /** Returns whether the text of a key is enough for {@link #readChunk} and {@link #testKeys}. */
    boolean supportsChunks() throws SQLException;

    /** Blocks until a new snapshot includes every transaction that the stream has delivered. It precedes the first snapshot. */
    void waitForTransactions() throws SQLException, IOException, InterruptedException;

    /** Returns the transactions that a new snapshot would include. */
    LongPredicate readVisibleTransactions() throws SQLException;

    /** Begins the snapshot of the next reads. It fails if the table's definition has changed. */
    LongPredicate beginSnapshot() throws SQLException;

    /** Returns an offset at which the stream has passed every transaction whose rows were read so far. It can block. */
    long getSnapshotOffset() throws InterruptedException;

    void endSnapshot() throws SQLException;

    /** Divides the snapshot, and returns the number of its splits, which is at least 1. */
    long planSplits() throws SQLException;

    /** Opens another connection to the snapshot. Any thread may call it after {@link #planSplits}. */
    SplitReader openSplitReader() throws SQLException;

    /** Returns the rows above {@code lowerKey} in key order, until they reach one of the limits, and all rows of the last key. */
    List<byte[]> readChunk(List<String> lowerKey, int maxRowCount, long maxByteCount) throws SQLException;

    /** Returns the bound of a chunk that ends with {@code lastKey}, for the later calls. It can have further elements that identify the order. */
    default List<String> createBound(List<String> lastKey) {
        return lastKey;
    }

    /** Returns the rows of {@code keys}, until they reach one of the limits. Only a connector whose changes can omit values needs it. */
    default List<byte[]> readRows(List<List<String>> keys, int maxRowCount, long maxByteCount) throws SQLException {
        throw new UnsupportedOperationException("each change of this connector has its whole row");
    }

    /** Returns, for each of {@code keys}, whether it is in {@code range} by the database's collation. */
    Map<List<String>, Boolean> testKeys(KeyRange range, Set<List<String>> keys) throws SQLException;
}
