package io.livemirror.connector.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.livemirror.catalog.BindingRegistry;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The part of PostgreSQL's catalog that decides answers, and that no change record shows. The heartbeat query in docs/kafka.md sends it
 * as a logical decoding message, once for each connection and then whenever it changes.
 *
 * @param labelsByOid the labels of all enums, each with a comma and its xmin, which shows a rename that was undone
 * @param problemsByName why each table lacks changes, by this or an earlier report since the snapshot
 */
record CatalogReport(
        Map<String, String> labelsByOid, Map<String, Table> tablesByName, Map<String, String> problemsByName) {
    /**
     * @param rootOid that of the partitioned table to which it belongs, or else its own
     * @param isParent whether it has inheritance children
     * @param publicationVersion identifies the catalog rows through which it is published; null unless all its changes are
     * @param isListed whether it is published only by its name or its root's, and so not from its creation
     * @param columnNumbers also has the columns of earlier reports; empty for a partition
     */
    record Table(
            long oid,
            long rootOid,
            boolean isParent,
            @Nullable String publicationVersion,
            boolean isListed,
            Map<String, Integer> columnNumbers) {
        Table withEarlierColumns(@Nullable Table previous) {
            Map<String, Integer> numbers = new TreeMap<>(previous == null ? Map.of() : previous.columnNumbers);
            numbers.putAll(columnNumbers);
            return new Table(oid, rootOid, isParent, publicationVersion, isListed, numbers);
        }
    }

    static final String REMEDY = "set Debezium's heartbeat.action.query to the query in docs/kafka.md";
    private static final String MESSAGE_PREFIX = "livemirror";
    private static final ObjectMapper MAPPER = new ObjectMapper();

    static boolean isHeartbeat(TopicRecord record) {
        return record.isMessage()
                && record.payload().path("message").path("prefix").asText().equals(MESSAGE_PREFIX);
    }

    /** Returns null for another application's message, and for a heartbeat without a new report. */
    static @Nullable CatalogReport parseMessage(TopicRecord message) {
        String content = message.payload().path("message").path("content").asText();
        if (!isHeartbeat(message) || content.isEmpty()) {
            return null;
        }
        try {
            JsonNode report = MAPPER.readTree(Base64.getDecoder().decode(content));
            Map<String, Table> tablesByName = new TreeMap<>();
            for (JsonNode table : report.required("tables")) {
                tablesByName.put(
                        BindingRegistry.formatName(
                                table.required(0).asText(), table.required(1).asText()),
                        new Table(
                                table.required(2).asLong(),
                                table.required(3).asLong(table.required(2).asLong()),
                                table.required(4).asBoolean(),
                                table.required(5).path(0).textValue(),
                                table.required(5).path(1).asBoolean(),
                                parseObject(table.required(6), JsonNode::asInt)));
            }
            return new CatalogReport(parseObject(report.required("labels"), JsonNode::asText), tablesByName, Map.of());
        } catch (IOException | IllegalArgumentException _) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "offset %d of topic %s is not a catalog report; %s, keep binary.handling.mode=bytes, and %s"
                            .formatted(
                                    message.raw().offset(),
                                    message.raw().topic(),
                                    REMEDY,
                                    TopicTables.SNAPSHOT_REMEDY));
        }
    }

    private static <T> Map<String, T> parseObject(JsonNode object, Function<JsonNode, T> parser) {
        return object.propertyStream()
                .collect(Collectors.toMap(Map.Entry::getKey, property -> parser.apply(property.getValue())));
    }

    boolean hasRenamedLabel(CatalogReport previous) {
        return previous.labelsByOid.entrySet().stream()
                .anyMatch(old ->
                        !labelsByOid.getOrDefault(old.getKey(), old.getValue()).equals(old.getValue()));
    }

    /** {@code labelLists} are those of Debezium's schemas, which join an enum's labels by commas without escaping. */
    boolean containsLabels(Set<String> labelLists) {
        Set<String> parts = labelsByOid.values().stream()
                .flatMap(label -> Arrays.stream(label.split(",", -1)))
                .collect(Collectors.toSet());
        return labelLists.stream()
                .filter(labels -> !labels.isEmpty())
                .allMatch(labels -> parts.containsAll(Arrays.asList(labels.split(",", -1))));
    }
}
