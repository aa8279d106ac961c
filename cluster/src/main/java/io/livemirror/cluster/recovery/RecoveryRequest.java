package io.livemirror.cluster.recovery;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.List;
import java.util.Objects;

/**
 * The options of {@code livemirror admin recover}.
 *
 * @param sourceNames the sources to consider, or none for all
 * @param lostNodeIds the nodes whose disks the operator has given up
 * @param fromCheckpoint whether to discard a log whose checkpoint is newer than any in the object store
 */
// The command of release 0.6.0 sends this field.
@JsonIgnoreProperties("current_disks")
public record RecoveryRequest(
        List<String> sourceNames, List<Integer> lostNodeIds, boolean fromCheckpoint, boolean dryRun) {
    public static final RecoveryRequest ALL_SOURCES = new RecoveryRequest(List.of(), List.of(), false, false);

    public RecoveryRequest {
        // A JSON request can omit the lists.
        sourceNames = Objects.requireNonNullElse(sourceNames, List.of());
        lostNodeIds = Objects.requireNonNullElse(lostNodeIds, List.of());
    }
}
