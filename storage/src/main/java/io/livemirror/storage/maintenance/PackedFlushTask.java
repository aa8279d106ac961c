package io.livemirror.storage.maintenance;

import io.livemirror.storage.object.SourceObjects;
import io.livemirror.storage.object.UploadTerm;
import java.io.IOException;
import java.util.List;

/** Uploads small files as one object. Each truncation ends a file, and one request per file would limit their rate. */
record PackedFlushTask(SourceObjects objects, UploadTerm term, List<FileWriteTask> flushes) implements Task {
    @Override
    public void prepare() throws IOException {
        PackWriter.prepareFlushes(objects, term, flushes);
    }

    @Override
    public void install() {
        flushes.forEach(Task::install);
    }

    @Override
    public void release() {
        flushes.forEach(Task::release);
    }
}
