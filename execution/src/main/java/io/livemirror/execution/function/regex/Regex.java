package io.livemirror.execution.function.regex;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A parsed regular expression. */
public final class Regex {
    private final RegexNode root;
    private final int groupCount;

    /** Parses {@code pattern} with PostgreSQL's option letters, such as {@code i}. */
    public Regex(String pattern, String flags, CharacterRules rules) {
        RegexParser parser = new RegexParser(pattern, flags, rules);
        root = parser.parsePattern();
        groupCount = parser.getGroupCount();
    }

    public int getGroupCount() {
        return groupCount;
    }

    public boolean occursIn(String text) {
        return !new RegexSearch(text).findStarts(root).isEmpty();
    }

    /** Returns at most {@code maxCount} matches that do not overlap, from the 0-based code point {@code firstIndex}. */
    public List<RegexMatch> findMatches(String text, int firstIndex, int maxCount) {
        RegexSearch search = new RegexSearch(text);
        BitSet starts = search.findStarts(root);
        List<RegexMatch> matches = new ArrayList<>();
        for (int start = starts.nextSetBit(firstIndex); start >= 0 && matches.size() < maxCount; ) {
            RegexMatch match = search.matchFrom(root, groupCount, start);
            matches.add(match);
            start = starts.nextSetBit(Math.max(match.getEnd(0), start + 1));
        }
        return matches;
    }
}
