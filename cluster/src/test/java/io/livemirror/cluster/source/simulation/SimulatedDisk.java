package io.livemirror.cluster.source.simulation;

import io.livemirror.core.io.Disk;
import io.livemirror.core.io.DiskFile;
import io.livemirror.core.io.DiskSpace;
import io.livemirror.core.io.ReadableFile;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A disk in memory. A power loss drops what is not synced, and a failing write stores a random subset of its blocks. */
final class SimulatedDisk implements Disk {
    private DiskSpace reportedSpace = DiskSpace.UNLIMITED;
    private final RandomGenerator random;
    private final SortedMap<Path, Content> files = new TreeMap<>();
    private final SortedMap<Path, Content> durableFiles = new TreeMap<>();
    private boolean failsNextWrite;
    private String writeErrorMessage = "";
    private boolean failsNextSync;
    private long transferQueryCount;

    private static final class Content {
        byte[] bytes = new byte[0];

        /** The durable bytes, or null if they equal {@code bytes}. */
        byte[] syncedBytes;
    }

    SimulatedDisk(RandomGenerator random) {
        this.random = random;
    }

    /** Returns a backup of the durable state. */
    SimulatedDisk copy() {
        SimulatedDisk copy = new SimulatedDisk(random);
        durableFiles.forEach((path, content) -> {
            Content copied = new Content();
            copied.bytes = (content.syncedBytes == null ? content.bytes : content.syncedBytes).clone();
            copy.files.put(path, copied);
        });
        copy.durableFiles.putAll(copy.files);
        return copy;
    }

    /** Tears the next synchronous write and reports an error for it. */
    void failNextWrite() {
        failNextWrite("Input/output error");
    }

    void failNextWrite(String errorMessage) {
        failsNextWrite = true;
        writeErrorMessage = errorMessage;
    }

    /** Reports an error for the next synchronous write, and leaves its data readable but not durable. */
    void failNextSync() {
        failsNextSync = true;
    }

    void cancelWriteFailure() {
        failsNextSync = false;
        failsNextWrite = false;
    }

    void flipRandomBit(Path directory) {
        List<Path> paths = listFiles(directory);
        byte[] bytes = paths.isEmpty() ? new byte[0] : files.get(paths.get(random.nextInt(paths.size()))).bytes;
        if (bytes.length > 0) {
            // Most of a simulated block is padding, so the start of a block is the likeliest to matter.
            int blockOffset = random.nextInt(Math.ceilDiv(bytes.length, BLOCK_BYTES)) * BLOCK_BYTES;
            bytes[Math.min(bytes.length - 1, blockOffset + random.nextInt(200))] ^= 1;
        }
    }

    /** Flips a bit of each occurrence of {@code pattern} in the files of {@code directory}. */
    void corruptPattern(Path directory, byte[] pattern) {
        for (Path path : listFiles(directory)) {
            byte[] bytes = files.get(path).bytes;
            for (int offset = 0; offset + pattern.length <= bytes.length; offset++) {
                if (Arrays.equals(bytes, offset, offset + pattern.length, pattern, 0, pattern.length)) {
                    bytes[offset] ^= 1;
                }
            }
        }
    }

    long countBytes(Path directory) {
        return listFiles(directory).stream()
                .mapToLong(path -> files.get(path).bytes.length)
                .sum();
    }

    @Override
    public DiskFile openFile(Path path) {
        return new OpenFile(files.computeIfAbsent(path, _ -> new Content()), false);
    }

    @Override
    public DiskFile openSynchronousFile(Path path) throws IOException {
        return new OpenFile(getContent(path), true);
    }

    @Override
    public MemorySegment mapFile(Path path, Arena arena) throws IOException {
        byte[] bytes = getContent(path).bytes;
        return arena.allocate(bytes.length, BLOCK_BYTES).copyFrom(MemorySegment.ofArray(bytes));
    }

    @Override
    public ReadableFile openTemporaryFile(Path path) throws IOException {
        byte[] bytes = readFile(path);
        deleteRecursively(path);
        return ReadableFile.wrapSegment(MemorySegment.ofArray(bytes));
    }

    void setReportedSpace(DiskSpace space) {
        reportedSpace = space;
    }

    @Override
    public DiskSpace measureSpace(Path directory) {
        return reportedSpace;
    }

    @Override
    public byte[] readFile(Path path) throws IOException {
        return getContent(path).bytes.clone();
    }

    @Override
    public void replaceFile(Path path, byte[] bytes) {
        Content content = new Content();
        content.bytes = bytes.clone();
        files.put(path, content);
        durableFiles.put(path, content);
    }

    @Override
    public boolean exists(Path path) {
        return files.keySet().stream().anyMatch(file -> file.startsWith(path));
    }

    @Override
    public List<Path> listFiles(Path directory) {
        return files.keySet().stream()
                .filter(path -> directory.equals(path.getParent()))
                .toList();
    }

    @Override
    public void createDirectories(Path directory) {}

    @Override
    public void moveFile(Path source, Path target) throws IOException {
        files.put(target, getContent(source));
        files.remove(source);
    }

    @Override
    public void deleteGradually(Path path) {
        deleteRecursively(path);
    }

    @Override
    public void deleteRecursively(Path path) {
        files.keySet().removeIf(file -> file.startsWith(path));
    }

    @Override
    public void syncDirectory(Path directory) {
        durableFiles.keySet().removeIf(path -> directory.equals(path.getParent()));
        listFiles(directory).forEach(path -> durableFiles.put(path, files.get(path)));
    }

    @Override
    public long countThreadTransfers() {
        // Bursts of transfers turn prefetching on. They use no random numbers, which would change every seed's
        // schedule.
        return ++transferQueryCount % 256 < 64 ? transferQueryCount : 0;
    }

    @Override
    public long getUsableBytes(Path directory) {
        return Long.MAX_VALUE;
    }

    private Content getContent(Path path) throws NoSuchFileException {
        Content content = files.get(path);
        if (content == null) {
            throw new NoSuchFileException(path.toString());
        }
        return content;
    }

    private final class OpenFile implements DiskFile {
        private final Content content;
        private final boolean synchronous;

        OpenFile(Content content, boolean synchronous) {
            this.content = content;
            this.synchronous = synchronous;
        }

        @Override
        public void read(long position, ByteBuffer target) throws IOException {
            if (position + target.remaining() > content.bytes.length) {
                throw new EOFException("position=" + position);
            }
            target.put(content.bytes, (int) position, target.remaining());
        }

        @Override
        public void write(long position, ByteBuffer source) throws IOException {
            if (synchronous && !failsNextSync) {
                sync();
            } else if (content.syncedBytes == null) {
                content.syncedBytes = content.bytes.clone();
            }
            int endOffset = (int) position + source.remaining();
            if (content.bytes.length < endOffset) {
                content.bytes = Arrays.copyOf(content.bytes, endOffset);
            }
            if (!synchronous || !failsNextWrite) {
                source.get(content.bytes, (int) position, source.remaining());
                if (synchronous && failsNextSync) {
                    throw new IOException("Input/output error");
                }
                return;
            }
            failsNextWrite = false;
            int sectorBytes = 512;
            for (int offset = 0; offset < source.remaining(); offset += sectorBytes) {
                if (random.nextBoolean()) {
                    source.get(source.position() + offset, content.bytes, (int) position + offset, sectorBytes);
                }
            }
            throw new IOException(writeErrorMessage);
        }

        @Override
        public void sync() {
            content.syncedBytes = null;
        }

        @Override
        public long getSizeBytes() {
            return content.bytes.length;
        }

        @Override
        public void close() {}
    }
}
