package io.livemirror.client;

import io.livemirror.protocol.ingest.IngestMessage.Directory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The newest catalog version whose table ids the client may have used. A cluster that starts on an older copy of its
 * object store can assign those ids again, so a session needs a node whose catalog descends from that version.
 */
record DescribedHistory(long version, @Nullable String versionId) {
    static final DescribedHistory EMPTY = new DescribedHistory(0, null);

    DescribedHistory withDescription(Directory directory) {
        String tablesVersionId = findVersionId(directory, directory.tablesVersion());
        return tablesVersionId != null && directory.tablesVersion() > version
                ? new DescribedHistory(directory.tablesVersion(), tablesVersionId)
                : this;
    }

    /** Returns whether the node has yet to load this version, or to write another with its number. */
    boolean isAheadOf(Directory directory) {
        return directory.catalogVersion() < version;
    }

    boolean isForkedFrom(Directory directory) {
        String nodeVersionId = findVersionId(directory, version);
        return versionId != null && nodeVersionId != null && !versionId.equals(nodeVersionId);
    }

    private static @Nullable String findVersionId(Directory directory, long version) {
        List<String> versionIds = directory.versionIds();
        long index = directory.catalogVersion() - version;
        return versionIds != null && index >= 0 && index < versionIds.size() ? versionIds.get((int) index) : null;
    }
}
