package io.livemirror.objectstore;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.livemirror.core.io.Disk;
import io.livemirror.core.io.DiskFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The sparse local file of one object. It has the object's key as its name only while it has no hole, so a restart keeps
 * the complete files and needs no record of the others' ranges. Thread-safe.
 */
final class CacheFile {
    /** Only Linux can free a part of a file. */
    static final boolean SUPPORTS_HOLES = "Linux".equals(System.getProperty("os.name"));

    private final Path completePath;
    private final Path partialPath;
    private @Nullable Path currentPath;

    CacheFile(Path completePath, Path partialPath, boolean isComplete) {
        this.completePath = completePath;
        this.partialPath = partialPath;
        currentPath = isComplete ? completePath : partialPath;
    }

    synchronized DiskFile openForWriting() throws IOException {
        return Disk.LOCAL.openFile(getPath());
    }

    synchronized MemorySegment mapFile(Arena arena) throws IOException {
        return Disk.LOCAL.mapFile(getPath(), arena);
    }

    synchronized void markComplete() throws IOException {
        if (partialPath.equals(currentPath)) {
            Files.createDirectories(Objects.requireNonNull(completePath.getParent()));
            currentPath = Files.move(partialPath, completePath, ATOMIC_MOVE);
        }
    }

    /** Frees a range, which then reads as zeros. */
    synchronized void punchHole(long start, long end) throws IOException {
        if (getPath().equals(completePath)) {
            currentPath = Files.move(completePath, partialPath, ATOMIC_MOVE);
        }
        if (!SystemCalls.punchHole(partialPath, start, end - start)) {
            throw new IOException(
                    "cannot punch a hole in %s; its file system must support that".formatted(partialPath));
        }
    }

    synchronized void deleteFile() throws IOException {
        if (currentPath != null) {
            Files.deleteIfExists(currentPath);
            currentPath = null;
        }
    }

    private Path getPath() throws NoSuchFileException {
        if (currentPath == null) {
            throw new NoSuchFileException(completePath.toString(), null, "the object has been deleted");
        }
        return currentPath;
    }

    private static final class SystemCalls {
        private static final int O_WRONLY = 1;
        private static final int FALLOC_FL_KEEP_SIZE = 1;
        private static final int FALLOC_FL_PUNCH_HOLE = 2;
        private static final MethodHandle OPEN =
                findFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
        private static final MethodHandle FALLOCATE =
                findFunction("fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));
        private static final MethodHandle CLOSE = findFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

        private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
            Linker linker = Linker.nativeLinker();
            return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
        }

        static boolean punchHole(Path path, long offset, long length) throws IOException {
            try (Arena arena = Arena.ofConfined()) {
                int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_WRONLY);
                if (descriptor < 0) {
                    return false;
                }
                int status = (int)
                        FALLOCATE.invokeExact(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, length);
                int unusedStatus = (int) CLOSE.invokeExact(descriptor);
                return status == 0;
            } catch (Throwable e) {
                throw new IOException("fallocate failed for " + path, e);
            }
        }
    }
}
