package io.livemirror.connector.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.livemirror.catalog.BindingRegistry;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The part of PostgreSQL's catalog that decides answers, and that no change record shows. The heartbeat query in docs/kafka.md sends it
 * as a logical decoding message, once for each connection and then whenever it changes.
 *
 * @param parentNames the qualified names of the tables with inheritance children, sorted
 * @param labelsByOid the labels of all enums
 */
record CatalogReport(List<String> parentNames, Map<String, String> labelsByOid) {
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
            return new CatalogReport(
                    report.required("parents")
                            .valueStream()
                            .map(parent -> BindingRegistry.formatName(
                                    parent.required(0).asText(),
                                    parent.required(1).asText()))
                            .sorted()
                            .toList(),
                    report.required("labels")
                            .propertyStream()
                            .collect(Collectors.toMap(
                                    Map.Entry::getKey, label -> label.getValue().asText())));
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
