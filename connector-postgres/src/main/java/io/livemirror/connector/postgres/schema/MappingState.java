package io.livemirror.connector.postgres.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.livemirror.connector.postgres.source.ServerIdentity;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a new leader needs, besides the saved LSN, to continue a source.
 *
 * @param tables by their names on the source
 * @param removedLinkCount the server's last count of removed partitions and children, or null below feature level 2
 * @param loadedKeys by mirrored table id, the last key that an unfinished load has saved; empty below feature level 2
 * @param interruptionCount the sessions that have ended during a load since one completed; 0 below feature level 2
 */
public record MappingState(
        int formatVersion,
        ServerIdentity identity,
        Map<String, TableMapping> tables,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long removedLinkCount,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, List<String>> loadedKeys,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int interruptionCount) {
    static final int FORMAT_VERSION = 4;
    private static final int LEVEL_1_FORMAT_VERSION = 3;

    public MappingState {
        loadedKeys = Objects.requireNonNullElse(loadedKeys, Map.of());
    }

    public MappingState(ServerIdentity identity, Map<String, TableMapping> tables) {
        this(identity, tables, null, Map.of(), 0);
    }

    public MappingState(
            ServerIdentity identity,
            Map<String, TableMapping> tables,
            @Nullable Long removedLinkCount,
            Map<Integer, List<String>> loadedKeys,
            int interruptionCount) {
        this(
                removedLinkCount == null && loadedKeys.isEmpty() && interruptionCount == 0
                        ? LEVEL_1_FORMAT_VERSION
                        : FORMAT_VERSION,
                identity,
                tables,
                removedLinkCount,
                loadedKeys,
                interruptionCount);
    }
}
