package io.livemirror.execution.function;

import io.livemirror.core.thread.ThreadBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits a template of {@code to_char}, {@code to_date} or {@code to_timestamp} into keywords and literal text. */
final class DateTimeTemplate {
    /** Longer keywords precede their prefixes. Each is also recognized in lower case. */
    private static final String KEYWORDS =
            "A\\.D\\.|A\\.M\\.|AD|AM|B\\.C\\.|BC|CC|DAY|DDD|DD|DY|D|FF[1-6]|FX|HH24|HH12|HH|IDDD|ID|IW|IYYY|IYY|IY|I|J|MI|MM|MONTH|MON|MS|OF|P\\.M\\.|PM|Q|RM|SSSSS|SSSS|SS|TZH|TZM|TZ|US|WW|W|Y,YYY|YYYY|YYY|YY|Y";

    private static final Pattern TOKEN = Pattern.compile(
            "(FM|fm|TM|tm)?(?:(Month|Mon|Day|Dy|" + KEYWORDS + "|" + KEYWORDS.toLowerCase(Locale.ROOT)
                    + ")(TH|th|SP)?|\"((?:\\\\.|[^\"])*+)\"?|\\\\(\")|(.)|$)",
            Pattern.DOTALL);

    /**
     * A keyword in upper case, or literal text with an empty keyword.
     *
     * @param text the keyword as it was written, whose letter case a name follows, or the literal text
     * @param prefix FM, TM or empty
     * @param suffix TH, th, SP or empty; for literal text, a quote if it was quoted
     */
    record Token(String keyword, String text, String prefix, String suffix) {}

    private DateTimeTemplate() {}

    static List<Token> parseTemplate(String template) {
        List<Token> tokens = new ArrayList<>();
        Matcher matcher = TOKEN.matcher(template);
        while (matcher.find()) {
            // A token and its strings.
            ThreadBudget.reserveForObjects(2L * tokens.size());
            if (matcher.group(2) != null) {
                tokens.add(new Token(
                        matcher.group(2).toUpperCase(Locale.ROOT),
                        matcher.group(2),
                        Objects.requireNonNullElse(matcher.group(1), "").toUpperCase(Locale.ROOT),
                        Objects.requireNonNullElse(matcher.group(3), "")));
            } else if (matcher.group(4) != null) {
                tokens.add(new Token("", matcher.group(4).replaceAll("(?s)\\\\(.)", "$1"), "", "\""));
            } else if (matcher.group(5) != null || matcher.group(6) != null) {
                tokens.add(new Token("", matcher.group(matcher.group(5) != null ? 5 : 6), "", ""));
            }
        }
        return tokens;
    }
}
