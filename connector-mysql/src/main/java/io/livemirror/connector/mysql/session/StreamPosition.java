package io.livemirror.connector.mysql.session;

import io.livemirror.connector.mysql.client.MysqlConnection;
import io.livemirror.connector.runtime.session.SessionScope;
import java.sql.SQLException;

/** The position after the transaction at {@code offset}. */
record StreamPosition(GtidRun run, long offset) {
    String formatGtids() {
        return run.formatGtids(offset);
    }

    /** A transaction is in the binary log before other sessions see it. This blocks until they see all up to this position. */
    void waitUntilVisible(MysqlConnection connection, SessionScope scope) throws SQLException {
        while (!connection
                .queryText("SELECT WAIT_FOR_EXECUTED_GTID_SET('%s', 1)".formatted(formatGtids()))
                .equals("0")) {
            scope.requireActive();
        }
    }
}
