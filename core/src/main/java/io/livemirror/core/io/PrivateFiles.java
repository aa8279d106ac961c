package io.livemirror.core.io;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Makes existing files private to their owner. The launcher's umask does that for new ones. */
public final class PrivateFiles {
    private static final Set<PosixFilePermission> OWNER_PERMISSIONS = PosixFilePermissions.fromString("rwx------");

    private PrivateFiles() {}

    /** Removes the access of group and others from {@code path} and its content. It skips subdirectories that are private. */
    public static void restrictAccess(Path path) throws IOException {
        Path root = path.toRealPath();
        Files.walkFileTree(root, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
                return restrictFile(directory) || directory.equals(root)
                        ? FileVisitResult.CONTINUE
                        : FileVisitResult.SKIP_SUBTREE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                if (attributes.isRegularFile()) {
                    restrictFile(file);
                }
                return FileVisitResult.CONTINUE;
            }

            // Another node can delete a file, and a volume's lost+found is unreadable.
            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) {
                return FileVisitResult.CONTINUE;
            }
        });
    }

    /** Returns whether others had access. A failure is a warning, because a mounted volume can have another owner. */
    private static boolean restrictFile(Path file) {
        try {
            Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(file);
            if (!permissions.retainAll(OWNER_PERMISSIONS)) {
                return false;
            }
            Files.setPosixFilePermissions(file, permissions);
        } catch (NoSuchFileException _) {
            return false;
        } catch (IOException exception) {
            System.getLogger(PrivateFiles.class.getName())
                    .log(System.Logger.Level.WARNING, "Cannot make a file private: {0}", exception.toString());
        }
        return true;
    }
}
