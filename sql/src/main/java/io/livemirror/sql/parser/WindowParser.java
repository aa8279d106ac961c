package io.livemirror.sql.parser;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.execution.plan.WindowFrame.BoundKind;
import io.livemirror.execution.plan.WindowFrame.Exclusion;
import io.livemirror.execution.plan.WindowFrame.Unit;
import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.ast.Query;
import io.livemirror.sql.ast.WindowDefinition;
import io.livemirror.sql.ast.WindowDefinition.Bound;
import io.livemirror.sql.ast.WindowDefinition.Frame;
import java.util.List;
import java.util.Set;

/** Parses a parenthesized window definition. */
final class WindowParser {
    private static final Set<String> CLAUSE_KEYWORDS = Keywords.splitWords("partition rows range groups");

    private final TokenStream tokens;
    private final QueryParser queries;
    private final ExpressionParser expressions;

    WindowParser(TokenStream tokens, QueryParser queries, ExpressionParser expressions) {
        this.tokens = tokens;
        this.queries = queries;
        this.expressions = expressions;
    }

    WindowDefinition parseDefinition() {
        int position = tokens.getPosition();
        tokens.expect("(");
        String baseName = tokens.isAtIdentifier() && !tokens.peekToken().isAnyOf(CLAUSE_KEYWORDS)
                ? tokens.readIdentifier()
                : null;
        List<ExpressionNode> partitionBy =
                tokens.accept("partition", "by") ? expressions.parseExpressionList() : List.of();
        List<Query.SortItem> orderBy = queries.parseOrderBy();
        Unit unit = tokens.acceptEnum(Unit.class);
        Frame frame = unit == null ? null : parseFrame(unit);
        tokens.expect(")");
        return new WindowDefinition(baseName, false, partitionBy, orderBy, frame, position);
    }

    private Frame parseFrame(Unit unit) {
        int position = tokens.getPosition();
        boolean hasEnd = tokens.accept("between");
        Bound start = parseBound();
        Bound end = new Bound(BoundKind.CURRENT_ROW, null);
        if (hasEnd) {
            tokens.expect("and");
            end = parseBound();
        }
        if (start.kind() == BoundKind.UNBOUNDED_FOLLOWING
                || end.kind() == BoundKind.UNBOUNDED_PRECEDING
                || start.kind().compareTo(end.kind()) > 0) {
            String message = "frame cannot start at %s and end at %s"
                    .formatted(start.kind(), end.kind())
                    .replace('_', ' ');
            throw new LivemirrorException(SqlState.WINDOWING_ERROR, message, position, null);
        }
        return new Frame(
                unit, start, end, tokens.accept("exclude") ? tokens.readEnum(Exclusion.class) : Exclusion.NO_OTHERS);
    }

    private Bound parseBound() {
        if (tokens.isAt("unbounded") || tokens.isAt("current", "row")) {
            return new Bound(tokens.readEnum(BoundKind.class), null);
        }
        ExpressionNode offset = expressions.parseExpression();
        if (tokens.accept("preceding")) {
            return new Bound(BoundKind.PRECEDING, offset);
        }
        tokens.expect("following");
        return new Bound(BoundKind.FOLLOWING, offset);
    }
}
