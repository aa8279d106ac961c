package io.livemirror.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.Checksums;
import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.encoding.AppendableColumn;
import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.encoding.RandomColumn;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.file.FileFormat.Extent;
import io.livemirror.core.io.ReadableFile;
import io.livemirror.core.memory.Layouts;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Values;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BitPackingTest {
    private static final int ROW_COUNT = 3 * EncodedColumn.BLOCK_ROW_COUNT;

    private final BufferPool pool = new BufferPool(4 << 20, () -> 4 << 20);
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(longs = {1, 3, 48, 1_000_000})
    void integersTakeTheBitsOfTheirRangeDividedByTheirFactor(long factor) throws IOException {
        for (int bitCount = 1; bitCount < Long.numberOfLeadingZeros(factor - 1); bitCount++) {
            int shift = Long.SIZE - bitCount;
            long minimum = random.nextLong() | Long.MIN_VALUE;
            boolean hasNulls = random.nextBoolean();
            List<Object> values = generateValues(
                    ROW_COUNT + random.nextInt(3),
                    _ -> hasNulls && random.nextInt(5) == 0 ? null : minimum + (random.nextLong() >>> shift) * factor);
            byte[] content = writeFile(DataType.BIGINT, values);

            assertThat(readValues(openFile(content)))
                    .as("bitCount=%d", bitCount)
                    .isEqualTo(values);
            assertThat(content.length).isLessThan(ROW_COUNT * (bitCount + (hasNulls ? 1 : 0)) / Byte.SIZE + 900);
        }
    }

    /** One read unpacks several blocks in place, of which some are plain and some end with a plain remainder. */
    @Test
    void mixedBlocksAreReadAndRestoredFromThePool() throws IOException {
        for (int round = 0; round < 100; round++) {
            int[] shifts = random.ints(9, 0, 12)
                    .map(index -> new int[] {0, 1, 2, 31, 32, 33, 48, 49, 55, 56, 57, 63}[index])
                    .toArray();
            int nullInterval = 1 + random.nextInt(5000);
            List<Object> values = generateValues(
                    1 + random.nextInt(3 * ROW_COUNT),
                    row -> row % nullInterval == 0
                            ? null
                            : random.nextLong() >>> shifts[row >>> EncodedColumn.BLOCK_SHIFT]);
            byte[] content = writeFile(DataType.BIGINT, values);
            pool.evictAllBuffers();
            DataFile file = openFile(content);
            assertThat(readValues(file)).isEqualTo(values);

            byte[] restored = new byte[content.length];
            file.copyVerifiedBytes(0, MemorySegment.ofArray(restored), pool);
            assertThat(restored).isEqualTo(content);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
    void stringsOfOneLengthArePackedAndReadSingly(int bitCount) throws IOException {
        String prefix = bitCount % 2 == 0 ? "" : "prefix";
        int length = 20 + bitCount;
        List<Object> values = generateValues(26_000 + bitCount, _ -> prefix + generateString(length, bitCount));
        byte[] content = writeFile(DataType.TEXT, values);
        assertThat(content.length).isLessThan(values.size() * length * bitCount / Byte.SIZE + 1500);
        assertThat(readValues(openFile(content))).isEqualTo(values);

        BufferPool emptyPool = new BufferPool(0, () -> 0);
        EncodedColumn column = openFile(content).openColumn(1, emptyPool);
        IntConsumer check = rowIndex -> {
            VectorBuffer buffer = new VectorBuffer(DataType.TEXT);
            column.gather(new int[] {rowIndex}, 0, 1, buffer);
            column.releaseBlocks();
            assertThat(RandomColumn.listValues(DataType.TEXT, buffer).getFirst())
                    .isEqualTo(values.get(rowIndex));
        };
        random.ints(500, 0, values.size()).forEach(check);
        long loadedBytes = emptyPool.getLoadedBytes();
        IntStream.range(values.size() - 5000, values.size()).forEach(check);
        assertThat(emptyPool.getLoadedBytes() - loadedBytes).isLessThan(ValueReader.COST_BYTES);

        Arrays.fill(content, 0, content.length - 1000, (byte) 0);
        assertThatThrownBy(() -> random.ints(100, 0, values.size()).forEach(check))
                .isInstanceOf(UnreadableFileException.class);
    }

    /** Release 0.6.0 wrote these files at feature level 2, from the same random values. */
    @Test
    void version2WithWholeBytesIsRead() throws IOException {
        assertVersion2File("bigint", generateValues(ROW_COUNT, row -> row % 7 == 0 ? null : random.nextLong(4)));
        assertVersion2File("text", generateValues(1500, _ -> generateString(6, 3)));
    }

    private void assertVersion2File(String typeName, List<Object> expectedValues) throws IOException {
        try (InputStream input = getClass().getResourceAsStream(typeName + "-version-2.bin")) {
            byte[] content = input.readAllBytes();
            assertThat(content[content.length - 2 * Integer.BYTES]).isEqualTo((byte) 2);
            assertThat(readValues(openFile(content))).isEqualTo(expectedValues);
        }
    }

    /** A file of packed blocks has no padding, so every damaged byte before the version must be reported. */
    @Test
    void damagedBlockIsReported() throws IOException {
        List<byte[]> files = List.of(
                writeFile(DataType.BIGINT, generateValues(3000, _ -> 7 * random.nextLong(300))),
                writeFile(DataType.TEXT, generateValues(3000, _ -> generateString(6, 5))));
        for (int round = 0; round < 2000; round++) {
            byte[] damaged = files.get(round % 2).clone();
            int endOffset = damaged.length - 2 * Integer.BYTES;
            damaged[endOffset - 1 - random.nextInt(round % 3 == 0 ? 200 : endOffset)] ^=
                    (byte) (1 + random.nextInt(255));
            assertCorrupt(damaged, "");
        }
    }

    /** The decoder uses raw addresses, so it does not rely on the checksums for its bounds. */
    @Test
    void wrongBitCountWithValidChecksumsIsReported() throws IOException {
        byte[] content = writeFile(DataType.BIGINT, generateValues(2048, _ -> random.nextLong(1 << 11)));
        int trailerOffset = content.length - FileFormat.TRAILER_SIZE;
        Extent directory = openFile(content).findColumn(1).directoryExtent;
        for (int bitCount = 1; bitCount < 128; bitCount++) {
            if (bitCount != 11) {
                content[(int) directory.getEndOffset() - 1] = (byte) (bitCount << 1);
                updateChecksum(content, trailerOffset - Integer.BYTES - FileFormat.EXTENT_SIZE);
                updateChecksum(content, trailerOffset);
                assertCorrupt(content, "block 0 of column 1 (size=2824) is not a valid block of bitCount=" + bitCount);
            }
        }
    }

    private void assertCorrupt(byte[] content, String reason) {
        assertThatThrownBy(() -> readValues(openFile(content)))
                .isInstanceOfSatisfying(
                        UnreadableFileException.class,
                        error -> assertThat(error.getSqlState()).isEqualTo(SqlState.DATA_CORRUPTED))
                .hasMessageStartingWith("data is corrupt: " + reason);
    }

    private static void updateChecksum(byte[] content, int extentOffset) {
        ByteBuffer buffer = ByteBuffer.wrap(content).order(Layouts.ORDER);
        Extent extent = Extent.readFrom(buffer.position(extentOffset));
        int checksum = Checksums.computeChecksum(content, (int) extent.offset(), extent.size());
        new Extent(extent.offset(), extent.size(), checksum).writeTo(buffer.position(extentOffset));
    }

    private String generateString(int length, int bitCount) {
        return new String(random.ints(length, 128 - (1 << bitCount), 128).toArray(), 0, length);
    }

    private static List<Object> generateValues(int rowCount, IntFunction<Object> generator) {
        return IntStream.range(0, rowCount).mapToObj(generator).toList();
    }

    private static byte[] writeFile(DataType type, List<Object> values) throws IOException {
        int rowCount = values.size();
        AppendableColumn column = new AppendableColumn(type, Arena.ofAuto());
        column.append(Values.createVector(type, values.toArray(), rowCount), 0, rowCount);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        DataFileWriter writer = new DataFileWriter(output, rowCount, null);
        writer.writeColumn(
                1,
                type,
                List.of(new ColumnSlice(column, IntStream.range(0, rowCount).toArray(), rowCount)));
        writer.finish();
        return output.toByteArray();
    }

    private static DataFile openFile(byte[] content) {
        return DataFile.open(new CheckedFile(ReadableFile.wrapSegment(MemorySegment.ofArray(content)), "data"));
    }

    private List<Object> readValues(DataFile file) {
        EncodedColumn column = file.openColumn(1, pool);
        try {
            return RandomColumn.decodeAll(column);
        } finally {
            column.releaseBlocks();
        }
    }
}
