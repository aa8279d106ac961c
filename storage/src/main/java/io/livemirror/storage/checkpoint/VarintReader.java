package io.livemirror.storage.checkpoint;

import io.livemirror.core.file.SequentialReader;

/** Reads an object's payload from its start. */
final class VarintReader {
    private final SequentialReader payload;
    private long position;

    VarintReader(SequentialReader payload) {
        this.payload = payload;
    }

    long getPosition() {
        return position;
    }

    void setPosition(long newPosition) {
        position = newPosition;
    }

    long readVarint() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = (byte) payload.readLong(position++);
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    int readInt() {
        return Math.toIntExact(readVarint());
    }

    byte[] readBytes(int byteCount) {
        byte[] bytes = new byte[byteCount];
        for (int index = 0; index < byteCount; index++) {
            bytes[index] = (byte) payload.readLong(position++);
        }
        return bytes;
    }
}
