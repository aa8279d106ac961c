package io.livemirror.connector.runtime.read;

import java.io.IOException;
import java.sql.SQLException;

/** One connection that reads splits, which are the disjoint parts of a table's snapshot. */
public interface SplitReader extends AutoCloseable {
    /** Receives the rows of a split, and can keep each array. */
    @FunctionalInterface
    interface RowConsumer {
        void acceptRow(byte[] encodedRow) throws SQLException, IOException, InterruptedException;
    }

    void readSplit(long splitIndex, RowConsumer consumer) throws SQLException, IOException, InterruptedException;

    @Override
    void close();
}
