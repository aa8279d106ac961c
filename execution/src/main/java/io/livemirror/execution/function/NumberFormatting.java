package io.livemirror.execution.function;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code to_char} of numbers, for templates of 9, 0, group and decimal separators, FM, a sign and literal text. */
final class NumberFormatting {
    private static final String LITERAL_TEXT = "((?:[ $%#:/()*+=-]|\"[^\"\\\\]*\")*+)";
    private static final Pattern TEMPLATE = Pattern.compile(
            "(?i)(FM)?" + LITERAL_TEXT + "(FM)?(S)?([90](?:[,G]?[90])*+)(?:[.D]([90]++))?(S|MI)?" + LITERAL_TEXT);

    private final String prefix;
    private final String suffix;
    private final String integerTemplate;
    private final String fractionTemplate;
    private final boolean isCompact;
    private final boolean hasLeadingSign;
    /** S, MI or empty. */
    private final String trailingSign;

    private NumberFormatting(String template) {
        Matcher parts = TEMPLATE.matcher(template);
        if (!parts.matches() || (parts.group(4) != null && parts.group(7) != null)) {
            throw LivemirrorException.createUnsupported("the number template \"" + template + "\"");
        }
        isCompact = parts.group(1) != null || parts.group(3) != null;
        prefix = parts.group(2).replace("\"", "");
        hasLeadingSign = parts.group(4) != null;
        integerTemplate = parts.group(5).replaceAll("[Gg]", ",");
        fractionTemplate = Objects.requireNonNullElse(parts.group(6), "");
        trailingSign = Objects.requireNonNullElse(parts.group(7), "").toUpperCase(Locale.ROOT);
        suffix = parts.group(8).replace("\"", "");
    }

    static void register(FunctionRegistry registry) {
        for (String type : List.of("int4", "int8", "float4", "float8", "numeric")) {
            registry.addKernel("to_char(" + type + ", text) text", (call, context) -> {
                LastValueCache<String, NumberFormatting> templates = new LastValueCache<>(NumberFormatting::new);
                return RowKernels.fromRowFunction(
                                row -> templates.computeValue(row.getString(1)).formatArgument(row), true)
                        .createKernel(call, context);
            });
        }
    }

    private String formatArgument(Arguments row) {
        int scale = fractionTemplate.length();
        if (row.getValue(0) instanceof Double real && Double.isFinite(real)) {
            BigDecimal rounded = new BigDecimal(real).setScale(scale, RoundingMode.HALF_EVEN);
            int integerDigits =
                    new BigDecimal(real).setScale(0, RoundingMode.HALF_EVEN).precision();
            if (scale == 0 || integerDigits + scale <= (row.getType(0).kind() == TypeKind.REAL ? 6 : 15)) {
                return formatNumber(rounded.abs(), Math.copySign(1, real) < 0);
            }
        } else if (!(row.getValue(0) instanceof Double)) {
            Numeric rounded = (row.getValue(0) instanceof Long integer ? Numeric.of(integer) : row.getNumeric(0))
                    .round(scale, RoundingMode.HALF_UP);
            if (rounded.isFinite()) {
                return formatNumber(rounded.toBigDecimal().abs(), rounded.getSign() < 0);
            }
        }
        throw LivemirrorException.createUnsupported(
                "to_char of " + row.formatValue(0) + " with the template \"" + row.getString(1) + "\"");
    }

    private String formatNumber(BigDecimal magnitude, boolean isNegative) {
        String[] parts = magnitude.toPlainString().split("\\.", -1);
        String digitTemplate = integerTemplate.replace(",", "");
        boolean overflows = parts[0].length() > digitTemplate.length();
        String integer = overflows ? "#".repeat(digitTemplate.length()) : parts[0];
        String fraction = overflows
                ? "#".repeat(fractionTemplate.length())
                : parts[parts.length - 1].substring(0, fractionTemplate.length());
        while (isCompact && fraction.endsWith("0") && fraction.length() > fractionTemplate.lastIndexOf('0') + 1) {
            fraction = fraction.substring(0, fraction.length() - 1);
        }
        if (digitTemplate.contains("0")) {
            integer = "0".repeat(Math.max(digitTemplate.length() - digitTemplate.indexOf('0') - integer.length(), 0))
                    + integer;
        } else if (integer.equals("0") && !fraction.isEmpty()) {
            integer = "";
        }
        StringBuilder number = new StringBuilder(integer);
        int templateIndex = integerTemplate.length();
        for (int remaining = integer.length(); remaining > 0; ) {
            if (integerTemplate.charAt(--templateIndex) == ',') {
                number.insert(remaining, ',');
            } else {
                remaining--;
            }
        }
        String blank = isCompact ? "" : " ";
        String sign = isNegative ? "-" : hasLeadingSign || trailingSign.equals("S") ? "+" : blank;
        number.append(fractionTemplate.isEmpty() ? "" : "." + fraction)
                .insert(trailingSign.isEmpty() ? 0 : number.length(), sign);
        return prefix + blank.repeat(templateIndex) + number + suffix;
    }
}
