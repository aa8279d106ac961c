package io.livemirror.core.io;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;

/** A node's local file system. Implementations are thread-safe. */
public interface Disk {
    Disk LOCAL = new LocalDisk();

    /** The alignment of every position, length and buffer address that {@link #openSynchronousFile} requires. */
    int BLOCK_BYTES = 4096;

    /** Opens or creates a file for buffered reads and writes. Writes are durable after {@link DiskFile#sync}. */
    DiskFile openFile(Path path) throws IOException;

    /**
     * Opens an existing file whose writes are durable when they return. It bypasses the page cache where the file
     * system allows, so all access is aligned to {@link #BLOCK_BYTES} and uses direct buffers. Its writes have
     * priority over those within the {@link WriteBudget}.
     */
    DiskFile openSynchronousFile(Path path) throws IOException;

    /** Maps a whole file read-only until {@code arena} closes. The mapping outlives the file's deletion. */
    MemorySegment mapFile(Path path, Arena arena) throws IOException;

    /** Opens a complete file for reading, and deletes it when it is closed. */
    ReadableFile openTemporaryFile(Path path) throws IOException;

    byte[] readFile(Path path) throws IOException;

    /** Durably replaces the file at {@code path}. After a crash it has either the old or the new content. */
    void replaceFile(Path path, byte[] content) throws IOException;

    boolean exists(Path path);

    /** Returns the entries of {@code directory} sorted by name, or none if it does not exist. */
    List<Path> listFiles(Path directory) throws IOException;

    /** Durably creates {@code directory} and its missing parents. */
    void createDirectories(Path directory) throws IOException;

    /** Renames atomically, replacing {@code target}. Durable after {@link #syncDirectory}. */
    void moveFile(Path source, Path target) throws IOException;

    /** Deletes a file, or a directory with its contents, if it exists. Durable after {@link #syncDirectory}. */
    void deleteRecursively(Path path) throws IOException;

    /** Deletes a file that nothing has open, and may free its blocks in the background. */
    void deleteGradually(Path path) throws IOException;

    void syncDirectory(Path directory) throws IOException;

    /**
     * Returns a number that grows when the calling thread causes a transfer to or from a disk, as by a page fault. It is
     * constant where the system does not count them.
     */
    long countThreadTransfers();

    /** Returns the free space of the file system that contains {@code directory}. */
    long getUsableBytes(Path directory) throws IOException;

    /** Returns the space of the file system that contains {@code directory}. */
    DiskSpace measureSpace(Path directory);
}
