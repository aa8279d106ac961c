package io.livemirror.query;

import io.livemirror.catalog.SourceDefinition;
import io.livemirror.execution.scan.Stripes;
import java.util.List;

/** The stripes of one source that one node reads for a {@link GatherExecution}, and how far it has come. */
final class Split {
    final SourceDefinition source;
    final Stripes stripes;
    /** The replica whose pin a scan worker reads, or {@link FragmentAssignment#OWN_REPLICA}. */
    final int replicaNodeId;

    /** The output rows of a resumable fragment that have been passed on. They are a prefix only for exactly these stripes. */
    long deliveredRowCount;

    boolean isFinished;

    Split(SourceDefinition source) {
        this(source, Stripes.ALL, FragmentAssignment.OWN_REPLICA, 0);
    }

    private Split(SourceDefinition source, Stripes stripes, int replicaNodeId, long deliveredRowCount) {
        this.source = source;
        this.stripes = stripes;
        this.replicaNodeId = replicaNodeId;
        this.deliveredRowCount = deliveredRowCount;
    }

    static List<SourceDefinition> listSources(List<Split> splits) {
        return splits.stream().map(split -> split.source).toList();
    }

    boolean isOnScanWorker() {
        return replicaNodeId != FragmentAssignment.OWN_REPLICA;
    }

    boolean isDivisible() {
        return deliveredRowCount == 0;
    }

    /** Returns a split for another attempt. {@code subset} has all stripes of this one, unless it is divisible. */
    Split createCopy(Stripes subset, int newReplicaNodeId) {
        return new Split(source, subset, newReplicaNodeId, deliveredRowCount);
    }

    /** Returns a split with the stripes of this one and of {@code other}, which differs from it only in its slots. */
    Split addStripes(Split other) {
        long slotMask = stripes.slotMask() | other.stripes.slotMask();
        return createCopy(new Stripes(stripes.rowIdCount(), slotMask, stripes.tableId()), replicaNodeId);
    }

    FragmentAssignment.Source describeSource() {
        return new FragmentAssignment.Source(source.id(), source.name(), deliveredRowCount, stripes, replicaNodeId);
    }
}
