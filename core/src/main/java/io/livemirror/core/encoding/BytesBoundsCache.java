package io.livemirror.core.encoding;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The {@link BytesBounds} of one file's columns, computed on first use. Thread-safe. */
public final class BytesBoundsCache {
    private final Map<Integer, BytesBounds> boundsByColumnId = new ConcurrentHashMap<>(0);

    /** Other threads get no bounds while one computes them. */
    public BytesBounds getBounds(int columnId, IntFunction<@Nullable EncodedColumn> columns) {
        BytesBounds bounds = boundsByColumnId.putIfAbsent(columnId, BytesBounds.NONE);
        if (bounds != null) {
            return bounds;
        }
        try {
            bounds = BytesBounds.computeBounds(Objects.requireNonNull(columns.apply(columnId)));
        } catch (RuntimeException e) {
            boundsByColumnId.remove(columnId);
            throw e;
        }
        boundsByColumnId.put(columnId, bounds);
        return bounds;
    }
}
