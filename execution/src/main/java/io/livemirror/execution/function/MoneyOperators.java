package io.livemirror.execution.function;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.Money;
import java.util.List;

/** The arithmetic of money. */
final class MoneyOperators {
    private MoneyOperators() {}

    static void register(FunctionRegistry registry) {
        registry.addFunction(
                "+(money, money) money",
                row -> getMoney(row, 0)
                        .applyOperator(Math::addExact, getMoney(row, 1).units()));
        registry.addFunction(
                "-(money, money) money",
                row -> getMoney(row, 0)
                        .applyOperator(Math::subtractExact, getMoney(row, 1).units()));
        registry.addFunction("/(money, money) float8", row -> getUnits(row, 0) / checkDivisor(getUnits(row, 1)));
        for (String type : List.of("int2", "int4", "int8")) {
            registry.addFunction(
                    "*(money, " + type + ") money",
                    row -> getMoney(row, 0).applyOperator(Math::multiplyExact, row.getLong(1)));
            registry.addFunction(
                    "*(" + type + ", money) money",
                    row -> getMoney(row, 1).applyOperator(Math::multiplyExact, row.getLong(0)));
            registry.addFunction(
                    "/(money, " + type + ") money",
                    row -> getMoney(row, 0).applyOperator(Math::divideExact, checkDivisor(row.getLong(1))));
        }
        for (String type : List.of("float4", "float8")) {
            registry.addFunction(
                    "*(money, " + type + ") money", row -> Money.roundUnits(getUnits(row, 0) * row.getDouble(1)));
            registry.addFunction(
                    "*(" + type + ", money) money", row -> Money.roundUnits(getUnits(row, 1) * row.getDouble(0)));
            registry.addFunction(
                    "/(money, " + type + ") money",
                    row -> Money.roundUnits(getUnits(row, 0) / checkDivisor(row.getDouble(1))));
        }
    }

    private static Money getMoney(Arguments row, int index) {
        return (Money) row.getValue(index);
    }

    private static double getUnits(Arguments row, int index) {
        return (double) getMoney(row, index).units();
    }

    private static <T extends Number> T checkDivisor(T divisor) {
        if (divisor.doubleValue() == 0) {
            throw new LivemirrorException(SqlState.DIVISION_BY_ZERO, "division by zero");
        }
        return divisor;
    }
}
