package io.livemirror.connector.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HeartbeatChainTest {
    private final HeartbeatChain chain = new HeartbeatChain("b", 100);

    @Test
    void restoredTokenBreaksTheChain() {
        assertThat(chain.addHeartbeat(createHeartbeat(100, "b", "a", null))).isNull();
        assertThat(chain.addHeartbeat(createHeartbeat(200, "c", "b", null))).isNotNull();
        assertThatThrownBy(() -> chain.addHeartbeat(createHeartbeat(300, "x", "b", null)))
                .hasMessageContaining("restore");
    }

    @Test
    void missingHeartbeatDefersProofToTheNextReport() {
        XidSnapshot snapshot = XidSnapshot.parse("1:1:");
        CatalogReport report = new CatalogReport(Map.of(), Map.of(), Map.of());
        assertThat(chain.addHeartbeat(new Heartbeat(
                        "", 0, 200, 0, 0, "d", List.of("c", "b"), snapshot, null, Set.of(7L), Map.of(), null)))
                .isNull();
        assertThat(chain.addHeartbeat(createHeartbeat(300, "e", "d", null))).isNull();
        assertThat(chain.addHeartbeat(new Heartbeat(
                                "", 0, 400, 0, 0, "f", List.of("e", "d"), snapshot, report, Set.of(8L), Map.of(), null))
                        .filledOids())
                .containsExactlyInAnyOrder(7L, 8L);
        assertThat(chain.addHeartbeat(createHeartbeat(500, "g", "f", null)).filledOids())
                .isEmpty();
    }

    @Test
    void slotMustBeAtASentCommit() {
        chain.addHeartbeat(createHeartbeat(900, "c", "b", new Heartbeat.Start(true, 500, null, Set.of())));
        chain.checkCommit(400, 500, false);
        chain.checkCommit(500, 600, false);
        assertThatThrownBy(() -> chain.checkCommit(400, 600, false)).hasMessageContaining("slot was replaced");
    }

    @Test
    void snapshotsHeartbeatEndsTheChain() {
        assertThatThrownBy(() ->
                        chain.addHeartbeat(createHeartbeat(900, "c", "b", new Heartbeat.Start(false, 50, 7, Set.of()))))
                .hasMessageContaining("skipped changes for a snapshot");
    }

    @Test
    void snapshotOfTransactionIdsWrapsAround() {
        XidSnapshot snapshot = XidSnapshot.parse("4294967290:4294967299:4294967295");
        assertThat(List.of("4294967294", "4294967295", "2", "3"))
                .map(xid -> snapshot.containsXid(XidSnapshot.parseXid(xid)))
                .containsExactly(true, false, true, false);
    }

    private static Heartbeat createHeartbeat(long lsn, String token, String previousToken, Heartbeat.Start start) {
        return new Heartbeat(
                "",
                0,
                lsn,
                0,
                0,
                token,
                List.of(previousToken),
                XidSnapshot.parse("1:1:"),
                null,
                Set.of(),
                Map.of(),
                start);
    }
}
