package io.livemirror.storage.memory;

import io.livemirror.core.io.ReadableFile;
import io.livemirror.core.memory.NativeMemory;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A write-back cache of local files in native memory. A node that is behind creates many that last for seconds, and writing them
 * would delay its log further. The oldest go to the disk once memory is short, or after two minutes. Thread-safe.
 */
public final class SpillCache {
    private static final long MAX_AGE_NANOS = TimeUnit.MINUTES.toNanos(2);
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final MemoryAccount account;
    private final LongSupplier capacityBytes;
    private final Executor background;
    private final SequencedSet<CachedFile> files = new LinkedHashSet<>();
    /** The argument of the last {@link #startEviction}. */
    private long nowNanos;

    private @Nullable Long failureNanos;
    private boolean isEvicting;

    /** Writes a file's content to the disk. */
    public interface Writer {
        ReadableFile writeFile(MemorySegment content) throws IOException;
    }

    SpillCache(MemoryAccount account, LongSupplier capacityBytes, Executor background) {
        this.account = account;
        this.capacityBytes = capacityBytes;
        this.background = background;
    }

    /** Returns a copy of {@code content}, or null if that does not fit. */
    public @Nullable ReadableFile tryAddFile(MemorySegment content, Writer writer) {
        if (account.getUsedBytes() + content.byteSize() > capacityBytes.getAsLong()) {
            return null;
        }
        CachedFile file = new CachedFile(content, writer);
        synchronized (this) {
            file.createdNanos = nowNanos;
            files.add(file);
        }
        return file;
    }

    /** Starts writing the files that are due. Call it several times a second. */
    public void startEviction(long monotonicNanos) {
        synchronized (this) {
            nowNanos = monotonicNanos;
            if (isEvicting || !hasDueFile() || (failureNanos != null && nowNanos - failureNanos < RETRY_NANOS)) {
                return;
            }
            isEvicting = true;
        }
        background.execute(this::evictFiles);
    }

    private boolean hasDueFile() {
        return !files.isEmpty()
                && (nowNanos - files.getFirst().createdNanos >= MAX_AGE_NANOS
                        || account.getUsedBytes() > capacityBytes.getAsLong());
    }

    /** A file is closed only after its removal from {@link #files}, so it can still be referenced. */
    private synchronized @Nullable CachedFile referenceDueFile() {
        return hasDueFile() && files.getFirst().tryAddReference() ? files.getFirst() : null;
    }

    private synchronized void removeFile(CachedFile file) {
        files.remove(file);
    }

    private void evictFiles() {
        boolean hasFailed = true;
        try {
            for (CachedFile file = referenceDueFile(); file != null; file = referenceDueFile()) {
                try {
                    file.moveToDisk();
                    removeFile(file);
                } finally {
                    file.releaseReference();
                }
            }
            hasFailed = false;
        } catch (IOException e) {
            LoggerFactory.getLogger(SpillCache.class).warn("Cannot write a local file: {}", e.toString());
        } finally {
            synchronized (this) {
                isEvicting = false;
                failureNanos = hasFailed ? nowNanos : null;
            }
        }
    }

    private final class CachedFile extends ReferenceCounted implements ReadableFile {
        long createdNanos;
        private final Writer writer;
        private final MemorySegment content;
        private @Nullable ReadableFile diskFile;

        CachedFile(MemorySegment source, Writer writer) {
            this.writer = writer;
            content = NativeMemory.getSegment(account.allocateBytes(source.byteSize()), source.byteSize())
                    .copyFrom(source);
        }

        void moveToDisk() throws IOException {
            ReadableFile written = writer.writeFile(content);
            synchronized (this) {
                diskFile = written;
            }
            account.freeBytes(content.address(), content.byteSize());
        }

        @Override
        public long getByteSize() {
            return content.byteSize();
        }

        @Override
        public void readBytes(long position, MemorySegment target) throws IOException {
            if (!tryAddReference()) {
                throw new IOException("the local file is closed");
            }
            try {
                ReadableFile file;
                synchronized (this) {
                    file = diskFile;
                    if (file == null) {
                        ReadableFile.wrapSegment(content).readBytes(position, target);
                        return;
                    }
                }
                file.readBytes(position, target);
            } finally {
                releaseReference();
            }
        }

        @Override
        public void close() {
            removeFile(this);
            releaseReference();
        }

        @Override
        protected synchronized void freeResources() {
            if (diskFile == null) {
                account.freeBytes(content.address(), content.byteSize());
            } else {
                diskFile.close();
            }
        }
    }
}
