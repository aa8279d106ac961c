package io.livemirror.execution.function;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.EnumType;
import java.util.List;
import java.util.Objects;

/** The functions that list an enum's labels. They need only the type of a null argument. */
final class EnumFunctions {
    private EnumFunctions() {}

    static void register(FunctionRegistry registry) {
        registry.addNullableFunction(
                "enum_first(anyenum) anyenum", row -> requireLabels(row).getFirst());
        registry.addNullableFunction(
                "enum_last(anyenum) anyenum", row -> requireLabels(row).getLast());
        registry.addNullableFunction(
                "enum_range(anyenum) anyarray", row -> getDefinition(row).getLabels());
        registry.addNullableFunction("enum_range(anyenum, anyenum) anyarray", row -> {
            EnumType definition = getDefinition(row);
            int start = row.findValue(0) instanceof String first ? definition.getLabelIndex(first) : 0;
            int end = row.findValue(1) instanceof String last
                    ? definition.getLabelIndex(last) + 1
                    : definition.getLabels().size();
            return definition.getLabels().subList(start, Math.max(start, end));
        });
    }

    private static EnumType getDefinition(Arguments row) {
        return (EnumType) Objects.requireNonNull(row.getType(0).details());
    }

    private static List<String> requireLabels(Arguments row) {
        List<String> labels = getDefinition(row).getLabels();
        if (labels.isEmpty()) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "enum " + row.getType(0).formatName() + " contains no values");
        }
        return labels;
    }
}
