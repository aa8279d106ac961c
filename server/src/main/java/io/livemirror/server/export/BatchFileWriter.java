package io.livemirror.server.export;

import io.livemirror.core.type.DataType;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Writes rows whose values are in PostgreSQL's text format. */
interface RowFileWriter extends Closeable {
    record Column(String name, DataType type) {}

    void writeRow(@Nullable String[] values) throws IOException;
}
