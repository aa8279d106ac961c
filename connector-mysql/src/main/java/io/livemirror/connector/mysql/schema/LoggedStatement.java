package io.livemirror.connector.mysql.schema;

/** A statement of the binary log. {@code databaseName} is its session's default database, or empty. */
public record LoggedStatement(String databaseName, String sql, SqlMode mode, boolean mayUseTemporaryTable) {}
