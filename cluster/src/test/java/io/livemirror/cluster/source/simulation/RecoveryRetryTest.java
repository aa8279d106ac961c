package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.cluster.recovery.RecoveryMembers;
import io.livemirror.cluster.recovery.RecoveryRequest;
import io.livemirror.cluster.recovery.SourceRecovery;
import io.livemirror.cluster.recovery.StoredSnapshots;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Recovery of a source whose members are partitioned from each other, and miss the command's first fences. */
class RecoveryRetryTest {
    private final SimulatedCluster cluster = new SimulatedCluster(2, 4);
    private int fenceCount;

    @BeforeEach
    void partitionMembers() {
        cluster.moveSource(cluster.addSender().sourceId, List.of(1, 2, 3));
        cluster.scheduler.runFor(7 * Scheduler.SECOND);
        cluster.network.partition(1, 2);
        cluster.network.partition(1, 3);
        cluster.network.partition(2, 3);
        cluster.scheduler.runFor(3 * Scheduler.SECOND);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void logsAreComparedAgainAfterTheMembersChanged() throws IOException {
        assertThat(createRecovery(4).recoverWithRetries(RecoveryRequest.ALL_SOURCES))
                .singleElement()
                .asString()
                .endsWith("No saved transaction is lost.");

        assertThat(fenceCount).isEqualTo(5);
        cluster.network.heal();
        new NodeTurnover(cluster).waitUntilRepaired();
        cluster.checkConvergence();
    }

    @Test
    void commandFailsWithoutAChangeAfterFiveAttempts() {
        long version = cluster.getCatalog().version();

        assertThatThrownBy(() -> createRecovery(5).recoverWithRetries(RecoveryRequest.ALL_SOURCES))
                .hasMessageStartingWith("nothing was recovered");

        assertThat(fenceCount).isEqualTo(5);
        assertThat(cluster.getCatalog().version()).isEqualTo(version);
    }

    private SourceRecovery createRecovery(int missedFenceCount) {
        SimulatedOperator operator = new SimulatedOperator(cluster);
        RecoveryMembers members = (RecoveryMembers) Proxy.newProxyInstance(
                RecoveryMembers.class.getClassLoader(),
                new Class<?>[] {RecoveryMembers.class},
                (_, method, arguments) -> method.getName().equals("fenceMembers") && ++fenceCount <= missedFenceCount
                        ? Map.of()
                        : method.invoke(operator, arguments));
        return new SourceRecovery(
                cluster.catalogs, new StoredSnapshots(cluster.objectStore, cluster.getNode(4).process.engine), members);
    }
}
