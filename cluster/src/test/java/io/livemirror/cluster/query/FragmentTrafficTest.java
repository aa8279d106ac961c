package io.livemirror.cluster.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Tests which messages a query sends. */
final class FragmentTrafficTest extends QueryTestBase {
    private static final int ONE_SOURCE_PIN_BYTES = MessageType.HEADER_BYTES + 2 * Long.BYTES;

    @Test
    void smallTableIsReadOnTheFewestNodes() {
        cluster.insertRows(1000, 10, 0);
        estimatedRowCount = 30;
        assertIdRange(startQuery(ALL_ROWS), 30);
        assertThat(listMessages(MessageType.START)).hasSize(1);
    }

    @Test
    void smallTableIsReadAlthoughTheChosenNodeFails() {
        cluster.insertRows(1000, 10, 0);
        estimatedRowCount = 30;
        assertIdRange(startQuery(ALL_ROWS), 30);
        int chosenNodeId = listMessages(MessageType.START).getFirst().receiverId();
        cluster.network.dropMessages(message -> message.involvesNode(chosenNodeId));
        assertIdRange(startQuery(ALL_ROWS), 30);
    }

    @Test
    void repeatedPlanIsSentAsItsKey() {
        cluster.insertRows(1000, 10, 0);
        assertIdRange(startQuery(ALL_ROWS), 30);
        int fullLength = listMessages(MessageType.START).getFirst().length();
        cluster.network.sentMessages.clear();
        assertIdRange(startQuery(ALL_ROWS), 30);
        assertThat(listMessages(MessageType.START)).isEmpty();
        assertThat(listMessages(MessageType.CHUNK)).isEmpty();
        assertThat(listMessages(MessageType.START_CACHED))
                .isNotEmpty()
                .allMatch(message -> message.length() < fullLength / 4);
    }

    @Test
    void restartedWorkerAsksForThePlanOfAKey() {
        cluster.insertRows(1000, 10, 0);
        assertIdRange(startQuery(ALL_ROWS), 30);
        cluster.restartService(2);
        assertIdRange(startQuery(ALL_ROWS), 30);
        assertThat(listMessages(MessageType.CHUNK)).anyMatch(message -> message.receiverId() == 2);
    }

    /** Node 3 serves sources 2 and 3 and is silent, so the query stays open. Node 2 completes sources 1 and 2. */
    @Test
    void slowQueryLeasesOnlyTheSourcesThatItStillReads() throws InterruptedException {
        cluster.insertRows(1000, 10, 0);
        cluster.network.dropMessages(message -> message.senderId() == 3);
        cluster.unreachableNodeIds.add(1);
        try (QueryResult _ = startQuery(ALL_ROWS)) {
            waitUntil(() -> listMessages(MessageType.PIN).stream()
                    .anyMatch(message -> message.receiverId() == 3 && message.length() == ONE_SOURCE_PIN_BYTES));
        }
    }

    private List<TestNetwork.Message> listMessages(MessageType type) {
        return cluster.network.sentMessages.stream()
                .filter(message -> message.type() == type)
                .toList();
    }
}
