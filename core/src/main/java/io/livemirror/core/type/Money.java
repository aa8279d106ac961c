package io.livemirror.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.math.BigInteger;
import java.util.function.LongBinaryOperator;

/** An amount in the currency's smallest unit. Its byte form is its text in the C locale, whatever the currency. */
public record Money(long units) {
    static Money fromBytes(byte[] data, int start, int length) {
        long negated = 0;
        for (int index = start; index < start + length; index++) {
            negated = data[index] >= '0' && data[index] <= '9' ? negated * 10 - (data[index] - '0') : negated;
        }
        return new Money(length > 0 && data[start] == '-' ? negated : -negated);
    }

    /** Returns the amount of {@code units}, or fails if it is out of range. */
    public static Money fromUnits(BigInteger units) {
        if (units.bitLength() >= Long.SIZE) {
            throw createOutOfRange();
        }
        return new Money(units.longValue());
    }

    public static Money roundUnits(double units) {
        double rounded = Math.rint(units);
        if (!(rounded >= -0x1p63 && rounded < 0x1p63)) {
            throw createOutOfRange();
        }
        return new Money((long) rounded);
    }

    /** Applies {@code exactOperator}, which throws ArithmeticException on overflow, to the units and {@code operand}. */
    public Money applyOperator(LongBinaryOperator exactOperator, long operand) {
        try {
            return new Money(exactOperator.applyAsLong(units, operand));
        } catch (ArithmeticException _) {
            throw createOutOfRange();
        }
    }

    byte[] toBytes() {
        return MoneyFormat.C.formatAmount(this).getBytes(UTF_8);
    }

    private static LivemirrorException createOutOfRange() {
        return new LivemirrorException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "money out of range");
    }
}
