package io.livemirror.workload.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.workload.model.ChangeMix;
import io.livemirror.workload.model.Column;
import io.livemirror.workload.model.HubLoads;
import io.livemirror.workload.model.ParcelRows;
import io.livemirror.workload.model.Table;
import io.livemirror.workload.model.Workload;
import io.livemirror.workload.model.WorkloadKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LargeWorkloadTest {
    private static final long EPOCH = 1_800_000_000_000_000L;

    @Test
    void partialUpdatesLeaveTheMirrorEqualToTheSource() {
        List<Long> suppliedCounts = new ArrayList<>();
        MapMirror mirror = new MapMirror() {
            @Override
            public void addChange(ChangeType type, Table table, long[] row) {
                super.addChange(type, table, row);
                if (type == ChangeType.UPDATE) {
                    long count = Arrays.stream(
                                    row,
                                    table.getKeyColumnCount(),
                                    table.getColumns().size())
                            .filter(value -> value != Column.OMITTED)
                            .count();
                    suppliedCounts.add(count == table.getColumns().size() - table.getKeyColumnCount() ? 0 : count);
                }
            }
        };
        SourceGenerator generator = new SourceGenerator(
                new Workload(7, 1, 20_000, 50_000, ChangeMix.DEFAULT, EPOCH, 0, WorkloadKind.LARGE, 33), 0);
        generator.generateUntil(EPOCH, mirror);
        assertThat(suppliedCounts).containsOnly(0L);
        suppliedCounts.clear();

        generator.startChanges(EPOCH);
        generator.generateUntil(EPOCH + 2_000_000, mirror);

        assertThat(Set.copyOf(suppliedCounts)).containsOnly(0L, 1L, 2L, 3L);
        assertThat((double) suppliedCounts.stream().filter(count -> count > 0).count() / suppliedCounts.size())
                .isBetween(0.32, 0.35);
        for (Table table : WorkloadKind.LARGE.getLargeTables()) {
            generator.forEachRow(
                    table,
                    row -> assertThat(mirror.getRows(table).get(MapMirror.getKey(table, row)))
                            .isEqualTo(Arrays.copyOf(row, table.getColumns().size())));
        }
    }

    @Test
    void backfillUpdatesOneColumnOfEachRowOnce() {
        List<long[]> updates = new ArrayList<>();
        ChangeMix mix = ChangeMix.createColumnUpdates(ChangeMix.ColumnUpdateOrder.BACKFILL);
        SourceGenerator generator =
                new SourceGenerator(new Workload(7, 1, 20_000, 3_000, mix, EPOCH, 0, WorkloadKind.LARGE, 33), 0);
        generator.generateUntil(EPOCH, ChangeSink.DISCARD);
        generator.startChanges(EPOCH);

        generator.generateUntil(EPOCH + 1_000_000, new MapMirror() {
            @Override
            public void addChange(ChangeType type, Table table, long[] row) {
                updates.add(Arrays.stream(row)
                        .filter(value -> value != Column.OMITTED)
                        .toArray());
            }
        });

        assertThat(updates).hasSizeBetween(2_700, 3_300).allMatch(values -> values.length == 3);
        assertThat(updates.stream().map(values -> 4 * values[0] + values[1]))
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void replacesATenthOfThePreloadedRowsUniformly() {
        List<long[]> updates = new ArrayList<>();
        MapMirror mirror = new MapMirror() {
            @Override
            public void addChange(ChangeType type, Table table, long[] row) {
                super.addChange(type, table, row);
                if (type == ChangeType.UPDATE && table == Table.LARGE_PARCEL) {
                    updates.add(row.clone());
                }
            }
        };
        new SourceGenerator(new Workload(7, 1, 100_000, 1_000, ChangeMix.DEFAULT, EPOCH, 0, WorkloadKind.LARGE, 33), 0)
                .generateUntil(EPOCH, mirror);

        assertThat(mirror.getAnomalyCount()).isZero();
        assertThat(mirror.getRows(Table.LARGE_PARCEL)).hasSize(50_000);
        assertThat(updates)
                .hasSize(5_000)
                .allSatisfy(row -> assertThat(row[ParcelRows.UPDATED_AT.index()])
                        .isBetween(EPOCH - SourceGenerator.PRELOAD_MICROS, EPOCH));
        assertThat(updates.stream().filter(row -> row[0] <= 25_000).count()).isBetween(2_350L, 2_650L);
        assertThat(mirror.getRows(Table.HUB_LOAD).values().stream()
                        .mapToLong(row -> row[HubLoads.PARCEL_COUNT.index()])
                        .sum())
                .isEqualTo(mirror.countRows(Table.LARGE_PARCEL, ParcelRows.STATUS, ParcelRows.AT_HUB));
        Column payload = Table.LARGE_PARCEL.getColumns().getLast();
        assertThat(mirror.getRows(Table.LARGE_PARCEL).values().stream()
                        .limit(1_000)
                        .map(row -> payload.formatValue(row[payload.index()])))
                .doesNotHaveDuplicates()
                .allMatch(text -> text.matches("[-\\w]{33}"));
        assertThat(Table.LARGE_PARCEL.formatCreateStatement())
                .startsWith("CREATE TABLE parcel (parcel_id uuid NOT NULL, order_id uuid NOT NULL");
    }
}
