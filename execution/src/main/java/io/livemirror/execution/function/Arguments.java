package io.livemirror.execution.function;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Interval;
import io.livemirror.core.type.JsonValue;
import io.livemirror.core.type.NamedZone;
import io.livemirror.core.type.Numeric;
import io.livemirror.core.type.ShapedArray;
import io.livemirror.core.type.StoredJson;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Expression.Call;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.expression.Literals;
import io.livemirror.execution.function.regex.CharacterRules;
import io.livemirror.execution.function.regex.Regex;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The boxed arguments of one row, with the call that they belong to. */
public final class Arguments {
    private static final int MAX_CACHED_PATTERN_COUNT = 64;
    private static final int MAX_CACHED_PATTERN_BYTES = 2 << 20;

    private final Call call;
    private final EvaluationContext context;
    private final @Nullable Object[] values;
    private final Map<List<String>, Regex> patterns = new HashMap<>();

    public Arguments(Call call, EvaluationContext context) {
        this.call = call;
        this.context = context;
        values = new Object[call.arguments().size()];
        for (int index = 0; index < values.length; index++) {
            if (call.arguments().get(index) instanceof Literal literal) {
                values[index] = Literals.toObject(literal);
            }
        }
    }

    /** Reads the arguments that are not constants, and returns whether no argument is null. */
    public boolean loadRow(ColumnVector[] vectors, int rowIndex) {
        boolean isComplete = true;
        for (int index = 0; index < values.length; index++) {
            Expression argument = call.arguments().get(index);
            if (!(argument instanceof Literal)) {
                values[index] = argument.type().kind() == TypeKind.JSONB && !vectors[index].isNull(rowIndex)
                        ? Values.readSlice(vectors[index], rowIndex, StoredJson::readValue)
                        : Values.readNullable(argument.type(), vectors[index], rowIndex);
            }
            isComplete &= values[index] != null;
        }
        return isComplete;
    }

    /** Returns a regular expression with the collation of the first argument. Those of recent rows are reused. */
    Regex compilePattern(String pattern, String flags) {
        List<String> key = List.of(pattern, flags);
        Regex regex = patterns.get(key);
        if (regex == null) {
            if (patterns.size() == MAX_CACHED_PATTERN_COUNT
                    || patterns.values().stream()
                                    .mapToLong(Regex::getRetainedBytes)
                                    .sum()
                            > MAX_CACHED_PATTERN_BYTES) {
                patterns.clear();
            }
            regex = new Regex(pattern, flags, CharacterRules.fromType(getType(0)));
            patterns.put(key, regex);
        }
        return regex;
    }

    int getCount() {
        return values.length;
    }

    DataType getType(int index) {
        return call.arguments().get(index).type();
    }

    DataType getResultType() {
        return call.type();
    }

    EvaluationContext getContext() {
        return context;
    }

    NamedZone getNamedZone(int index) {
        return NamedZone.resolveName(getString(index), getZone());
    }

    ZoneId getZone() {
        return context.getTimeZone();
    }

    @Nullable
    Object[] getValues() {
        return values;
    }

    @Nullable
    Object findValue(int index) {
        return index < values.length ? values[index] : null;
    }

    Object getValue(int index) {
        return Objects.requireNonNull(values[index]);
    }

    boolean getBoolean(int index) {
        return (Boolean) getValue(index);
    }

    long getLong(int index) {
        return (Long) getValue(index);
    }

    int getInt(int index) {
        return (int) getLong(index);
    }

    double getDouble(int index) {
        return (Double) getValue(index);
    }

    Numeric getNumeric(int index) {
        return (Numeric) getValue(index);
    }

    String getString(int index) {
        return (String) getValue(index);
    }

    /** Returns the string argument, or {@code defaultValue} if the call omits it. */
    String getString(int index, String defaultValue) {
        return index < values.length ? getString(index) : defaultValue;
    }

    byte[] getBytes(int index) {
        return Values.toBytes(getValue(index));
    }

    Interval getInterval(int index) {
        return (Interval) getValue(index);
    }

    JsonValue getJson(int index) {
        return (JsonValue) getValue(index);
    }

    /** Returns an array with one dimension and the lower bound 1, and fails with 0A000 for any other. */
    List<?> getArray(int index) {
        if (getValue(index) instanceof ShapedArray) {
            throw LivemirrorException.createUnsupported(
                    call.name() + " of an array with several dimensions or a lower bound other than 1");
        }
        return getElements(index);
    }

    /** Returns the elements of an array with any dimensions. */
    List<?> getElements(int index) {
        return (List<?>) getValue(index);
    }

    /** Returns what the argument's output function prints. */
    String formatValue(int index) {
        return TextFormat.formatObject(getType(index), getValue(index), getZone());
    }
}
