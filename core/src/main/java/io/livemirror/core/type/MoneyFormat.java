package io.livemirror.core.type;

import io.livemirror.core.error.LivemirrorException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The text of money under one value of {@code lc_monetary}.
 *
 * @param positivePattern the text of a positive amount, with {@code #} for the number
 */
public record MoneyFormat(
        int fractionDigits,
        String decimalPoint,
        String groupSeparator,
        int groupSize,
        String positivePattern,
        String negativePattern)
        implements TypeDetails {
    public static final MoneyFormat C = new MoneyFormat(2, ".", ",", 3, "$#", "-$#");

    /** An integer with enough digits to show a group of any size. */
    public static final int SAMPLE_AMOUNT = 11_111_111;

    private static final Pattern SAMPLE_NUMBER = Pattern.compile("1.*?(\\D+)(1+)(?:(\\D)(0+))?(?=\\D*$)");

    /** There is one format per locale of a source. */
    private static final Map<MoneyFormat, Pattern> AMOUNT_PATTERNS = new ConcurrentHashMap<>();

    /** Returns the format in which PostgreSQL printed {@link #SAMPLE_AMOUNT} and its negation. */
    public static MoneyFormat fromSamples(String positiveText, String negativeText) {
        Matcher number = SAMPLE_NUMBER.matcher(positiveText);
        if (!number.find()) {
            throw LivemirrorException.createUnsupported("the money format of \"" + positiveText + "\"");
        }
        String separator = number.group(1);
        boolean hasFraction = number.group(3) != null;
        return new MoneyFormat(
                hasFraction ? number.group(4).length() : 0,
                hasFraction ? number.group(3) : separator.equals(",") ? "." : ",",
                separator,
                number.group(2).length(),
                positiveText.replace(number.group(), "#"),
                negativeText.replace(number.group(), "#"));
    }

    public static MoneyFormat fromType(DataType type) {
        return type.details() instanceof MoneyFormat format ? format : C;
    }

    public DataType toType() {
        return DataType.MONEY.withDetails(equals(C) ? null : this);
    }

    public BigDecimal toDecimal(Money amount) {
        return BigDecimal.valueOf(amount.units(), fractionDigits);
    }

    public Money roundDecimal(BigDecimal amount) {
        return Money.fromUnits(
                amount.setScale(fractionDigits, RoundingMode.HALF_UP).unscaledValue());
    }

    String formatAmount(Money amount) {
        String digits = Long.toString(amount.units()).substring(amount.units() < 0 ? 1 : 0);
        StringBuilder number =
                new StringBuilder("0".repeat(Math.max(fractionDigits + 1 - digits.length(), 0))).append(digits);
        int pointIndex = number.length() - fractionDigits;
        number.insert(pointIndex, fractionDigits > 0 ? decimalPoint : "");
        for (int index = pointIndex - groupSize; index > 0; index -= groupSize) {
            number.insert(index, groupSeparator);
        }
        return (amount.units() < 0 ? negativePattern : positivePattern).replace("#", number);
    }

    /** Accepts a sign or a parenthesis, and the currency symbol, on either side of the number. */
    Money parseAmount(String text) {
        Matcher parts = AMOUNT_PATTERNS
                .computeIfAbsent(this, MoneyFormat::compileAmountPattern)
                .matcher(text);
        if (!parts.matches()) {
            throw TextFormat.createInvalidSyntax(TypeKind.MONEY, text);
        }
        String number = "0" + parts.group(2).replace(groupSeparator, "") + "."
                + Objects.requireNonNullElse(parts.group(3), "").replace(groupSeparator, "");
        boolean isNegative = parts.group(1).equals("-")
                || parts.group(1).equals("(")
                || parts.group(4).contains("-");
        return roundDecimal(
                NumberText.parseNumeric((isNegative ? "-" : "") + number).toBigDecimal());
    }

    private Pattern compileAmountPattern() {
        String symbol = Pattern.quote(positivePattern.replace("#", "").strip());
        return Pattern.compile(
                "\\s*+(?:%1$s)?\\s*+([-+(]?)\\s*+(?:%1$s)?\\s*+((?:\\d|%2$s)*+)(?:%3$s((?:\\d|%2$s)*+))?((?:[-+)\\s]|%1$s)*+)"
                        .formatted(symbol, Pattern.quote(groupSeparator), Pattern.quote(decimalPoint)));
    }
}
