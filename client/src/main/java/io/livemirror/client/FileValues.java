package io.livemirror.client;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.protocol.change.ChangeRow;
import java.util.regex.Pattern;

/** Converts the text values of change logs and CSV files. */
public final class FileValues {
    private static final Pattern WITHOUT_LEADING_YEAR = Pattern.compile("\\s*\\d{1,2}[/. -]+\\d{1,2}[/. -]+\\d");

    private FileValues() {}

    /**
     * Like {@link ChangeRow#setText}, but refuses a date that SQL would read month first, as its writer may not have. It
     * also accepts the integer {@code 7.0}, which pandas writes in a column that has nulls.
     */
    public static void setText(ChangeRow row, int columnIndex, String text) {
        DataType type = row.getSchema().columns().get(columnIndex).type();
        requireUnambiguousDate(type, text);
        boolean hasZeroFraction = type.kind().isInteger() && text.endsWith(".0");
        row.setText(columnIndex, hasZeroFraction ? text.substring(0, text.length() - ".0".length()) : text);
    }

    private static void requireUnambiguousDate(DataType type, String text) {
        boolean hasDate = type.kind() == TypeKind.DATE
                || type.kind() == TypeKind.TIMESTAMP
                || type.kind() == TypeKind.TIMESTAMPTZ;
        boolean isIso = text.length() > 7 && text.charAt(4) == '-' && text.charAt(7) == '-';
        if (hasDate && !isIso && WITHOUT_LEADING_YEAR.matcher(text).lookingAt()) {
            throw new LivemirrorException(
                    SqlState.INVALID_DATETIME_FORMAT,
                    "the order of day and month in \"" + text + "\" is ambiguous; write YYYY-MM-DD");
        }
    }
}
