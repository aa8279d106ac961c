package io.livemirror.storage.maintenance;

import io.livemirror.core.vector.Vectors;
import io.livemirror.storage.object.ObjectOutput;
import io.livemirror.storage.rowgroup.FileData;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.rowgroup.RowReader;
import io.livemirror.storage.rowgroup.RowSelection;
import io.livemirror.storage.rowgroup.WriteBuffer;
import io.livemirror.storage.table.SourceContext;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Moves a replaced write buffer, which only old pins still read, to a local file with the same row indexes. */
final class BufferSpillTask implements Task {
    private final SourceContext context;
    private final RowGroup group;
    private @Nullable FileData file;

    BufferSpillTask(SourceContext context, RowGroup group) {
        this.context = context;
        this.group = group;
        group.setReserved(true);
    }

    /** A buffer is empty if its table became unreadable during its first batch. */
    static boolean canSpill(RowGroup group) {
        return group.isInMemory() && group.getEndRowIndex() > 0;
    }

    /** Spills the {@code buffers} of a closed store, which has no replay thread, because its successor needs their memory. */
    static void spillAfterClose(SourceContext context, List<RowGroup> buffers) {
        for (RowGroup buffer : buffers) {
            try (RowReader reader = buffer.tryOpenData()) {
                FileData copy = reader == null ? null : writeCopy(context, buffer, reader);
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

    private static FileData writeCopy(SourceContext context, RowGroup buffer, RowReader reader) throws IOException {
        RowSelection rows =
                new RowSelection(reader, buffer.getRowIds(), Vectors.createRange(0, buffer.getEndRowIndex()));
        try (ObjectOutput output = context.objects().createOutput()) {
            // The file lasts only as long as a pin, and memory is waiting for it, so it is not compressed.
            FileData.writeFile(output, ((WriteBuffer) reader).getSchema(), null, List.of(rows));
            return FileData.openLocally(
                    context.objects(), output, "pinned write buffer of sourceId=" + context.sourceId());
        }
    }

    @Override
    public void prepare() throws IOException {
        try (RowReader reader = group.openData()) {
            file = writeCopy(context, group, reader);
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
