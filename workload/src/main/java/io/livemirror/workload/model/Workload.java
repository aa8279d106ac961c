package io.livemirror.workload.model;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The parameters that determine every source's change log, apart from the time at which the changes start.
 *
 * @param rowCount the number of preloaded rows in the large tables of all sources
 * @param rate the changes per second of all sources
 * @param epochMicros the time at which the preloaded history ends; changes start at or after it
 * @param extraParcelCount how many of the {@code rowCount} rows are parcels before the tables share the rest
 * @param payloadLength the number of characters in the column {@code payload} of the large workload
 */
public record Workload(
        long seed,
        int sourceCount,
        long rowCount,
        long rate,
        ChangeMix mix,
        long epochMicros,
        long extraParcelCount,
        WorkloadKind kind,
        int payloadLength) {
    /** Makes a row of the large workload take about 300 bytes in a data file. */
    public static final int DEFAULT_PAYLOAD_LENGTH = 280;

    private static final double AGED_ROW_SHARE = 0.1;

    /** With fewer sources, all commit at the same rate. */
    private static final int MIN_SKEWED_SOURCE_COUNT = 8;

    private static final int IDLE_SOURCE_COUNT = 2;
    private static final int BUSIEST_SOURCE_FACTOR = 4;

    public Workload {
        // A history of format version 1 has no kind.
        kind = Objects.requireNonNullElse(kind, WorkloadKind.DEFAULT);
        if (sourceCount < 1 || rowCount < 0 || rate < 0) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "sources=%d must be positive, and rows=%d and rate=%d must not be negative"
                            .formatted(sourceCount, rowCount, rate));
        }
        if (extraParcelCount < 0 || extraParcelCount > rowCount) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "extra-parcels=%d must be between 0 and rows=%d".formatted(extraParcelCount, rowCount));
        }
        if (payloadLength < 0 || payloadLength > LargeColumns.MAX_PAYLOAD_LENGTH) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "payload-length=%d must be between 0 and %d"
                            .formatted(payloadLength, LargeColumns.MAX_PAYLOAD_LENGTH));
        }
    }

    public Workload(
            long seed,
            int sourceCount,
            long rowCount,
            long rate,
            ChangeMix mix,
            long epochMicros,
            long extraParcelCount,
            WorkloadKind kind) {
        this(seed, sourceCount, rowCount, rate, mix, epochMicros, extraParcelCount, kind, DEFAULT_PAYLOAD_LENGTH);
    }

    public Workload(long seed, int sourceCount, long rowCount, long rate, ChangeMix mix, long epochMicros) {
        this(seed, sourceCount, rowCount, rate, mix, epochMicros, 0, WorkloadKind.DEFAULT);
    }

    public static String formatSourceName(int sourceIndex) {
        return "shard_%02d".formatted(sourceIndex + 1);
    }

    public long getSourceSeed(int sourceIndex) {
        return Hashing.mixBits(Hashing.mixBits(seed) + (sourceIndex + 1) * Hashing.GOLDEN_GAMMA);
    }

    /** Returns a source's share of all changes: the first commits 4 times the average and the last two are idle. */
    public double getSourceShare(int sourceIndex) {
        if (sourceCount < MIN_SKEWED_SOURCE_COUNT) {
            return 1.0 / sourceCount;
        }
        double busiestShare = (double) BUSIEST_SOURCE_FACTOR / sourceCount;
        if (sourceIndex == 0) {
            return busiestShare;
        }
        int activeCount = sourceCount - IDLE_SOURCE_COUNT;
        return sourceIndex < activeCount ? (1 - busiestShare) / (activeCount - 1) : 0;
    }

    public double getSourceRate(int sourceIndex) {
        return rate * getSourceShare(sourceIndex);
    }

    /** Returns when a source sends within each tick, as a fraction of the tick. */
    public double getTickPhase(int sourceIndex) {
        return kind == WorkloadKind.DIVERSE ? (double) sourceIndex / sourceCount : 0;
    }

    public boolean hasBulkTransactions(int sourceIndex) {
        return sourceIndex == 0 && mix.bulkChangeCount() > 0;
    }

    /** Returns the number of rows that each source preloads into a large table. */
    public long getPreloadedRowCount(Table table) {
        double sharedRowCount = (rowCount - extraParcelCount) * table.getRowShare();
        return Math.round(
                (sharedRowCount + (table == kind.getLargeTables().getFirst() ? extraParcelCount : 0)) / sourceCount);
    }

    /** Returns the number of uniformly chosen rows of a large table that each source replaces at the end of its preload. */
    public long getAgedRowCount(Table table) {
        return Math.round(getPreloadedRowCount(table) * getAgedRowShare());
    }

    /** Returns the number of rows that each source inserts or replaces in its preload. */
    public long countPreloadChanges() {
        return Math.round(rowCount * (1 + getAgedRowShare())) / sourceCount;
    }

    private double getAgedRowShare() {
        return kind == WorkloadKind.LARGE ? AGED_ROW_SHARE : 0;
    }

    /** Returns the statements that create the tables and sources. */
    public List<String> formatSchemaStatements() {
        return Stream.concat(
                        kind.getTables().stream().map(Table::formatCreateStatement),
                        IntStream.range(0, sourceCount).mapToObj(index -> "CREATE SOURCE " + formatSourceName(index)))
                .toList();
    }
}
