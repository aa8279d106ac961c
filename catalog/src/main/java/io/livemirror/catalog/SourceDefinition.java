package io.livemirror.catalog;

import org.jspecify.annotations.Nullable;

/**
 * One shard's change log.
 *
 * @param staged whether queries ignore the source
 * @param finished whether FINISH was requested; it takes effect once the source's log records it
 * @param origin the database that a node follows, or null if a client pushes the log
 */
public record SourceDefinition(
        int id,
        String name,
        boolean staged,
        boolean finished,
        Placement placement,
        @Nullable SourceOrigin origin) {
    public SourceDefinition withStaged(boolean isStaged) {
        return new SourceDefinition(id, name, isStaged, finished, placement, origin);
    }

    public SourceDefinition withFinished(boolean isFinished) {
        return new SourceDefinition(id, name, staged, isFinished, placement, origin);
    }

    public SourceDefinition withPlacement(Placement newPlacement) {
        return new SourceDefinition(id, name, staged, finished, newPlacement, origin);
    }

    public SourceDefinition withOrigin(SourceOrigin newOrigin) {
        return new SourceDefinition(id, name, staged, finished, placement, newOrigin);
    }
}
