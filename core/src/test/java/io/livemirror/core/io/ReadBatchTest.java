package io.livemirror.core.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.memory.Layouts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadBatchTest {
    @Test
    void passesTheExactBytesOfUnalignedRangesAndSkipsAMissingFile(@TempDir Path directory) throws IOException {
        Random random = new Random(1);
        byte[] content = new byte[1_000_003];
        random.nextBytes(content);
        Path path = Files.write(directory.resolve("present"), content);
        try (LocalFile file = new LocalFile(() -> path, content.length, () -> {});
                LocalFile missingFile = new LocalFile(() -> directory.resolve("missing"), 1, () -> {})) {
            ReadBatch batch = new ReadBatch();
            List<byte[]> expected = new ArrayList<>();
            List<byte[]> actual = new ArrayList<>();
            for (int index = 0; index < 400; index++) {
                int byteCount =
                        index % 100 == 0 ? ReadBatch.MAX_READ_BYTES : 1 + random.nextInt(index < 200 ? 50 : 9000);
                int start = index % 7 == 1 ? content.length - byteCount : random.nextInt(content.length - byteCount);
                expected.add(Arrays.copyOfRange(content, start, start + byteCount));
                batch.addRead(
                        new LocalRange(file, start, start + byteCount),
                        bytes -> actual.add(bytes.toArray(Layouts.BYTE)));
                if (index % 90 == 0) {
                    batch.addRead(new LocalRange(missingFile, 0, 1), bytes -> actual.add(bytes.toArray(Layouts.BYTE)));
                }
            }
            batch.runReads();
            assertThat(actual).containsExactlyElementsOf(expected);
        }
    }
}
