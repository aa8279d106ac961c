package io.livemirror.workload.model;

import java.util.List;

/**
 * Computes the rows of one large table in one source from their states.
 *
 * <p>A state is a long: the row number in the low 31 bits, and above them the time of the last change in units of 16
 * microseconds since the workload's epoch, or 0 for a preloaded row. Immutable columns derive from the identity hash of
 * the row number, and mutable columns from the version hash of the whole state.
 *
 * <p>Each row also has a category: its values in at most two low-cardinality columns. The generator counts rows per
 * category, which gives every query answer a total to be checked against.
 */
public abstract sealed class RowDefinition
        permits ParcelRows, ScanEventRows, OrderRows, ShipmentRows, PaymentRows, TicketRows {
    /** The bound on the number of distinct values in a category column. */
    public static final int CATEGORY_RADIX = 8;

    static final Vocabulary COUNTRIES = new Vocabulary(
            List.of(
                    "DE", "FR", "GB", "IT", "ES", "PL", "NL", "BE", "SE", "AT", "CH", "CZ", "PT", "DK", "NO", "FI",
                    "IE", "RO", "HU", "GR", "SK", "HR", "BG", "LT"),
            WeightedChoice.createZipf(Vocabulary.RANDOM_BIT_COUNT, 24, 1));

    static final int ROW_NUMBER_BITS = 31;
    private static final int TIME_UNIT_SHIFT = 4;
    private static final long HISTORY_MICROS = 30 * Timestamps.MICROS_PER_DAY;
    private static final long MAX_PRELOADED_UPDATE_DELAY_MICROS = 3 * Timestamps.MICROS_PER_DAY;
    private static final long CREATION_JITTER_MICROS = Timestamps.MICROS_PER_MINUTE;

    /** The highest time units stand for the hour before the epoch, in which preloaded rows are replaced. */
    private static final long NEGATIVE_TIME_UNIT_COUNT = (60 * Timestamps.MICROS_PER_MINUTE) >> TIME_UNIT_SHIFT;

    /** In the large workload, the lowest bits of the time count a row's complete updates. */
    private static final long GENERATION_MASK = 7L << ROW_NUMBER_BITS;

    /** A fifth of all updates are complete rows of {@code hub_load}, so 5 in 12 of the others are a third of all. */
    private static final long PARTIAL_UPDATE_BOUND = (5L << Integer.SIZE) / 12;

    private final boolean hasGenerations;
    private final long partialUpdateBound;
    private final long seed;
    private final int payloadLength;
    private final int sourceIndex;
    private final int sourceCount;
    private final long epochMicros;
    private final long preloadedRowCount;
    private final double preloadedRowIntervalMicros;
    private final double insertIntervalMicros;

    RowDefinition(Workload workload, int sourceIndex, Table table) {
        this.seed = Hashing.mixBits(workload.getSourceSeed(sourceIndex) + table.ordinal() + 1);
        this.hasGenerations = workload.kind() == WorkloadKind.LARGE;
        this.partialUpdateBound = workload.mix().columnUpdateOrder() == null ? PARTIAL_UPDATE_BOUND : Long.MAX_VALUE;
        this.payloadLength = workload.payloadLength();
        this.sourceIndex = sourceIndex;
        this.sourceCount = workload.sourceCount();
        this.epochMicros = workload.epochMicros();
        this.preloadedRowCount = workload.getPreloadedRowCount(table);
        this.preloadedRowIntervalMicros = (double) HISTORY_MICROS / Math.max(1, preloadedRowCount);
        double insertRate = workload.getSourceRate(sourceIndex) * workload.mix().insertShare() * table.getRowShare();
        this.insertIntervalMicros = insertRate > 0 ? Timestamps.MICROS_PER_SECOND / insertRate : 0;
    }

    public static RowDefinition create(Workload workload, int sourceIndex, Table table) {
        return switch (table) {
            case PARCEL, LARGE_PARCEL -> new ParcelRows(workload, sourceIndex);
            case SCAN_EVENT, LARGE_SCAN_EVENT -> new ScanEventRows(workload, sourceIndex);
            case ORDERS, LARGE_ORDERS -> new OrderRows(workload, sourceIndex);
            case SHIPMENT -> new ShipmentRows(workload, sourceIndex);
            case PAYMENT -> new PaymentRows(workload, sourceIndex);
            case TICKET -> new TicketRows(workload, sourceIndex);
            case HUB_LOAD, HUB ->
                throw new IllegalArgumentException("table=" + table.getName() + " has no row function");
        };
    }

    /** Returns the columns that form the category of {@code table}, least significant digit first. */
    public static List<Column> getCategoryColumns(Table table) {
        return switch (table) {
            case PARCEL, LARGE_PARCEL -> List.of(ParcelRows.STATUS, ParcelRows.SERVICE_LEVEL);
            case SCAN_EVENT, LARGE_SCAN_EVENT -> List.of(ScanEventRows.EVENT_TYPE);
            case ORDERS, LARGE_ORDERS -> List.of(OrderRows.STATUS, OrderRows.CHANNEL);
            case SHIPMENT -> List.of(ShipmentRows.STATUS);
            case PAYMENT -> List.of(PaymentRows.STATUS, PaymentRows.METHOD);
            case TICKET -> List.of(TicketRows.STATUS, TicketRows.PRIORITY);
            case HUB_LOAD, HUB -> List.of();
        };
    }

    /** Writes all columns of the row with {@code state} to {@code row}. */
    public abstract void computeRow(long state, long[] row);

    /** Writes the values that the update from {@code oldState} to {@code state} carries to {@code row}. */
    public void computeUpdate(long oldState, long state, long[] row) {
        computeRow(state, row);
        if (hasGenerations && ((oldState ^ state) & GENERATION_MASK) == 0) {
            for (int index = 0; index < row.length; index++) {
                row[index] = isInPartialUpdate(index) ? row[index] : Column.OMITTED;
            }
        }
    }

    /** Returns whether a column is in the key, or derives from {@link #hashVersion} in the large workload. */
    boolean isInPartialUpdate(int columnIndex) {
        return true;
    }

    /** Returns the id of the hub whose {@code parcel_count} includes the row with {@code state}, or 0. */
    public int computeCountingHubId(long state) {
        return 0;
    }

    /** Returns the row's values in the category columns, as digits in {@link #CATEGORY_RADIX}. */
    public abstract int computeCategory(long state);

    /** Returns the state of the row with {@code state}, or with that row number, after a change at the given time. */
    public long createVersion(long state, long commitMicros) {
        long version =
                getRowNumber(state) | ((((commitMicros - epochMicros) >> TIME_UNIT_SHIFT) + 1) << ROW_NUMBER_BITS);
        if (!hasGenerations) {
            return version;
        }
        boolean isPartial =
                commitMicros >= epochMicros && Hashing.mixBits(version) >>> Integer.SIZE < partialUpdateBound;
        long generation = (state + (isPartial ? 0 : 1L << ROW_NUMBER_BITS)) & GENERATION_MASK;
        // The latest time with these lowest bits that is not after the commit.
        return version - (((version & GENERATION_MASK) - generation) & GENERATION_MASK);
    }

    static long getRowNumber(long state) {
        return state & ((1L << ROW_NUMBER_BITS) - 1);
    }

    /** Returns an id that is unique across sources, as a sequence with one residue per shard would assign. */
    final long toId(long rowNumber) {
        return rowNumber * sourceCount + sourceIndex + 1;
    }

    final long hashIdentity(long state) {
        return Hashing.mixBits(seed + getRowNumber(state) * Hashing.GOLDEN_GAMMA);
    }

    final long hashVersion(long state) {
        return Hashing.mixBits(~seed + state * Hashing.GOLDEN_GAMMA);
    }

    /** Like {@link #hashVersion}, for the mutable columns that a partial update of the large workload does not change. */
    final long hashGeneration(long state) {
        return hashVersion(hasGenerations ? getRowNumber(state) | (state & GENERATION_MASK) : state);
    }

    /** Returns the value of the column that the large workload appends to a table. */
    final long choosePayload(long randomBits) {
        return LargeColumns.choosePayload(randomBits, payloadLength);
    }

    final long computeCreatedAt(long state, long randomBits) {
        long rowsSinceEpoch = getRowNumber(state) - preloadedRowCount;
        double intervalMicros = rowsSinceEpoch < 0 ? preloadedRowIntervalMicros : insertIntervalMicros;
        return epochMicros
                + (long) (rowsSinceEpoch * intervalMicros)
                - Hashing.toUniform(randomBits, CREATION_JITTER_MICROS);
    }

    final long computeUpdatedAt(long state, long createdAt, long randomBits) {
        long timeUnits = ((state + (NEGATIVE_TIME_UNIT_COUNT << ROW_NUMBER_BITS)) >>> ROW_NUMBER_BITS)
                - NEGATIVE_TIME_UNIT_COUNT;
        if (timeUnits != 0) {
            return epochMicros + ((timeUnits - 1) << TIME_UNIT_SHIFT) - (randomBits & ((1 << TIME_UNIT_SHIFT) - 1));
        }
        long maxDelayMicros = Math.min(MAX_PRELOADED_UPDATE_DELAY_MICROS, epochMicros - createdAt);
        return createdAt + (long) ((randomBits & 0xffffffffL) * 0x1p-32 * maxDelayMicros);
    }
}
