package io.livemirror.cluster.erasure;

import io.livemirror.catalog.TableFile;
import java.util.Set;

/**
 * What one VACUUM FULL erases.
 *
 * @param isWholeCluster whether it names no table, and so also covers the dropped ones
 * @param tableIds the mirrored tables, whose rows it erases if they were deleted or replaced up to {@code timestampMicros}
 * @param fileTags those of the named writable tables
 */
public record ErasureScope(boolean isWholeCluster, Set<Integer> tableIds, long timestampMicros, Set<String> fileTags) {
    public ErasureScope {
        tableIds = Set.copyOf(tableIds);
        fileTags = Set.copyOf(fileTags);
    }

    public boolean coversSources() {
        return isWholeCluster || !tableIds.isEmpty();
    }

    public ErasureScope withTimestamp(long newTimestampMicros) {
        return new ErasureScope(isWholeCluster, tableIds, newTimestampMicros, fileTags);
    }

    boolean coversFileTag(String fileTag) {
        return isWholeCluster ? !fileTag.equals(TableFile.TEMPORARY_TAG) : fileTags.contains(fileTag);
    }
}
