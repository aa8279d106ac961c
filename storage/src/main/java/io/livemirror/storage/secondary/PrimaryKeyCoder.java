package io.livemirror.storage.secondary;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.storage.index.KeyCoder;
import java.util.List;

/** The codes of the primary index, for the recent rows whose keys only the replay thread's hash table has. */
public record PrimaryKeyCoder(KeyCoder coder) implements RowCoder {
    @Override
    public List<ColumnSchema> columns() {
        return coder.getColumns();
    }

    @Override
    public long[] computeCodes(ColumnVector[] values, int rowCount) {
        long[] codes = new long[rowCount];
        coder.computeCodes(coder.normalizeKeys(values, rowCount), 0, rowCount, codes, 0);
        return codes;
    }
}
