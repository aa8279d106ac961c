package io.livemirror.storage;

import static io.livemirror.storage.fixture.ReplicaPair.BUFFER_ROW_COUNT;
import static io.livemirror.storage.fixture.ReplicaPair.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.storage.fixture.ReplicaPairTest;
import io.livemirror.storage.fixture.TestReplica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Stops a flush, a rewrite and an adoption of rows of which 45% are dead at each step, changes those rows, lets a second
 * event happen, and checks every snapshot afterwards on both replicas. Removing either copy of deletions from {@code
 * RowGroupReplacement} makes it fail.
 */
class RewriteRaceTest extends ReplicaPairTest {
    private final List<SnapshotPin> pins = new ArrayList<>();
    private final List<Long> timestamps = new ArrayList<>();

    enum Operation {
        FLUSH,
        REWRITE,
        ADOPTION
    }

    enum Step {
        STARTED,
        /** The rows have been copied, and the deletions have not. An adoption copies no rows. */
        UPLOADED,
        PREPARED,
        INSTALLED
    }

    enum Event {
        NONE,
        HORIZON_ADVANCE,
        PIN,
        TRUNCATE,
        CHECKPOINT,
        CRASH
    }

    static Stream<Arguments> listCases() {
        return Stream.of(Operation.values())
                .flatMap(operation -> Stream.of(Step.values())
                        .filter(step -> operation != Operation.ADOPTION || step != Step.UPLOADED)
                        .flatMap(step -> Stream.of(Event.values()).map(event -> Arguments.of(operation, step, event))));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void losesNoDeletion(Operation operation, Step step, Event event) {
        TestReplica replica = startOperation(operation);
        assertThat(replica.executor.getTaskCount()).isEqualTo(1);
        Runnable interruption = () -> {
            changeRows();
            injectEvent(replica, event);
        };

        runIf(step == Step.STARTED, interruption);
        pair.objectStore.setPutListener(_ -> {
            pair.objectStore.setPutListener(_ -> {});
            runIf(step == Step.UPLOADED, interruption);
        });
        replica.executor.runTask(0);
        runIf(step == Step.PREPARED, interruption);
        replica.doWork();
        runIf(step == Step.INSTALLED, interruption);

        assertThat(timestamps).isNotEmpty();
        pair.finishWork(Duration.ofSeconds(3));
        assertReadableSnapshots();
        timestamps.add(pair.deleteKeys(IntStream.range(0, BUFFER_ROW_COUNT).filter(key -> key % 20 == 19)));
        pair.finishWork(Duration.ofSeconds(3));
        pair.commitCheckpoint();
        pair.follower.restartStore();
        pair.follower.replayAll();
        assertReadableSnapshots();
        pins.forEach(SnapshotPin::close);
    }

    private static void runIf(boolean condition, Runnable action) {
        if (condition) {
            action.run();
        }
    }

    private TestReplica startOperation(Operation operation) {
        pair.insertKeys(IntStream.range(0, BUFFER_ROW_COUNT));
        if (operation != Operation.FLUSH) {
            pair.commitCheckpoint();
            pair.finishDelayedWork();
        }
        pair.deleteKeys(IntStream.range(0, BUFFER_ROW_COUNT).filter(key -> key % 20 < 9));
        pair.advanceHorizons();
        if (operation == Operation.ADOPTION) {
            pair.uploader.finishWork(Duration.ofSeconds(3));
            pair.follower.replayAll();
            pair.follower.doWork();
            return pair.follower;
        }
        for (int round = 0; round < 2; round++) {
            pair.clock.advanceTime(Duration.ofSeconds(3));
            pair.uploader.doWork();
        }
        return pair.uploader;
    }

    private void changeRows() {
        timestamps.add(pair.getWatermark());
        timestamps.add(pair.deleteKeys(IntStream.range(0, BUFFER_ROW_COUNT).filter(key -> key % 100 == 10)));
        timestamps.add(pair.updateKeys(IntStream.range(0, BUFFER_ROW_COUNT).filter(key -> key % 100 == 11)));
        timestamps.add(pair.commitChanges(() -> source.updateRow(TABLE_ID, createKey(12), Map.of(1, "-12"))));
    }

    private void injectEvent(TestReplica replica, Event event) {
        switch (event) {
            case NONE -> {}
            case HORIZON_ADVANCE -> advanceHorizons();
            case PIN -> {
                timestamps.forEach(timestamp -> pins.add(pair.pinSnapshot(replica, timestamp)));
                advanceHorizons();
            }
            case TRUNCATE -> {
                timestamps.add(pair.commitChanges(() -> source.truncateTable(TABLE_ID)));
                timestamps.add(pair.insertKeys(IntStream.range(0, 50)));
                pins.add(pair.pinSnapshot(replica, timestamps.get(1)));
                advanceHorizons();
            }
            case CHECKPOINT -> pair.uploader.startCheckpoint();
            case CRASH -> {
                replica.restartStore();
                pair.uploader.claimUploads();
                replica.replayAll();
            }
        }
    }

    /** Also collects garbage, and installs a job that is prepared. */
    private void advanceHorizons() {
        pair.advanceHorizons();
        pair.clock.advanceTime(Duration.ofMillis(100));
        pair.replicas.forEach(TestReplica::doWork);
    }

    private void assertReadableSnapshots() {
        for (TestReplica replica : pair.replicas) {
            for (long timestamp : timestamps) {
                if (timestamp >= replica.getStore().getHorizon()) {
                    try (SnapshotPin pin = pair.pinSnapshot(replica, timestamp)) {
                        pair.assertSnapshot(pin);
                    }
                }
            }
        }
        pins.forEach(pair::assertSnapshot);
    }
}
