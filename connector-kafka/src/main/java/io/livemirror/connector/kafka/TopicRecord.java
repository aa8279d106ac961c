package io.livemirror.connector.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.Arrays;
import java.util.Objects;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** A parsed record of Debezium. {@code shape} is null in the transaction topic. */
record TopicRecord(
        ConsumerRecord<byte[], byte[]> raw,
        JsonNode payload,
        @Nullable RecordShape shape) {
    private static final int UUID_TIME_SHIFT = 16;

    RecordShape getShape() {
        return Objects.requireNonNull(shape);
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

    /** MySQL's TRUNCATE belongs to no transaction. */
    boolean isStandaloneTruncation() {
        return getOperation().equals("t") && !payload.hasNonNull("transaction");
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
        if (shape == null) {
            return CommitId.parse(
                    payload.path("id").asText(), payload.path("ts_ms").asLong());
        }
        // A streamed change has null in this field, whose default is "false".
        if (payload.path("source").path("snapshot").asText().equals("false")) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "NULL is sent as the column's default; set value.converter.replace.null.with.default=false in Kafka Connect");
        }
        JsonNode id = isStandaloneTruncation()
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
