package io.livemirror.workload.verify;

import io.livemirror.workload.driver.LoadRun;
import io.livemirror.workload.driver.SourceFeed;
import java.util.List;

/** Replaces senders with new ones, as after a crash of the change-capture process. */
record Redelivery(LoadRun run, List<SourceFeed> feeds) {
    private static final int REPEATED_TRANSACTION_COUNT = 2_000;

    /** Drops the senders with all their unsaved transactions. Returns the lowest watermark that they had seen. */
    long disconnectSources() {
        for (SourceFeed feed : feeds) {
            feed.setPaused(true);
            feed.disconnectSource();
            run.recordAcknowledgement(feed, false);
        }
        return feeds.stream()
                .mapToLong(feed -> feed.readAcknowledgement(false).watermarkMicros())
                .min()
                .orElseThrow();
    }

    /** Records the position that the cluster reports for each source before anything is sent again. */
    void reconnectSources() {
        for (SourceFeed feed : feeds) {
            feed.reconnectSource(run.getIngest().openDestination(feed.getSourceIndex()));
            run.recordAcknowledgement(feed, true);
        }
    }

    /** Sends each log again from well before its saved sequence, and resumes the sources. */
    void redeliverLogs() {
        feeds.parallelStream().forEach(feed -> {
            feed.redeliverFrom(
                    Math.max(1, feed.readAcknowledgement(false).savedSequence() - REPEATED_TRANSACTION_COUNT));
            feed.setPaused(false);
        });
    }
}
