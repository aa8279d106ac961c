package io.livemirror.connector.mysql.session;

import io.livemirror.connector.mysql.schema.DatabaseSchema;
import io.livemirror.connector.runtime.schema.SourceCheckpoint;

/** What a saved offset means: the transactions up to it, and the definitions after them. See {@link ConnectorContext#generation}. */
record MysqlCheckpoint(int generation, String databaseName, GtidRun run, DatabaseSchema schema)
        implements SourceCheckpoint {}
