package io.livemirror.connector.runtime.schema;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * What a new leader needs, besides the saved offset, to continue a source.
 *
 * @param tables by their names on the source
 * @param loadedKeys by mirrored table id, the last key that an unfinished load has saved
 * @param incompleteKeys by mirrored table id, the saved rows of such a load that lack their large values
 * @param interruptionCount the sessions that have ended during a load since one completed
 */
@JsonIgnoreProperties("removedLinkCount")
public record MappingState(
        int formatVersion,
        SourceCheckpoint identity,
        Map<String, TableMapping> tables,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, List<String>> loadedKeys,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, List<List<String>>> incompleteKeys,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int interruptionCount) {
    static final int FORMAT_VERSION = 4;

    public MappingState {
        loadedKeys = Objects.requireNonNullElse(loadedKeys, Map.of());
        incompleteKeys = Objects.requireNonNullElse(incompleteKeys, Map.of());
    }

    /** Returns the qualified names of the known tables that fill no mirrored table. */
    public Set<String> listUnmirroredNames() {
        Set<String> names = new TreeSet<>(identity.listTableNames());
        tables.forEach((name, mapping) -> {
            if (mapping.tableId() == 0) {
                names.add(name);
            } else {
                names.remove(name);
            }
        });
        return names;
    }

    public MappingState(SourceCheckpoint identity, Map<String, TableMapping> tables) {
        this(identity, tables, Map.of(), Map.of(), 0);
    }

    public MappingState(
            SourceCheckpoint identity,
            Map<String, TableMapping> tables,
            Map<Integer, List<String>> loadedKeys,
            Map<Integer, List<List<String>>> incompleteKeys,
            int interruptionCount) {
        this(FORMAT_VERSION, identity, tables, loadedKeys, incompleteKeys, interruptionCount);
    }
}
