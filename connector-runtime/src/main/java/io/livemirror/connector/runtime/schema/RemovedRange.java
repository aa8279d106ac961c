package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.RowMask;

/**
 * A removed partition whose rows a {@link RowMask} hides until they have been deleted in the background.
 *
 * @param condition matches the same rows as {@code range}; see {@link Purge}
 * @param lsn a WAL position at which the rows no longer existed on the source
 * @param hasSuccessor whether another partition can have received rows of the range before that position
 * @param fromMicros a snapshot that has all those of the rows that were mirrored
 */
public record RemovedRange(RowMask.Range range, String condition, long lsn, boolean hasSuccessor, long fromMicros) {}
