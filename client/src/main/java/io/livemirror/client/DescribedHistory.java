package io.livemirror.client;

import io.livemirror.protocol.ingest.IngestMessage.Directory;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The newest catalog version whose table ids the client may have used. A cluster that starts on an older copy of its
 * object store can assign those ids again, so a session needs a node whose catalog descends from that version.
 */
record DescribedHistory(
        long version, @Nullable String versionId, @Nullable String branchId) {
    static final DescribedHistory EMPTY = new DescribedHistory(0, null, null);

    DescribedHistory withDescription(Directory directory) {
        long tablesVersion = directory.tablesVersion();
        return tablesVersion > version
                ? new DescribedHistory(
                        tablesVersion, findVersionId(directory, tablesVersion), findBranchId(directory, tablesVersion))
                : this;
    }

    /** Returns whether the node has yet to load this version, or to write another with its number. */
    boolean isAheadOf(Directory directory) {
        return directory.catalogVersion() < version;
    }

    boolean isForkedFrom(Directory directory) {
        return areDifferent(versionId, findVersionId(directory, version))
                || (!isAheadOf(directory) && areDifferent(branchId, findBranchId(directory, version)));
    }

    private static boolean areDifferent(@Nullable String knownId, @Nullable String reportedId) {
        return knownId != null && reportedId != null && !knownId.equals(reportedId);
    }

    private static @Nullable String findBranchId(Directory directory, long version) {
        Map.Entry<Long, String> branch =
                directory.branchIds() == null ? null : directory.branchIds().floorEntry(version);
        return branch == null ? null : branch.getValue();
    }

    private static @Nullable String findVersionId(Directory directory, long version) {
        List<String> versionIds = directory.versionIds();
        long index = directory.catalogVersion() - version;
        return versionIds != null && index >= 0 && index < versionIds.size() ? versionIds.get((int) index) : null;
    }
}
