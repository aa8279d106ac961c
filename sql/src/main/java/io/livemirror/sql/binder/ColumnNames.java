package io.livemirror.sql.binder;

import io.livemirror.sql.ast.ExpressionNode;
import io.livemirror.sql.ast.ExpressionNode.ArrayConstructor;
import io.livemirror.sql.ast.ExpressionNode.Case;
import io.livemirror.sql.ast.ExpressionNode.Cast;
import io.livemirror.sql.ast.ExpressionNode.Collate;
import io.livemirror.sql.ast.ExpressionNode.ColumnName;
import io.livemirror.sql.ast.ExpressionNode.FieldSelection;
import io.livemirror.sql.ast.ExpressionNode.FunctionCall;
import io.livemirror.sql.ast.ExpressionNode.Row;
import io.livemirror.sql.ast.ExpressionNode.Slice;
import io.livemirror.sql.ast.ExpressionNode.Subquery;
import io.livemirror.sql.ast.ExpressionNode.SubqueryKind;
import io.livemirror.sql.ast.ExpressionNode.Subscript;
import io.livemirror.sql.ast.ExpressionNode.ValueKeyword;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Derives the name of a select item that has no alias, as PostgreSQL does. */
final class ColumnNames {
    static final String ANONYMOUS = "?column?";

    private ColumnNames() {}

    /** {@code subqueryNames} has the name of the column of each scalar subquery. */
    static String deriveName(ExpressionNode node, Map<ExpressionNode, String> subqueryNames) {
        String name = findPreferredName(node, subqueryNames);
        return name != null
                ? name
                : switch (node) {
                    case Cast cast -> cast.type().name().replace("\"", "");
                    case ExpressionNode.IntervalConstant _ -> "interval";
                    case Case _ -> "case";
                    case Collate collate -> deriveName(collate.operand(), subqueryNames);
                    case Subscript subscript -> deriveName(subscript.operand(), subqueryNames);
                    case Slice slice -> deriveName(slice.operand(), subqueryNames);
                    default -> ANONYMOUS;
                };
    }

    /** Returns a name that a cast or a CASE passes through. */
    private static @Nullable String findPreferredName(
            @Nullable ExpressionNode node, Map<ExpressionNode, String> subqueryNames) {
        return switch (node) {
            case ColumnName column -> column.parts().getLast();
            case FunctionCall call -> call.name().name();
            case ValueKeyword keyword -> keyword.keyword();
            case FieldSelection selection -> selection.fieldName();
            case ArrayConstructor _ -> "array";
            case Row _ -> "row";
            case Subquery subquery ->
                subquery.kind() == SubqueryKind.SCALAR
                        ? subqueryNames.get(node)
                        : subquery.kind().name().toLowerCase(Locale.ROOT);
            case Cast cast -> findPreferredName(cast.operand(), subqueryNames);
            case Case conditional -> findPreferredName(conditional.otherwise(), subqueryNames);
            case Collate collate -> findPreferredName(collate.operand(), subqueryNames);
            case Subscript subscript -> findPreferredName(subscript.operand(), subqueryNames);
            case Slice slice -> findPreferredName(slice.operand(), subqueryNames);
            case null, default -> null;
        };
    }
}
