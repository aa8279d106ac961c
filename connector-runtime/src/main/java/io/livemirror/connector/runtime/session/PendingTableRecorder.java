package io.livemirror.connector.runtime.session;

import io.livemirror.connector.runtime.table.PublishedTable;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;

/** The {@link UnpublishedTableRecorder} of a stream that has the changes of all tables, but can lack the definitions of new ones. */
public final class PendingTableRecorder implements UnpublishedTableRecorder.Lookup {
    private final SessionScope scope;
    private final FollowedTables tables;
    private final UnpublishedTableRecorder recorder;
    private Set<String> pendingNames = Set.of();

    public PendingTableRecorder(ConnectorContext context, SessionScope scope, FollowedTables tables) {
        this.scope = scope;
        this.tables = tables;
        recorder = new UnpublishedTableRecorder(context, this);
    }

    /** Makes the mirrored tables with the qualified {@code names} refuse queries. It runs with the lock before each batch. */
    public void recordNames(Set<String> names) {
        pendingNames = names;
        try {
            recorder.recordTables(List.of(), names.toString());
        } catch (SQLException | RuntimeException failure) {
            scope.endScope(failure);
            throw new CancellationException("the session has ended with the failure of a catalog update");
        }
    }

    @Override
    public Set<String> readUnpublishedNames(List<PublishedTable> publishedTables, Set<String> names) {
        return pendingNames;
    }

    @Override
    public long readClockMicros() {
        return Math.max(tables.log.getTimestamp(), tables.getHeartbeatMicros() + 1);
    }
}
