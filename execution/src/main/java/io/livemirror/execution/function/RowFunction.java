package io.livemirror.execution.function;

import io.livemirror.core.type.Values;
import org.jspecify.annotations.Nullable;

/** A function over one row of boxed values. */
@FunctionalInterface
public interface RowFunction {
    /** Returns a value of the class that {@link Values} names for the result type, or null. */
    @Nullable
    Object apply(Arguments arguments);
}
