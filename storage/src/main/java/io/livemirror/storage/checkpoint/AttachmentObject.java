package io.livemirror.storage.checkpoint;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.storage.SnapshotPin;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.ObjectOutput;
import io.livemirror.storage.object.UploadTerm;
import io.livemirror.storage.table.SourceContext;
import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The optional object that holds a checkpoint's {@linkplain io.livemirror.storage.CheckpointAttachments attachment}. */
final class AttachmentObject {
    private static final Logger LOGGER = LoggerFactory.getLogger(AttachmentObject.class);

    /** How long a checkpoint waits for its attachment after it has uploaded its files. */
    private static final long TIMEOUT_MILLIS = 1_000;

    private final SourceContext source;
    private final @Nullable Future<byte[]> content;

    /** For the replay thread, at the cut. */
    AttachmentObject(SourceContext source) {
        this.source = source;
        SnapshotPin pin = pinWatermark(source);
        content = pin == null ? null : source.attachments().startSaving(source.sourceId(), pin);
    }

    private static @Nullable SnapshotPin pinWatermark(SourceContext source) {
        return source.snapshots().pinSnapshot(source.snapshots().getWatermark());
    }

    /** Returns null if the checkpoint has no attachment. */
    @Nullable
    ObjectName uploadContent(UploadTerm term) throws IOException {
        byte[] bytes = awaitContent();
        if (bytes.length == 0) {
            return null;
        }
        try (ObjectOutput output = source.objects().createOutput()) {
            output.write(bytes);
            output.writeTrailer();
            return source.objects().uploadObject(output, term, ObjectName.Kind.AGGREGATES);
        }
    }

    private byte[] awaitContent() {
        try {
            return content == null ? new byte[0] : content.get(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } catch (ExecutionException | TimeoutException e) {
            LOGGER.debug("A checkpoint of sourceId={} omits its cached aggregates", source.sourceId(), e);
        }
        return new byte[0];
    }

    static void restoreContent(SourceContext source, ObjectName name) {
        try (SnapshotPin pin = pinWatermark(source)) {
            if (pin != null) {
                byte[] bytes = ObjectEnvelope.readPayload(
                        source.objects().readObjectOrCopy(name),
                        source.objects().formatKey(name));
                source.attachments().restoreContent(source.sourceId(), pin, bytes);
            }
        } catch (IOException | LivemirrorException e) {
            LOGGER.info("Restoring sourceId={} without its cached aggregates: {}", source.sourceId(), e.toString());
        }
    }
}
