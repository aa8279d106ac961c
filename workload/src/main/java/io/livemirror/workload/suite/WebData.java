package io.livemirror.workload.suite;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The page views, users, purchases and products of a web shop. Most columns are text, and most distributions are skewed. */
public record WebData(double scaleFactor) implements SuiteData {
    private static final int CHUNK_ROW_COUNT = 10_000;
    private static final int VIEWS_PER_SESSION = 6;
    private static final int CONCURRENT_SESSION_COUNT = 20_000;
    private static final Instant START_TIME = Instant.parse("2026-01-01T00:00:00Z");
    private static final long PERIOD_MICROS = TimeUnit.DAYS.toMicros(180);
    private static final List<String> DEVICES = List.of("phone", "desktop", "tablet", "tv", "console");
    private static final List<String> BROWSERS = List.of("Chrome", "Safari", "Firefox", "Edge", "Opera", "CrawlBot");
    private static final List<String> SYSTEMS =
            List.of("Android 16", "Windows NT 10.0", "iPhone OS 19_1", "X11; Linux");
    private static final List<String> PLANS = List.of("free", "basic", "pro", "enterprise");
    private static final List<String> STATES = List.of("delivered", "shipped", "paid", "returned", "cancelled");
    private static final List<Integer> ERROR_STATUSES = List.of(304, 404, 302, 500, 403, 503);

    private enum WebTable {
        PAGE_VIEW(
                1_000_000,
                "view_id bigint, viewed_at timestamptz, user_id bigint, session_id uuid, url text, title text,"
                        + " referrer text, search_phrase text, country text, device text, user_agent text,"
                        + " status integer, duration_ms integer, byte_count bigint, properties jsonb"),
        APP_USER(200_000, "user_id bigint, email text, full_name text, plan text, city text, signed_up_on date"),
        PURCHASE(
                500_000,
                "purchase_id bigint, purchased_at timestamptz, user_id bigint, product_id bigint, quantity integer,"
                        + " amount numeric(20,4), tax_rate numeric(20,4), state text, review text"),
        PRODUCT(10_000, "product_id bigint, name text, category text, price numeric(20,4)");

        private final int rowsPerScaleFactor;
        private final String columns;

        WebTable(int rowsPerScaleFactor, String columns) {
            this.rowsPerScaleFactor = rowsPerScaleFactor;
            this.columns = columns;
        }

        static WebTable findTable(String name) {
            return valueOf(name.toUpperCase(Locale.ROOT));
        }
    }

    @Override
    public List<String> getTableNames() {
        return Arrays.stream(WebTable.values())
                .map(table -> table.name().toLowerCase(Locale.ROOT))
                .toList();
    }

    @Override
    public String formatColumns(String tableName) {
        return WebTable.findTable(tableName).columns;
    }

    @Override
    public List<String> getKeyColumnNames(String tableName) {
        return List.of(formatColumns(tableName).split(" ", 2)[0]);
    }

    @Override
    public int getChunkCount(String tableName) {
        return (int) Math.ceilDiv(countRows(WebTable.findTable(tableName)), CHUNK_ROW_COUNT);
    }

    @Override
    public List<List<@Nullable Object>> generateChunk(String tableName, int chunkIndex) {
        WebTable table = WebTable.findTable(tableName);
        SkewedRandom random = new SkewedRandom(tableName, chunkIndex);
        List<List<@Nullable Object>> rows = new ArrayList<>();
        long endId = Math.min(countRows(table), (chunkIndex + 1L) * CHUNK_ROW_COUNT);
        for (long id = (long) chunkIndex * CHUNK_ROW_COUNT; id < endId; id++) {
            rows.add(
                    switch (table) {
                        case PAGE_VIEW -> generatePageView(id, random);
                        case APP_USER -> generateUser(id, random);
                        case PURCHASE -> generatePurchase(id, random);
                        case PRODUCT -> createRow(id, random.nextSentence(2, 5), random.nextWord(60), computePrice(id));
                    });
        }
        return rows;
    }

    private List<@Nullable Object> generatePageView(long id, SkewedRandom random) {
        long viewCount = countRows(WebTable.PAGE_VIEW);
        SkewedRandom session =
                new SkewedRandom("session", id / VIEWS_PER_SESSION + random.nextUniform(CONCURRENT_SESSION_COUNT));
        SkewedRandom page = new SkewedRandom("page", random.nextSkewed(viewCount));
        return createRow(
                id,
                computeTime(id, viewCount, random),
                nextUserId(session),
                session.nextUuid(),
                generateUrl(page),
                page.nextSentence(3, 10),
                random.nextUniform(10) < 3 ? null : generateUrl(new SkewedRandom("page", random.nextSkewed(viewCount))),
                random.nextUniform(5) > 0
                        ? ""
                        : new SkewedRandom("search", random.nextSkewed(viewCount)).nextWords(1, 4, " "),
                session.nextWord(200).toUpperCase(Locale.ROOT),
                session.nextElement(DEVICES),
                "Mozilla/5.0 (" + session.nextElement(SYSTEMS) + ") " + session.nextElement(BROWSERS) + "/"
                        + (150 - session.nextSkewed(30)) + ".0",
                random.nextUniform(10) > 0 ? Integer.valueOf(200) : random.nextElement(ERROR_STATUSES),
                (int) (20 + random.nextSkewed(60_000) + random.nextUniform(200)),
                500 + random.nextSkewed(5_000_000) + random.nextUniform(20_000),
                "{\"ab\": \"" + random.nextWord(8) + "\", \"tags\": [\"" + random.nextWords(1, 3, "\", \"")
                        + "\"], \"screen\": {\"width\": " + (320 + 16 * session.nextSkewed(200)) + "}, \"scroll\": "
                        + random.nextUniform(101)
                        + (random.nextUniform(3) > 0 ? "}" : ", \"campaign\": \"" + random.nextWord(2000) + "\"}"));
    }

    private static List<@Nullable Object> generateUser(long id, SkewedRandom random) {
        return createRow(
                id,
                random.nextWords(1, 2, ".") + id + "@" + random.nextWord(3000) + ".example",
                random.nextSentence(2, 3),
                random.nextElement(PLANS),
                random.nextWord(5000),
                LocalDate.of(2026, 1, 1).minusDays(random.nextUniform(2000)));
    }

    private List<@Nullable Object> generatePurchase(long id, SkewedRandom random) {
        long productId = random.nextSkewed(countRows(WebTable.PRODUCT));
        int quantity = 1 + (int) random.nextSkewed(12);
        return createRow(
                id,
                computeTime(id, countRows(WebTable.PURCHASE), random),
                nextUserId(random),
                productId,
                quantity,
                computePrice(productId)
                        .multiply(BigDecimal.valueOf(quantity))
                        .add(BigDecimal.valueOf(random.nextUniform(100_000), 4)),
                BigDecimal.valueOf(125 * random.nextSkewed(20), 4),
                random.nextElement(STATES),
                random.nextUniform(2) == 0 ? null : random.nextSentence(5, 40) + ".");
    }

    private static String generateUrl(SkewedRandom page) {
        return (page.nextUniform(8) == 0 ? "http://" : "https://") + (page.nextUniform(2) == 0 ? "www." : "")
                + page.nextWord(10_000) + ".example/" + page.nextWords(1, 4, "/")
                + (page.nextUniform(3) == 0 ? "/item/" + page.nextUniform(1_000_000) : "")
                + (page.nextUniform(4) == 0
                        ? "?utm_source=" + page.nextWord(100) + "&page=" + page.nextSkewed(50)
                        : "");
    }

    /** A fifth of the activity is from a few heavy users. */
    private long nextUserId(SkewedRandom random) {
        long userCount = countRows(WebTable.APP_USER);
        return random.nextUniform(5) == 0 ? random.nextSkewed(userCount) : random.nextUniform(userCount);
    }

    private static BigDecimal computePrice(long productId) {
        return BigDecimal.valueOf(10_000 + 100 * new SkewedRandom("price", productId).nextSkewed(200_000), 4);
    }

    private static Instant computeTime(long id, long rowCount, SkewedRandom random) {
        return START_TIME.plus(PERIOD_MICROS / rowCount * id + random.nextUniform(60_000_000), ChronoUnit.MICROS);
    }

    private long countRows(WebTable table) {
        return Math.round(table.rowsPerScaleFactor * scaleFactor);
    }

    private static List<@Nullable Object> createRow(@Nullable Object... values) {
        return Arrays.asList(values);
    }
}
