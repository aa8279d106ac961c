package io.livemirror.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable data file of a {@link WritableTable}.
 *
 * @param content the bytes of a small file that only its session has seen; null once the object {@code key} exists
 * @param labelMaps for the enum columns whose values a source has renamed since the file was written
 */
public record TableFile(
        String key,
        int rowCount,
        long byteCount,
        @JsonInclude(JsonInclude.Include.NON_NULL) byte @Nullable [] content,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<LabelMap> labelMaps) {
    /** A key continues with the id of the node that wrote the file, a slash, the {@linkplain WritableTable#formatFileTag tag} of its table, a dot and a UUID. */
    public static final String KEY_PREFIX = "workspaces/";

    public static final String TEMPORARY_TAG = "temporary";

    public TableFile {
        labelMaps = labelMaps == null ? List.of() : List.copyOf(labelMaps);
    }

    public TableFile(String key, int rowCount, long byteCount, byte @Nullable [] content) {
        this(key, rowCount, byteCount, content, List.of());
    }

    public @Nullable LabelMap findLabelMap(int columnId) {
        return labelMaps.stream()
                .filter(map -> map.columnId() == columnId)
                .findFirst()
                .orElse(null);
    }

    /** Returns this file with {@code next} applied after its column's earlier renames. */
    public TableFile withRenamedLabels(LabelMap next) {
        LabelMap earlier = findLabelMap(next.columnId());
        List<LabelMap> maps = new ArrayList<>(labelMaps);
        maps.remove(earlier);
        maps.add(earlier == null ? next : earlier.appendRenames(next));
        return new TableFile(key, rowCount, byteCount, content, maps);
    }

    public static long sumRows(List<TableFile> files) {
        return files.stream().mapToLong(TableFile::rowCount).sum();
    }

    public TableFile withoutContent() {
        return content == null ? this : new TableFile(key, rowCount, byteCount, null, labelMaps);
    }

    public static long sumBytes(List<TableFile> files) {
        return files.stream().mapToLong(TableFile::byteCount).sum();
    }
}
