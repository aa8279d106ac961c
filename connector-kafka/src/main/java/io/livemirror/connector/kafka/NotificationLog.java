package io.livemirror.connector.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Collects Debezium's notifications of snapshots. Their keys are random, so partitions deliver them in any order. */
final class NotificationLog {
    private record TableCount(String id, long rowCount) {}

    private final String prefix;
    private final NavigableSet<Long> startTimes = new TreeSet<>();
    private final NavigableSet<Long> completionTimes = new TreeSet<>();
    private final NavigableMap<Long, List<TableCount>> countsByTime = new TreeMap<>();

    /** By time, the tables that a snapshot is about to read, joined by commas. */
    private final NavigableMap<Long, String> tableListsByTime = new TreeMap<>();

    private long latestMillis;
    private long latestEndMillis;
    private long skippedMillis;

    NotificationLog(String prefix) {
        this.prefix = prefix;
    }

    void addNotification(JsonNode payload) {
        JsonNode data = payload.path("additional_data");
        if (!payload.path("aggregate_type").asText().equals("Initial Snapshot")
                || !data.path("connector_name").asText().equals(prefix)) {
            return;
        }
        long millis = payload.path("timestamp").asLong();
        latestMillis = Math.max(latestMillis, millis);
        switch (payload.path("type").asText()) {
            case "STARTED" -> startTimes.add(millis);
            case "IN_PROGRESS" ->
                tableListsByTime.put(
                        millis, data.path("data_collections").asText().intern());
            case "TABLE_SCAN_COMPLETED" -> {
                if (data.has("total_rows_scanned")) {
                    countsByTime
                            .computeIfAbsent(millis, _ -> new ArrayList<>())
                            .add(new TableCount(
                                    data.path("scanned_collection").asText(),
                                    data.path("total_rows_scanned").asLong()));
                }
            }
            case "COMPLETED" -> {
                completionTimes.add(millis);
                latestEndMillis = Math.max(latestEndMillis, millis);
            }
            case "ABORTED" -> latestEndMillis = Math.max(latestEndMillis, millis);
            case "SKIPPED" -> skippedMillis = Math.max(skippedMillis, millis);
            default -> {}
        }
    }

    /** Returns the time of the latest notification, or 0. */
    long getLatestMillis() {
        return latestMillis;
    }

    /** Returns a time after which only the latest run has started a snapshot. Each run starts one or skips it. */
    long getEarlierRunMillis() {
        return Math.max(skippedMillis, startTimes.isEmpty() ? 0 : startTimes.last() - 1);
    }

    boolean isSnapshotRunning() {
        return !startTimes.isEmpty() && startTimes.last() > Math.max(latestEndMillis, skippedMillis);
    }

    /** Returns the snapshots after {@code afterMillis} that have completed with a count for each of their tables, the latest first. */
    List<SnapshotScan> listScans(long afterMillis) {
        List<SnapshotScan> scans = new ArrayList<>();
        for (long startMillis : startTimes.tailSet(afterMillis, false).descendingSet()) {
            Long endMillis = completionTimes.higher(startMillis);
            if (endMillis == null
                    || endMillis > Objects.requireNonNullElse(startTimes.higher(startMillis), Long.MAX_VALUE)) {
                continue;
            }
            Map<String, Long> rowCountsById = new HashMap<>();
            countsByTime.subMap(startMillis, true, endMillis, true).values().stream()
                    .flatMap(List::stream)
                    .forEach(count -> rowCountsById.put(count.id, count.rowCount));
            Map.Entry<Long, String> tableList =
                    tableListsByTime.subMap(startMillis, true, endMillis, true).firstEntry();
            if (tableList != null
                    && splitList(tableList.getValue()).equals(splitList(String.join(",", rowCountsById.keySet())))) {
                scans.add(new SnapshotScan(startMillis, endMillis, rowCountsById));
            }
        }
        return scans;
    }

    /** A name can contain a comma too. */
    private static List<String> splitList(String names) {
        return Stream.of(names.split(",", -1)).sorted().toList();
    }
}
