package io.livemirror.storage.rowgroup;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.file.RecordCopy;
import io.livemirror.core.file.RowRecords;
import io.livemirror.core.io.ReadableFile;
import io.livemirror.storage.object.RowCopyFiles;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Owns the {@link RecordCopy} of a data file without records. It is only a cache: after any failure, readers use the columns. Thread-safe. */
public final class RowCopy implements AutoCloseable {
    private final FileData data;
    private final ReadableFile file;
    private final RowCopyFiles files;
    private volatile @Nullable RowRecords records;
    private volatile boolean isUnreadable;

    /** Takes over {@code file}, and opens it on first use. */
    public RowCopy(FileData data, ReadableFile file, RowCopyFiles files) {
        this.data = data;
        this.file = file;
        this.files = files;
    }

    /** Returns the key of a row group's copy in {@link RowCopyFiles}. */
    public static String formatKey(int sourceId, int tableId, RowGroup group) {
        return sourceId + "-" + tableId + "-" + group.getFirstRowId() + "-"
                + group.getData().getByteSize();
    }

    /** Gives restored row groups the copies of an earlier process, and passes the columns of each to {@code listener}. */
    public static void adoptEarlierCopies(
            RowCopyFiles files, int sourceId, int tableId, List<RowGroup> groups, Consumer<List<Integer>> listener) {
        for (RowGroup group : groups) {
            if (group.getData() instanceof FileData data) {
                files.adoptFile(formatKey(sourceId, tableId, group), (file, columnIds) -> {
                    data.replaceRowCopy(new RowCopy(data, file, files), columnIds);
                    listener.accept(columnIds);
                });
            }
        }
    }

    public boolean isDamaged() {
        RowRecords opened = records;
        return isUnreadable || (opened != null && opened.hasFailedRead());
    }

    @Nullable
    RowRecords findRecords() {
        if (records == null && !isUnreadable) {
            try {
                records = data.openRecordCopy(file);
            } catch (LivemirrorException _) {
                isUnreadable = true;
            }
        }
        return records;
    }

    @Override
    public void close() {
        RowRecords opened = records;
        if (opened != null) {
            opened.releasePages();
        }
        files.releaseFile(file);
    }
}
