package io.livemirror.workload.suite;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A retailer's star schema: three fact tables and five dimensions, with skewed and nullable foreign keys. */
public record StarData(double scaleFactor) implements SuiteData {
    private static final int CHUNK_ROW_COUNT = 10_000;
    private static final int LINES_PER_TICKET = 4;
    private static final int SALES_PER_REFUND = 10;
    private static final int DAY_COUNT = 1461;
    private static final LocalDate FIRST_DAY = LocalDate.of(2022, 1, 1);
    private static final List<String> REGIONS = List.of("north", "south", "east", "west", "central");
    private static final List<String> SEGMENTS = List.of("consumer", "family", "student", "business", "public");
    private static final List<String> DEPARTMENTS =
            List.of("grocery", "home", "clothing", "electronics", "garden", "toys", "sports", "books");
    private static final List<String> CHANNELS = List.of("store", "web", "app", "phone");
    private static final List<String> REASONS = List.of("size", "damaged", "late", "duplicate", "other");

    private enum StarTable {
        SALE(
                2_000_000,
                "sale_id bigint, ticket_id bigint, day_id bigint, customer_id bigint, store_id bigint, item_id bigint,"
                        + " promotion_id bigint, channel text, quantity integer, revenue numeric(12,2),"
                        + " cost numeric(12,2), discount_percent integer"),
        REFUND(200_000, "refund_id bigint, sale_id bigint, day_id bigint, reason text, amount numeric(12,2)"),
        STOCK(500_000, "stock_id bigint, day_id bigint, store_id bigint, item_id bigint, on_hand integer"),
        CUSTOMER(
                50_000,
                "customer_id bigint, name text, segment text, region text, city text, birth_year integer, income integer"),
        ITEM(10_000, "item_id bigint, name text, department text, category text, brand text, price numeric(12,2)"),
        STORE(50, "store_id bigint, name text, region text, city text, floor_area integer"),
        PROMOTION(100, "promotion_id bigint, name text, medium text, budget numeric(12,2)"),
        CALENDAR(
                DAY_COUNT,
                "day_id bigint, full_date date, year_number integer, quarter_number integer, month_number integer,"
                        + " week_number integer, weekday text");

        private final int rowsPerScaleFactor;
        private final String columns;

        StarTable(int rowsPerScaleFactor, String columns) {
            this.rowsPerScaleFactor = rowsPerScaleFactor;
            this.columns = columns;
        }

        static StarTable findTable(String name) {
            return valueOf(name.toUpperCase(Locale.ROOT));
        }
    }

    @Override
    public List<String> getTableNames() {
        return Arrays.stream(StarTable.values())
                .map(table -> table.name().toLowerCase(Locale.ROOT))
                .toList();
    }

    @Override
    public String formatColumns(String tableName) {
        return StarTable.findTable(tableName).columns;
    }

    @Override
    public List<String> getKeyColumnNames(String tableName) {
        return List.of(formatColumns(tableName).split(" ", 2)[0]);
    }

    @Override
    public int getChunkCount(String tableName) {
        return (int) Math.ceilDiv(countRows(StarTable.findTable(tableName)), CHUNK_ROW_COUNT);
    }

    @Override
    public List<List<@Nullable Object>> generateChunk(String tableName, int chunkIndex) {
        StarTable table = StarTable.findTable(tableName);
        SkewedRandom random = new SkewedRandom(tableName, chunkIndex);
        List<List<@Nullable Object>> rows = new ArrayList<>();
        long endId = Math.min(countRows(table), (chunkIndex + 1L) * CHUNK_ROW_COUNT);
        for (long id = (long) chunkIndex * CHUNK_ROW_COUNT; id < endId; id++) {
            rows.add(generateRow(table, id, random));
        }
        return rows;
    }

    private List<@Nullable Object> generateRow(StarTable table, long id, SkewedRandom random) {
        return switch (table) {
            case SALE -> generateSale(id, random);
            case REFUND ->
                createRow(
                        id,
                        id * SALES_PER_REFUND + random.nextUniform(SALES_PER_REFUND),
                        Math.min(DAY_COUNT - 1, computeDayId(table, id) + random.nextSkewed(60)),
                        random.nextElement(REASONS),
                        BigDecimal.valueOf(100 + random.nextSkewed(50_000), 2));
            case STOCK ->
                createRow(
                        id,
                        computeDayId(table, id) / 7 * 7,
                        random.nextUniform(countRows(StarTable.STORE)),
                        nextKey(StarTable.ITEM, random),
                        (int) random.nextSkewed(1000));
            case CUSTOMER ->
                createRow(
                        id,
                        random.nextSentence(2, 3),
                        random.nextElement(SEGMENTS),
                        random.nextElement(REGIONS),
                        random.nextWord(1000),
                        (int) (1940 + random.nextUniform(66)),
                        random.nextUniform(10) == 0 ? null : (int) (10_000 + random.nextUniform(150_000)));
            case ITEM ->
                createRow(
                        id,
                        random.nextSentence(2, 5),
                        random.nextElement(DEPARTMENTS),
                        random.nextWord(80),
                        random.nextWord(1000),
                        BigDecimal.valueOf(computePriceCents(id), 2));
            case STORE ->
                createRow(id, "Store " + id, random.nextElement(REGIONS), random.nextWord(1000), (int)
                        (200 + random.nextUniform(9000)));
            case PROMOTION ->
                createRow(
                        id,
                        random.nextSentence(1, 3),
                        random.nextElement(List.of("email", "radio", "poster", "tv")),
                        BigDecimal.valueOf(100_000 + random.nextUniform(10_000_000), 2));
            case CALENDAR -> {
                LocalDate date = FIRST_DAY.plusDays(id);
                yield createRow(
                        id,
                        date,
                        date.getYear(),
                        (date.getMonthValue() + 2) / 3,
                        date.getMonthValue(),
                        (int) (id / 7),
                        date.getDayOfWeek().toString());
            }
        };
    }

    private List<@Nullable Object> generateSale(long id, SkewedRandom random) {
        long ticketId = id / LINES_PER_TICKET;
        SkewedRandom ticket = new SkewedRandom("ticket", ticketId);
        long itemId = nextKey(StarTable.ITEM, random);
        int quantity = 1 + (int) random.nextSkewed(20);
        boolean isPromoted = random.nextUniform(4) == 0;
        int discountPercent = isPromoted ? 5 + (int) random.nextSkewed(40) : 0;
        long listCents = computePriceCents(itemId) * quantity;
        return createRow(
                id,
                ticketId,
                computeDayId(StarTable.SALE, ticketId * LINES_PER_TICKET),
                ticket.nextUniform(20) == 0 ? null : nextKey(StarTable.CUSTOMER, ticket),
                nextKey(StarTable.STORE, ticket),
                itemId,
                isPromoted ? nextKey(StarTable.PROMOTION, random) : null,
                ticket.nextElement(CHANNELS),
                quantity,
                BigDecimal.valueOf(listCents * (100 - discountPercent) / 100, 2),
                BigDecimal.valueOf(listCents * (50 + random.nextUniform(40)) / 100, 2),
                discountPercent);
    }

    /** A third of the keys follow Zipf's law. */
    private long nextKey(StarTable dimension, SkewedRandom random) {
        long rowCount = countRows(dimension);
        return random.nextUniform(3) == 0 ? random.nextSkewed(rowCount) : random.nextUniform(rowCount);
    }

    private long computeDayId(StarTable fact, long id) {
        return id * DAY_COUNT / countRows(fact);
    }

    private static long computePriceCents(long itemId) {
        return 99 + 10 * new SkewedRandom("price", itemId).nextSkewed(5000);
    }

    private long countRows(StarTable table) {
        return table == StarTable.CALENDAR ? DAY_COUNT : (long) Math.ceil(table.rowsPerScaleFactor * scaleFactor);
    }

    private static List<@Nullable Object> createRow(@Nullable Object... values) {
        return Arrays.asList(values);
    }
}
