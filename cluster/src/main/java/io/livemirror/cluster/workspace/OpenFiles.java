package io.livemirror.cluster.workspace;

import io.livemirror.catalog.TableFile;
import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.file.CheckedFile;
import io.livemirror.core.file.DataFile;
import io.livemirror.core.file.FooterBudget;
import io.livemirror.core.io.ReadableFile;
import io.livemirror.execution.scan.GatewayTables;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.storage.RowGroupReader;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Keeps recently read table files open, so that their blocks stay in the buffer pool. Thread-safe. */
final class OpenFiles {
    private static final int MAX_FILE_COUNT = 2048;

    private final ObjectStore objectStore;
    private final BufferPool pool;

    /** In order of last use. It holds one reference to each entry. */
    private final LinkedHashMap<String, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

    private record Entry(CheckedFile content, DataFile file, AtomicInteger referenceCount) {
        void releaseReference() {
            if (referenceCount.decrementAndGet() == 0) {
                file.releaseBuffers();
                content.close();
            }
        }
    }

    OpenFiles(ObjectStore objectStore, BufferPool pool) {
        this.objectStore = objectStore;
        this.pool = pool;
    }

    /** {@code fileIndex} is the position of {@code file} in its table, from which the row ids derive. */
    RowGroupReader openReader(TableFile file, int fileIndex) {
        Entry entry = file.content() == null ? acquireEntry(file) : openEntry(file);
        Map<Integer, EncodedColumn> columns = new HashMap<>();
        return new RowGroupReader() {
            @Override
            public @Nullable EncodedColumn findColumn(int columnId) {
                return columnId == GatewayTables.ROW_ID_COLUMN.id()
                        ? new RowIdColumn(fileIndex, file.rowCount())
                        : columns.computeIfAbsent(columnId, _ -> entry.file.openColumn(columnId, pool));
            }

            // A file is never newer than the table version that lists it.
            @Override
            public int getSchemaVersion() {
                return 0;
            }

            @Override
            public void close() {
                columns.values().forEach(EncodedColumn::releaseBlocks);
                entry.releaseReference();
            }
        };
    }

    /** Closes all other files once their readers have ended. */
    synchronized void retainFiles(Set<String> keys) {
        for (Iterator<Map.Entry<String, Entry>> iterator = entries.entrySet().iterator(); iterator.hasNext(); ) {
            Map.Entry<String, Entry> cached = iterator.next();
            if (!keys.contains(cached.getKey())) {
                cached.getValue().releaseReference();
                iterator.remove();
            }
        }
    }

    private Entry acquireEntry(TableFile file) {
        synchronized (this) {
            Entry cached = entries.get(file.key());
            if (cached != null) {
                cached.referenceCount.incrementAndGet();
                return cached;
            }
        }
        Entry opened = openEntry(file);
        opened.file.limitFooter(FooterBudget.SYSTEM);
        synchronized (this) {
            if (entries.putIfAbsent(file.key(), opened) == null) {
                opened.referenceCount.incrementAndGet();
            }
            if (entries.size() > MAX_FILE_COUNT) {
                entries.pollFirstEntry().getValue().releaseReference();
            }
        }
        return opened;
    }

    private Entry openEntry(TableFile file) {
        byte[] bytes = file.content();
        CheckedFile content;
        try {
            content = new CheckedFile(
                    bytes == null
                            ? objectStore.open(file.key(), ObjectStore.Caching.BACKGROUND)
                            : ReadableFile.wrapSegment(MemorySegment.ofArray(bytes)),
                    file.key());
        } catch (NoSuchFileException _) {
            throw UnreadableFileException.createMissing(file.key());
        } catch (IOException e) {
            throw new LivemirrorException(SqlState.IO_ERROR, "cannot open object %s: %s".formatted(file.key(), e), e);
        }
        try {
            return new Entry(content, DataFile.open(content), new AtomicInteger(1));
        } catch (RuntimeException e) {
            content.close();
            throw e;
        }
    }
}
