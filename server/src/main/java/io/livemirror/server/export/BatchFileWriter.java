package io.livemirror.server.export;

import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** Writes column batches to a file, in chunks that are encoded in parallel and then appended in order. */
interface BatchFileWriter extends Closeable {
    record Column(String name, DataType type) {}

    @FunctionalInterface
    interface EncodedChunk {
        void appendToFile() throws IOException;
    }

    /** Any thread may call this. */
    EncodedChunk encodeChunk(List<Batch> batches);
}
