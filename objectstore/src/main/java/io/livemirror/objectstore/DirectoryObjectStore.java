package io.livemirror.objectstore;

import static java.nio.file.StandardOpenOption.READ;

import io.livemirror.core.io.Disk;
import io.livemirror.core.io.DiskFile;
import io.livemirror.core.io.DiskSpace;
import io.livemirror.core.io.LocalFile;
import io.livemirror.core.io.PacedCloser;
import io.livemirror.core.io.PrivateFiles;
import io.livemirror.core.io.ReadableFile;
import io.livemirror.objectstore.ObjectStore.Caching;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An object store in a directory that all nodes can reach. Nodes read its files in place. */
public final class DirectoryObjectStore implements ObjectStore {
    private static final String UPLOAD_DIRECTORY_NAME = ".uploads";

    private static final Duration ABANDONED_UPLOAD_AGE = Duration.ofMinutes(10);

    /** Each waiting deletion holds a file descriptor. */
    private static final PacedCloser DELETED_FILE_CLOSER = new PacedCloser("file-deletion", 512);

    private final Disk disk;
    private final Path root;
    private final Path uploadDirectory;

    private final DiskSpace diskSpace;
    private final RunningUploads runningUploads = new RunningUploads();
    private volatile @Nullable Path marker;

    /** Opens a cluster's store, and makes all files in it private. */
    public DirectoryObjectStore(Path root) throws IOException {
        this(root, true, Disk.LOCAL);
    }

    DirectoryObjectStore(Path root, boolean restrictsAccess, Disk disk) throws IOException {
        this.disk = disk;
        this.root = root.toAbsolutePath().normalize();
        this.uploadDirectory = this.root.resolve(UPLOAD_DIRECTORY_NAME);
        disk.createDirectories(uploadDirectory);
        if (restrictsAccess) {
            PrivateFiles.restrictAccess(this.root);
        }
        deleteAbandonedUploads();
        diskSpace = DiskSpace.measureDirectory(this.root);
    }

    /** Opens a directory that may hold other programs' files, and changes no permission. */
    public static DirectoryObjectStore openSharedDirectory(Path root) throws IOException {
        return new DirectoryObjectStore(root, false, Disk.LOCAL);
    }

    @Override
    public void requireMarker(String key) {
        marker = resolveKey(key);
    }

    @Override
    public void put(String key, MemorySegment content) throws IOException {
        diskSpace.refreshFreeBytes();
        try {
            diskSpace.checkRoomForFile(content.byteSize());
        } catch (IOException e) {
            throw explainWriteFailure(resolveKey(key), e);
        }
        publish(key, content, DirectoryObjectStore::moveUpload);
    }

    @Override
    public boolean canMoveFilesFrom(Path directory) throws IOException {
        return Files.exists(directory)
                && Files.getAttribute(directory, "unix:dev").equals(Files.getAttribute(root, "unix:dev"));
    }

    @Override
    public boolean tryMoveFile(String key, Path file) throws IOException {
        try {
            publishFile(resolveKey(key), file, DirectoryObjectStore::moveUpload);
            return true;
        } catch (AtomicMoveNotSupportedException _) {
            // The two are on different mounts of one device.
            return false;
        }
    }

    @Override
    public boolean putIfAbsent(String key, MemorySegment content) throws IOException {
        try {
            publish(key, content, (upload, target) -> linkUpload(upload, target));
            return true;
        } catch (FileAlreadyExistsException e) {
            syncIfUnconfirmed(resolveKey(key));
            return false;
        }
    }

    @Override
    public byte[] get(String key) throws IOException {
        try {
            Path path = resolveKey(key);
            byte[] content = Files.readAllBytes(path);
            syncIfUnconfirmed(path);
            return content;
        } catch (NoSuchFileException e) {
            checkMounted();
            throw new NoSuchFileException(key);
        }
    }

    @Override
    public byte[] getRange(String key, long offset, int maxByteCount) throws IOException {
        try (FileChannel channel = FileChannel.open(resolveKey(key), READ)) {
            return Channels.newInputStream(channel.position(offset)).readNBytes(maxByteCount);
        } catch (NoSuchFileException e) {
            checkMounted();
            throw new NoSuchFileException(key);
        }
    }

    @Override
    public ReadableFile open(String key, Caching caching) throws IOException {
        Path path = resolveKey(key);
        try {
            return new LocalFile(() -> path, Files.size(path), () -> {});
        } catch (NoSuchFileException e) {
            checkMounted();
            throw new NoSuchFileException(key);
        }
    }

    @Override
    public List<String> list(String prefix) throws IOException {
        int lastSlash = prefix.lastIndexOf('/');
        Path directory = lastSlash < 0 ? root : resolveKey(prefix.substring(0, lastSlash));
        List<String> keys = new ArrayList<>();
        // The root can be a symbolic link, which a walk does not follow.
        Path start = directory.equals(root) ? root.toRealPath() : directory;
        Files.walkFileTree(start, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                Path path = directory.resolve(start.relativize(file));
                String key = root.relativize(path).toString();
                if (key.startsWith(prefix) && !path.startsWith(uploadDirectory)) {
                    keys.add(key);
                }
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                if (failure instanceof NoSuchFileException) {
                    return FileVisitResult.CONTINUE;
                }
                throw failure;
            }
        });
        checkMounted();
        Collections.sort(keys);
        return keys;
    }

    @Override
    public void delete(String key) throws IOException {
        Path path = resolveKey(key);
        FileChannel channel;
        try {
            // While the file is open, removing its name frees no blocks.
            channel = FileChannel.open(path, READ);
        } catch (NoSuchFileException _) {
            checkMounted();
            return;
        }
        try {
            Files.deleteIfExists(path);
        } finally {
            DELETED_FILE_CLOSER.scheduleClose(channel);
        }
    }

    @Override
    public List<IncompleteUpload> listIncompleteUploads() throws IOException {
        checkMounted();
        try (Stream<Path> uploads = Files.list(uploadDirectory)) {
            return uploads.<IncompleteUpload>map(upload -> () -> {
                        Files.deleteIfExists(upload);
                        Disk.LOCAL.syncDirectory(uploadDirectory);
                    })
                    .toList();
        }
    }

    @Override
    public BooleanSupplier watchRunningUploads() {
        return runningUploads.watchUploads();
    }

    /** NFS repeats a request whose reply was lost, and then reports that the caller's own link exists. */
    private static void linkUpload(Path upload, Path target) throws IOException {
        try {
            Files.createLink(target, upload);
        } catch (FileAlreadyExistsException e) {
            if (!hasSecondLink(upload)) {
                throw e;
            }
        }
    }

    /**
     * An object is visible before its directory is synced, and a caller may act on it. A conditional put keeps the link of its upload until
     * that sync has succeeded, so an object with one link is durable.
     */
    private void syncIfUnconfirmed(Path object) throws IOException {
        if (hasSecondLink(object)) {
            disk.syncDirectory(Objects.requireNonNull(object.getParent()));
        }
    }

    private static boolean hasSecondLink(Path file) throws IOException {
        try {
            return (int) Files.getAttribute(file, "unix:nlink") > 1;
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    private static void moveUpload(Path upload, Path target) throws IOException {
        Files.move(upload, target, StandardCopyOption.ATOMIC_MOVE);
    }

    private interface Publication {
        void publish(Path upload, Path target) throws IOException;
    }

    private void publish(String key, MemorySegment content, Publication publication) throws IOException {
        Path target = resolveKey(key);
        checkMounted();
        Path upload = uploadDirectory.resolve(UUID.randomUUID().toString());
        boolean isDurable = false;
        try (var _ = runningUploads.startUpload();
                DiskFile file = disk.openFile(upload)) {
            try {
                file.writePaced(0, content);
            } catch (IOException e) {
                throw explainWriteFailure(target, e);
            }
            publishFile(target, upload, publication);
            isDurable = true;
        } finally {
            if (isDurable || !hasSecondLink(upload)) {
                Files.deleteIfExists(upload);
            }
        }
    }

    /** The error of a write, such as that of a full disk, has no path. Subclasses keep their meaning. */
    private static IOException explainWriteFailure(Path target, IOException failure) {
        return failure.getClass() == IOException.class
                ? new IOException("object_store file %s: %s".formatted(target, failure.getMessage()), failure)
                : failure;
    }

    private void publishFile(Path target, Path upload, Publication publication) throws IOException {
        Path directory = Objects.requireNonNull(target.getParent());
        checkMounted();
        disk.createDirectories(directory);
        publication.publish(upload, target);
        disk.syncDirectory(directory);
        checkMounted();
    }

    /** Without the marker, an absent object proves nothing, and a stored one may be only in the mount point. */
    private void checkMounted() throws IOException {
        Path required = marker;
        if (required != null && !Files.exists(required)) {
            throw new IOException(
                    "%s is missing, so the cluster's object_store is not mounted there".formatted(required));
        }
    }

    private void deleteAbandonedUploads() throws IOException {
        long cutoffMillis = Instant.now().minus(ABANDONED_UPLOAD_AGE).toEpochMilli();
        try (Stream<Path> uploads = Files.list(uploadDirectory)) {
            for (Path upload : uploads.toList()) {
                // Another node may publish the upload meanwhile; lastModified is then 0 and nothing is deleted.
                if (upload.toFile().lastModified() < cutoffMillis) {
                    Files.deleteIfExists(upload);
                }
            }
        }
    }

    private Path resolveKey(String key) {
        return resolveKey(root, key);
    }

    static Path resolveKey(Path root, String key) {
        Path path = root.resolve(key).normalize();
        if (!path.startsWith(root) || path.equals(root)) {
            throw new IllegalArgumentException("key=%s is not a path inside the object store".formatted(key));
        }
        return path;
    }
}
