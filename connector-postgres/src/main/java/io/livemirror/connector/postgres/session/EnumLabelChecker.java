package io.livemirror.connector.postgres.session;

import io.livemirror.connector.postgres.decode.TextTuple;
import io.livemirror.connector.runtime.schema.TableMapping.Layout;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeKind;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks the enum labels of a relation's changes against a reading of the catalog. A value that is added, used and renamed
 * between two readings looks new in the second, while the stream has its former label.
 */
final class EnumLabelChecker {
    private static final DataType LABEL_ARRAY = DataType.ofArray(DataType.TEXT);

    private record EnumColumn(int index, boolean isArray, Map<String, Integer> labelXids, Set<String> originalLabels) {}

    private final List<EnumColumn> columns;
    private final TextTuple oldTuple;
    private final TextTuple newTuple;

    private EnumLabelChecker(List<EnumColumn> columns, int columnCount) {
        this.columns = columns;
        oldTuple = new TextTuple(columnCount);
        newTuple = new TextTuple(columnCount);
    }

    /** Returns null if {@code layout} has no enum column. An enum inside another type reloads its table at any new value. */
    static @Nullable EnumLabelChecker createChecker(PublishedTable table, Layout layout) {
        List<EnumColumn> columns = new ArrayList<>();
        for (int index = 0; index < layout.columnNumbers().size(); index++) {
            PublishedColumn column = table.findColumn(layout.columnNumbers().get(index));
            if (column != null && !column.enumLabels().isEmpty()) {
                columns.add(new EnumColumn(
                        index,
                        column.type().kind() != TypeKind.ENUM,
                        table.mapLabelXids(column),
                        table.listOriginalLabels(column)));
            }
        }
        return columns.isEmpty()
                ? null
                : new EnumLabelChecker(columns, layout.columnNumbers().size());
    }

    /** Returns whether the reading, which has no xid from {@code nextXid} on, has each label from before transaction {@code xid}. */
    boolean hasKnownLabels(int xid, byte type, ByteBuffer body, int nextXid) {
        if (type == 'D') {
            return true;
        }
        TextTuple.readChange(type, body.duplicate(), oldTuple, newTuple);
        for (EnumColumn column : columns) {
            String text = newTuple.findText(column.index);
            if (text == null) {
                continue;
            }
            List<?> labels = column.isArray
                    ? (List<?>) TextFormat.parseObject(LABEL_ARRAY, text, ZoneOffset.UTC)
                    : List.of(text);
            for (Object label : labels) {
                Integer labelXid = column.labelXids.get(label);
                if (label != null
                        && !column.originalLabels.contains(label)
                        && (labelXid == null || (labelXid - xid >= 0 && labelXid - nextXid < 0))) {
                    return false;
                }
            }
        }
        return true;
    }
}
