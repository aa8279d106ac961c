package io.livemirror.execution.expression;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.livemirror.core.type.DataType;
import java.util.List;

/**
 * A typed scalar expression. Expressions are immutable, equal by value, and serializable with Jackson. The resolver
 * coerces operands, so an evaluator never converts a value implicitly.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "@kind")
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
    @JsonTypeName("2")
    record ColumnReference(int index, DataType type) implements Expression {}

    /** A statement parameter; {@code $1} has index 0. Constant folding replaces it with its value. */
    @JsonTypeName("3")
    record Parameter(int index, DataType type) implements Expression {}

    /** A value that an enclosing operator supplies at execution time, such as a column of a subquery's outer row. */
    @JsonTypeName("4")
    record OuterReference(int id, DataType type) implements Expression {}

    /** A function or operator, such as {@code lower} or {@code +}. The argument types select the overload. */
    @JsonTypeName("5")
    record Call(String name, List<Expression> arguments, DataType type) implements Expression {
        public Call {
            arguments = List.copyOf(arguments);
        }
    }

    /**
     * Compares two values that have the same kind, two integer kinds, or two of text, varchar and name. Their
     * modifiers may differ.
     */
    @JsonTypeName("6")
    record Comparison(ComparisonOperator operator, Expression left, Expression right) implements Condition {}

    /** Converts a value. An {@code explicit} cast truncates a string that is too long; any other fails. */
    @JsonTypeName("7")
    record Cast(Expression operand, DataType type, boolean explicit) implements Expression {}

    @JsonTypeName("8")
    record And(List<Expression> operands) implements Condition {
        public And {
            operands = List.copyOf(operands);
        }
    }

    @JsonTypeName("9")
    record Or(List<Expression> operands) implements Condition {
        public Or {
            operands = List.copyOf(operands);
        }
    }

    @JsonTypeName("10")
    record Not(Expression operand) implements Condition {}

    @JsonTypeName("11")
    record IsNull(Expression operand) implements Condition {}

    /** One branch of a {@link Case}. */
    record When(Expression condition, Expression result) {}

    /** A searched CASE. A result is evaluated only for the rows that select it. */
    @JsonTypeName("12")
    record Case(List<When> branches, Expression otherwise, DataType type) implements Expression {
        public Case {
            branches = List.copyOf(branches);
        }
    }

    @JsonTypeName("13")
    record Coalesce(List<Expression> operands, DataType type) implements Expression {
        public Coalesce {
            operands = List.copyOf(operands);
        }
    }

    /** {@code operand IN (values)}. Each value is comparable with the operand as in a {@link Comparison}. */
    @JsonTypeName("14")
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
    @JsonTypeName("15")
    record ArrayComparison(Expression operand, Expression array, Expression predicate, boolean all)
            implements Condition {}
}
