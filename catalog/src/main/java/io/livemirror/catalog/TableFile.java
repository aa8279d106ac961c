package io.livemirror.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable data file of a {@link WritableTable}.
 *
 * @param content the bytes of a small file that only its session has seen; null once the object {@code key} exists
 */
public record TableFile(
        String key,
        int rowCount,
        long byteCount,
        @JsonInclude(JsonInclude.Include.NON_NULL) byte @Nullable [] content) {
    /** A key continues with the id of the node that wrote the file, a slash, the {@linkplain WritableTable#formatFileTag tag} of its table, a dot and a UUID. */
    public static final String KEY_PREFIX = "workspaces/";

    public static final String TEMPORARY_TAG = "temporary";

    public TableFile withoutContent() {
        return content == null ? this : new TableFile(key, rowCount, byteCount, null);
    }

    public static long sumBytes(List<TableFile> files) {
        return files.stream().mapToLong(TableFile::byteCount).sum();
    }
}
