package io.livemirror.connector.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A message of PostgreSQL's heartbeat query in docs/kafka.md that has read the catalog. Each stores its token in the database, so the
 * messages form a chain, which a restore or a gap breaks.
 *
 * @param partitionName that of its record, whose offset is {@code offset}
 * @param micros the time of its commit
 * @param previousTokens the last two tokens that the database had
 * @param snapshot the transactions whose DDL the latest report has
 * @param report null if it equals the previous one of the same connection
 * @param filledOids the partitions that were attached since the heartbeat before the previous one, and that have pages
 * @param rowCountsByOid the tables of the snapshot that it ends, those whose rows DDL can have changed without a record, and those that were locked at the previous heartbeat
 * @param start null unless it is the first of its connection
 */
record Heartbeat(
        String partitionName,
        long offset,
        long lsn,
        int xid,
        long micros,
        String token,
        List<String> previousTokens,
        XidSnapshot snapshot,
        @Nullable CatalogReport report,
        Set<Long> filledOids,
        Map<Long, RowCount> rowCountsByOid,
        @Nullable Start start) {
    private static final String MESSAGE_PREFIX = "livemirror";

    /**
     * @param isStreaming false for the heartbeat that ends a snapshot, when Debezium's slot is inactive and its transaction is open
     * @param slotLsn the slot's {@code confirmed_flush_lsn}
     * @param oldestXid all earlier transactions had ended when Debezium connected; null without {@code database.initial.statements}
     * @param newSlotXids the open transactions of Debezium's connections that are older than the slot
     */
    record Start(
            boolean isStreaming, long slotLsn, @Nullable Integer oldestXid, Set<Integer> newSlotXids) {}

    /**
     * @param snapshot null without a count
     * @param isDeferred whether the table was locked, so that the next heartbeat tries again
     * @param isCopied whether the table can have been renamed and back, or unlogged: it has had two new files and has no older row,
     *     or a recent rewrite that altered no column has written a file's oldest row. SET LOGGED gives each row its transaction's id, whereas
     *     VACUUM FULL and CLUSTER keep the old one.
     */
    record RowCount(
            long count,
            @Nullable XidSnapshot snapshot,
            boolean isDeferred,
            ColumnChecksums checksums,
            boolean isCopied) {
        static final RowCount FAILED = new RowCount(0, null, false, ColumnChecksums.NONE, false);

        static RowCount parse(JsonNode fields) {
            return new RowCount(
                    fields.path(1).asLong(),
                    fields.has(2) ? XidSnapshot.parse(fields.path(2).asText()) : null,
                    !fields.has(1),
                    ColumnChecksums.parse(fields.path(3), fields.path(4)),
                    fields.path(5).asBoolean());
        }
    }

    Heartbeat withFilledOids(Set<Long> oids) {
        return new Heartbeat(
                partitionName,
                offset,
                lsn,
                xid,
                micros,
                token,
                previousTokens,
                snapshot,
                report,
                oids,
                rowCountsByOid,
                start);
    }

    static boolean isHeartbeat(TopicRecord record) {
        return record.isMessage()
                && record.payload().path("message").path("prefix").asText().equals(MESSAGE_PREFIX);
    }

    /** Returns null for any other record, and for the heartbeat of a connector other than {@code prefix} in the same database. */
    static @Nullable Heartbeat parseMessage(TopicRecord message, String prefix) {
        String content = message.payload().path("message").path("content").asText();
        if (!isHeartbeat(message) || content.isEmpty()) {
            return null;
        }
        try {
            JsonNode root = RecordParser.MAPPER.readTree(Base64.getDecoder().decode(content));
            if (!root.path("prefix").asText().equals(prefix)) {
                return null;
            }
            JsonNode source = message.payload().path("source");
            JsonNode start = root.required("start");
            return new Heartbeat(
                    message.getPartition().toString(),
                    message.raw().offset(),
                    source.path("lsn").asLong(),
                    (int) source.path("txId").asLong(),
                    message.getSourceMicros(),
                    root.required("token").asText(),
                    root.required("previous")
                            .valueStream()
                            .map(JsonNode::asText)
                            .toList(),
                    XidSnapshot.parse(root.required("snapshot").asText()),
                    root.required("report").isNull() ? null : CatalogReport.parse(root.required("report")),
                    root.required("filled").valueStream().map(JsonNode::asLong).collect(Collectors.toSet()),
                    root.required("counts")
                            .valueStream()
                            .collect(Collectors.toMap(
                                    count -> count.required(0).asLong(), RowCount::parse, (first, _) -> first)),
                    start.isNull()
                            ? null
                            : new Start(
                                    start.required(0).asBoolean(),
                                    start.required(1).asLong(),
                                    start.required(2).isNull()
                                            ? null
                                            : (int) start.required(2).asLong(),
                                    start.required(3)
                                            .valueStream()
                                            .map(xid -> XidSnapshot.parseXid(xid.asText()))
                                            .collect(Collectors.toSet())));
        } catch (IOException | IllegalArgumentException _) {
            throw Remedies.createError(
                    "offset %d of topic %s is not a heartbeat; %s, keep binary.handling.mode=bytes, and %s"
                            .formatted(
                                    message.raw().offset(),
                                    message.raw().topic(),
                                    Remedies.HEARTBEAT,
                                    Remedies.NEW_SNAPSHOT));
        }
    }
}
