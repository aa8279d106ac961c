package io.livemirror.distribution;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.io.ReadableFile;
import io.livemirror.distribution.fixture.TestS3;
import io.livemirror.objectstore.DirectoryObjectStore;
import io.livemirror.objectstore.MemoryObjectStore;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.objectstore.ObjectStoreCheck;
import io.livemirror.objectstore.S3ObjectStore;
import io.livemirror.objectstore.S3Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.Proxy;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ObjectStoreTest {
    /** More keys than one page of an S3 listing holds. */
    private static final int LISTED_KEY_COUNT = 1010;

    @TempDir
    Path directory;

    @Test
    void directoryStoreKeepsTheContract() throws IOException {
        checkContract(new DirectoryObjectStore(directory), new DirectoryObjectStore(directory));
    }

    @Test
    void s3StoreKeepsTheContractWithABoundedCache() throws IOException {
        try (TestS3 server = new TestS3()) {
            S3Settings large = server.getSettings();
            S3Settings small = new S3Settings(
                    large.bucket(),
                    large.prefix(),
                    large.region(),
                    large.endpoint(),
                    large.accessKeyId(),
                    large.secretAccessKey(),
                    2500);
            try (ObjectStore writer = new S3ObjectStore(large, directory.resolve("writer"));
                    ObjectStore reader = new S3ObjectStore(small, directory.resolve("reader"))) {
                checkContract(writer, reader);
                List<ReadableFile> files = new ArrayList<>();
                for (int index = 0; index < 5; index++) {
                    writer.put("cached/" + index, MemorySegment.ofArray(new byte[1000]));
                    files.add(reader.open("cached/" + index, ObjectStore.Caching.IMMEDIATE));
                    if (index > 0) {
                        files.getLast().close();
                    }
                }
                assertThat(directory.resolve("reader/cached").toFile().list()).containsExactlyInAnyOrder("0", "4");
            }
        }
    }

    @Test
    void storeThatIgnoresTheConditionIsRefused() {
        MemoryObjectStore memory = new MemoryObjectStore();
        ObjectStore overwriting = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (method.getName().equals("putIfAbsent")) {
                        memory.delete((String) arguments[0]);
                    }
                    return method.invoke(memory, arguments);
                });
        assertThatThrownBy(() -> ObjectStoreCheck.checkPutIfAbsent(overwriting))
                .hasMessageContaining("conditional put");
    }

    private static void checkContract(ObjectStore writer, ObjectStore reader) throws IOException {
        ObjectStoreCheck.checkPutIfAbsent(writer);
        byte[] content = new byte[13_000_001];
        new Random(1).nextBytes(content);
        try (Arena arena = Arena.ofShared()) {
            writer.put("a/b/large", arena.allocateFrom(JAVA_BYTE, content));
            assertThat(readObject(reader, "a/b/large", arena).mismatch(MemorySegment.ofArray(content)))
                    .isEqualTo(-1);
            try (ReadableFile uncached = reader.open("a/b/large", ObjectStore.Caching.NONE)) {
                MemorySegment tail = arena.allocate(uncached.getByteSize() - 100);
                uncached.readBytes(100, tail);
                assertThat(tail.mismatch(MemorySegment.ofArray(content).asSlice(100)))
                        .isEqualTo(-1);
            }
            reader.delete("a/b/large");
            assertThatThrownBy(() -> readObject(reader, "a/b/large", arena)).isInstanceOf(NoSuchFileException.class);
            assertThatThrownBy(() -> writer.get("a/b/large")).isInstanceOf(NoSuchFileException.class);
        }
        long createdCount = IntStream.range(0, 2 * LISTED_KEY_COUNT)
                .parallel()
                .map(index -> index % LISTED_KEY_COUNT)
                .filter(index -> tryCreate(writer, "list/%04d".formatted(index)))
                .count();
        assertThat(createdCount).isEqualTo(LISTED_KEY_COUNT);
        assertThat(reader.list("list/")).hasSize(LISTED_KEY_COUNT).isSorted().startsWith("list/0000");
        assertThat(reader.list("list/100")).hasSize(10);
        assertThat(reader.list("absent/")).isEmpty();
        for (String key : List.of("tree/1/a", "tree/1/b/c", "tree/10/a", "tree/leaf")) {
            assertThat(tryCreate(writer, key)).isTrue();
        }
        assertThat(reader.listDirectories("tree/")).containsExactly("1", "10");
    }

    private static boolean tryCreate(ObjectStore store, String key) {
        try {
            return store.putIfAbsent(key, MemorySegment.ofArray(new byte[] {1}));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static MemorySegment readObject(ObjectStore store, String key, Arena arena) throws IOException {
        try (ReadableFile file = store.open(key, ObjectStore.Caching.IMMEDIATE)) {
            MemorySegment content = arena.allocate(file.getByteSize());
            file.readBytes(0, content);
            return content;
        }
    }
}
