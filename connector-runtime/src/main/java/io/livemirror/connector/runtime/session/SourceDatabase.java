package io.livemirror.connector.runtime.session;

import java.io.IOException;
import java.sql.SQLException;

/** What a connector implements to have a {@link SessionRunner} follow one database. */
public interface SourceDatabase {
    /** Returns the kind of database for log messages. */
    String getProductName();

    /** Prepares a session without connecting. Its threads and connections belong to {@code scope}. The previous session has ended. */
    DatabaseSession createSession(ConnectorContext context, SessionScope scope);

    /** Opens and closes a connection. While that fails, this node hands the leadership to another. */
    void probeConnection() throws SQLException, IOException;

    /** Returns a message that names the server and omits the password. */
    String describeFailure(SQLException failure);
}
