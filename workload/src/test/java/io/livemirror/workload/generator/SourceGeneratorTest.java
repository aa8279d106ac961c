package io.livemirror.workload.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.livemirror.workload.model.ChangeMix;
import io.livemirror.workload.model.HubLoads;
import io.livemirror.workload.model.ParcelRows;
import io.livemirror.workload.model.Table;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.model.Workload;
import io.livemirror.workload.model.WorkloadKind;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SourceGeneratorTest {
    private static final long EPOCH = 1_767_225_600_000_000L;
    private static final Workload WORKLOAD = new Workload(7, 1, 40_000, 100_000, ChangeMix.DEFAULT, EPOCH);

    /** Counts changes, and asserts the hub invariant and the absence of anomalies at each commit. */
    private static final class MirrorSink extends MapMirror {
        private final long[][] changeCounts =
                new long[WorkloadKind.DEFAULT.getTables().size()][ChangeType.values().length];
        private final long[] parcelCountByHub = new long[HubLoads.HUB_COUNT + 1];
        private final long[] recordedCountByHub = new long[HubLoads.HUB_COUNT + 1];
        private final List<Integer> sizes = new ArrayList<>();
        private int size;

        @Override
        public void beginTransaction(long sequence, long commitMicros) {
            size = 0;
        }

        @Override
        public void addChange(ChangeType type, Table table, long[] row) {
            long[] oldRow = getRows(table).get(getKey(table, row));
            super.addChange(type, table, row);
            if (table == Table.PARCEL) {
                countParcel(oldRow, -1);
                countParcel(getRows(table).get(getKey(table, row)), 1);
            } else if (table == Table.HUB_LOAD) {
                recordedCountByHub[(int) row[0]] = row[HubLoads.PARCEL_COUNT.index()];
            }
            changeCounts[table.ordinal()][type.ordinal()]++;
            size++;
        }

        @Override
        public void commitTransaction() {
            assertThat(Arrays.mismatch(recordedCountByHub, parcelCountByHub)).isEqualTo(-1);
            assertThat(getAnomalyCount()).isZero();
            sizes.add(size);
        }

        private void countParcel(long[] row, int delta) {
            if (row != null && row[ParcelRows.STATUS.index()] == ParcelRows.AT_HUB) {
                parcelCountByHub[(int) row[ParcelRows.HUB_ID.index()]] += delta;
            }
        }
    }

    @Test
    void matchesTheSpecifiedMixAndKeepsTheHubInvariant() {
        MirrorSink sink = new MirrorSink();
        SourceGenerator generator = new SourceGenerator(WORKLOAD, 0);
        generator.generateUntil(EPOCH, sink);
        assertThat(sink.getRows(Table.PARCEL)).hasSize(20_000);
        Arrays.stream(sink.changeCounts).forEach(counts -> Arrays.fill(counts, 0));
        sink.sizes.clear();

        generator.startChanges(EPOCH);
        generator.generateUntil(EPOCH + 10 * Timestamps.MICROS_PER_SECOND, sink);

        double total = sink.sizes.stream().mapToLong(size -> size).sum();
        assertThat(total).isCloseTo(1_000_000, within(20_000.0));
        assertThat(Arrays.stream(ChangeType.values())
                        .mapToDouble(type -> Arrays.stream(sink.changeCounts)
                                        .mapToLong(counts -> counts[type.ordinal()])
                                        .sum()
                                / total)
                        .toArray())
                .containsExactly(new double[] {0.3, 0.5, 0.2}, within(0.003));
        assertThat(Arrays.stream(sink.changeCounts[Table.PARCEL.ordinal()]).sum() / total)
                .isGreaterThan(0.4);
        assertThat(sink.changeCounts[Table.HUB_LOAD.ordinal()][ChangeType.UPDATE.ordinal()] / total)
                .isCloseTo(0.1, within(0.002));
        var ordinarySizes = sink.sizes.stream()
                .mapToInt(size -> size)
                .filter(size -> size < 5_000)
                .summaryStatistics();
        assertThat(ordinarySizes.getMin()).isEqualTo(1);
        assertThat(ordinarySizes.getMax()).isEqualTo(12);
        assertThat(ordinarySizes.getAverage()).isCloseTo(4, within(0.03));
        for (Table table : WorkloadKind.DEFAULT.getTables()) {
            Map<List<Long>, long[]> rows = sink.getRows(table);
            int columnCount = table.getColumns().size();
            generator.forEachRow(
                    table,
                    row -> assertThat(Arrays.mismatch(
                                    rows.remove(MapMirror.getKey(table, row)), 0, columnCount, row, 0, columnCount))
                            .isEqualTo(-1));
            assertThat(rows).isEmpty();
        }
    }

    @Test
    void changesOnlyExistingRowsOnceRowsLeaveTheRecentWindow() {
        Workload workload = new Workload(3, 1, 1_000_100, 100_000, ChangeMix.DEFAULT.withHotRows(0.1, 20), EPOCH);
        SourceGenerator generator = new SourceGenerator(workload, 0);
        MirrorSink sink = new MirrorSink();
        generator.generateUntil(EPOCH, sink);
        generator.startChanges(EPOCH);
        generator.generateUntil(EPOCH + 2 * Timestamps.MICROS_PER_SECOND, sink);
        assertThat(sink.getRows(Table.PARCEL)).hasSize((int)
                Arrays.stream(generator.getTableState(Table.PARCEL).getRowCountByCategory())
                        .sum());
    }

    @Test
    void producesTheSameLogHoweverCallsDivideItAndFromAnySequence() {
        String log = generateLog(1, 100_000);
        assertThat(generateLog(1, 137)).isEqualTo(log);
        assertThat(generateLog(500, 999)).isEqualTo(log.substring(log.indexOf("{\"op\":\"begin\",\"sequence\":500,")));
    }

    @Test
    void preloadsExtraParcelsBeforeTheTablesShareTheRest() {
        Workload workload = new Workload(1, 2, 10_000, 100, ChangeMix.DEFAULT, EPOCH, 8_000, WorkloadKind.DEFAULT);
        assertThat(WorkloadKind.DEFAULT.getLargeTables().stream().map(workload::getPreloadedRowCount))
                .containsExactly(4_500L, 300L, 200L);
    }

    @Test
    void skewsSourceRates() {
        Workload workload = new Workload(1, 48, 0, 4_800, ChangeMix.DEFAULT, EPOCH);
        double[] rates =
                IntStream.range(0, 48).mapToDouble(workload::getSourceRate).toArray();
        assertThat(rates[0]).isCloseTo(400, within(1e-9));
        assertThat(Arrays.stream(rates).filter(rate -> rate == 0).count()).isEqualTo(2);
        assertThat(Arrays.stream(rates).sum()).isCloseTo(4_800, within(1e-6));
    }

    @Test
    void samplesRanksWithZipfWeights() {
        RandomStream random = new RandomStream(1);
        int[] ranks = IntStream.range(0, 1_000_000)
                .map(_ -> random.nextZipfRank(RowPool.RECENT_ROW_COUNT))
                .toArray();
        for (int maxRank : new int[] {1, 10, 10_000}) {
            assertThat(Arrays.stream(ranks).filter(rank -> rank <= maxRank).count() / 1e6)
                    .isCloseTo(sumZipfWeights(maxRank) / sumZipfWeights(RowPool.RECENT_ROW_COUNT), within(0.002));
        }
    }

    private static double sumZipfWeights(int maxRank) {
        return IntStream.rangeClosed(1, maxRank)
                .mapToDouble(rank -> Math.pow(rank, -0.9))
                .sum();
    }

    private static String generateLog(long firstSequence, long stepMicros) {
        StringWriter text = new StringWriter();
        ChangeSink sink = new JsonLinesSink(text);
        SourceGenerator generator =
                new SourceGenerator(new Workload(7, 1, 1_000, 100_000, ChangeMix.DEFAULT, EPOCH), 0);
        generator.deliverFrom(firstSequence);
        generator.generateUntil(EPOCH, sink);
        generator.startChanges(EPOCH);
        for (long elapsedMicros = 0; elapsedMicros < 100_000; elapsedMicros += stepMicros) {
            generator.generateUntil(EPOCH + Math.min(100_000, elapsedMicros + stepMicros), sink);
        }
        return text.toString();
    }
}
