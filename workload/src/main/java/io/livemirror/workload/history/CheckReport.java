package io.livemirror.workload.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** Counts the checks and violations of each invariant. Several threads may record at once. */
public final class CheckReport {
    private static final int MAX_MESSAGES_PER_INVARIANT = 3;
    private static final int MAX_MESSAGE_LENGTH = 500;

    private final long[] checkCounts = new long[Invariant.values().length];
    private final long[] violationCounts = new long[Invariant.values().length];
    private final List<String> messages = new ArrayList<>();

    synchronized void recordCheck(Invariant invariant, boolean holds, Supplier<String> describeViolation) {
        checkCounts[invariant.ordinal()]++;
        if (!holds && ++violationCounts[invariant.ordinal()] <= MAX_MESSAGES_PER_INVARIANT) {
            String message = invariant + ": " + describeViolation.get();
            messages.add(message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)));
        }
    }

    public synchronized long getCheckCount(Invariant invariant) {
        return checkCounts[invariant.ordinal()];
    }

    public synchronized long getViolationCount(Invariant invariant) {
        return violationCounts[invariant.ordinal()];
    }

    public synchronized long getViolationCount() {
        return Arrays.stream(violationCounts).sum();
    }

    /** Returns descriptions of the first violations of each invariant. */
    public synchronized List<String> getMessages() {
        return List.copyOf(messages);
    }
}
