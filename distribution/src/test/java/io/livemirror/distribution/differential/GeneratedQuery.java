package io.livemirror.distribution.differential;

import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/**
 * A query, with what two correct answers to it have in common.
 *
 * @param isOrdered whether its ORDER BY determines the order of the rows
 * @param hasExactScale false if it may pick either of two equal numerics, such as 1.0 and 1.00
 * @param hasOneErrorSite false if two operations or rows may fail, so that the order of evaluation decides the error
 */
record GeneratedQuery(String sql, String timeZone, boolean isOrdered, boolean hasExactScale, boolean hasOneErrorSite) {
    private static final List<String> TIME_ZONES = List.of("UTC", "UTC", "America/New_York", "Asia/Kolkata");

    /** Returns the query for {@code seed}. Half are relational, a tenth compare edge cases, and the rest are scalar. */
    static GeneratedQuery generateQuery(long seed) {
        Random random = new Random(new SplittableRandom(seed).nextLong());
        String timeZone = TIME_ZONES.get(random.nextInt(TIME_ZONES.size()));
        if (random.nextBoolean()) {
            return new RelationalGenerator(random).generateStatement(timeZone);
        }
        if (random.nextInt(5) == 0) {
            return new GeneratedQuery(new EdgeCaseGenerator(random).generateStatement(), timeZone, false, true, false);
        }
        boolean isMistyped = random.nextInt(4) == 0;
        ExpressionGenerator generator = new ExpressionGenerator(
                random, isMistyped ? ExpressionGenerator.Mode.MISTYPED : ExpressionGenerator.Mode.TYPED);
        int depth = isMistyped || random.nextBoolean() ? 1 : 2;
        int firstId = 1 + random.nextInt(SampleTables.EDGE_ROW_COUNT);
        int rowCount = generator.selectOne(List.of(0, 1, 1, 4, SampleTables.EDGE_ROW_COUNT));
        String sql = rowCount == 0
                ? "SELECT " + generator.generateAny(List.of(), depth)
                : "SELECT id, %s FROM %s e WHERE id BETWEEN %d AND %d"
                        .formatted(
                                generator.generateAny(ExpressionGenerator.listColumns("e"), depth),
                                SampleTables.EDGE_TABLE,
                                firstId - rowCount + 1,
                                firstId);
        return new GeneratedQuery(sql, timeZone, false, true, depth == 1 && rowCount <= 1);
    }
}
