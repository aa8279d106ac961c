package io.livemirror.workload.model;

import io.livemirror.core.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * The rows of {@code ticket}: 30 columns and about 600 bytes, with a random uuid as the key.
 *
 * <p>A state holds the row's number of updates instead of a time. Each update changes the 1 to 3 columns of the next step
 * in a cyclic schedule, which each row enters at a random step. A value derives from the last step that changed it.
 */
public final class TicketRows extends RowDefinition {
    public static final int PRODUCT_COUNT = 1_000_000;

    private static final Vocabulary STATUSES =
            new Vocabulary(List.of("closed", "solved", "open", "pending", "new"), 35, 25, 20, 12, 8);
    private static final Vocabulary PRIORITIES =
            new Vocabulary(List.of("normal", "low", "high", "urgent", "critical"), 50, 25, 15, 7, 3);

    public static final Column TICKET_ID = Column.ofUuid(0, "ticket_id");
    public static final Column TICKET_NUMBER = Column.of(1, "ticket_number", DataType.BIGINT);
    public static final Column TRACKING_CODE = Column.ofText(2, "tracking_code", ParcelRows::encodeTrackingCode);
    public static final Column CREATED_AT = Column.of(3, "created_at", DataType.TIMESTAMPTZ);
    public static final Column DUE_AT = Column.of(4, "due_at", DataType.TIMESTAMPTZ);
    public static final Column PRODUCT_ID = Column.of(6, "product_id", DataType.INTEGER);
    public static final Column CHANNEL = Column.ofText(7, "channel", OrderRows.CHANNELS);
    public static final Column STATUS = Column.ofText(10, "status", STATUSES);
    public static final Column PRIORITY = Column.ofText(11, "priority", PRIORITIES);
    public static final Column SUBJECT = Column.ofText(12, "subject", RandomText.createSentences(36));
    public static final Column DESCRIPTION = Column.ofText(13, "description", RandomText.createSentences(240));
    public static final Column ATTRIBUTES =
            new Column(21, "attributes", DataType.JSONB, false, RandomText::encodeDocument);
    public static final Column REFUND_AMOUNT =
            Column.of(22, "refund_amount", DataType.ofNumeric(20, 4)).allowNulls();
    public static final Column RESPONSE_SECONDS = Column.of(27, "response_seconds", DataType.INTEGER);

    /** The field {@code plan} of {@code attributes}. */
    public static final Column PLAN =
            Column.ofText(ATTRIBUTES.index(), "attributes ->> 'plan'", RandomText::encodePlan);

    /** A column and the function that maps random bits to its values. A quarter of a nullable column's values are null. */
    private record RandomColumn(Column column, LongUnaryOperator distribution) {}

    private static final List<Column> DERIVED_COLUMNS =
            List.of(TICKET_ID, TICKET_NUMBER, TRACKING_CODE, CREATED_AT, DUE_AT);
    private static final List<RandomColumn> RANDOM_COLUMNS = List.of(
            new RandomColumn(Column.ofUuid(5, "customer_id"), bits -> Hashing.toUniform(bits, 6_000_000)),
            new RandomColumn(PRODUCT_ID, bits -> Hashing.toUniform(bits, PRODUCT_COUNT)),
            new RandomColumn(CHANNEL, OrderRows.CHANNELS::chooseIndex),
            new RandomColumn(Column.ofText(8, "country", COUNTRIES), COUNTRIES::chooseIndex),
            new RandomColumn(
                    Column.of(9, "order_amount", DataType.ofNumeric(20, 4)),
                    bits -> Hashing.toSkewed(bits, 20_000_000)),
            new RandomColumn(STATUS, STATUSES::chooseIndex),
            new RandomColumn(PRIORITY, PRIORITIES::chooseIndex),
            new RandomColumn(SUBJECT, TicketRows::chooseText),
            new RandomColumn(DESCRIPTION, TicketRows::chooseText),
            new RandomColumn(
                    Column.ofText(14, "last_reply", RandomText.createSentences(90))
                            .allowNulls(),
                    TicketRows::chooseText),
            new RandomColumn(Column.ofText(15, "contact_name", RandomText::encodePersonName), TicketRows::chooseText),
            new RandomColumn(Column.ofText(16, "contact_email", RandomText::encodeEmail), TicketRows::chooseText),
            new RandomColumn(
                    Column.ofText(17, "contact_phone", TextEncoder.createDecimalCode("+44 ", 9))
                            .allowNulls(),
                    bits -> Hashing.toUniform(bits, 1_000_000_000)),
            new RandomColumn(Column.ofText(18, "street_address", RandomText::encodeAddress), TicketRows::chooseText),
            new RandomColumn(Column.ofText(19, "city", RandomText::encodeCity), TicketRows::chooseText),
            new RandomColumn(
                    Column.ofText(20, "postcode", TextEncoder.createDecimalCode("", 5)),
                    bits -> Hashing.toUniform(bits, 100_000)),
            new RandomColumn(ATTRIBUTES, RandomText::chooseDocument),
            new RandomColumn(REFUND_AMOUNT, bits -> Hashing.toSkewed(bits, 5_000_000)),
            new RandomColumn(
                    Column.of(23, "handling_cost", DataType.ofNumeric(20, 4)),
                    bits -> Hashing.toSkewed(bits, 1_000_000)),
            new RandomColumn(
                    Column.of(24, "agent_id", DataType.INTEGER).allowNulls(), bits -> Hashing.toSkewed(bits, 20_000)),
            new RandomColumn(Column.of(25, "team_id", DataType.SMALLINT), bits -> Hashing.toSkewed(bits, 200)),
            new RandomColumn(Column.of(26, "reply_count", DataType.SMALLINT), bits -> Hashing.toSkewed(bits, 30)),
            new RandomColumn(RESPONSE_SECONDS, bits -> Hashing.toSkewed(bits, 86_400)),
            new RandomColumn(
                    Column.of(28, "satisfaction", DataType.SMALLINT).allowNulls(), bits -> Hashing.toUniform(bits, 11)),
            new RandomColumn(Column.of(29, "is_escalated", DataType.BOOLEAN), bits -> (bits & 15) == 0 ? 1 : 0));

    static final List<Column> COLUMNS = Stream.concat(
                    DERIVED_COLUMNS.stream(), RANDOM_COLUMNS.stream().map(RandomColumn::column))
            .toList();

    private static final int STEP_COUNT = 256;

    /** For each step and column, the number of steps since the column's last change. */
    private static final int[][] COLUMN_AGES = createSchedule();

    private final int sourceCount;

    TicketRows(Workload workload, int sourceIndex) {
        super(workload, sourceIndex, Table.TICKET);
        sourceCount = workload.sourceCount();
    }

    @Override
    public long createVersion(long state, long commitMicros) {
        return state + (1L << ROW_NUMBER_BITS);
    }

    @Override
    public void computeRow(long state, long[] row) {
        long identity = hashIdentity(state);
        long ticketNumber = toId(getRowNumber(state));
        row[TICKET_ID.index()] = -ticketNumber;
        row[TICKET_NUMBER.index()] = ticketNumber;
        // The shipment is about as old as the ticket, and in any source.
        row[TRACKING_CODE.index()] = ticketNumber * 3 / 2 + Hashing.toUniform(identity, 64L * sourceCount);
        row[CREATED_AT.index()] = computeCreatedAt(state, identity >>> 32);
        row[DUE_AT.index()] = row[CREATED_AT.index()] + (1 + (identity & 7)) * Timestamps.MICROS_PER_DAY;
        for (int index = DERIVED_COLUMNS.size(); index < COLUMNS.size(); index++) {
            row[index] = computeValue(state, identity, index);
        }
    }

    @Override
    public void computeUpdate(long oldState, long state, long[] row) {
        long identity = hashIdentity(state);
        int[] ages = COLUMN_AGES[(int) (getStep(state, identity) % STEP_COUNT)];
        for (int index = 0; index < ages.length; index++) {
            row[index] = isMutable(index) && ages[index] == 0 ? computeValue(state, identity, index) : Column.OMITTED;
        }
        row[TICKET_ID.index()] = -toId(getRowNumber(state));
    }

    @Override
    public int computeCategory(long state) {
        long identity = hashIdentity(state);
        return (int) (computeValue(state, identity, STATUS.index())
                + CATEGORY_RADIX * computeValue(state, identity, PRIORITY.index()));
    }

    private static long computeValue(long state, long identity, int columnIndex) {
        long step = getStep(state, identity);
        long version = isMutable(columnIndex) ? step - COLUMN_AGES[(int) (step % STEP_COUNT)][columnIndex] : 0;
        long bits = Hashing.mixBits(identity + (version * Table.MAX_COLUMN_COUNT + columnIndex) * Hashing.GOLDEN_GAMMA);
        RandomColumn column = RANDOM_COLUMNS.get(columnIndex - DERIVED_COLUMNS.size());
        return column.column().nullable() && bits >>> 62 == 0
                ? Column.NULL
                : column.distribution().applyAsLong(bits);
    }

    private static long getStep(long state, long identity) {
        return (state >>> ROW_NUMBER_BITS) + ((identity >>> 8) & (STEP_COUNT - 1));
    }

    private static boolean isMutable(int columnIndex) {
        return columnIndex >= STATUS.index();
    }

    private static long chooseText(long bits) {
        return bits >>> 2;
    }

    private static int[][] createSchedule() {
        int[][] ages = new int[STEP_COUNT][COLUMNS.size()];
        // The second cycle corrects the ages that reach back beyond step 0.
        for (int step = 1; step <= 2 * STEP_COUNT; step++) {
            int[] previous = ages[(step - 1) % STEP_COUNT];
            int[] current = ages[step % STEP_COUNT];
            Arrays.setAll(current, index -> previous[index] + 1);
            long bits = step % STEP_COUNT;
            for (int count = 0; count <= step % STEP_COUNT % 3; count++) {
                bits = Hashing.mixBits(bits + Hashing.GOLDEN_GAMMA);
                current[STATUS.index() + (int) Hashing.toUniform(bits, COLUMNS.size() - STATUS.index())] = 0;
            }
        }
        return ages;
    }
}
