package io.livemirror.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.io.Disk;
import io.livemirror.core.time.Clock;
import io.livemirror.log.wal.WalEnvironment;
import io.livemirror.protocol.transport.Transport;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The choice of a successor by a leader that hears the writer but does not serve. */
class LeadershipTransferTest implements Clock {
    @TempDir
    Path directory;

    private long nowNanos;

    @Override
    public long getWallMicros() {
        return nowNanos / 1_000;
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    /** A member of release 0.3.0 sets no flag about the writer. */
    @ParameterizedTest
    @ValueSource(ints = {0, MemberFlags.HEARS_WRITER, MemberFlags.LACKS_WRITER})
    void servingFollowerTakesOverUnlessItReportsThatItLacksTheWriter(int writerFlag) throws IOException {
        Transport transport = (Transport) Proxy.newProxyInstance(
                Transport.class.getClassLoader(),
                new Class<?>[] {Transport.class},
                (_, method, _) -> method.getName().equals("getLocalNodeId") ? 3 : null);
        WalEnvironment environment = new WalEnvironment(
                Disk.LOCAL, directory, this, new SplittableRandom(1), Runnable::run, Runnable::run, Runnable::run);
        try (ReplicatedLog node = new ReplicatedLog(environment, transport, LogOptions.createDefault(), true)) {
            List<Integer> memberIds = List.of(1, 2, 3);
            RaftGroup group = node.openGroup(
                    1, new TargetMembership(memberIds, memberIds, List.of(1, 2)), true, DigestFormat.NONE);
            for (int count = 0; count < 20; count++) {
                nowNanos += 100_000_000;
                group.recordWriterMessage();
            }
            FollowerProgress follower = new FollowerProgress(1, group.createReader(), 0, nowNanos);
            follower.flags = MemberFlags.CONFIRMED | MemberFlags.SERVING | writerFlag;
            follower.currentTickCount = 20;
            LeadershipTransfer transfer = new LeadershipTransfer(group, node, List.of(follower));

            transfer.considerTransfer();

            assertThat(transfer.isInProgress()).isEqualTo(writerFlag != MemberFlags.LACKS_WRITER);
        }
    }
}
