package io.livemirror.workload.peer;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;

/** DuckDB's JDBC driver, which the release archive leaves out. */
public final class DuckDbDriver {
    private DuckDbDriver() {}

    public static void requireDriver() {
        if (DuckDbDriver.class.getResource("/org/duckdb/DuckDBDriver.class") == null) {
            throw new LivemirrorException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "this comparison needs DuckDB; run it in a source checkout, or add the jar of org.duckdb:duckdb_jdbc to lib/");
        }
    }
}
