package io.livemirror.cluster.source.host;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.livemirror.cluster.source.entry.SourceProgress;
import io.livemirror.cluster.source.entry.SourceSnapshot;
import io.livemirror.cluster.source.entry.UploadTerms;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One member's log, as recovery compares it.
 *
 * @param sequence the last transaction in the log, which may not have been saved
 * @param checkpointName the last checkpoint that the log names
 * @param raftState is null below feature level 2, at which members cannot be fenced either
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
        boolean serving,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RaftState raftState) {

    /**
     * The member's part in its group.
     *
     * @param confirmed is false from a restart until a leader has found the member up to date
     * @param leaderId the leader that has been heard within the election timeout, or 0
     * @param divergent whether it has found different bytes for a batch on another member
     */
    @JsonIgnoreProperties(
            value = {"mayHaveBeenCutOff", "reportedCommitIndex"},
            allowGetters = true)
    public record RaftState(long term, boolean confirmed, int leaderId, boolean divergent) {
        /** Unless this field is true, release 0.4.0 concludes that the other voters have saved nothing more. */
        @JsonProperty
        boolean mayHaveBeenCutOff() {
            return true;
        }
    }

    /** The last of several logs has every saved transaction that any of them has. */
    public static final Comparator<MemberReport> LOG_ORDER = Comparator.comparingLong(MemberReport::lastTerm)
            .thenComparingLong(MemberReport::lastIndex)
            .thenComparing(MemberReport::leading);

    /**
     * Returns whether this log reaches the cut of {@code checkpoint}, which holds only saved transactions. A log also supersedes
     * every checkpoint from before its recovery, because a node that was declared lost can complete one at any time.
     */
    public boolean reachesCheckpoint(SourceSnapshot checkpoint) {
        SourceProgress cut = checkpoint.state().progress();
        return checkpoint.getUploadTerm() < UploadTerms.computeTerm(lastTerm, 0)
                || (sequence >= cut.sequence()
                        && watermarkMicros >= cut.watermarkMicros()
                        && UploadTerms.computeTerm(lastTerm, lastIndex) >= checkpoint.getUploadTerm());
    }

    @JsonIgnore
    public boolean isConfirmedVoter() {
        return raftState != null && raftState.confirmed() && voterIds.contains(nodeId);
    }
}
