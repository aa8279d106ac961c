package io.livemirror.connector.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.Arrays;
import java.util.Objects;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** A parsed record of Debezium. {@code shape} is null unless it is a change or a message. */
record TopicRecord(
        ConsumerRecord<byte[], byte[]> raw,
        JsonNode payload,
        @Nullable RecordShape shape) {
    private static final int UUID_TIME_SHIFT = 16;

    RecordShape getShape() {
        return Objects.requireNonNull(shape);
    }

    TopicPartition getPartition() {
        return new TopicPartition(raw.topic(), raw.partition());
    }

    String getOperation() {
        return payload.path("op").asText();
    }

    boolean isSnapshotRow() {
        return getOperation().equals("r");
    }

    /** Returns whether this is a logical decoding message, which its transaction counts as a change. */
    boolean isMessage() {
        return getOperation().equals("m");
    }

    /** Returns whether this is MySQL's DDL. */
    boolean isSchemaChange() {
        return payload.has("ddl");
    }

    /** Returns whether this is a row or a definition of an initial or a blocking snapshot. */
    boolean isFromSnapshot() {
        JsonNode source = payload.path("source");
        String marker = source.path("snapshot").asText("false");
        if (!marker.equals("false")) {
            return (isSnapshotRow() || isSchemaChange()) && !marker.equals("incremental");
        }
        // A blocking snapshot's definitions have no marker, the last GTID or none, and the worker's time. Real DDL has
        // whole milliseconds.
        String sql = payload.path("ddl").asText();
        return (sql.startsWith("DROP TABLE IF EXISTS `") || sql.startsWith("CREATE TABLE `"))
                && (!source.hasNonNull("gtid") || source.path("ts_ns").asLong() % 1_000_000 != 0);
    }

    /** MySQL's DDL and TRUNCATE belong to no transaction. */
    boolean isStatement() {
        return isSchemaChange() || (getOperation().equals("t") && !payload.hasNonNull("transaction"));
    }

    /** Returns whether this is the delete that starts an update of a key. */
    boolean startsKeyUpdate() {
        return getOperation().equals("d") && raw.headers().lastHeader("__debezium.newkey") != null;
    }

    long getSourceMicros() {
        return payload.path("source").path("ts_us").asLong();
    }

    /** Returns the change's number in its transaction, from 1. */
    long getOrder() {
        return payload.path("transaction").path("total_order").asLong();
    }

    CommitId parseCommitId() {
        if (!payload.has("source")) {
            return CommitId.parse(
                    payload.path("id").asText(), payload.path("ts_ms").asLong());
        }
        // A streamed change has null in this field, whose default is "false".
        if (payload.path("source").path("snapshot").asText().equals("false")) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "NULL is sent as the column's default; set value.converter.replace.null.with.default=false in Kafka Connect");
        }
        JsonNode id = isStatement()
                ? payload.path("source").path("gtid")
                : payload.path("transaction").path("id");
        return CommitId.parse(id.asText(), getSourceMicros() / 1000);
    }

    /** Returns when the run of Debezium's task that wrote this record started, which its UUID of version 7 tells. */
    long getRunStartMillis() {
        return UUID.fromString(new String(getRunId(), UTF_8)).getMostSignificantBits() >>> UUID_TIME_SHIFT;
    }

    boolean hasSameRun(TopicRecord other) {
        return Arrays.equals(getRunId(), other.getRunId());
    }

    private byte[] getRunId() {
        Header header = raw.headers().lastHeader("__debezium.context.runId");
        if (header == null) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "a record lacks its run's id; set extended.headers.enabled=true in Debezium");
        }
        return header.value();
    }
}
