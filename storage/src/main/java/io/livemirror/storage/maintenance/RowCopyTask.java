package io.livemirror.storage.maintenance;

import io.livemirror.storage.object.ObjectOutput;
import io.livemirror.storage.object.RowCopyFiles;
import io.livemirror.storage.rowgroup.FileData;
import io.livemirror.storage.rowgroup.RowCopy;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.rowgroup.RowReader;
import io.livemirror.storage.table.SourceContext;
import java.io.IOException;
import java.util.List;

/** Gives each of some files a {@link RowCopy} of {@code columnIds}. A copy changes no answer, so each is used as soon as it is written. */
record RowCopyTask(SourceContext context, int tableId, List<RowGroup> groups, List<Integer> columnIds) implements Task {
    @Override
    public void prepare() throws IOException {
        for (RowGroup group : groups) {
            try (RowReader reference = group.tryOpenData()) {
                if (reference != null && group.getData() instanceof FileData file) {
                    file.replaceRowCopy(writeCopy(group, file), columnIds);
                }
            }
        }
    }

    private RowCopy writeCopy(RowGroup group, FileData file) throws IOException {
        RowCopyFiles files = context.objects().getRowCopyFiles();
        try (ObjectOutput output =
                files.createOutput(RowCopy.formatKey(context.sourceId(), tableId, group), columnIds)) {
            output.setSpillKind("row_copy");
            file.writeRecordCopy(columnIds, output);
            return new RowCopy(file, output.openLocalFile(), files);
        }
    }

    @Override
    public void install() {}
}
