package io.livemirror.objectstore;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.livemirror.core.io.Disk;
import io.livemirror.core.io.DiskFile;
import io.livemirror.core.libc.FileCalls;
import java.io.IOException;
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
        if (!FileCalls.punchHole(partialPath, start, end - start)) {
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

    synchronized boolean isDeleted() {
        return currentPath == null;
    }

    synchronized Path getPath() throws NoSuchFileException {
        if (currentPath == null) {
            throw new NoSuchFileException(completePath.toString(), null, "the object has been deleted");
        }
        return currentPath;
    }
}
