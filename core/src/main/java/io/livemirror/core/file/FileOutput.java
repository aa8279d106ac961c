package io.livemirror.core.file;

import io.livemirror.core.Checksums;
import io.livemirror.core.file.FileFormat.Extent;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/** The buffered output of a data file, which counts its bytes. It never closes its target. */
final class FileOutput extends OutputStream {
    private static final byte[] ZEROS = new byte[RecordPages.PAGE_BYTES];

    private final OutputStream target;
    private long position;

    FileOutput(OutputStream target, int bufferBytes) {
        this.target = new BufferedOutputStream(target, bufferBytes);
    }

    long getPosition() {
        return position;
    }

    @Override
    public void write(int value) throws IOException {
        target.write(value);
        position++;
    }

    @Override
    public void write(byte[] data, int offset, int length) throws IOException {
        target.write(data, offset, length);
        position += length;
    }

    @Override
    public void flush() throws IOException {
        target.flush();
    }

    /** {@code alignment} is a power of two, up to the size of a page. */
    void alignPosition(int alignment) throws IOException {
        write(ZEROS, 0, (int) (-position & (alignment - 1)));
    }

    /** Writes the bytes before the position of {@code buffer}. */
    @SuppressWarnings("ByteBufferBackingArray")
    Extent writeExtent(ByteBuffer buffer) throws IOException {
        return writeExtent(buffer.array(), buffer.position());
    }

    Extent writeExtent(byte[] data, int size) throws IOException {
        Extent extent = new Extent(position, size, Checksums.computeChecksum(data, 0, size));
        write(data, 0, size);
        return extent;
    }
}
