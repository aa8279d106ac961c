package io.livemirror.execution.function.regex;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The bounds of a match, which is group 0, and of its groups, as byte indexes; -1 for a group that did not match. */
public final class RegexMatch {
    private final byte[] text;
    private final int[] bounds;

    RegexMatch(byte[] text, int groupCount) {
        this.text = text;
        bounds = new int[2 * (groupCount + 1)];
        Arrays.fill(bounds, -1);
    }

    void setBounds(int group, int start, int end) {
        bounds[2 * group] = start;
        bounds[2 * group + 1] = end;
    }

    public int getStart(int group) {
        return 2 * group < bounds.length ? bounds[2 * group] : -1;
    }

    public int getEnd(int group) {
        return 2 * group < bounds.length ? bounds[2 * group + 1] : -1;
    }

    public @Nullable String findText(int group) {
        return getStart(group) < 0
                ? null
                : new String(text, getStart(group), getEnd(group) - getStart(group), StandardCharsets.UTF_8);
    }
}
