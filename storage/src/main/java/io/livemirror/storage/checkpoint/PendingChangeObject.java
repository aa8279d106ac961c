package io.livemirror.storage.checkpoint;

import io.livemirror.core.file.CheckedFile;
import io.livemirror.storage.memory.ReferenceCounted;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.ObjectOutput;
import io.livemirror.storage.object.SourceObjects;
import io.livemirror.storage.object.UploadTerm;
import java.io.IOException;
import java.util.Objects;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** The deferred changes between two cuts. The replay thread writes them, and then one checkpoint at a time tries to upload them. */
final class PendingChangeObject extends ReferenceCounted {
    private final SourceObjects objects;
    private @Nullable ObjectOutput output;
    /** Replaces {@link #output}, whose buffer would accumulate during an outage of the object store. */
    private @Nullable CheckedFile localFile;

    private @Nullable ObjectName name;
    private volatile boolean isLost;

    PendingChangeObject(SourceObjects objects) {
        this.objects = objects;
        output = objects.createOutput();
    }

    ChangeObjectWriter getWriter() {
        return new ChangeObjectWriter(Objects.requireNonNull(output));
    }

    /** Returns whether the local disk has failed to keep the changes. Thread-safe. */
    boolean isLost() {
        return isLost;
    }

    /** Uploads the object, unless an earlier call has. */
    ObjectName uploadObject(UploadTerm term) throws IOException {
        if (name == null) {
            CheckedFile file = finishLocalFile();
            name = objects.tryUploadLocalFile(file.file(), term, ObjectName.Kind.CHANGES);
            isLost = name == null;
            file.close();
            localFile = null;
        }
        if (name == null) {
            throw new IOException("the local file with deferred changes is corrupt");
        }
        return name;
    }

    private CheckedFile finishLocalFile() throws IOException {
        if (output != null) {
            try (ObjectOutput finished = output) {
                getWriter().finishObject();
                localFile = objects.openLocally(finished, "deferred changes", (file, _) -> file);
            } finally {
                output = null;
                isLost = localFile == null;
            }
        }
        if (localFile == null) {
            throw new IOException("the local file with deferred changes is lost");
        }
        return localFile;
    }

    @Override
    protected void freeResources() {
        CloseHelper.quietCloseAll(output, localFile);
    }
}
