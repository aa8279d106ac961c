package io.livemirror.log.wal;

import io.livemirror.core.io.DiskFile;
import java.nio.file.Path;

/** One use of a segment file. Each reuse of the file has a higher generation and a new random salt. */
final class Segment {
    final Path path;
    final DiskFile file;
    final long generation;
    final long salt;

    /** The end of the last durable frame. Only the writing thread uses it. */
    int endOffset;

    Segment(Path path, DiskFile file, long generation, long salt) {
        this.path = path;
        this.file = file;
        this.generation = generation;
        this.salt = salt;
    }

    /** Returns a position that orders all offsets of all generations. */
    long computePosition(int offset) {
        return generation << Integer.SIZE | offset;
    }

    static long extractGeneration(long position) {
        return position >>> Integer.SIZE;
    }

    static int extractOffset(long position) {
        return (int) position;
    }
}
