package io.livemirror.storage.object;

import io.livemirror.storage.memory.ReferenceCounted;
import java.lang.foreign.MemorySegment;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A pack that is open on this node. Its open data files share one descriptor and one reference to the object. */
final class OpenPack extends ReferenceCounted implements VerifiedCopy {
    private final OpenObject object;
    private final Consumer<OpenPack> closeAction;
    private final Set<PackedFile> files = ConcurrentHashMap.newKeySet();

    OpenPack(OpenObject object, Consumer<OpenPack> closeAction) {
        this.object = object;
        this.closeAction = closeAction;
        object.retainFrom(0);
        object.verifiedCopy = this;
    }

    /** Returns a file that takes over one reference. */
    PackedFile openFile(RangeObject.Slice slice) {
        PackedFile file = new PackedFile(slice);
        files.add(file);
        return file;
    }

    @Override
    public void copyVerifiedBytes(long position, MemorySegment target) {
        for (PackedFile file : files) {
            VerifiedCopy copy = file.verifiedCopy;
            long start = Math.max(position, file.slice.offset());
            long end = Math.min(position + target.byteSize(), file.slice.offset() + file.slice.byteCount());
            if (copy != null && start < end) {
                copy.copyVerifiedBytes(start - file.slice.offset(), target.asSlice(start - position, end - start));
            }
        }
    }

    @Override
    protected void freeResources() {
        closeAction.accept(this);
        object.close();
    }

    /** One data file of the pack. */
    final class PackedFile extends FileSlice {
        volatile @Nullable VerifiedCopy verifiedCopy;

        private PackedFile(RangeObject.Slice slice) {
            super(object, slice);
        }

        @Override
        public void close() {
            files.remove(this);
            releaseReference();
        }
    }
}
