package io.livemirror.core.io;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.livemirror.core.libc.ThreadResourceUsage;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** The operating system's file system. */
final class LocalDisk implements Disk {
    /** The end of a long scan releases thousands of files at once. */
    private static final PacedCloser TEMPORARY_FILE_CLOSER = new PacedCloser("temporary-file-deletion", 16_384);

    /** Discarding 32 MiB at once occupies a device for 20 ms; see journal/decisions/paced-deletion.md. */
    private static final long TRUNCATION_STEP_BYTES = 2 << 20;

    @Override
    public ReadableFile openTemporaryFile(Path path) throws IOException {
        return new LocalFile(
                () -> path,
                Files.size(path),
                () -> TEMPORARY_FILE_CLOSER.scheduleClose(() -> Files.deleteIfExists(path)));
    }

    @Override
    public DiskFile openFile(Path path) throws IOException {
        return new ChannelFile(path, FileChannel.open(path, READ, WRITE, CREATE));
    }

    @Override
    public DiskFile openSynchronousFile(Path path) throws IOException {
        try {
            if (BLOCK_BYTES % Files.getFileStore(path).getBlockSize() == 0) {
                return new LogFile(path, FileChannel.open(path, READ, WRITE, DSYNC, findDirectOption()));
            }
        } catch (IOException | UnsupportedOperationException | ReflectiveOperationException directAccessRefused) {
            // Some file systems refuse O_DIRECT. Any other cause fails again below.
        }
        return new LogFile(path, FileChannel.open(path, READ, WRITE, DSYNC));
    }

    @Override
    public MemorySegment mapFile(Path path, Arena arena) throws IOException {
        try (FileChannel channel = FileChannel.open(path, READ)) {
            return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
        }
    }

    @Override
    public byte[] readFile(Path path) throws IOException {
        return Files.readAllBytes(path);
    }

    @Override
    public void replaceFile(Path path, byte[] content) throws IOException {
        Path temporaryPath = path.resolveSibling(path.getFileName() + ".tmp");
        try (DiskFile file =
                new ChannelFile(temporaryPath, FileChannel.open(temporaryPath, WRITE, CREATE, TRUNCATE_EXISTING))) {
            file.write(0, ByteBuffer.wrap(content));
            file.sync();
        }
        moveFile(temporaryPath, path);
        syncParent(path);
    }

    @Override
    public boolean exists(Path path) {
        return Files.exists(path);
    }

    @Override
    public List<Path> listFiles(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.sorted().toList();
        }
    }

    @Override
    public void createDirectories(Path directory) throws IOException {
        if (Files.isDirectory(directory)) {
            return;
        }
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null) {
            createDirectories(parent);
        }
        Files.createDirectories(directory);
        syncParent(directory);
    }

    @Override
    public void moveFile(Path source, Path target) throws IOException {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void deleteRecursively(Path path) throws IOException {
        if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            for (Path entry : listFiles(path)) {
                deleteRecursively(entry);
            }
        }
        Files.deleteIfExists(path);
    }

    @Override
    public void deleteGradually(Path path) throws IOException {
        FileChannel channel = FileChannel.open(path, WRITE);
        try {
            Files.delete(path);
            for (long size = channel.size(); size > TRUNCATION_STEP_BYTES; size -= TRUNCATION_STEP_BYTES) {
                long remainingBytes = size - TRUNCATION_STEP_BYTES;
                TEMPORARY_FILE_CLOSER.scheduleClose(() -> tryTruncate(channel, remainingBytes));
            }
        } finally {
            TEMPORARY_FILE_CLOSER.scheduleClose(channel);
        }
    }

    private static void tryTruncate(FileChannel channel, long byteCount) {
        try {
            channel.truncate(byteCount);
        } catch (IOException _) {
            // Closing the channel frees the blocks.
        }
    }

    @Override
    public void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, READ)) {
            channel.force(true);
        }
    }

    @Override
    public long countThreadTransfers() {
        return ThreadResourceUsage.countBlocks();
    }

    @Override
    public DiskSpace measureSpace(Path directory) {
        return DiskSpace.measureDirectory(directory);
    }

    @Override
    public long getUsableBytes(Path directory) throws IOException {
        return Files.getFileStore(directory).getUsableSpace();
    }

    // A static reference to this exported JDK class causes a compiler warning that cannot be suppressed.
    private static OpenOption findDirectOption() throws ReflectiveOperationException {
        return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                .getField("DIRECT")
                .get(null);
    }

    private void syncParent(Path path) throws IOException {
        Path parent = path.toAbsolutePath().getParent();
        if (parent != null) {
            syncDirectory(parent);
        }
    }

    /** A synchronous file whose writes' durations control the {@link WriteBudget}. */
    private static final class LogFile extends ChannelFile {
        LogFile(Path path, FileChannel channel) {
            super(path, channel);
        }

        @Override
        public void write(long position, ByteBuffer source) throws IOException {
            long startNanos = System.nanoTime();
            super.write(position, source);
            IoScheduler.WRITE_BUDGET.recordLogSync(System.nanoTime() - startNanos);
        }
    }

    private static class ChannelFile implements DiskFile {
        private final Path path;
        private final FileChannel channel;

        ChannelFile(Path path, FileChannel channel) {
            this.path = path;
            this.channel = channel;
        }

        @Override
        public void read(long position, ByteBuffer target) throws IOException {
            long nextPosition = position;
            while (target.hasRemaining()) {
                int byteCount = channel.read(target, nextPosition);
                if (byteCount < 0) {
                    throw new EOFException("file=%s ends before position=%d".formatted(path, nextPosition));
                }
                nextPosition += byteCount;
            }
        }

        @Override
        public void write(long position, ByteBuffer source) throws IOException {
            long nextPosition = position;
            while (source.hasRemaining()) {
                nextPosition += channel.write(source, nextPosition);
            }
        }

        @Override
        public void sync() throws IOException {
            channel.force(false);
        }

        @Override
        public long getSizeBytes() throws IOException {
            return channel.size();
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }
}
