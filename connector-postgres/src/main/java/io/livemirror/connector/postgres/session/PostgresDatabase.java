package io.livemirror.connector.postgres.session;

import io.livemirror.connector.postgres.source.ReplicationSlot;
import io.livemirror.connector.postgres.source.SessionConnections;
import io.livemirror.connector.postgres.source.SourceServer;
import io.livemirror.connector.runtime.session.ConnectorContext;
import io.livemirror.connector.runtime.session.DatabaseSession;
import io.livemirror.connector.runtime.session.SessionScope;
import io.livemirror.connector.runtime.session.SourceDatabase;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** A publication and the replication slot through which a source follows it. */
public final class PostgresDatabase implements SourceDatabase {
    private final SourceServer server;
    private final String publicationName;
    private final ReplicationSlot slot;
    private @Nullable PostgresSession session;

    public PostgresDatabase(SourceServer server, String publicationName, ReplicationSlot slot) {
        this.server = server;
        this.publicationName = publicationName;
        this.slot = slot;
    }

    @Override
    public String getProductName() {
        return "PostgreSQL";
    }

    @Override
    public DatabaseSession createSession(ConnectorContext context, SessionScope scope) {
        session = new PostgresSession(
                new PostgresContext(context, new SessionConnections(server, scope::endScope), publicationName, slot),
                scope,
                session != null && session.hasUndecodableStream());
        return session;
    }

    @Override
    public void probeConnection() throws SQLException {
        server.connect(SourceServer.Purpose.CONTROL).close();
    }

    @Override
    public String describeFailure(SQLException failure) {
        return server.convertFailure(failure).getMessage();
    }
}
