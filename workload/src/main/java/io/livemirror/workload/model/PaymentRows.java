package io.livemirror.workload.model;

import io.livemirror.core.type.DataType;
import java.util.List;

/** The rows of {@code payment}, whose key is a uuid and a timestamp. */
public final class PaymentRows extends RowDefinition {
    public static final int TERMINAL_COUNT = 1_000_000;

    private static final int MERCHANT_COUNT = 100_000;

    /** Each source has 131,072 customers. */
    private static final int CUSTOMER_BITS = 17;

    /** Every customer pays once per cycle. The low bits of {@code paid_at} hold the cycle, so keys are unique. */
    private static final long CYCLE_COUNT = 1L << (ROW_NUMBER_BITS - CUSTOMER_BITS);

    private static final Vocabulary STATUSES =
            new Vocabulary(List.of("settled", "captured", "authorized", "refunded", "declined"), 45, 22, 18, 8, 7);
    private static final Vocabulary METHODS =
            new Vocabulary(List.of("card", "wallet", "transfer", "invoice", "cash"), 42, 26, 16, 10, 6);

    public static final Column CUSTOMER_ID = Column.ofUuid(0, "customer_id");
    public static final Column PAID_AT = Column.of(1, "paid_at", DataType.TIMESTAMPTZ);
    public static final Column STATUS = Column.ofText(2, "status", STATUSES);
    public static final Column METHOD = Column.ofText(3, "method", METHODS);
    public static final Column COUNTRY = Column.ofText(4, "country", COUNTRIES);
    public static final Column MERCHANT_ID = Column.of(5, "merchant_id", DataType.INTEGER);
    public static final Column TERMINAL_ID = Column.of(6, "terminal_id", DataType.INTEGER);
    public static final Column AMOUNT = Column.of(7, "amount", DataType.ofNumeric(20, 4));

    static final List<Column> COLUMNS =
            List.of(CUSTOMER_ID, PAID_AT, STATUS, METHOD, COUNTRY, MERCHANT_ID, TERMINAL_ID, AMOUNT);

    PaymentRows(Workload workload, int sourceIndex) {
        super(workload, sourceIndex, Table.PAYMENT);
    }

    @Override
    public void computeRow(long state, long[] row) {
        long identity = hashIdentity(state);
        long details = Hashing.mixBits(identity);
        long version = hashVersion(state);
        long rowNumber = getRowNumber(state);
        long cycle = rowNumber >>> CUSTOMER_BITS;
        row[CUSTOMER_ID.index()] = toId((rowNumber + Hashing.mixBits(cycle)) & ((1 << CUSTOMER_BITS) - 1));
        row[PAID_AT.index()] = (computeCreatedAt(state, details) & -CYCLE_COUNT) - cycle;
        row[STATUS.index()] = STATUSES.chooseIndex(version);
        row[METHOD.index()] = METHODS.chooseIndex(identity);
        row[COUNTRY.index()] = COUNTRIES.chooseIndex(identity >>> 10);
        row[MERCHANT_ID.index()] = 1 + Hashing.toUniform(identity >>> 32, MERCHANT_COUNT);
        row[TERMINAL_ID.index()] = Hashing.toUniform(details >>> 32, TERMINAL_COUNT);
        row[AMOUNT.index()] = 1 + Hashing.toSkewed(version >>> 32, 20_000_000);
    }

    @Override
    public int computeCategory(long state) {
        return STATUSES.chooseIndex(hashVersion(state)) + CATEGORY_RADIX * METHODS.chooseIndex(hashIdentity(state));
    }
}
