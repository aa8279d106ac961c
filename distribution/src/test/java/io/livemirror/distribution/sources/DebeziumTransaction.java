package io.livemirror.distribution.sources;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** An oracle for Debezium's records, independent of the connector. It requires that Debezium captures all published tables. */
final class DebeziumTransaction {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private DebeziumTransaction() {}

    /** Returns whether the records have one count of transaction {@code id}, and each change from the first with one number. */
    static boolean isIntact(List<ConsumerRecord<String, String>> records, String id) throws IOException {
        Set<Long> changeCounts = new HashSet<>();
        Set<String> firstIds = new HashSet<>();
        Map<Long, String> changesByOrder = new HashMap<>();
        Set<String> changes = new HashSet<>();
        int unpairedKeyUpdateCount = 0;
        for (ConsumerRecord<String, String> sent : records) {
            if (sent.value() == null || !sent.value().contains(id)) {
                continue;
            }
            JsonNode payload = MAPPER.readTree(sent.value()).path("payload");
            JsonNode transaction = payload.has("status") ? payload : payload.path("transaction");
            String recordId = transaction.path("id").asText();
            long order = transaction.path("total_order").asLong();
            if (!(recordId + ":").startsWith(id + ":")) {
                continue;
            }
            // PostgreSQL's ids end in the record's LSN.
            if (order == 1 || payload.path("status").asText().equals("BEGIN")) {
                firstIds.add(recordId);
            }
            if (payload.path("status").asText().equals("END")) {
                changeCounts.add(payload.path("event_count").asLong());
            } else if (order > 0) {
                JsonNode source = payload.path("source");
                String change =
                        List.of(recordId, source.path("pos"), source.path("row"), payload.path("op")) + sent.key();
                if (changes.add(change)) {
                    unpairedKeyUpdateCount += sent.headers().lastHeader("__debezium.newkey") == null ? 0 : 1;
                    unpairedKeyUpdateCount -= sent.headers().lastHeader("__debezium.oldkey") == null ? 0 : 1;
                }
                if (!changesByOrder.computeIfAbsent(order, _ -> change).equals(change)) {
                    return false;
                }
            }
        }
        return changeCounts.equals(Set.of((long) changes.size()))
                && !changes.isEmpty()
                && firstIds.size() == 1
                && unpairedKeyUpdateCount == 0;
    }
}
