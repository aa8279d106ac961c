package io.livemirror.connector.postgres.source;

import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the NULLIF, IS DISTINCT FROM and {@code CASE x WHEN} of a deparsed expression with the operator that the stored
 * expression has. Their syntax cannot name it, so the connector's search path would resolve another.
 */
public final class ImplicitOperators {
    /** Has a row if all such comparisons of a column use one strict operator of a user, which has one operand type. */
    private static final String QUERY = """
            SELECT count(*), min(format('OPERATOR(%s.%s)', o.oprnamespace::regnamespace, o.oprname)), min(format_type(o.oprleft, -1))
            FROM pg_attrdef f
            CROSS JOIN regexp_matches(f.adbin::text, '(?:DISTINCT|NULLIF)EXPR :opno (\\d+) |OPEXPR :opno (\\d+) [^}]*CASETESTEXPR', 'g') m
            JOIN pg_operator o ON o.oid = coalesce(m[1], m[2])::oid JOIN pg_proc p ON p.oid = o.oprcode JOIN pg_type t ON t.oid = o.oprleft
            WHERE f.adrelid = ?::int4::oid AND f.adnum = ?
            HAVING count(DISTINCT o.oid) = 1 AND bool_and(o.oid >= 16384 AND o.oprleft = o.oprright AND p.proisstrict AND t.typtype IN ('b', 'e'))""";

    private static final String DISTINCT = " IS DISTINCT FROM ";

    /** The server prints keywords in upper case, and quotes each name that has such a letter. */
    private static final Pattern TOKEN =
            Pattern.compile("'[^']*+'|\"[^\"]*+\"|NULLIF\\(|" + DISTINCT + "|\\w++|.", Pattern.DOTALL);

    /** Each level of nesting repeats its operands. */
    private static final int MAX_LENGTH = 1 << 20;

    private static final int MAX_DEPTH = 200;

    private record Operator(int useCount, String name, String operandType) {}

    private final Operator operator;
    private final Matcher tokens;
    private String lastToken = "";
    private int rewrittenCount;
    private int depth;
    private boolean isValid = true;

    private ImplicitOperators(Operator operator, String expression) {
        this.operator = operator;
        tokens = TOKEN.matcher(expression);
    }

    /** Returns the column's {@code expression} with explicit operators, or null if it has no such operator of a user or several. */
    public static @Nullable String qualifyOperators(
            SourceConnection connection, int tableOid, int columnNumber, String expression) throws SQLException {
        List<Operator> operators = connection.queryRows(
                QUERY, row -> new Operator(row.getInt(1), row.getString(2), row.getString(3)), tableOid, columnNumber);
        if (operators.isEmpty()) {
            return null;
        }
        ImplicitOperators rewriter = new ImplicitOperators(operators.getFirst(), expression);
        String rewritten = rewriter.rewriteUntil("");
        // The null test of a composite value is printed as IS DISTINCT FROM too.
        return rewriter.isValid && rewriter.rewrittenCount == rewriter.operator.useCount ? rewritten : null;
    }

    /** Consumes the tokens through the first of {@code terminators} outside any nested construct. The end of the text is the empty token. */
    private String rewriteUntil(String... terminators) {
        StringBuilder text = new StringBuilder();
        isValid &= ++depth <= MAX_DEPTH;
        while (isValid) {
            lastToken = tokens.find() ? tokens.group() : "";
            if (List.of(terminators).contains(lastToken)) {
                break;
            }
            isValid = !lastToken.isEmpty();
            text.append(
                    switch (lastToken) {
                        case "(" -> rewriteParentheses();
                        case "[" -> "[" + rewriteUntil("]") + "]";
                        case "NULLIF(" -> rewriteNullIf();
                        case "CASE" -> rewriteCase();
                        default -> lastToken;
                    });
            isValid &= text.length() <= MAX_LENGTH;
        }
        depth--;
        return isValid ? text.toString() : "";
    }

    private String rewriteParentheses() {
        String left = rewriteUntil(")", DISTINCT);
        if (!lastToken.equals(DISTINCT)) {
            return "(" + left + ")";
        }
        String right = rewriteUntil(")");
        return "(CASE num_nulls(%s, %s) WHEN 0 THEN NOT %s WHEN 1 THEN true ELSE false END)"
                .formatted(left, right, formatComparison(left, right));
    }

    /** The unreachable branch gives the result the collation that both operands determine. */
    private String rewriteNullIf() {
        String left = rewriteUntil(",");
        String right = rewriteUntil(")");
        return "(CASE WHEN %s THEN NULL WHEN false THEN %s ELSE %s END)"
                .formatted(formatComparison(left, right), formatOperand(right), formatOperand(left));
    }

    private String rewriteCase() {
        String operand = rewriteUntil("WHEN");
        StringBuilder text = new StringBuilder("CASE ");
        while (isValid && lastToken.equals("WHEN")) {
            String value = rewriteUntil("THEN");
            text.append("WHEN ")
                    .append(operand.isBlank() ? value : formatComparison(operand, value))
                    .append(" THEN")
                    .append(rewriteUntil("WHEN", "END"));
            isValid &= text.length() <= MAX_LENGTH;
        }
        return text.append("END").toString();
    }

    /** With its schema and the exact types of its operands, the name resolves to no other operator. */
    private String formatComparison(String left, String right) {
        rewrittenCount++;
        return "(%s %s %s)".formatted(formatOperand(left), operator.name, formatOperand(right));
    }

    private String formatOperand(String value) {
        return "(%s)::%s".formatted(value, operator.operandType);
    }
}
