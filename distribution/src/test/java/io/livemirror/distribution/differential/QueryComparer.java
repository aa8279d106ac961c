package io.livemirror.distribution.differential;

import io.livemirror.distribution.fixture.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/** Runs generated queries on PostgreSQL and Livemirror, and classifies each pair of answers. */
final class QueryComparer {
    private static final String UNSUPPORTED_STATE = "0A000";
    private static final List<String> NO_REFERENCE_STATES = List.of(UNSUPPORTED_STATE, "57014", "XX000");
    private static final String INVALID_DATE_STATE = "22007";
    private static final Pattern TRANSCENDENTAL_CALL = Pattern.compile(
            "SELECT (id, )?(exp|ln|log|cbrt|a?sin|a?cos|a?tan|tanh|atan2|power)\\(.*|.* \\^ .*", Pattern.DOTALL);

    enum Verdict {
        SAME_ROWS,
        SAME_ERROR,
        /** Both servers raised a data exception, from different rows or operations, or for one malformed date. */
        OTHER_DATA_EXCEPTION,
        /** Livemirror raised 0A000. */
        UNSUPPORTED,
        /** PostgreSQL raised 0A000, timed out or failed internally, so there is no answer to compare with. */
        NO_REFERENCE,
        WRONG
    }

    record Comparison(Verdict verdict, String report) {}

    private final Connection postgres;
    private final Connection livemirror;
    private String timeZone = "";

    QueryComparer(Connection postgres, Connection livemirror) throws SQLException {
        this.postgres = postgres;
        this.livemirror = livemirror;
        Sql.execute(postgres, "SET statement_timeout = '5s'");
        Sql.execute(livemirror, "SET statement_timeout = '60s'");
    }

    Comparison compareAnswers(GeneratedQuery query) throws SQLException {
        if (!query.timeZone().equals(timeZone)) {
            timeZone = query.timeZone();
            for (Connection connection : List.of(postgres, livemirror)) {
                Sql.execute(connection, "SET TIME ZONE '" + timeZone + "'");
            }
        }
        QueryOutcome expected = QueryOutcome.runQuery(postgres, query);
        if (expected.sqlState() != null && NO_REFERENCE_STATES.contains(expected.sqlState())) {
            return new Comparison(Verdict.NO_REFERENCE, "");
        }
        QueryOutcome actual = QueryOutcome.runQuery(livemirror, query);
        Verdict verdict = classifyAnswers(query, expected, actual);
        return new Comparison(
                verdict,
                verdict != Verdict.WRONG && verdict != Verdict.UNSUPPORTED
                        ? ""
                        : "%s; -- %s%n  expected %s%n  actual   %s"
                                .formatted(
                                        query.sql(),
                                        timeZone,
                                        describeOutcome(query, expected, actual),
                                        describeOutcome(query, actual, expected)));
    }

    private static Verdict classifyAnswers(GeneratedQuery query, QueryOutcome expected, QueryOutcome actual) {
        if (UNSUPPORTED_STATE.equals(actual.sqlState())) {
            return Verdict.UNSUPPORTED;
        }
        if (expected.sqlState() == null && actual.sqlState() == null) {
            boolean isInexact = TRANSCENDENTAL_CALL.matcher(query.sql()).matches();
            return expected.columns().equals(actual.columns())
                            && expected.normalizeRows(query, isInexact).equals(actual.normalizeRows(query, isInexact))
                    ? Verdict.SAME_ROWS
                    : Verdict.WRONG;
        }
        if (Objects.equals(expected.sqlState(), actual.sqlState())) {
            return Verdict.SAME_ERROR;
        }
        // A malformed date often breaks several rules, and the two parsers check them in different orders.
        boolean isMalformedDate =
                INVALID_DATE_STATE.equals(expected.sqlState()) || INVALID_DATE_STATE.equals(actual.sqlState());
        return (isMalformedDate || !query.hasOneErrorSite()) && isDataException(expected) && isDataException(actual)
                ? Verdict.OTHER_DATA_EXCEPTION
                : Verdict.WRONG;
    }

    private static boolean isDataException(QueryOutcome outcome) {
        return outcome.sqlState() != null
                && (outcome.sqlState().startsWith("22") || outcome.sqlState().equals("54000"));
    }

    /** Describes the error, or the first rows that {@code other} lacks. */
    private static String describeOutcome(GeneratedQuery query, QueryOutcome outcome, QueryOutcome other) {
        if (outcome.sqlState() != null) {
            return outcome.sqlState() + " "
                    + String.valueOf(outcome.message()).lines().findFirst().orElse("");
        }
        List<String> rows = new ArrayList<>(outcome.normalizeRows(query, false));
        other.normalizeRows(query, false).forEach(rows::remove);
        return "%s, %d rows, only here: %s"
                .formatted(
                        outcome.columns(),
                        outcome.rows().size(),
                        rows.stream().limit(3).toList());
    }
}
