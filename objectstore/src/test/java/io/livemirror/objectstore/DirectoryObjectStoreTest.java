package io.livemirror.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.io.Disk;
import io.livemirror.core.io.IoClass;
import io.livemirror.core.io.ReadableFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryObjectStoreTest {
    @TempDir
    Path root;

    @Test
    void truncatedFileReadsAsZerosAndItsReplacementIsReadAfterARefresh() throws IOException {
        ObjectStore store = new DirectoryObjectStore(root);
        store.put("object", MemorySegment.ofArray(new byte[] {1, 2, 3}));
        try (Arena arena = Arena.ofConfined();
                ReadableFile file = store.open("object", ObjectStore.Caching.IMMEDIATE)) {
            MemorySegment target = arena.allocate(3).fill((byte) 9);
            Files.write(root.resolve("object"), new byte[] {1});
            file.readBytes(0, target);
            assertThat(target.toArray(ValueLayout.JAVA_BYTE)).containsExactly(1, 0, 0);

            store.put("object", MemorySegment.ofArray(new byte[] {1, 2, 3}));
            file.refreshRange(0, 3);
            file.readBytes(0, target);
            assertThat(target.toArray(ValueLayout.JAVA_BYTE)).containsExactly(1, 2, 3);
        }
    }

    @Test
    void movedFileBecomesAnObjectUnlessTheStoreIsUnmounted(@TempDir Path localDirectory) throws IOException {
        DirectoryObjectStore store = new DirectoryObjectStore(root);
        Path file = Files.write(localDirectory.resolve("output"), new byte[] {1, 2, 3});
        assertThat(store.canMoveFilesFrom(localDirectory)).isTrue();
        store.requireMarker("marker");
        assertThatThrownBy(() -> store.tryMoveFile("sources/1/a", file)).hasMessageContaining("not mounted");
        Files.createFile(root.resolve("marker"));
        assertThat(store.tryMoveFile("sources/1/a", file)).isTrue();
        assertThat(store.get("sources/1/a")).containsExactly(1, 2, 3);
        assertThat(file).doesNotExist();
    }

    @Test
    void emptyMountPointIsAnOutageAndReceivesNoObject(@TempDir Path parent) throws IOException {
        Path root = parent.resolve("objects");
        MemorySegment content = MemorySegment.ofArray(new byte[1]);
        DirectoryObjectStore mounted = new DirectoryObjectStore(root);
        mounted.put("owner/cluster", content);
        mounted.requireMarker("owner/cluster");
        Files.move(root, parent.resolve("unmounted"));
        DirectoryObjectStore mountPoint = new DirectoryObjectStore(root);

        assertThatThrownBy(() -> mounted.put("sources/1/a", content)).hasMessageContaining("not mounted");
        assertThatThrownBy(() -> mounted.get("sources/1/a")).hasMessageContaining("not mounted");
        assertThatThrownBy(() -> mounted.list("holds/")).hasMessageContaining("not mounted");
        assertThat(mountPoint.list("")).isEmpty();
    }

    /** The writer's sync fails, so the object is in the state that a reader also finds before that sync. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void objectIsSyncedBeforeAnotherCallerLearnsOfIt(boolean isRead) throws IOException {
        Path directory = Files.createDirectory(root.resolve("catalog"));
        AtomicBoolean failsSync = new AtomicBoolean();
        List<Object> syncedDirectories = new ArrayList<>();
        Disk disk = (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    if (method.getName().equals("syncDirectory")) {
                        if (failsSync.get()) {
                            throw new IOException("Input/output error");
                        }
                        syncedDirectories.add(arguments[0]);
                    }
                    return method.invoke(Disk.LOCAL, arguments);
                });
        ObjectStore store = new DirectoryObjectStore(root, true, disk);
        MemorySegment content = MemorySegment.ofArray(new byte[] {1});
        assertThat(store.putIfAbsent("catalog/1", content)).isTrue();
        IoClass.Action<IOException> access = isRead
                ? () -> assertThat(store.get("catalog/2")).containsExactly(1)
                : () -> assertThat(store.putIfAbsent("catalog/2", content)).isFalse();

        failsSync.set(true);
        assertThatThrownBy(() -> store.putIfAbsent("catalog/2", content)).hasMessage("Input/output error");
        assertThatThrownBy(access::run).hasMessage("Input/output error");
        assertThat(store.get("catalog/1")).containsExactly(1);

        failsSync.set(false);
        syncedDirectories.clear();
        access.run();
        assertThat(syncedDirectories).containsExactly(directory);
    }

    @Test
    void sharedDirectoryKeepsThePermissionsOfOtherFiles(@TempDir Path root) throws IOException {
        Set<PosixFilePermission> permissions = PosixFilePermissions.fromString("rw-r--r--");
        Path report = Files.setPosixFilePermissions(Files.createFile(root.resolve("report")), permissions);

        DirectoryObjectStore.openSharedDirectory(root).put("backups/a", MemorySegment.ofArray(new byte[1]));

        assertThat(Files.getPosixFilePermissions(report)).isEqualTo(permissions);
    }
}
