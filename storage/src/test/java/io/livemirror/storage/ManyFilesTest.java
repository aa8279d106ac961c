package io.livemirror.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.encoding.ConstantColumn;
import io.livemirror.core.file.ColumnSlice;
import io.livemirror.core.io.Disk;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.objectstore.DirectoryObjectStore;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.ObjectOutput;
import io.livemirror.storage.object.ObjectReferences;
import io.livemirror.storage.object.SourceObjects;
import io.livemirror.storage.object.SpillDirectory;
import io.livemirror.storage.object.UploadTerm;
import io.livemirror.storage.rowgroup.FileData;
import io.livemirror.storage.rowgroup.RowReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class ManyFilesTest {
    /** More than Linux allows a process mappings by default, and than a node keeps descriptors. */
    private static final int FILE_COUNT = 70_000;

    @Test
    @EnabledOnOs(OS.LINUX)
    void openFilesTakeNoMappingsAndBoundedDescriptorsAndMemory(@TempDir Path directory) throws IOException {
        BufferPool pool = new BufferPool(4 << 20, () -> 4 << 20);
        try (SpillDirectory spills = new SpillDirectory(Disk.LOCAL, directory.resolve("spill"), 1 << 16);
                ObjectOutput output = spills.createOutput()) {
            SourceObjects objects = new SourceObjects(
                    new DirectoryObjectStore(directory.resolve("objects")), spills, new ObjectReferences(), pool, 1);
            TableSchema schema = new TableSchema(
                    1,
                    1,
                    "public",
                    "item",
                    List.of(new ColumnSchema(1, "id", DataType.BIGINT, false, null)),
                    List.of(1));
            FileData.writeFile(
                    output,
                    schema,
                    new HashMap<>(),
                    new long[1],
                    _ -> List.of(new ColumnSlice(ConstantColumn.ofLong(DataType.BIGINT, 42, 1), new int[1], 1)));
            ObjectName name = objects.uploadObject(output, new UploadTerm(1), ObjectName.Kind.FLUSH);
            int previousMappingCount = countMappings();

            List<FileData> files = new ArrayList<>();
            for (int index = 0; index < FILE_COUNT; index++) {
                files.add(FileData.openObject(objects, name, ObjectStore.Caching.IMMEDIATE));
            }
            for (FileData file : files) {
                try (RowReader reader = file.openReader()) {
                    assertThat(reader.findColumn(1).getLong(0)).isEqualTo(42);
                }
            }

            assertThat(countMappings()).isLessThan(previousMappingCount + 1_000);
            assertThat(Path.of("/proc/self/fd").toFile().list().length).isLessThan(FILE_COUNT);
            assertThat(pool.getUsedBytes()).isLessThanOrEqualTo(pool.getCapacityBytes());
            files.forEach(FileData::releaseReference);
        }
    }

    private static int countMappings() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/maps")).size();
    }
}
