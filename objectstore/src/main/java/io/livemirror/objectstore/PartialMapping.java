package io.livemirror.objectstore;

import io.livemirror.core.file.RangeLoader;
import java.lang.foreign.MemorySegment;
import java.util.function.BooleanSupplier;

/** A mapped object, of which only the ranges that have been loaded may be read. The defaults describe a complete one. */
public interface PartialMapping extends RangeLoader {
    /** When the bytes that no reader has asked for are fetched. They are fetched only while the cache has room. */
    enum Download {
        IMMEDIATE,
        BACKGROUND
    }

    static PartialMapping wrapComplete(MemorySegment segment) {
        return () -> segment;
    }

    MemorySegment getSegment();

    /**
     * Lets the cache evict the bytes before {@code endOffset} while {@code hasReaders} is false. A reader must make that
     * true, with a volatile write, before it checks {@link #getGeneration}.
     */
    default void allowEviction(long endOffset, BooleanSupplier hasReaders) {}
}
