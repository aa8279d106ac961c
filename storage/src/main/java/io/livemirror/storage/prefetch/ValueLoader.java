package io.livemirror.storage.prefetch;

import io.livemirror.core.file.FileColumn;
import io.livemirror.storage.memory.PageLoader;
import io.livemirror.storage.rowgroup.RowData;
import io.livemirror.storage.rowgroup.RowGroup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads the blocks of single values of data files in two parallel rounds: the columns' directories, then the blocks. */
final class ValueLoader implements AutoCloseable {
    private final Map<RowGroup, RowData> openData = new HashMap<>();
    private final List<Value> values = new ArrayList<>();

    private record Value(FileColumn column, int rowIndex) {}

    /** The caller must hold a pin on {@code group}. */
    void addValue(RowGroup group, int columnId, int rowIndex) {
        if (openData.computeIfAbsent(group, RowGroup::openData).findColumn(columnId) instanceof FileColumn column) {
            values.add(new Value(column, rowIndex));
        }
    }

    void loadValues(PageLoader pages) {
        values.forEach(value -> pages.requestSegment(value.column.locateMetadata()));
        pages.waitForRanges();
        values.forEach(value -> pages.requestSegment(value.column.locateBlock(value.rowIndex)));
        pages.waitForRanges();
    }

    @Override
    public void close() {
        openData.values().forEach(RowData::close);
    }
}
