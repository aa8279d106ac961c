package io.livemirror.storage.engine;

import static io.livemirror.storage.fixture.ReplicaPair.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.storage.StorageConfiguration;
import io.livemirror.storage.fixture.ReplicaPair;
import io.livemirror.storage.fixture.ReplicaPairTest;
import io.livemirror.storage.maintenance.FilePlanner;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.TableEpoch;
import io.livemirror.storage.snapshot.TableVersion;
import io.livemirror.storage.table.TableStore;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Each truncation leaves an epoch and a row group while the horizon stands still. One flush must not visit them all. */
class FlushPlanningTest extends ReplicaPairTest {
    private static final int TRUNCATION_COUNT = 512;

    private int readCount;

    @Test
    void readsFewRowGroupsAndEpochs() {
        for (int key = 0; key < TRUNCATION_COUNT; key++) {
            int rowKey = key;
            // The truncations of one minute would share a floor.
            source.beginTransaction(TimeUnit.MINUTES.toMicros(1));
            source.commitTransaction();
            pair.commitChanges(() -> {
                source.insertRow(TABLE_ID, createRow(rowKey, "created"));
                source.truncateTable(TABLE_ID);
            });
        }
        TableStore table =
                ((LocalSourceStore) pair.uploader.getStore()).getTables().findTable(TABLE_ID);
        TableVersion version = table.getVersion();
        List<RowGroup> groups = version.groups().listGroups();
        FilePlanner planner = new FilePlanner(
                table,
                StorageConfiguration.createDefault(Path.of("unused"), ReplicaPair.PLENTIFUL_MEMORY_BYTES),
                Long.MIN_VALUE);

        assertThat(planner.planFlushes(countReads(groups), 1)).containsExactly(List.of(groups.getFirst()));
        assertThat(readCount).isLessThan(4);

        List<TableEpoch> epochs = countReads(version.epochs());
        TableVersion counted = new TableVersion(
                version.groups(), version.runs(), 0, epochs, version.timeline(), version.changes(), version.keyCoder());
        assertThat(counted.findNextFloor(TRUNCATION_COUNT - 2)).isEqualTo(TRUNCATION_COUNT - 1);
        assertThat(counted.findNextFloor(TRUNCATION_COUNT)).isEqualTo(Long.MAX_VALUE);
        assertThat(counted.findEpoch(0)).isEqualTo(TableEpoch.INITIAL);
        assertThat(readCount).isLessThan(50);
    }

    private <T> List<T> countReads(List<T> elements) {
        return new AbstractList<>() {
            @Override
            public T get(int index) {
                readCount++;
                return elements.get(index);
            }

            @Override
            public int size() {
                return elements.size();
            }
        };
    }
}
