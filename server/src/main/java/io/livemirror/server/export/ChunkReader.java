package io.livemirror.server.export;

import io.livemirror.core.batch.BatchStream;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Reads a query's result as column batches, in chunks of the size of a Parquet row group. */
final class ChunkReader {
    private static final int CHUNK_ROW_COUNT = 1 << 17;
    private static final int CHUNK_BYTES = 16 << 20;

    private final CopyOut copy;
    private final List<DataType> types;
    private long rowCount;

    ChunkReader(PGConnection connection, String query) throws SQLException {
        // The line feed ends a trailing comment.
        copy = connection
                .getCopyAPI()
                .copyOut("COPY (" + query.replaceFirst("[;\\s]+$", "") + "\n) TO STDOUT (FORMAT batches)");
        types = BatchStream.decodeHeader(Objects.requireNonNull(copy.readFromCopy()));
    }

    List<DataType> getTypes() {
        return types;
    }

    long getRowCount() {
        return rowCount;
    }

    /** Returns no batches at the end of the result. */
    List<Batch> readChunk() throws SQLException {
        List<Batch> batches = new ArrayList<>();
        long endRowCount = rowCount + CHUNK_ROW_COUNT;
        long byteCount = 0;
        while (copy.isActive() && rowCount < endRowCount && byteCount < CHUNK_BYTES) {
            byte[] message = copy.readFromCopy();
            if (message == null) {
                break;
            }
            Batch batch = BatchStream.decodeBatch(message);
            if (batch.rowCount() > 0) {
                batches.add(batch);
                rowCount += batch.rowCount();
                byteCount += message.length;
            }
        }
        return batches;
    }
}
