package io.livemirror.core.io;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file with positional access, which any thread may use. */
public interface DiskFile extends Closeable {
    /** Fills the remainder of {@code target} from {@code position}, or throws {@link java.io.EOFException}. */
    void read(long position, ByteBuffer target) throws IOException;

    /** Writes the remainder of {@code source} at {@code position}. */
    void write(long position, ByteBuffer source) throws IOException;

    /** Makes all earlier writes durable. After a failure their state is unknown, so it must not be retried. */
    void sync() throws IOException;

    long getSizeBytes() throws IOException;
}
