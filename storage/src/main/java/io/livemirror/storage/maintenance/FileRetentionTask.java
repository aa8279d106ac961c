package io.livemirror.storage.maintenance;

import io.livemirror.storage.rowgroup.FileData;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.RetiredParts.RetiredGroup;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Completes the local copy of a replaced file that old pins still read, before the uploader deletes its object. */
final class FileRetentionTask implements Task {
    /** Most pins end sooner. An object in a remote store is deleted at least 30 s after it was replaced. */
    private static final long DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final FileData file;

    private FileRetentionTask(RowGroup group) {
        file = (FileData) group.openData();
    }

    /** Returns the task for the first of {@code retiredGroups} that needs one, if any does. */
    static @Nullable Task findTask(List<RetiredGroup> retiredGroups, long nowNanos) {
        for (RetiredGroup retired : retiredGroups) {
            if (nowNanos - retired.retiredNanos() >= DELAY_NANOS
                    && retired.group().getData() instanceof FileData file
                    && file.needsObject()) {
                return new FileRetentionTask(retired.group());
            }
        }
        return null;
    }

    @Override
    public void prepare() throws IOException {
        file.retainLocally();
    }

    @Override
    public void install() {}

    @Override
    public void release() {
        file.close();
    }
}
