package io.livemirror.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.io.Disk;
import io.livemirror.storage.fixture.ReplicaPair;
import io.livemirror.storage.fixture.ReplicaPairTest;
import io.livemirror.storage.prefetch.DiskActivity;
import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PrefetchTest extends ReplicaPairTest {
    private static final int ROW_COUNT = 2 * ReplicaPair.RUN_ROW_COUNT;

    @Test
    void installsOnlyTheRowsThatAreStillLive() {
        restoreRowsThatRunsCover();
        source.commitChanges(() -> source.deleteRow(TABLE_ID, ReplicaPair.createKey(1)));
        long timestamp = source.commitChanges(() -> {
            source.updateRow(TABLE_ID, ReplicaPair.createKey(1), ReplicaPair.createRow(1, "missing"));
            source.updateRow(TABLE_ID, ReplicaPair.createKey(2), ReplicaPair.createRow(2, "found"));
        });
        pair.follower.prefetchEntries(4);
        pair.finishDelayedWork();

        pair.assertSnapshot(timestamp);
        assertThat(pair.follower.getStore().getAnomalyCount()).isEqualTo(1);
    }

    @Test
    void isOnOnlyWhileStepsKeepCausingTransfers() {
        AtomicLong transferCount = new AtomicLong();
        DiskActivity activity = new DiskActivity((Disk) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Disk.class}, (_, _, _) -> transferCount.get()));
        int[] transferIntervals = {20, 4, 20};
        boolean[] results = new boolean[transferIntervals.length];
        for (int phase = 0; phase < results.length; phase++) {
            for (int step = 0; step < 10_000; step++) {
                long startCount = activity.beginStep();
                transferCount.addAndGet(step % transferIntervals[phase] == 0 ? 1 : 0);
                activity.endStep(startCount);
            }
            results[phase] = activity.isDiskBound();
        }
        assertThat(results).containsExactly(false, true, false);
    }

    private void restoreRowsThatRunsCover() {
        pair.insertKeys(IntStream.range(0, ROW_COUNT));
        pair.finishDelayedWork();
        pair.commitCheckpoint();
        pair.follower.restartStore();
        pair.follower.replayAll();
    }
}
