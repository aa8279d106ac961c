package io.livemirror.storage;

import org.jspecify.annotations.Nullable;

/**
 * One replica's part of a secondary index.
 *
 * @param isBuilt whether it has caught up with the table since it was started
 */
public record IndexProgress(
        boolean isBuilt,
        long entryCount,
        long byteCount,
        int runCount,
        @Nullable String error) {
    public static final IndexProgress UNSTARTED = new IndexProgress(false, 0, 0, 0, null);
}
