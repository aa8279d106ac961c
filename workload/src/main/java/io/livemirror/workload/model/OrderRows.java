package io.livemirror.workload.model;

import io.livemirror.core.type.DataType;
import java.util.List;

/** The rows of {@code orders}. */
public final class OrderRows extends RowDefinition {
    public static final Vocabulary STATUSES = new Vocabulary(
            List.of("placed", "paid", "packed", "shipped", "completed", "cancelled", "refunded"),
            10,
            14,
            8,
            22,
            38,
            5,
            3);
    public static final Vocabulary CHANNELS =
            new Vocabulary(List.of("web", "mobile", "marketplace", "partner", "phone"), 38, 32, 18, 9, 3);
    public static final int CUSTOMER_COUNT = 20_000_000;
    public static final int MAX_AMOUNT_CENTS = 150_000;

    public static final Column ORDER_ID = Column.of(0, "order_id", DataType.BIGINT);
    public static final Column CUSTOMER_ID = Column.of(1, "customer_id", DataType.BIGINT);
    public static final Column STATUS = Column.ofText(2, "status", STATUSES);
    public static final Column CHANNEL = Column.ofText(3, "channel", CHANNELS);
    public static final Column COUNTRY = Column.ofText(4, "country", COUNTRIES);
    public static final Column ITEM_COUNT = Column.of(5, "item_count", DataType.SMALLINT);
    public static final Column TOTAL_AMOUNT = Column.of(6, "total_amount", DataType.ofNumeric(12, 2));
    public static final Column DISCOUNT_CODE = Column.ofText(
                    7, "discount_code", TextEncoder.createDecimalCode("SAVE", 4))
            .allowNulls();
    public static final Column CREATED_AT = Column.of(8, "created_at", DataType.TIMESTAMPTZ);
    public static final Column UPDATED_AT = Column.of(9, "updated_at", DataType.TIMESTAMPTZ);

    static final List<Column> COLUMNS = List.of(
            ORDER_ID,
            CUSTOMER_ID,
            STATUS,
            CHANNEL,
            COUNTRY,
            ITEM_COUNT,
            TOTAL_AMOUNT,
            DISCOUNT_CODE,
            CREATED_AT,
            UPDATED_AT);

    OrderRows(Workload workload, int sourceIndex) {
        super(workload, sourceIndex, Table.ORDERS);
    }

    @Override
    public void computeRow(long state, long[] row) {
        long identity = hashIdentity(state);
        long details = Hashing.mixBits(identity);
        long version = hashVersion(state);
        long generation = hashGeneration(state);
        long amounts = Hashing.mixBits(generation);
        long createdAt = computeCreatedAt(state, details);
        row[ORDER_ID.index()] = toId(getRowNumber(state));
        row[CUSTOMER_ID.index()] = 1 + Hashing.toUniform(identity >>> 32, CUSTOMER_COUNT);
        row[STATUS.index()] = STATUSES.chooseIndex(version);
        row[CHANNEL.index()] = CHANNELS.chooseIndex(identity);
        row[COUNTRY.index()] = COUNTRIES.chooseIndex(identity >>> 10);
        row[ITEM_COUNT.index()] = 1 + Hashing.toSkewed(amounts >>> 32, 12);
        row[TOTAL_AMOUNT.index()] = 1 + Hashing.toSkewed(amounts, MAX_AMOUNT_CENTS);
        row[DISCOUNT_CODE.index()] =
                ((identity >>> 20) & 3) != 0 ? Column.NULL : Hashing.toSkewed(details >>> 32, 2_000);
        row[CREATED_AT.index()] = createdAt;
        row[UPDATED_AT.index()] = computeUpdatedAt(state, createdAt, version >>> 32);
        row[COLUMNS.size()] = choosePayload(generation);
    }

    @Override
    boolean isInPartialUpdate(int columnIndex) {
        return columnIndex == ORDER_ID.index() || columnIndex == STATUS.index() || columnIndex == UPDATED_AT.index();
    }

    @Override
    public int computeCategory(long state) {
        return STATUSES.chooseIndex(hashVersion(state)) + CATEGORY_RADIX * CHANNELS.chooseIndex(hashIdentity(state));
    }
}
