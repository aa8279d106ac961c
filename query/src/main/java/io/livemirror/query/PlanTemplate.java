package io.livemirror.query;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.InList;
import io.livemirror.execution.expression.Expression.Parameter;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanRewriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A fragment's plan with a parameter in place of each literal, so that all runs of a prepared statement share one encoded plan. One
 * parameter stands for all values of an IN list.
 */
record PlanTemplate(PlanNode plan, List<List<Literal>> arguments) {
    private static final int NULL_LENGTH = -1;

    /** {@code plan} has no parameters of its own. */
    static PlanTemplate create(PlanNode plan) {
        List<List<Literal>> arguments = new ArrayList<>();
        return new PlanTemplate(
                PlanRewriter.rewriteExpressions(plan, expression -> removeLiterals(expression, arguments)), arguments);
    }

    private static Expression removeLiterals(Expression expression, List<List<Literal>> arguments) {
        if (expression instanceof Literal literal) {
            return addArgument(List.of(literal), arguments);
        }
        if (expression instanceof InList(Expression operand, List<Expression> values)
                && !values.isEmpty()
                && values.stream()
                        .allMatch(value -> value instanceof Literal
                                && value.type().equals(values.getFirst().type()))) {
            return new InList(
                    removeLiterals(operand, arguments),
                    List.of(addArgument(values.stream().map(Literal.class::cast).toList(), arguments)));
        }
        return Expressions.mapChildren(expression, child -> removeLiterals(child, arguments));
    }

    private static Expression addArgument(List<Literal> values, List<List<Literal>> arguments) {
        arguments.add(values);
        return new Parameter(arguments.size() - 1, values.getFirst().type());
    }

    /** Returns each argument's count, and then the length, the long and the bytes of each of its values. */
    byte[] encodeArguments() {
        int byteCount = 0;
        for (List<Literal> values : arguments) {
            byteCount += Integer.BYTES;
            for (Literal value : values) {
                byteCount = Math.addExact(byteCount, Integer.BYTES + Long.BYTES + value.bytesValue().length);
            }
        }
        ByteBuffer encoded = ByteBuffer.allocate(byteCount);
        for (List<Literal> values : arguments) {
            encoded.putInt(values.size());
            for (Literal value : values) {
                encoded.putInt(value.isNull() ? NULL_LENGTH : value.bytesValue().length)
                        .putLong(value.longValue())
                        .put(value.bytesValue());
            }
        }
        return encoded.array();
    }

    /** Returns the plan from which {@code template} and the {@code encoded} arguments were made. */
    static PlanNode restorePlan(PlanNode template, ByteBuffer encoded) {
        return PlanRewriter.rewriteExpressions(template, expression -> restoreLiterals(expression, encoded));
    }

    /** Visits the parameters in the order of {@link #removeLiterals}. */
    private static Expression restoreLiterals(Expression expression, ByteBuffer encoded) {
        if (expression instanceof Parameter parameter) {
            return readValues(parameter.type(), encoded).getFirst();
        }
        if (expression instanceof InList(Expression operand, List<Expression> values)
                && values.size() == 1
                && values.getFirst() instanceof Parameter parameter) {
            return new InList(restoreLiterals(operand, encoded), readValues(parameter.type(), encoded));
        }
        return Expressions.mapChildren(expression, child -> restoreLiterals(child, encoded));
    }

    private static List<Expression> readValues(DataType type, ByteBuffer encoded) {
        Expression[] values = new Expression[encoded.getInt()];
        for (int index = 0; index < values.length; index++) {
            int length = encoded.getInt();
            long longValue = encoded.getLong();
            byte[] bytes = new byte[Math.max(0, length)];
            encoded.get(bytes);
            values[index] = new Literal(type, length == NULL_LENGTH, longValue, bytes);
        }
        return List.of(values);
    }
}
