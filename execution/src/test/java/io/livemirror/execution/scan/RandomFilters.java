package io.livemirror.execution.scan;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.ConstantFolder;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.IsNull;
import io.livemirror.execution.expression.Expression.Not;
import io.livemirror.execution.expression.Expression.Or;
import io.livemirror.execution.expression.ExpressionResolver;
import io.livemirror.execution.expression.Expressions;
import io.livemirror.execution.expression.Literal;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Generates filters on a {@link ModelTable} that reach every way of evaluating a conjunct. */
public record RandomFilters(Random random) {
    public Expression generateFilter(int conjunctCount) {
        return ConstantFolder.fold(
                Expressions.combineConjuncts(Stream.generate(this::generateConjunct)
                        .limit(conjunctCount)
                        .toList()),
                EvaluationContext.UTC);
    }

    private Expression generateConjunct() {
        return switch (random.nextInt(16)) {
            case 0 -> compareRandomly(ModelTable.ID, createInteger(random.nextInt(20_000)));
            case 1 -> compareRandomly(ModelTable.STATUS, createStatus());
            case 2 -> compareRandomly(ModelTable.HUB, createInteger(random.nextInt(220) - 30));
            case 3 -> compareRandomly(ModelTable.HUB, createDecimal(1));
            case 4 -> compareRandomly(ModelTable.AMOUNT, createDecimal(random.nextInt(4)));
            case 5 ->
                compareRandomly(ModelTable.TIME, Literal.ofLong(DataType.TIMESTAMPTZ, random.nextInt(20_000_000)));
            case 6 -> compareRandomly(ModelTable.CODE, Literal.ofText("CODE-" + random.nextInt(10)));
            case 7 ->
                compareRandomly(
                        ModelTable.DAY, Literal.ofLong(DataType.TIMESTAMP, (random.nextInt(30) - 8) * 43_200_000_000L));
            case 8 -> random.nextBoolean() ? ModelTable.FLAG : new Not(ModelTable.FLAG);
            case 9 -> random.nextBoolean() ? new IsNull(ModelTable.AMOUNT) : new Not(new IsNull(ModelTable.STATUS));
            case 10 -> ExpressionResolver.resolveInList(ModelTable.STATUS, List.of(createStatus(), createStatus()));
            case 11 ->
                ExpressionResolver.resolveInList(
                        random.nextBoolean() ? ModelTable.HUB : ModelTable.ID,
                        List.of(
                                createInteger(random.nextInt(99)),
                                createInteger(7),
                                createInteger(random.nextInt(15_000))));
            case 12 ->
                compareRandomly(
                        ExpressionResolver.resolveOperator("%", ModelTable.HUB, createInteger(7)), createInteger(3));
            case 13 -> compareRandomly(ModelTable.HUB, ModelTable.AMOUNT);
            case 14 ->
                new Or(List.of(new IsNull(ModelTable.STATUS), compareRandomly(ModelTable.STATUS, createStatus())));
            default -> new Or(List.of(generateConjunct(), generateConjunct()));
        };
    }

    private Expression compareRandomly(Expression left, Expression right) {
        ComparisonOperator operator = ComparisonOperator.values()[random.nextInt(ComparisonOperator.values().length)];
        return random.nextBoolean()
                ? ExpressionResolver.resolveComparison(operator, left, right)
                : ExpressionResolver.resolveComparison(operator, right, left);
    }

    private Literal createStatus() {
        return Literal.ofText("status" + random.nextInt(7));
    }

    private Literal createDecimal(int scale) {
        return ExpressionResolver.resolveNumber(random.nextInt(2000) + "e-" + scale);
    }

    private static Literal createInteger(int value) {
        return Literal.ofLong(DataType.INTEGER, value);
    }
}
