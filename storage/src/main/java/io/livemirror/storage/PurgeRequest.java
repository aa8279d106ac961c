package io.livemirror.storage;

import io.livemirror.storage.object.ObjectName;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Asks a store to replace every file that can have a row of {@code tableIds} which was dead at {@code timestamp}. It expires unless it is repeated.
 *
 * @param firstCleanName the one that the source's uploader has reported
 */
public record PurgeRequest(
        long id,
        Set<Integer> tableIds,
        long timestamp,
        @Nullable ObjectName firstCleanName) {}
