package io.livemirror.storage.maintenance;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.vector.Vectors;
import io.livemirror.storage.object.ObjectOutput;
import io.livemirror.storage.rowgroup.FileData;
import io.livemirror.storage.rowgroup.FlushedBuffer;
import io.livemirror.storage.rowgroup.RowData;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.rowgroup.RowReader;
import io.livemirror.storage.rowgroup.RowSelection;
import io.livemirror.storage.rowgroup.WriteBuffer;
import io.livemirror.storage.table.SourceContext;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Replaces a write buffer that only old pins still read with a {@link FlushedBuffer}, or else with a local file. */
final class BufferSpillTask implements Task {
    private final SourceContext context;
    private final RowGroup group;
    private final @Nullable RowGroup successor;
    private @Nullable RowData file;

    /** The job's pin keeps {@code successor}, which is current. */
    BufferSpillTask(SourceContext context, RowGroup group, @Nullable RowGroup successor) {
        this.context = context;
        this.group = group;
        this.successor = successor;
        group.setReserved(true);
    }

    /** Spills the {@code buffers} of a closed store, which has no replay thread, because its successor needs their memory. */
    static void spillAfterClose(SourceContext context, List<RowGroup> buffers) {
        for (RowGroup buffer : buffers) {
            try (RowReader reader = buffer.tryOpenData()) {
                FileData copy = reader == null
                        ? null
                        : writeCopy(context, buffer, reader, Vectors.createRange(0, buffer.getEndRowIndex()));
                if (copy != null && !context.snapshots().getRetiredParts().tryReplaceData(buffer, copy)) {
                    copy.releaseReference();
                }
            } catch (IOException e) {
                LoggerFactory.getLogger(BufferSpillTask.class)
                        .warn(
                                "Cannot spill the pinned write buffers of sourceId={}: {}",
                                context.sourceId(),
                                e.toString());
                return;
            }
        }
    }

    private static FileData writeCopy(SourceContext context, RowGroup buffer, RowReader reader, int[] rowIndexes)
            throws IOException {
        RowSelection rows = new RowSelection(reader, buffer.getRowIds(), rowIndexes);
        try (ObjectOutput output = context.objects().createOutput()) {
            output.setSpillKind("pinned");
            output.setSpillCache(context.budget().getSpillCache());
            // The file lasts only as long as a pin, and memory is waiting for it, so it is not compressed.
            FileData.writeFile(output, ((WriteBuffer) reader).getSchema(), null, List.of(rows));
            return FileData.openLocally(
                    context.objects(), output, "pinned write buffer of sourceId=" + context.sourceId());
        }
    }

    @Override
    public void prepare() throws IOException {
        try (RowReader reader = group.openData()) {
            file = successor == null ? null : tryShareRows(reader, successor);
            if (file == null) {
                file = writeCopy(context, group, reader, Vectors.createRange(0, group.getEndRowIndex()));
            }
        }
    }

    /** Returns null if the row ids of {@code base} are unreadable. */
    private @Nullable RowData tryShareRows(RowReader reader, RowGroup base) throws IOException {
        try {
            return new FlushedBuffer(
                    group, (WriteBuffer) reader, base, rowIndexes -> writeCopy(context, group, reader, rowIndexes));
        } catch (LivemirrorException _) {
            return null;
        }
    }

    @Override
    public void install() {
        if (file != null) {
            group.replaceData(file);
            file = null;
        }
    }

    @Override
    public void release() {
        group.setReserved(false);
        if (file != null) {
            file.releaseReference();
        }
    }
}
