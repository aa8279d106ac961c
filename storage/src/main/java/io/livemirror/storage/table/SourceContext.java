package io.livemirror.storage.table;

import io.livemirror.core.time.Clock;
import io.livemirror.storage.CheckpointAttachments;
import io.livemirror.storage.StorageConfiguration;
import io.livemirror.storage.memory.MemoryBudget;
import io.livemirror.storage.object.SourceObjects;
import io.livemirror.storage.snapshot.SnapshotRegistry;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * What the parts of one source's store share.
 *
 * @param hasFeatureLevel2 whether no replica of release 0.3.0 can read what this store uploads
 * @param hasFeatureLevel3 the same for release 0.4.0
 */
public record SourceContext(
        int sourceId,
        StorageConfiguration configuration,
        Clock clock,
        MemoryBudget budget,
        SourceObjects objects,
        SnapshotRegistry snapshots,
        AtomicBoolean hasFeatureLevel2,
        AtomicBoolean hasFeatureLevel3,
        CheckpointAttachments attachments,
        boolean repeatsChangesInLoads,
        boolean failsOnAnomalies) {}
