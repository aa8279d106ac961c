package io.livemirror.cluster.source.host;

import io.livemirror.cluster.source.entry.SourceProgress;
import io.livemirror.cluster.source.entry.SourceSnapshot;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One member's log, as recovery compares it.
 *
 * @param sequence the last transaction in the log, which may not have been saved
 * @param checkpointName the last checkpoint that the log names
 * @param suspect whether its disk was replaced, and it is not known to have caught up since
 */
public record MemberReport(
        int sourceId,
        int nodeId,
        int epoch,
        long lastTerm,
        long lastIndex,
        long sequence,
        long watermarkMicros,
        boolean finished,
        @Nullable String checkpointName,
        List<Integer> voterIds,
        boolean suspect,
        boolean leading,
        boolean hasQuorum,
        boolean serving) {
    /** The last of several logs has every saved transaction that any of them has. */
    public static final Comparator<MemberReport> LOG_ORDER = Comparator.comparingLong(MemberReport::lastTerm)
            .thenComparingLong(MemberReport::lastIndex)
            .thenComparing(MemberReport::leading);

    /** Returns whether this log reaches the cut of {@code checkpoint}, which holds only saved transactions. */
    public boolean reachesCheckpoint(SourceSnapshot checkpoint) {
        SourceProgress cut = checkpoint.state().progress();
        return sequence >= cut.sequence()
                && watermarkMicros >= cut.watermarkMicros()
                && lastIndex >= checkpoint.getUploadTerm();
    }
}
