package io.livemirror.storage.secondary;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.vector.ColumnVector;
import java.util.List;

/** Maps the values of some columns to the code of an index entry. Equal values have equal codes, and equal coders give equal codes. */
public interface RowCoder {
    List<ColumnSchema> columns();

    /** {@code values} are in their stored representation. */
    long[] computeCodes(ColumnVector[] values, int rowCount);
}
