package io.livemirror.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * One shard's change log.
 *
 * @param staged whether queries ignore the source
 * @param finished whether FINISH was requested; it takes effect once the source's log records it
 * @param origin the database that a node follows, or null if a client pushes the log
 * @param reopened whether a recovery has undone its FINISH, and the operator has yet to decide. No connector follows it, because
 *     its database can have been emptied or reused since.
 */
public record SourceDefinition(
        int id,
        String name,
        boolean staged,
        boolean finished,
        Placement placement,
        @Nullable SourceOrigin origin,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean reopened) {
    public SourceDefinition(
            int id, String name, boolean staged, boolean finished, Placement placement, @Nullable SourceOrigin origin) {
        this(id, name, staged, finished, placement, origin, false);
    }

    public SourceDefinition withStaged(boolean isStaged) {
        return new SourceDefinition(id, name, isStaged, finished, placement, origin, reopened);
    }

    /** Returns the source after a recovery from before its FINISH. */
    public SourceDefinition withLostFinish() {
        return new SourceDefinition(id, name, staged, false, placement, origin, origin != null);
    }

    /** Also ends the state {@link #reopened}. */
    public SourceDefinition withFinished(boolean isFinished) {
        return new SourceDefinition(id, name, staged, isFinished, placement, origin);
    }

    public SourceDefinition withPlacement(Placement newPlacement) {
        return new SourceDefinition(id, name, staged, finished, newPlacement, origin, reopened);
    }

    public SourceDefinition withOrigin(SourceOrigin newOrigin) {
        return new SourceDefinition(id, name, staged, finished, placement, newOrigin, reopened);
    }
}
