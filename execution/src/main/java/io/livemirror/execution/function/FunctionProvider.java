package io.livemirror.execution.function;

import java.util.ServiceLoader;

/** Adds functions from a later module, such as those of {@code pg_catalog}. Found through {@link ServiceLoader}. */
public interface FunctionProvider {
    void registerFunctions(FunctionRegistry registry);
}
