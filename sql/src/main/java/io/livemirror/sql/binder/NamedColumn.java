package io.livemirror.sql.binder;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.expression.Literal;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A column that a query outputs or that a name can refer to.
 *
 * @param value for a record, a value that is null only if the record itself is
 * @param fields the members of a record value, such as the result of {@code jsonb_each}; otherwise empty
 * @param isHidden whether {@code *} omits the column
 * @param readRecorder records a use of the column, for privilege checks
 */
public record NamedColumn(
        String name, Expression value, List<NamedColumn> fields, boolean isHidden, Runnable readRecorder) {
    static NamedColumn of(String name, Expression value) {
        return new NamedColumn(name, value, List.of(), false, () -> {});
    }

    /** Creates a scalar column if there is one field, and a record otherwise. */
    static NamedColumn ofFields(String name, List<NamedColumn> fields) {
        return fields.size() == 1 ? of(name, fields.getFirst().value()) : ofRecord(name, Literal.TRUE, fields);
    }

    static NamedColumn ofRecord(String name, Expression presence, List<NamedColumn> fields) {
        return new NamedColumn(name, presence, fields, false, () -> {});
    }

    /** Returns the values of scalar {@code columns}. */
    public static List<Expression> getValues(List<NamedColumn> columns) {
        return columns.stream().map(NamedColumn::getScalarValue).toList();
    }

    /** Replaces the first names of the columns that are not hidden. */
    static List<NamedColumn> renameColumns(String relationName, List<NamedColumn> columns, List<String> names) {
        Iterator<String> remainingNames = names.iterator();
        List<NamedColumn> renamed = new ArrayList<>();
        for (NamedColumn column : columns) {
            renamed.add(column.isHidden || !remainingNames.hasNext() ? column : column.withName(remainingNames.next()));
        }
        if (remainingNames.hasNext()) {
            long columnCount =
                    columns.stream().filter(column -> !column.isHidden).count();
            throw new LivemirrorException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "table \"%s\" has %d columns available but %d columns specified"
                            .formatted(relationName, columnCount, names.size()));
        }
        return renamed;
    }

    Expression getScalarValue() {
        if (!fields.isEmpty()) {
            throw LivemirrorException.createUnsupported("using the record \"" + name + "\" as a value");
        }
        return value;
    }

    NamedColumn withName(String newName) {
        return new NamedColumn(newName, value, fields, isHidden, readRecorder);
    }

    /** Records a use of this column and returns it as an ordinary output column. */
    NamedColumn readColumn() {
        readRecorder.run();
        return new NamedColumn(name, value, fields, false, () -> {});
    }

    NamedColumn mapValues(UnaryOperator<Expression> mapper) {
        return new NamedColumn(
                name,
                mapper.apply(value),
                fields.stream().map(field -> field.mapValues(mapper)).toList(),
                isHidden,
                readRecorder);
    }
}
