package io.livemirror.client.jsonl;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import java.util.regex.Pattern;

/** Refuses dates in files that SQL would read month first, although their writer may have put the day first. */
public final class DateSpellings {
    private static final Pattern WITHOUT_LEADING_YEAR = Pattern.compile("\\s*\\d{1,2}[/. -]+\\d{1,2}[/. -]+\\d");

    private DateSpellings() {}

    public static void requireUnambiguous(DataType type, String text) {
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
