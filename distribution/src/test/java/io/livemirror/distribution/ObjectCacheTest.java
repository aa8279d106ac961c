package io.livemirror.distribution;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.io.Disk;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.distribution.fixture.TestS3;
import io.livemirror.distribution.fixture.Waits;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.objectstore.ObjectStore.Caching;
import io.livemirror.objectstore.S3ObjectStore;
import io.livemirror.objectstore.S3Settings;
import io.livemirror.storage.memory.MemoryBudget;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.ObjectOutput;
import io.livemirror.storage.object.ObjectReferences;
import io.livemirror.storage.object.SourceObjects;
import io.livemirror.storage.object.SpillDirectory;
import io.livemirror.storage.object.UploadTerm;
import io.livemirror.storage.rowgroup.FileData;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.rowgroup.RowReader;
import io.livemirror.storage.rowgroup.RowSelection;
import io.livemirror.storage.rowgroup.WriteBuffer;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Data files in SeaweedFS, read through a local cache that can be smaller than they are. */
class ObjectCacheTest {
    private static final int FILE_COUNT = 8;
    private static final int COLUMN_COUNT = 4;
    private static final int ROW_COUNT = 1 << 17;
    private static final long FILE_BYTES = (long) COLUMN_COUNT * ROW_COUNT * Long.BYTES;
    /** A file system rounds a file up to a block, and can need another for its extents. */
    private static final int OVERHEAD_BYTES = 2 * 4096;

    private static final TableSchema SCHEMA = new TableSchema(
            1,
            1,
            "public",
            "numbers",
            IntStream.rangeClosed(1, COLUMN_COUNT)
                    .mapToObj(id -> new ColumnSchema(id, "column_" + id, DataType.BIGINT, false, null))
                    .toList(),
            List.of(1));

    private static final List<ObjectName> names = new ArrayList<>();
    private static final UploadTerm term = new UploadTerm(1);
    /** Smaller than one column, so that every scan reads the cache. */
    private static final BufferPool POOL = new BufferPool(0, () -> 0);

    private static TestS3 server;
    private static SpillDirectory spills;
    private static ObjectStore uploadStore;

    @TempDir
    Path cacheDirectory;

    private final List<RowGroup> groups = new ArrayList<>();
    private ObjectStore store;

    @BeforeAll
    static void uploadFiles(@TempDir Path directory) throws IOException {
        server = new TestS3();
        spills = new SpillDirectory(Disk.LOCAL, directory.resolve("spill"), 1 << 20);
        uploadStore = new S3ObjectStore(server.getSettings(), directory.resolve("cache"));
        for (int fileIndex = 0; fileIndex < FILE_COUNT; fileIndex++) {
            names.add(uploadFile(fileIndex));
        }
    }

    @AfterAll
    static void stopServer() {
        uploadStore.close();
        spills.close();
        server.close();
    }

    @AfterEach
    void closeStore() {
        groups.forEach(RowGroup::releaseResources);
        groups.clear();
        store.close();
    }

    @Test
    void readsFilesFourTimesTheSizeOfTheCacheWithinItsBound() throws Exception {
        openFiles(2 * FILE_BYTES, names);
        for (int step = 0; step < 2 * FILE_COUNT * COLUMN_COUNT; step++) {
            assertColumn(step / COLUMN_COUNT % FILE_COUNT, step % COLUMN_COUNT);
            assertThat(measureCacheBytes()).isLessThanOrEqualTo(2 * FILE_BYTES + FILE_COUNT * OVERHEAD_BYTES);
        }
    }

    @Test
    void concurrentReadersSeeNoEvictedBytes() throws IOException {
        openFiles(FILE_BYTES, names);
        List<Thread> threads = new ArrayList<>();
        AtomicInteger checkedCount = new AtomicInteger();
        for (int seed = 0; seed < 6; seed++) {
            Random random = new Random(seed);
            threads.add(Thread.ofPlatform().start(() -> {
                for (int step = 0; step < 60; step++) {
                    assertColumn(random.nextInt(FILE_COUNT), random.nextInt(2));
                    checkedCount.incrementAndGet();
                }
            }));
        }
        Waits.waitUntil(() -> assertThat(threads).noneMatch(Thread::isAlive));
        assertThat(checkedCount).hasValue(6 * 60);
    }

    @Test
    void keepsTheColumnsOfAnOpenReaderWhoseRowGroupHasBeenFreed() throws IOException {
        openFiles(FILE_BYTES, names);
        try (RowReader reader = groups.getFirst().openData()) {
            var block = reader.findColumn(1).getBlock(0);
            groups.set(0, openFile(names.get(1))).releaseResources();
            IntStream.range(1, FILE_COUNT).forEach(fileIndex -> assertColumn(fileIndex, 0));
            assertThat(block.getLong(5)).isEqualTo(createValues(0, 0)[5]);
        }
    }

    @Test
    void columnsThatAreReadDisplaceThoseThatAreNot() throws IOException {
        List<ObjectName> deletedNames = new ArrayList<>();
        for (int fileIndex = 0; fileIndex < FILE_COUNT; fileIndex++) {
            deletedNames.add(uploadFile(fileIndex));
        }
        openFiles(4 * FILE_BYTES, deletedNames);
        IntStream.range(0, FILE_COUNT).forEach(fileIndex -> assertColumn(fileIndex, 2));
        for (ObjectName name : deletedNames) {
            uploadStore.delete("sources/1/" + name);
        }

        IntStream.range(0, FILE_COUNT).forEach(fileIndex -> assertColumn(fileIndex, 2));
        assertThatThrownBy(() -> IntStream.range(0, FILE_COUNT * COLUMN_COUNT)
                        .forEach(index -> assertColumn(index / COLUMN_COUNT, index % COLUMN_COUNT)))
                .isInstanceOf(LivemirrorException.class)
                .hasMessageContaining("is missing from the object store");
    }

    @Test
    void fillsTheCacheInTheBackgroundAndFetchesADamagedBlockAgainAfterARestart() throws IOException {
        openFiles(2 * FILE_BYTES, names.subList(0, 1));
        Path copy = cacheDirectory.resolve("sources/1/" + names.getFirst());
        Waits.waitUntil(() -> assertThat(copy).exists());
        byte[] content = Files.readAllBytes(copy);
        closeStore();
        try (FileChannel channel = FileChannel.open(copy, WRITE)) {
            channel.write(ByteBuffer.allocate(100), 50_000);
        }

        openFiles(2 * FILE_BYTES, names.subList(0, 1));
        assertColumn(0, 0);
        assertThat(copy).hasBinaryContent(content);
    }

    @Test
    void replacesATruncatedCopyWithoutReportingCorruption() throws IOException {
        Path copy = cacheDirectory.resolve("sources/1/" + names.getFirst());
        Files.createDirectories(copy.getParent());
        Files.write(copy, new byte[100_000]);
        openFiles(2 * FILE_BYTES, names.subList(0, 1));
        assertColumn(0, 0);
    }

    @Test
    void uploadsALargeObjectInParts() throws IOException {
        byte[] content = new byte[(64 << 20) + 12_345];
        new Random(1).nextBytes(content);
        uploadStore.put("large", MemorySegment.ofArray(content));
        store = createStore(server.getSettings().endpoint(), FILE_BYTES);
        try (Arena arena = Arena.ofConfined()) {
            assertThat(ObjectStoreTest.readObject(store, "large", arena).mismatch(MemorySegment.ofArray(content)))
                    .isEqualTo(-1);
        }
    }

    @Test
    void retriesAnErrorAndATruncatedResponse() throws IOException {
        byte[] content = new byte[300_000];
        new Random(1).nextBytes(content);
        AtomicInteger requestCount = new AtomicInteger();
        HttpServer mock = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        mock.createContext("/", exchange -> {
            int requestNumber = requestCount.incrementAndGet();
            exchange.getResponseHeaders().add("Content-Range", "bytes 0-299999/300000");
            exchange.sendResponseHeaders(requestNumber == 1 ? 503 : 206, requestNumber == 1 ? -1 : content.length);
            try (exchange) {
                if (requestNumber > 1) {
                    exchange.getResponseBody().write(content, 0, requestNumber == 2 ? 200_000 : content.length);
                }
            }
        });
        mock.start();
        store = createStore(URI.create("http://127.0.0.1:" + mock.getAddress().getPort()), FILE_BYTES);
        try (Arena arena = Arena.ofConfined()) {
            assertThat(ObjectStoreTest.readObject(store, "object", arena).toArray(JAVA_BYTE))
                    .isEqualTo(content);
            assertThat(requestCount).hasValue(3);
        } finally {
            mock.stop(0);
        }
    }

    private ObjectStore createStore(URI endpoint, long cacheBytes) throws IOException {
        S3Settings base = server.getSettings();
        return new S3ObjectStore(
                new S3Settings(
                        base.bucket(),
                        base.prefix(),
                        base.region(),
                        endpoint,
                        base.accessKeyId(),
                        base.secretAccessKey(),
                        cacheBytes),
                cacheDirectory);
    }

    private void openFiles(long cacheBytes, List<ObjectName> fileNames) throws IOException {
        store = createStore(server.getSettings().endpoint(), cacheBytes);
        for (ObjectName name : fileNames) {
            groups.add(openFile(name));
        }
    }

    private RowGroup openFile(ObjectName name) throws IOException {
        FileData file = FileData.openObject(
                new SourceObjects(store, spills, new ObjectReferences(), POOL, 1), name, Caching.BACKGROUND);
        return RowGroup.createForFile(file, 0, ROW_COUNT, null);
    }

    private void assertColumn(int fileIndex, int columnIndex) {
        VectorBuffer values = new VectorBuffer(DataType.BIGINT);
        try (RowReader reader = groups.get(fileIndex).openData()) {
            reader.findColumn(columnIndex + 1).decodeRange(0, ROW_COUNT, values);
        }
        assertThat(((LongVector) values.toVector()).values()).startsWith(createValues(fileIndex, columnIndex));
    }

    /** Java does not report the allocated size of a sparse file. The result leaves out the directories' own blocks. */
    private long measureCacheBytes() throws Exception {
        Process find = new ProcessBuilder("find", cacheDirectory.toString(), "-type", "f", "-printf", "%b\\n").start();
        return find.inputReader().lines().mapToLong(Long::parseLong).sum() * 512;
    }

    private static long[] createValues(int fileIndex, int columnIndex) {
        return new Random((long) fileIndex * COLUMN_COUNT + columnIndex)
                .longs(ROW_COUNT)
                .toArray();
    }

    private static ObjectName uploadFile(int fileIndex) throws IOException {
        SourceObjects objects = new SourceObjects(uploadStore, spills, new ObjectReferences(), POOL, 1);
        try (MemoryBudget budget = new MemoryBudget(64 << 20, Runnable::run);
                WriteBuffer buffer = new WriteBuffer(SCHEMA, budget);
                ObjectOutput output = objects.createOutput()) {
            ColumnVector[] columns = IntStream.range(0, COLUMN_COUNT)
                    .mapToObj(columnIndex -> new LongVector(createValues(fileIndex, columnIndex), null))
                    .toArray(ColumnVector[]::new);
            buffer.appendRows(columns, new int[COLUMN_COUNT], ROW_COUNT);
            RowGroup group = RowGroup.createForBuffer(buffer, 0, ROW_COUNT);
            RowSelection rows = new RowSelection(buffer, group.getRowIds(), Vectors.createRange(0, ROW_COUNT));
            FileData.writeFile(output, SCHEMA, new HashMap<>(), List.of(rows));
            return objects.uploadObject(output, term, ObjectName.Kind.FLUSH);
        }
    }
}
