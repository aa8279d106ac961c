package io.livemirror.core.libc;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** Looks up the functions of the C library. */
final class Libc {
    private Libc() {}

    static MethodHandle getFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }

    /** Returns null on other systems. */
    static @Nullable MethodHandle findLinuxFunction(
            String name, FunctionDescriptor descriptor, Linker.Option... options) {
        return "Linux".equals(System.getProperty("os.name")) ? getFunction(name, descriptor, options) : null;
    }
}
