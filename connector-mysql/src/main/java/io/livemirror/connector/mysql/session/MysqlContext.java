package io.livemirror.connector.mysql.session;

import io.livemirror.connector.mysql.client.MysqlConnection;
import io.livemirror.connector.mysql.client.MysqlServer;
import io.livemirror.connector.mysql.schema.DatabaseSchema;
import io.livemirror.connector.mysql.value.CharacterSets;
import io.livemirror.connector.runtime.session.ConnectorContext;
import io.livemirror.connector.runtime.session.SessionScope;

/** A source during one session. Only the stream's thread uses {@code control} and {@code characterSets}. */
record MysqlContext(
        ConnectorContext source,
        SessionScope scope,
        MysqlServer server,
        MysqlConnection control,
        CharacterSets characterSets) {
    MysqlCheckpoint createCheckpoint(GtidRun run, DatabaseSchema schema) {
        return new MysqlCheckpoint(source.generation(), server.getDatabaseName(), run, schema);
    }
}
