package io.livemirror.cluster.recovery;

import java.util.List;
import java.util.Objects;

/**
 * The options of {@code livemirror admin recover}.
 *
 * @param sourceNames the sources to consider, or none for all
 * @param lostNodeIds the nodes whose disks the operator has given up
 * @param fromCheckpoint whether to discard a log whose checkpoint is newer than any in the object store
 * @param currentDisks whether the operator knows that no reachable node has restarted on an old copy of its disk
 */
public record RecoveryRequest(
        List<String> sourceNames,
        List<Integer> lostNodeIds,
        boolean fromCheckpoint,
        boolean dryRun,
        boolean currentDisks) {
    public static final RecoveryRequest ALL_SOURCES = new RecoveryRequest(List.of(), List.of(), false, false, false);

    public RecoveryRequest {
        // A JSON request can omit the lists.
        sourceNames = Objects.requireNonNullElse(sourceNames, List.of());
        lostNodeIds = Objects.requireNonNullElse(lostNodeIds, List.of());
    }
}
