package io.livemirror.storage.object;

import io.livemirror.core.io.LocalRange;
import io.livemirror.core.io.ReadableFile;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A source's object that is open on this node, which keeps it from being deleted. */
final class OpenObject implements ReadableFile {
    final ObjectName name;
    /** Null until the object has been opened. */
    volatile @Nullable ReadableFile file;

    volatile @Nullable VerifiedCopy verifiedCopy;
    private final Consumer<OpenObject> closeAction;

    OpenObject(ObjectName name, Consumer<OpenObject> closeAction) {
        this.name = name;
        this.closeAction = closeAction;
    }

    private ReadableFile getFile() {
        return Objects.requireNonNull(file);
    }

    @Override
    public long getByteSize() {
        return getFile().getByteSize();
    }

    @Override
    public void readBytes(long position, MemorySegment target) throws IOException {
        getFile().readBytes(position, target);
    }

    @Override
    public boolean loadRange(long start, long end) throws IOException {
        return getFile().loadRange(start, end);
    }

    @Override
    public @Nullable LocalRange findUncachedRange(long start, long end) {
        return getFile().findUncachedRange(start, end);
    }

    @Override
    public boolean isLocalRange(long start, long end) {
        return getFile().isLocalRange(start, end);
    }

    @Override
    public void requestRange(long start, long end) {
        getFile().requestRange(start, end);
    }

    @Override
    public double startReadAhead(long start, long end) {
        return getFile().startReadAhead(start, end);
    }

    @Override
    public void refreshRange(long start, long end) throws IOException {
        getFile().refreshRange(start, end);
    }

    @Override
    public void retainFrom(long position) {
        getFile().retainFrom(position);
    }

    @Override
    public void close() {
        if (file != null) {
            getFile().close();
        }
        closeAction.accept(this);
    }
}
