package io.livemirror.connector.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** MySQL's binlog_format and binlog_row_value_options, which only the manual's heartbeat shows. Debezium drops changes under other values. */
final class BinlogSettings {
    private static final String COLUMN_NAME = "livemirror_binlog";

    static final String STALL_MESSAGE =
            "no heartbeat with the column %s follows MySQL's next transaction; check that Debezium runs, and the heartbeat of docs/kafka.md in a session with binlog_format = ROW. If the server has had another format, the heartbeat's table was replaced, or Debezium fails at each restart, %s"
                    .formatted(COLUMN_NAME, Remedies.NEW_SNAPSHOT);

    private BinlogSettings() {}

    /** Fails unless {@code scan} includes the heartbeat's table. {@code tables} are those of that snapshot. */
    static void requireHeartbeatTable(SnapshotScan scan, List<MysqlTables.Table> tables) {
        if (tables.stream()
                .noneMatch(table -> scan.rowCountsById().containsKey(table.formatId())
                        && table.listMirroredColumnNames().contains(COLUMN_NAME))) {
            throw Remedies.createError(
                    "Debezium's last snapshot has no table with the column %s; set up MySQL's heartbeat of docs/kafka.md, and %s"
                            .formatted(COLUMN_NAME, Remedies.NEW_SNAPSHOT));
        }
    }

    static boolean isHeartbeat(TopicRecord record) {
        RecordShape shape = record.shape();
        return shape != null && shape.columns().containsKey(COLUMN_NAME);
    }

    /** Returns why Debezium can have dropped changes before {@code change}, or null. It must be the next one in its partition for {@code links}. */
    static @Nullable String findProblem(TopicRecord change, RowLinks links) {
        JsonNode row = change.payload().path("after");
        if (!row.has(COLUMN_NAME)) {
            return null;
        }
        if (row.path(COLUMN_NAME).isNull()) {
            return "a heartbeat has NULL in the column %s; use the statement of docs/kafka.md".formatted(COLUMN_NAME);
        }
        if (!row.path(COLUMN_NAME).asText().equals("ROW")) {
            return "Debezium drops changes unless MySQL has binlog_format = ROW and no binlog_row_value_options; correct them";
        }
        return links.followsDroppedUpdate(change)
                ? "Debezium has dropped a heartbeat, as it drops each change under binlog_format = STATEMENT"
                : null;
    }
}
