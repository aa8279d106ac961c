package io.livemirror.storage.checkpoint;

import io.livemirror.storage.object.ObjectName;
import java.util.ArrayList;
import java.util.List;

/**
 * The deletion objects of the uploader's last checkpoint, which the next one extends or replaces.
 *
 * @param watermark the objects have every deletion up to it
 * @param lastChangeTimestamp the objects have no timestamp above it
 */
record DeletionObjectChain(
        List<ObjectName> names, long baseBytes, long incrementBytes, long watermark, long lastChangeTimestamp) {
    private static final int MAX_OBJECT_COUNT = 64;

    static DeletionObjectChain createEmpty(long watermark, long lastChangeTimestamp) {
        return new DeletionObjectChain(List.of(), 0, 0, watermark, lastChangeTimestamp);
    }

    /** While the horizon stands still, a new base would only repeat the history that the chain already has. */
    boolean needsNewBase(long horizon) {
        return (incrementBytes > baseBytes || names.size() >= MAX_OBJECT_COUNT) && horizon >= lastChangeTimestamp;
    }

    DeletionObjectChain advanceTo(long newWatermark, long newLastChangeTimestamp) {
        return new DeletionObjectChain(names, baseBytes, incrementBytes, newWatermark, newLastChangeTimestamp);
    }

    DeletionObjectChain appendObject(ObjectName name, long byteCount) {
        List<ObjectName> extended = new ArrayList<>(names);
        extended.add(name);
        return names.isEmpty()
                ? new DeletionObjectChain(extended, byteCount, 0, watermark, lastChangeTimestamp)
                : new DeletionObjectChain(
                        extended, baseBytes, incrementBytes + byteCount, watermark, lastChangeTimestamp);
    }
}
