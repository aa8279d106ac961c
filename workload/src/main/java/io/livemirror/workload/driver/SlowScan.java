package io.livemirror.workload.driver;

import io.livemirror.workload.history.Observation;
import io.livemirror.workload.model.Table;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.query.ExportQuery;
import io.livemirror.workload.query.QueryTemplate;
import java.sql.ResultSet;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** Reads an export through a cursor so slowly that the scan holds its snapshot for a given time. */
public final class SlowScan {
    private static final int FETCH_ROW_COUNT = 500;

    private SlowScan() {}

    /** Runs an export that lasts until about {@code endMicros}, and records it in {@code run}. */
    public static Observation runExport(LoadRun run, int ordinal, long endMicros) {
        long startMicros = Timestamps.getCurrentMicros();
        Duration timeout =
                Duration.of(endMicros - startMicros, ChronoUnit.MICROS).plus(LoadRun.DRAIN_TIMEOUT);
        double microsPerRow = (endMicros - startMicros)
                * (double) ExportQuery.MODULUS
                / Math.max(
                        1,
                        (double) run.getWorkload().getPreloadedRowCount(Table.PARCEL)
                                * run.getWorkload().sourceCount());
        try (QuerySession session = new QuerySession(
                run.getEndpoints(), ordinal, new QuerySession.Settings(timeout, Duration.ZERO, false))) {
            Observation observation =
                    session.executeQuery(QueryTemplate.EXPORT, ordinal, startMicros, true, statement -> {
                        // The driver uses a cursor only inside a transaction.
                        statement.getConnection().setAutoCommit(false);
                        statement.setFetchSize(FETCH_ROW_COUNT);
                        ResultSet result = statement.executeQuery();
                        long rowCount = 0;
                        long hash = 0;
                        while (result.next()) {
                            hash += ExportQuery.hashRow(result.getLong(1), result.getLong(2), result.getLong(3));
                            if (++rowCount % FETCH_ROW_COUNT == 0) {
                                Timestamps.sleepUntil(
                                        Math.min(endMicros, startMicros + (long) (rowCount * microsPerRow)));
                            }
                        }
                        return List.of(List.of(Long.toString(rowCount), Long.toString(hash)));
                    });
            run.recordObservation(observation);
            return observation;
        }
    }
}
