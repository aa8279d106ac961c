package io.livemirror.core.file;

import io.livemirror.core.encoding.EncodedColumn;

/** The rows of {@code column} at the first {@code count} of {@code rowIndexes}. */
public record ColumnSlice(EncodedColumn column, int[] rowIndexes, int count) {}
