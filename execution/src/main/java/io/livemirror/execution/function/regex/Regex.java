package io.livemirror.execution.function.regex;

import io.livemirror.core.encoding.SubstringSearch;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.Utf8;
import io.livemirror.core.vector.BytesVector;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A regular expression that matches UTF-8 bytes. It keeps the automata that it builds, so one thread at a time uses it. */
public final class Regex {
    /** After this many occurrences of the prefix that start no match, one backward pass finds all starts. */
    private static final int MAX_FAILED_ATTEMPT_COUNT = 4;

    private static final long BYTES_PER_PATTERN_CHARACTER = 96;

    private final RegexInput input = new RegexInput();
    private final int groupCount;
    private final boolean isAnchored;
    private final boolean prefersShortest;
    private final RequiredLiteral literal;
    private final LazyDfa occurrenceFinder;
    private final LazyDfa startFinder;
    private final LazyDfa endFinder;
    private final GroupAssigner groups;
    private @Nullable BitSet starts;
    private int nextPosition;
    private int failedAttemptCount;

    /** Parses {@code pattern} with PostgreSQL's option letters, such as {@code i}. */
    public Regex(String pattern, String flags, CharacterRules rules) {
        input.reserveBytes(BYTES_PER_PATTERN_CHARACTER * pattern.length());
        RegexParser parser = new RegexParser(pattern, flags, rules);
        RegexNode root = parser.parsePattern();
        List<RegexNode> items = RequiredLiteral.flattenItems(root).toList();
        groupCount = parser.getGroupCount();
        isAnchored = !items.isEmpty() && items.getFirst() instanceof RegexNode.Anchor anchor && anchor.isStart();
        prefersShortest = root.getPreference() == RegexNode.Preference.SHORTEST;
        literal = RequiredLiteral.findLongest(items, parser.ignoresCase());
        occurrenceFinder = new LazyDfa(root, true, true, input);
        startFinder = new LazyDfa(root, false, true, input);
        endFinder = new LazyDfa(root, true, false, input);
        groups = new GroupAssigner(root, input);
    }

    public int getGroupCount() {
        return groupCount;
    }

    public long getRetainedBytes() {
        return input.getReservedBytes();
    }

    /** Returns a search that succeeds in every text that has a match. */
    public SubstringSearch getRequiredText() {
        return literal.search();
    }

    /** Unlike the other methods, any thread may call this one. */
    public synchronized boolean occursIn(String text) {
        byte[] data = text.getBytes(StandardCharsets.UTF_8);
        return occursIn(data, 0, data.length);
    }

    public boolean occursIn(byte[] data, int start, int length) {
        int origin = findSearchStart(data, start, length);
        input.setText(data, start, length);
        return origin >= 0 && occurrenceFinder.findEnd(origin, input.end, true) >= 0;
    }

    /** Returns an index before which no match starts, or -1 if the text cannot have one. */
    public int findSearchStart(byte[] data, int start, int length) {
        int literalStart = literal.search().findFirst(data, start, start + length);
        return literalStart < 0 || literal.isPrefix() ? literalStart : start;
    }

    /** Replaces each row's {@link #findSearchStart} in {@code results} with 1 if the row has a match, and otherwise with 0. */
    public void testRows(BytesVector texts, int rowCount, long[] results) {
        new InterleavedSearch(occurrenceFinder, input, texts, results).searchRows(rowCount);
    }

    /** Makes {@link #findNextMatch} search a text, from its 0-based code point {@code firstIndex}. */
    public void startSearch(byte[] data, int start, int length, int firstIndex) {
        input.setText(data, start, length);
        starts = null;
        failedAttemptCount = 0;
        nextPosition = firstIndex > 0 && firstIndex > Utf8.countCodePoints(data, start, length)
                ? input.end + 1
                : Utf8.skipCodePoints(data, start, input.end, firstIndex);
    }

    /** Returns the leftmost match that does not overlap the previous one, or null. */
    public @Nullable RegexMatch findNextMatch() {
        for (int start = findCandidateStart(); start >= 0; start = findCandidateStart()) {
            int end = endFinder.findEnd(start, input.end, prefersShortest);
            nextPosition =
                    end > start ? end : Math.max(start + 1, Utf8.skipCodePoints(input.data, start, input.end, 1));
            if (end >= 0) {
                RegexMatch match = new RegexMatch(input.data, groupCount);
                match.setBounds(0, start, end);
                groups.assignGroups(start, end, match);
                return match;
            }
            failedAttemptCount++;
        }
        return null;
    }

    /** Returns at most {@code maxCount} matches that do not overlap, from the 0-based code point {@code firstIndex}. */
    public List<RegexMatch> findMatches(byte[] text, int firstIndex, int maxCount) {
        startSearch(text, 0, text.length, firstIndex);
        List<RegexMatch> matches = new ArrayList<>();
        while (matches.size() < maxCount) {
            RegexMatch match = findNextMatch();
            if (match == null) {
                break;
            }
            ThreadBudget.reserveForObjects(matches.size() * (1L + groupCount / Long.BYTES));
            matches.add(match);
        }
        return matches;
    }

    private int findCandidateStart() {
        if (nextPosition > input.end) {
            return -1;
        }
        if (isAnchored) {
            return nextPosition == input.start ? nextPosition : -1;
        }
        if (starts == null) {
            int literalStart = literal.search().findFirst(input.data, nextPosition, input.end);
            if (literalStart < 0 || (literal.isPrefix() && failedAttemptCount < MAX_FAILED_ATTEMPT_COUNT)) {
                return literalStart;
            }
            starts = startFinder.findAllEnds(input.end, input.start);
        }
        int offset = starts.nextSetBit(nextPosition - input.start);
        return offset < 0 ? -1 : input.start + offset;
    }
}
