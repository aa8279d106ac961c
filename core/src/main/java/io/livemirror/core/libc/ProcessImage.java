package io.livemirror.core.libc;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** The program that this process runs. */
public final class ProcessImage {
    private ProcessImage() {}

    /** Replaces this process with {@code command}, so that a service manager's signals reach the node itself. */
    public static void replaceProcess(List<String> command) throws IOException {

        try (Arena arena = Arena.ofConfined()) {
            MemorySegment arguments = arena.allocate(ADDRESS, command.size() + 1L);
            for (int index = 0; index < command.size(); index++) {
                arguments.setAtIndex(ADDRESS, index, arena.allocateFrom(command.get(index)));
            }
            Libc.getFunction("execv", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS))
                    .invoke(arena.allocateFrom(command.getFirst()), arguments);
        } catch (Throwable e) {
            throw new IOException("cannot execute " + command.getFirst(), e);
        }
        throw new IOException("cannot execute " + command.getFirst());
    }
}
