package io.livemirror.connector.runtime.session;

import java.io.IOException;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * A session's access to a database whose history continues the mirror's. An <i>offset</i> is a positive number that grows with each
 * transaction of the stream. The methods run on different threads, and a failure ends the session.
 */
public interface ChangeStream {
    /** Passes transactions and heartbeats to the {@link FollowedTables} and a {@link ChangeApplier}, until the session ends. */
    void applyChanges() throws SQLException, IOException, InterruptedException;

    /** Passes the tables' definitions to {@link FollowedTables#reconcileTables}. It runs before {@link #applyChanges}, and then periodically. */
    void describeTables() throws SQLException, IOException;

    /** Runs with the lock before each batch is appended. A stream that omits DDL must then guard the tables that it has altered. */
    default void guardBatch() {}

    /** Returns a checksum of the commit or the heartbeat that ends at {@code offset}. It is saved with the offset, to identify the history. */
    int getFingerprint(long offset);

    /** Lets the database discard its log up to the saved position. It can run until the session ends. */
    default void confirmPositions() throws SQLException, InterruptedException {}

    /** Returns the size of the log that the database keeps for this source, or null if it is unknown. */
    default @Nullable Long measureRetainedBytes() throws SQLException {
        return null;
    }
}
