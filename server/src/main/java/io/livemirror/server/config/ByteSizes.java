package io.livemirror.server.config;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses sizes such as {@code 4g}, {@code 512MB} and {@code 1.5 GiB}. Units are powers of 1024. */
public final class ByteSizes {
    private static final Pattern SIZE = Pattern.compile("(\\d{1,6}(?:\\.\\d+)?)\\s*([kmgt])(?:i?b)?");

    private ByteSizes() {}

    public static long parse(String text) {
        Matcher matcher = SIZE.matcher(text.strip().toLowerCase(Locale.ROOT));
        if (!matcher.matches()) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "\"%s\" is not a size with a unit, such as 4g or 1536m".formatted(text));
        }
        long unit = 1L << (10 * ("kmgt".indexOf(matcher.group(2)) + 1));
        return new BigDecimal(matcher.group(1))
                .multiply(BigDecimal.valueOf(unit))
                .longValue();
    }
}
