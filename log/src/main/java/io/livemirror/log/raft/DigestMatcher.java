package io.livemirror.log.raft;

import java.util.ArrayDeque;
import java.util.Deque;

/** Finds how much of this log a peer has stored, from its reports. A report beyond this log waits until the log reaches it. */
final class DigestMatcher {
    private static final int MAX_REPORT_COUNT = 64;

    private final Deque<Report> reports = new ArrayDeque<>();

    /** Saves the cache misses of the queue, which is usually empty. */
    private boolean hasWaitingReports;

    private long matchedIndex;

    private record Report(long index, long digest) {}

    /** Records that the peer has stored the entries up to {@code index}, where its log has {@code digest}. */
    void addReport(long index, long digest, GroupLog log) {
        if (digest == 0) {
            matchedIndex = Math.max(matchedIndex, index);
            return;
        }
        if (!hasWaitingReports && index <= log.getLastIndex()) {
            matchReport(index, digest, log);
            return;
        }
        hasWaitingReports = true;
        while (!reports.isEmpty() && reports.getLast().index() >= index) {
            reports.removeLast();
        }
        if (reports.size() == MAX_REPORT_COUNT) {
            for (int remaining = MAX_REPORT_COUNT / 2; remaining > 0; remaining--) {
                reports.addLast(reports.removeFirst());
                reports.removeFirst();
            }
        }
        reports.addLast(new Report(index, digest));
    }

    /** Returns the highest reported index up to which the peer's entries cannot differ from those of {@code log}. */
    long computeMatchedIndex(GroupLog log) {
        while (hasWaitingReports && reports.getFirst().index() <= log.getLastIndex()) {
            Report report = reports.removeFirst();
            hasWaitingReports = !reports.isEmpty();
            matchReport(report.index(), report.digest(), log);
        }
        return matchedIndex;
    }

    private void matchReport(long index, long digest, GroupLog log) {
        if (log.getDigest(index) == digest) {
            matchedIndex = Math.max(matchedIndex, index);
        }
    }
}
