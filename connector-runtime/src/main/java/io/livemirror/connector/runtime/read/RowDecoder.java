package io.livemirror.connector.runtime.read;

import io.livemirror.protocol.change.ChangeRow;
import java.util.List;

/** Decodes the rows of a {@link TableReader}. One thread at a time uses it. */
public interface RowDecoder {
    /** Sets {@code row}, which may then refer to {@code encodedRow}. It can overwrite that array. */
    void decodeRow(byte[] encodedRow, ChangeRow row);

    /** Returns the key in the form of {@link ChangeDecoder#readKeys}, and leaves {@code encodedRow} unchanged. */
    List<String> readKey(byte[] encodedRow);
}
