package io.livemirror.core.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.BytesVector;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ShortStringCacheTest {
    private static final int ROW_COUNT = EncodedColumn.BLOCK_ROW_COUNT;

    private final ShortStringCache cache = new ShortStringCache();
    private final Random random = new Random(1);

    /** The strings differ only in their length and in their last byte, which can be zero like the others. */
    private BytesVector createStrings(int lastByteCount) {
        VectorBuffer buffer = new VectorBuffer(DataType.TEXT);
        for (int rowIndex = 0; rowIndex < ROW_COUNT; rowIndex++) {
            byte[] value = new byte[random.nextInt(20)];
            if (value.length > 0) {
                value[value.length - 1] = (byte) random.nextInt(lastByteCount);
            }
            if (random.nextInt(10) == 0) {
                buffer.appendNull();
            } else {
                buffer.appendBytes(value, 0, value.length);
            }
        }
        return (BytesVector) buffer.toVector();
    }

    @Test
    void assignsTheCodesOfEachInterner() {
        for (int lastByteCount = 1; lastByteCount <= 25; lastByteCount++) {
            BytesVector strings = createStrings(lastByteCount);
            int[] expectedCodes = new int[ROW_COUNT];
            new StringInterner().internRows(strings, ROW_COUNT, expectedCodes);
            int[] codes = new int[ROW_COUNT];

            assertThat(cache.tryInternRows(new StringInterner(), strings, ROW_COUNT, codes))
                    .isTrue();
            assertThat(codes).isEqualTo(expectedCodes);
        }
    }

    @Test
    void stopsAtTooManyDistinctStrings() {
        StringInterner interner = new StringInterner();

        assertThat(cache.tryInternRows(interner, createStrings(200), ROW_COUNT, new int[ROW_COUNT]))
                .isFalse();
        assertThat(interner.getSize()).isEqualTo(ShortStringCache.MAX_ENTRY_COUNT + 1);
    }
}
