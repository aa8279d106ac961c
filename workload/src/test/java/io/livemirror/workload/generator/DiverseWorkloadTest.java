package io.livemirror.workload.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.workload.model.ChangeMix;
import io.livemirror.workload.model.Column;
import io.livemirror.workload.model.Table;
import io.livemirror.workload.model.TextEncoder;
import io.livemirror.workload.model.Workload;
import io.livemirror.workload.model.WorkloadKind;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

class DiverseWorkloadTest {
    private static final long EPOCH = 1_800_000_000_000_000L;

    private final SourceGenerator generator = new SourceGenerator(
            new Workload(7, 1, 400_000, 100_000, ChangeMix.DEFAULT, EPOCH, 0, WorkloadKind.DIVERSE), 0);

    @Test
    void sendsPartialUpdatesThatReproduceItsTables() {
        LongSummaryStatistics carriedColumnCounts = new LongSummaryStatistics();
        LongSummaryStatistics ticketChanges = new LongSummaryStatistics();
        MapMirror mirror = new MapMirror() {
            private boolean isPreloaded;

            @Override
            public void beginTransaction(long sequence, long commitMicros) {
                isPreloaded = commitMicros > EPOCH;
            }

            @Override
            public void addChange(ChangeType type, Table table, long[] row) {
                super.addChange(type, table, row);
                if (isPreloaded) {
                    ticketChanges.accept(table == Table.TICKET ? 1 : 0);
                }
                if (table == Table.TICKET && type == ChangeType.UPDATE) {
                    carriedColumnCounts.accept(Arrays.stream(row)
                            .skip(1)
                            .filter(value -> value != Column.OMITTED)
                            .count());
                }
            }
        };
        generator.generateUntil(EPOCH, mirror);
        generator.startChanges(EPOCH);
        generator.generateUntil(EPOCH + 2_000_000, mirror);

        assertThat(mirror.getAnomalyCount()).isZero();
        assertThat(ticketChanges.getAverage()).isBetween(0.195, 0.205);
        assertThat(carriedColumnCounts.getMin()).isEqualTo(1);
        assertThat(carriedColumnCounts.getMax()).isEqualTo(3);
        for (Table table : WorkloadKind.DIVERSE.getTables()) {
            assertThat((long) mirror.getRows(table).size()).isEqualTo(generator.getRowCount(table));
            generator.forEachRow(
                    table,
                    row -> assertThat(mirror.getRows(table).get(MapMirror.getKey(table, row)))
                            .isEqualTo(Arrays.copyOf(row, table.getColumns().size())));
        }
    }

    @Test
    void generatesTicketsOfAbout600Bytes() {
        generator.generateUntil(EPOCH, ChangeSink.DISCARD);
        byte[] buffer = new byte[TextEncoder.MAX_LENGTH];
        LongSummaryStatistics rowBytes = new LongSummaryStatistics();
        generator.forEachRow(
                Table.TICKET,
                row -> rowBytes.accept(Table.TICKET.getColumns().stream()
                        .filter(column -> row[column.index()] != Column.NULL)
                        .mapToInt(column -> {
                            TextEncoder encoder = column.createClientEncoder();
                            return encoder == null ? Integer.BYTES : encoder.encodeText(row[column.index()], buffer);
                        })
                        .sum()));

        assertThat(Table.TICKET.getColumns()).hasSize(30);
        assertThat(rowBytes.getAverage()).isBetween(590.0, 620.0);
    }
}
