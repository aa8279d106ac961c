package io.livemirror.sql.ast;

import io.livemirror.core.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A value expression as written. As in PostgreSQL, the parser rewrites special syntax to function and operator calls. */
public sealed interface ExpressionNode {
    /** Returns the 1-based character position in the SQL text. */
    int position();

    enum ConstantKind {
        NULL,
        BOOLEAN,
        INTEGER,
        DECIMAL,
        STRING
    }

    record Constant(ConstantKind kind, String text, int position) implements ExpressionNode {}

    /** {@code INTERVAL 'text' firstField TO lastField}. With one field, the two are equal. */
    record IntervalConstant(String text, String firstField, String lastField, int position) implements ExpressionNode {}

    /** {@code $number}, counted from 1. */
    record Parameter(int number, int position) implements ExpressionNode {}

    /** A column name, preceded by up to three qualifiers. */
    record ColumnName(List<String> parts, int position) implements ExpressionNode {}

    /** {@code *} or {@code qualifier.*}. */
    record Star(List<String> qualifier, int position) implements ExpressionNode {}

    /** A prefix operator with one operand or an infix operator with two. */
    record Operator(String symbol, List<ExpressionNode> operands, int position) implements ExpressionNode {}

    /** AND or OR of any number of operands. */
    record Logical(boolean isAnd, List<ExpressionNode> operands, int position) implements ExpressionNode {}

    record Not(ExpressionNode operand, int position) implements ExpressionNode {}

    enum TestKind {
        NULL,
        TRUE,
        FALSE,
        UNKNOWN
    }

    /** IS [NOT] NULL, TRUE, FALSE or UNKNOWN. */
    record IsTest(ExpressionNode operand, TestKind kind, boolean negated, int position) implements ExpressionNode {}

    record IsDistinct(ExpressionNode left, ExpressionNode right, int position) implements ExpressionNode {}

    record Between(ExpressionNode operand, ExpressionNode lower, ExpressionNode upper, boolean symmetric, int position)
            implements ExpressionNode {}

    record InList(ExpressionNode operand, List<ExpressionNode> values, int position) implements ExpressionNode {}

    /** {@code operand symbol ANY|ALL (array)}. */
    record ArrayComparison(ExpressionNode operand, String symbol, boolean isAll, ExpressionNode array, int position)
            implements ExpressionNode {}

    /** {@code operand symbol ANY|ALL (query)}, which also represents IN. */
    record SubqueryComparison(ExpressionNode operand, String symbol, boolean isAll, Query query, int position)
            implements ExpressionNode {}

    enum SubqueryKind {
        SCALAR,
        EXISTS,
        ARRAY
    }

    record Subquery(SubqueryKind kind, Query query, int position) implements ExpressionNode {}

    record Cast(ExpressionNode operand, TypeName type, int position) implements ExpressionNode {}

    /** The conversion of a value to its target column's type. It has no syntax. */
    record AssignmentCast(ExpressionNode operand, DataType type, int position) implements ExpressionNode {}

    record Collate(ExpressionNode operand, String collation, int position) implements ExpressionNode {}

    record WhenClause(ExpressionNode condition, ExpressionNode result) {}

    record Case(
            @Nullable ExpressionNode operand,
            List<WhenClause> clauses,
            @Nullable ExpressionNode otherwise,
            int position)
            implements ExpressionNode {}

    record ArrayConstructor(List<ExpressionNode> elements, int position) implements ExpressionNode {}

    record Row(List<ExpressionNode> fields, int position) implements ExpressionNode {}

    /** {@code followsSubscript} distinguishes {@code a[1][2]}, an element of two dimensions, from {@code (a[1])[2]}. */
    record Subscript(ExpressionNode operand, ExpressionNode index, boolean followsSubscript, int position)
            implements ExpressionNode {}

    record Slice(
            ExpressionNode operand,
            @Nullable ExpressionNode lower,
            @Nullable ExpressionNode upper,
            int position) implements ExpressionNode {}

    /** {@code (operand).fieldName}, or {@code (operand).*} if the name is null. */
    record FieldSelection(ExpressionNode operand, @Nullable String fieldName, int position) implements ExpressionNode {}

    /** An argument in the form {@code name => value}. */
    record NamedArgument(String name, ExpressionNode value, int position) implements ExpressionNode {}

    /** A keyword that evaluates to a value, such as {@code current_date}. {@code precision} is -1 unless given. */
    record ValueKeyword(String keyword, int precision, int position) implements ExpressionNode {}

    /**
     * A call of a scalar, aggregate, window or set-returning function.
     *
     * @param orderBy the ORDER BY of an aggregate's arguments, or of its WITHIN GROUP clause
     */
    record FunctionCall(
            QualifiedName name,
            List<ExpressionNode> arguments,
            boolean star,
            boolean distinct,
            List<Query.SortItem> orderBy,
            boolean withinGroup,
            @Nullable ExpressionNode filter,
            @Nullable WindowDefinition window)
            implements ExpressionNode {
        /** Creates a call of a built-in function with no aggregate or window clause. */
        public static FunctionCall of(String name, List<ExpressionNode> arguments, int position) {
            return new FunctionCall(
                    new QualifiedName(null, name, position), arguments, false, false, List.of(), false, null, null);
        }

        @Override
        public int position() {
            return name.position();
        }
    }
}
