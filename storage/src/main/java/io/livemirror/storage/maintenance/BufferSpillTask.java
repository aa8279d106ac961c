package io.livemirror.storage.maintenance;

import io.livemirror.core.vector.Vectors;
import io.livemirror.storage.object.ObjectOutput;
import io.livemirror.storage.rowgroup.FileData;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.rowgroup.RowSelection;
import io.livemirror.storage.rowgroup.WriteBuffer;
import io.livemirror.storage.table.SourceContext;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

    @Override
    public void prepare() throws IOException {
        int[] rowIndexes = Vectors.createRange(0, group.getEndRowIndex());
        try (RowSelection rows = new RowSelection(group.openData(), group.getRowIds(), rowIndexes);
                ObjectOutput output = context.objects().createOutput()) {
            // The file lasts only as long as a pin, and memory is waiting for it, so it is not compressed.
            FileData.writeFile(output, ((WriteBuffer) rows.data()).getSchema(), null, List.of(rows));
            file = FileData.openLocally(
                    context.objects(), output, "pinned write buffer of sourceId=" + context.sourceId());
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
