package io.livemirror.execution.expression;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.livemirror.core.type.DataType;
import java.util.List;

/**
 * A typed scalar expression. Expressions are immutable, equal by value, and serializable with Jackson. The resolver
 * coerces operands, so an evaluator never converts a value implicitly.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "@kind")
@JsonSubTypes({
    @JsonSubTypes.Type(Literal.class), @JsonSubTypes.Type(Expression.ColumnReference.class),
            @JsonSubTypes.Type(Expression.Parameter.class),
    @JsonSubTypes.Type(Expression.OuterReference.class), @JsonSubTypes.Type(Expression.Call.class),
            @JsonSubTypes.Type(Expression.Comparison.class),
    @JsonSubTypes.Type(Expression.Cast.class), @JsonSubTypes.Type(Expression.And.class),
            @JsonSubTypes.Type(Expression.Or.class),
    @JsonSubTypes.Type(Expression.Not.class), @JsonSubTypes.Type(Expression.IsNull.class),
            @JsonSubTypes.Type(Expression.Case.class),
    @JsonSubTypes.Type(Expression.Coalesce.class), @JsonSubTypes.Type(Expression.InList.class),
            @JsonSubTypes.Type(Expression.ArrayComparison.class)
})
public sealed interface Expression
        permits Literal,
                Expression.ColumnReference,
                Expression.Parameter,
                Expression.OuterReference,
                Expression.Call,
                Expression.Cast,
                Expression.Case,
                Expression.Coalesce,
                Expression.Condition {
    DataType type();

    /** An expression whose type is always boolean. */
    sealed interface Condition extends Expression {
        @Override
        default DataType type() {
            return DataType.BOOLEAN;
        }
    }

    /** A column of the input batch. */
    record ColumnReference(int index, DataType type) implements Expression {}

    /** A statement parameter; {@code $1} has index 0. Constant folding replaces it with its value. */
    record Parameter(int index, DataType type) implements Expression {}

    /** A value that an enclosing operator supplies at execution time, such as a column of a subquery's outer row. */
    record OuterReference(int id, DataType type) implements Expression {}

    /** A function or operator, such as {@code lower} or {@code +}. The argument types select the overload. */
    record Call(String name, List<Expression> arguments, DataType type) implements Expression {
        public Call {
            arguments = List.copyOf(arguments);
        }
    }

    /**
     * Compares two values that have the same kind, two integer kinds, or two of text, varchar and name. Their
     * modifiers may differ.
     */
    record Comparison(ComparisonOperator operator, Expression left, Expression right) implements Condition {}

    /** Converts a value. An {@code explicit} cast truncates a string that is too long; any other fails. */
    record Cast(Expression operand, DataType type, boolean explicit) implements Expression {}

    record And(List<Expression> operands) implements Condition {
        public And {
            operands = List.copyOf(operands);
        }
    }

    record Or(List<Expression> operands) implements Condition {
        public Or {
            operands = List.copyOf(operands);
        }
    }

    record Not(Expression operand) implements Condition {}

    record IsNull(Expression operand) implements Condition {}

    /** One branch of a {@link Case}. */
    record When(Expression condition, Expression result) {}

    /** A searched CASE. A result is evaluated only for the rows that select it. */
    record Case(List<When> branches, Expression otherwise, DataType type) implements Expression {
        public Case {
            branches = List.copyOf(branches);
        }
    }

    record Coalesce(List<Expression> operands, DataType type) implements Expression {
        public Coalesce {
            operands = List.copyOf(operands);
        }
    }

    /** {@code operand IN (values)}. Each value is comparable with the operand as in a {@link Comparison}. */
    record InList(Expression operand, List<Expression> values) implements Condition {
        public InList {
            values = List.copyOf(values);
        }
    }

    /**
     * {@code operand operator ANY (array)}, or {@code ALL}.
     *
     * @param predicate the test of one element, in which column 0 is the operand and column 1 the element. It is not
     *     a child, because those columns are not the input's.
     */
    record ArrayComparison(Expression operand, Expression array, Expression predicate, boolean all)
            implements Condition {}
}
