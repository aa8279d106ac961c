package io.livemirror.log.wal;

import io.livemirror.core.io.Disk;
import io.livemirror.core.io.DiskFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;

/** A growing, block-aligned native buffer for direct I/O. One thread at a time uses it. */
final class BlockBuffer {
    /** Reading a whole segment at once would fill the device's queue, and delay the log writes of other processes. */
    private static final int MAX_READ_BYTES = 1 << 20;

    private ByteBuffer buffer = ByteBuffer.allocate(0);

    /** Returns a cleared buffer whose limit is {@code byteCount} rounded up to whole blocks. */
    ByteBuffer prepare(int byteCount) {
        int alignedBytes = WalFormat.alignToBlock(byteCount);
        if (buffer.capacity() < alignedBytes) {
            buffer = Arena.ofAuto()
                    .allocate(WalFormat.alignToBlock(alignedBytes + alignedBytes / 2), Disk.BLOCK_BYTES)
                    .asByteBuffer();
        }
        return buffer.clear().limit(alignedBytes);
    }

    /** Returns the blocks of {@code file} that hold {@code byteCount} bytes from the aligned {@code offset}. */
    ByteBuffer read(DiskFile file, int offset, int byteCount) throws IOException {
        ByteBuffer target = prepare(byteCount);
        int alignedBytes = target.limit();
        while (target.position() < alignedBytes) {
            file.read(
                    offset + target.position(),
                    target.limit(Math.min(alignedBytes, target.position() + MAX_READ_BYTES)));
        }
        return target.flip();
    }
}
