package io.livemirror.connector.postgres.session;

import io.livemirror.connector.postgres.source.ReplicationSlot;
import io.livemirror.connector.postgres.source.SessionConnections;
import io.livemirror.connector.runtime.session.ConnectorContext;

/** A source during one session, which chooses its server anew and ends if a connection reaches another. */
record PostgresContext(
        ConnectorContext source, SessionConnections connections, String publicationName, ReplicationSlot slot) {}
