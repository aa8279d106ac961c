package io.livemirror.core.io;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** An open file with positional access, which any thread may use. */
public interface DiskFile extends Closeable {

    /** Fills the remainder of {@code target} from {@code position}, or throws {@link java.io.EOFException}. */
    void read(long position, ByteBuffer target) throws IOException;

    /** Writes the remainder of {@code source} at {@code position}. */
    void write(long position, ByteBuffer source) throws IOException;

    /** Writes {@code content} at {@code position} durably, at the pace of a {@link WritePacer}. */
    default void writePaced(long position, MemorySegment content) throws IOException {
        WritePacer pacer = new WritePacer(this::sync, 0);
        for (long offset = 0; offset < content.byteSize(); ) {
            long chunkBytes = Math.min(IoScheduler.WRITE_BUDGET.getChunkBytes(), content.byteSize() - offset);
            write(position + offset, content.asSlice(offset, chunkBytes).asByteBuffer());
            pacer.recordWrite(chunkBytes);
            offset += chunkBytes;
        }
        pacer.syncWrites();
    }

    /** Makes all earlier writes durable. After a failure their state is unknown, so it must not be retried. */
    void sync() throws IOException;

    long getSizeBytes() throws IOException;
}
