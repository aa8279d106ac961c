package io.livemirror.storage;

import io.livemirror.storage.object.ObjectName;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How far a store has come with a {@link PurgeRequest}.
 *
 * @param obstacle what the store waits for, or null if it is done
 * @param firstCleanName on the uploader, the name from which no object has a purged row
 * @param isObsolete on an uploader that is done, selects the objects that must still be deleted
 */
public record PurgeProgress(
        @Nullable String obstacle,
        @Nullable ObjectName firstCleanName,
        @Nullable Predicate<ObjectName> isObsolete) {}
