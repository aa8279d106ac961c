package io.livemirror.execution.function;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.time.Clock;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.DateTimes;
import io.livemirror.core.type.ObjectIdentifier;
import io.livemirror.core.type.TimeZones;
import io.livemirror.core.type.ValueOrder;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.execution.expression.ComparisonOperator;
import io.livemirror.execution.expression.DeferredEffects;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Evaluator;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.Call;
import io.livemirror.execution.expression.Expression.ColumnReference;
import io.livemirror.execution.expression.ExpressionCompiler;
import io.livemirror.execution.expression.ExpressionResolver;
import io.livemirror.execution.expression.Literals;
import io.livemirror.execution.expression.Prefilters;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Functions of the clock, the settings and types, and those that quote values. */
final class SystemFunctions {
    private static final Pattern FORMAT_SPECIFIER =
            Pattern.compile("%(?:%|(?:(\\d{1,9})\\$)?(-*)(\\d{1,9}|\\*)?(.?))", Pattern.DOTALL);

    private SystemFunctions() {}

    static void register(FunctionRegistry registry) {
        registerClocks(registry);
        for (String signature : List.of("current_setting(text) text", "current_setting(text, bool) text")) {
            registry.addSessionFunction(signature, SystemFunctions::readSetting);
            registry.addVolatileSessionFunction("volatile_" + signature, SystemFunctions::readSetting);
        }
        registry.addVolatileSessionFunction(DeferredEffects.FUNCTION_NAME + "(int4) bool", (_, _) -> true);
        registry.addVolatileSessionKernel(
                DeferredEffects.VALUE_FUNCTION_NAME + "(int4, int4, anyelement) anyelement",
                (call, context) -> (arguments, rowCount) -> rowCount == 0
                        ? arguments[2]
                        : Literals.toVector(
                                context.getService(DeferredEffects.class).readValue(call), rowCount));
        registry.addNullableFunction(
                "pg_typeof(any) regtype",
                row -> new ObjectIdentifier(
                        row.getType(0).getOid(),
                        row.getType(0).removeModifiers().formatName()));
        registry.addNullableFunction(
                "num_nulls(any...) int4",
                row -> Arrays.stream(row.getValues()).filter(Objects::isNull).count());
        registry.addNullableFunction(
                "num_nonnulls(any...) int4",
                row -> Arrays.stream(row.getValues()).filter(Objects::nonNull).count());
        registry.addNullableKernel("greatest(any...) anyelement", SystemFunctions::createExtremeKernel);
        registry.addNullableKernel("least(any...) anyelement", SystemFunctions::createExtremeKernel);
        registry.addKernel(Prefilters.FUNCTION_NAME + "(bool) bool", (_, _) -> (arguments, _) -> arguments[0]);
        registry.addNullableKernel("nullif(any, any) anyelement", SystemFunctions::createNullIfKernel);
        registry.addFunction("quote_ident(text) text", row -> PostgresNames.quoteIdentifier(row.getString(0)));
        for (String type : List.of("text", "anyelement")) {
            registry.addFunction(
                    "quote_literal(" + type + ") text",
                    row -> PostgresNames.quoteLiteral(TextFunctions.castToText(row, 0)));
            registry.addNullableFunction(
                    "quote_nullable(" + type + ") text",
                    row -> row.findValue(0) == null
                            ? "NULL"
                            : PostgresNames.quoteLiteral(TextFunctions.castToText(row, 0)));
        }
        registry.addNullableFunction("format(text) text", SystemFunctions::formatText);
        registry.addNullableFunction("format(text, any...) text", SystemFunctions::formatText);
    }

    private static void registerClocks(FunctionRegistry registry) {
        for (String name : List.of("now", "transaction_timestamp", "current_timestamp")) {
            registry.addSessionFunction(
                    name + "() timestamptz", (context, _) -> context.getTransactionTimestampMicros());
        }
        registry.addSessionFunction(
                "statement_timestamp() timestamptz", (context, _) -> context.getStatementTimestampMicros());
        registry.addSessionFunction(
                "snapshot_timestamp() timestamptz", (context, _) -> context.findSnapshotTimestampMicros());
        registry.addSessionFunction("late_sources() jsonb", (context, _) -> context.findLateSources());
        registry.addSessionFunction("localtimestamp() timestamp", (context, _) -> getLocalTimestamp(context));
        registry.addSessionFunction(
                "current_date() date", (context, _) -> DateTimes.toDate(getLocalTimestamp(context)));
        registry.addSessionFunction(
                "localtime() time", (context, _) -> DateTimes.toTimeOfDay(getLocalTimestamp(context)));
        registry.addVolatileFunction("clock_timestamp() timestamptz", _ -> Clock.SYSTEM.getWallMicros());
        registry.addUnsupported("current_time()");
    }

    private static long getLocalTimestamp(EvaluationContext context) {
        return TimeZones.toLocal(context.getTransactionTimestampMicros(), context.getTimeZone());
    }

    private static @Nullable Object readSetting(EvaluationContext context, @Nullable Object[] arguments) {
        if (!(arguments[0] instanceof String name) || arguments[arguments.length - 1] == null) {
            return null;
        }
        String value = context.findSetting(name);
        if (value == null && !(arguments[arguments.length - 1] instanceof Boolean allowsMissing && allowsMissing)) {
            throw PostgresNames.createMissingSettingError(name);
        }
        return value;
    }

    private static Kernel createNullIfKernel(Call call, EvaluationContext context) {
        Expression value = new ColumnReference(0, call.type());
        Expression other = new ColumnReference(1, call.arguments().getLast().type());
        Evaluator equality = ExpressionCompiler.compile(
                ExpressionResolver.resolveComparison(ComparisonOperator.EQUAL, value, other), context);
        return (arguments, rowCount) -> {
            int[] equalRows = new int[rowCount];
            int equalCount = equality.filter(new Batch(arguments, rowCount), equalRows);
            if (equalCount == 0) {
                return arguments[0];
            }
            boolean[] nulls = Arrays.copyOf(Objects.requireNonNullElse(arguments[0].nulls(), new boolean[0]), rowCount);
            for (int index = 0; index < equalCount; index++) {
                nulls[equalRows[index]] = true;
            }
            return switch (arguments[0]) {
                case LongVector longs -> new LongVector(longs.values(), nulls, longs.scale());
                case BytesVector bytes -> new BytesVector(bytes.data(), bytes.starts(), bytes.lengths(), nulls);
                case DictionaryVector codes ->
                    new DictionaryVector(codes.codes(), nulls, codes.dictionary(), codes.dictionarySize());
            };
        };
    }

    private static Kernel createExtremeKernel(Call call, EvaluationContext context) {
        ExpressionResolver.checkComparable(call.type());
        int direction = call.name().equals("greatest") ? 1 : -1;
        Kernel general = RowKernels.fromRowFunction(row -> findExtreme(row, direction), false)
                .createKernel(call, context);
        return (arguments, rowCount) -> {
            if (!(arguments[0] instanceof LongVector first)
                    || !Arrays.stream(arguments)
                            .allMatch(argument ->
                                    argument instanceof LongVector longs && longs.scale() == first.scale())) {
                return general.apply(arguments, rowCount);
            }
            long[] results = Arrays.copyOf(first.values(), rowCount);
            boolean[] nulls = first.nulls() == null ? null : Arrays.copyOf(first.nulls(), rowCount);
            for (int index = 1; index < arguments.length; index++) {
                keepExtremes(call.type(), direction, (LongVector) arguments[index], results, nulls);
            }
            return new LongVector(results, nulls, first.scale());
        };
    }

    private static void keepExtremes(
            DataType type, int direction, LongVector candidates, long[] results, boolean @Nullable [] nulls) {
        for (int row = 0; row < results.length; row++) {
            if (candidates.isNull(row)) {
                continue;
            }
            long value = candidates.values()[row];
            if (nulls != null && nulls[row]) {
                nulls[row] = false;
                results[row] = value;
            } else if (direction
                            * Integer.signum(Long.compare(
                                    ValueOrder.toKeyLong(type, value), ValueOrder.toKeyLong(type, results[row])))
                    > 0) {
                results[row] = value;
            }
        }
    }

    private static @Nullable Object findExtreme(Arguments row, int direction) {

        Object extreme = null;
        for (Object value : row.getValues()) {
            if (value != null
                    && (extreme == null
                            || Integer.signum(ValueOrder.compareObjects(row.getResultType(), value, extreme))
                                    == direction)) {
                extreme = value;
            }
        }
        return extreme;
    }

    private static @Nullable String formatText(Arguments row) {
        if (row.findValue(0) == null) {
            return null;
        }
        StringBuilder result = new StringBuilder();
        Matcher specifier = FORMAT_SPECIFIER.matcher(row.getString(0));
        int argumentIndex = 0;
        while (specifier.find()) {
            specifier.appendReplacement(result, "");
            if (specifier.group(4) == null) {
                result.append('%');
                continue;
            }
            if ("*".equals(specifier.group(3))) {
                throw LivemirrorException.createUnsupported("a format() width of *");
            }
            argumentIndex = specifier.group(1) == null ? argumentIndex + 1 : Integer.parseInt(specifier.group(1));
            String text = formatArgument(row, argumentIndex, specifier.group(4));
            long width = specifier.group(3) == null ? 0 : Long.parseLong(specifier.group(3));
            Values.checkByteCount(result.length() + width + text.length());
            String padding = " ".repeat((int) Math.max(width - TextFunctions.countCodePoints(text), 0));
            result.append(specifier.group(2).isEmpty() ? padding + text : text + padding);
        }
        return specifier.appendTail(result).toString();
    }

    private static String formatArgument(Arguments row, int index, String conversion) {
        if (!conversion.matches("[sIL]") || index < 1 || index >= row.getCount()) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "format() specifier \"%" + conversion + "\" is unrecognized or has no argument " + index);
        }
        if (row.findValue(index) == null) {
            if (conversion.equals("I")) {
                throw new LivemirrorException(
                        SqlState.NULL_VALUE_NOT_ALLOWED, "null values cannot be formatted as an SQL identifier");
            }
            return conversion.equals("L") ? "NULL" : "";
        }
        String text = row.formatValue(index);
        return conversion.equals("s")
                ? text
                : conversion.equals("I") ? PostgresNames.quoteIdentifier(text) : PostgresNames.quoteLiteral(text);
    }
}
