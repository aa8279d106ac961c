package io.livemirror.connector.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class NotificationLogTest {
    private static final List<JsonNode> WHOLE_SNAPSHOT = List.of(
            createNotification("STARTED", 10, Map.of()),
            createNotification("IN_PROGRESS", 11, Map.of("data_collections", "s.b,s.a,c")),
            createCount(12, "s.a,c", 3),
            createCount(12, "s.b", 0),
            createNotification("COMPLETED", 13, Map.of()));

    @Test
    void snapshotIsCompleteOnlyWithEachNotificationInAnyOrder() {
        Random random = new Random(1);
        for (int round = 0; round < 50; round++) {
            List<JsonNode> notifications = new ArrayList<>(WHOLE_SNAPSHOT);
            Collections.shuffle(notifications, random);
            NotificationLog log = new NotificationLog("shop");
            for (JsonNode notification : notifications) {
                assertThat(log.listScans(0)).isEmpty();
                log.addNotification(notification);
            }
            assertThat(log.listScans(0)).containsExactly(new SnapshotScan(10, 13, Map.of("s.a,c", 3L, "s.b", 0L)));
            assertThat(log.listScans(10)).isEmpty();
        }
    }

    @Test
    void interruptedSnapshotDoesNotBorrowTheNextOnesEnd() {
        NotificationLog log = new NotificationLog("shop");
        log.addNotification(createNotification("STARTED", 1, Map.of()));
        log.addNotification(createNotification("IN_PROGRESS", 2, Map.of("data_collections", "s.b,s.a,c")));
        log.addNotification(createCount(3, "s.b", 7));
        assertThat(log.isSnapshotRunning()).isTrue();
        log.addNotification(createNotification("SKIPPED", 4, Map.of()));
        assertThat(log.isSnapshotRunning()).isFalse();
        WHOLE_SNAPSHOT.forEach(log::addNotification);
        assertThat(log.listScans(0)).extracting(SnapshotScan::startMillis).containsExactly(10L);
    }

    @Test
    void onlyTheLatestRunsSnapshotFollowsTheEarlierRuns() {
        NotificationLog log = new NotificationLog("shop");
        WHOLE_SNAPSHOT.forEach(log::addNotification);
        assertThat(log.listScans(log.getEarlierRunMillis())).hasSize(1);
        log.addNotification(createNotification("SKIPPED", 20, Map.of()));
        assertThat(log.listScans(log.getEarlierRunMillis())).isEmpty();
    }

    private static JsonNode createCount(long millis, String id, int rowCount) {
        return createNotification(
                "TABLE_SCAN_COMPLETED", millis, Map.of("scanned_collection", id, "total_rows_scanned", "" + rowCount));
    }

    private static JsonNode createNotification(String type, long millis, Map<String, String> data) {
        Map<String, String> allData = new HashMap<>(data);
        allData.put("connector_name", "shop");
        return RecordParser.MAPPER.valueToTree(Map.of(
                "aggregate_type", "Initial Snapshot", "type", type, "timestamp", millis, "additional_data", allData));
    }
}
