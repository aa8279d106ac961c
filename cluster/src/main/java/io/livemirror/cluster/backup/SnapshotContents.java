package io.livemirror.cluster.backup;

import io.livemirror.catalog.NamedSnapshot;
import io.livemirror.cluster.retention.Holds;
import io.livemirror.cluster.retention.ObjectRoots;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;

/** The objects of a backup's named snapshots. */
record SnapshotContents(SortedSet<String> keys) {
    static SnapshotContents readContents(ObjectRoots roots, List<NamedSnapshot> snapshots) throws IOException {
        SortedSet<String> keys = new TreeSet<>();
        for (NamedSnapshot snapshot : snapshots) {
            keys.addAll(roots.createRoot(snapshot).listKeys());
        }
        return new SnapshotContents(keys);
    }

    void writeHolds(CheckpointHolds holds, UUID backupId) throws IOException {
        for (Map.Entry<Integer, List<String>> group :
                Holds.groupBySourceId(keys).entrySet()) {
            holds.writeSnapshotHold(backupId, group.getKey(), group.getValue());
        }
    }
}
