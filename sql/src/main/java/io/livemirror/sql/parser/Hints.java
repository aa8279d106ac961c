package io.livemirror.sql.parser;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the comments that start with a plus sign. An ignored hint would let a query run without its limit, so an unknown one is an error. */
final class Hints {
    private static final String STALENESS_NAME = "max_staleness";
    private static final Pattern HINT = Pattern.compile("(\\w++)\\s*+(?:\\(([^()]*+)\\))?");
    private static final Pattern LINE_COMMENT_HINT =
            Pattern.compile("--\\s*+\\+\\s*+max_staleness\\b", Pattern.CASE_INSENSITIVE);
    private static final Pattern BLOCK_COMMENT_HINT =
            Pattern.compile("/\\*[\\s+*!]*+max_staleness\\s*+\\(", Pattern.CASE_INSENSITIVE);
    /** The hints of pg_hint_plan that choose a plan, and so change no answer. */
    private static final Set<String> PLAN_HINT_NAMES = Keywords.splitWords("""
            seqscan tidscan indexscan indexonlyscan bitmapscan indexscanregexp indexonlyscanregexp bitmapscanregexp noseqscan
            notidscan noindexscan noindexonlyscan nobitmapscan disableindex nestloop hashjoin mergejoin nonestloop nohashjoin
            nomergejoin leading memoize nomemoize rows parallel""");

    private Hints() {}

    /** Returns whether {@code comment}, with its delimiters, is a hint or is probably meant as one. */
    static boolean isHint(String comment) {
        return comment.startsWith("/*+")
                || LINE_COMMENT_HINT.matcher(comment).lookingAt()
                || BLOCK_COMMENT_HINT.matcher(comment).lookingAt();
    }

    /** Returns the arguments of the {@code max_staleness} hints in {@code comment}. */
    static List<String> parseLimits(String comment, TokenStream tokens) {
        if (!comment.startsWith("/*+")) {
            throw tokens.createSyntaxError("invalid hint: expected the form /*+ max_staleness(50ms) */");
        }
        List<String> limits = new ArrayList<>();
        Matcher matcher = HINT.matcher(comment);
        for (int start = 0; matcher.find(start); ) {
            String name = matcher.group(1).toLowerCase(Locale.ROOT);
            start = matcher.end();
            if (PLAN_HINT_NAMES.contains(name)) {
                start = skipArguments(comment, matcher.end(1));
            } else if (!name.equals(STALENESS_NAME)) {
                throw tokens.createSyntaxError(
                        "unrecognized hint \"%s\": expected the form max_staleness(50ms)".formatted(matcher.group(1)));
            } else if (matcher.group(2) == null) {
                throw tokens.createSyntaxError("invalid hint: expected the form max_staleness(50ms)");
            } else {
                limits.add(matcher.group(2).replace("'", "").strip());
            }
        }
        return limits;
    }

    /** Returns the index after the balanced parentheses that follow {@code start}, or {@code start} if there are none. */
    private static int skipArguments(String text, int start) {
        int depth = 0;
        for (int index = start; index < text.length(); index++) {
            char character = text.charAt(index);
            depth += character == '(' ? 1 : character == ')' ? -1 : 0;
            if (depth <= 0 && !Character.isWhitespace(character)) {
                return character == ')' ? index + 1 : start;
            }
        }
        return start;
    }
}
