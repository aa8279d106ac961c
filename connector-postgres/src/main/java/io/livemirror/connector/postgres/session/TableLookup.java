package io.livemirror.connector.postgres.session;

import io.livemirror.connector.postgres.source.HeartbeatEmitter;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.postgres.source.UnpublishedTables;
import io.livemirror.connector.runtime.session.UnpublishedTableRecorder;
import io.livemirror.connector.runtime.table.PublishedTable;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/** Looks up unpublished tables on a session's control connection. */
record TableLookup(SourceConnection connection) implements UnpublishedTableRecorder.Lookup {
    @Override
    public Set<String> readUnpublishedNames(List<PublishedTable> publishedTables, Set<String> names)
            throws SQLException {
        return UnpublishedTables.readNames(connection, publishedTables, names);
    }

    @Override
    public long readClockMicros() throws SQLException {
        return HeartbeatEmitter.readClockMicros(connection);
    }
}
